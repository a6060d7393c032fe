package main

import (
	"io"
	"path/filepath"
	"strings"
	"testing"
)

// Bug 1754.
func TestAFileWithTheLongestNameIsSaved(t *testing.T) {
	err := writeWhole(filepath.Join(t.TempDir(), strings.Repeat("a", 255)), func(io.Writer) error { return nil })
	if err != nil {
		t.Fatal(err)
	}
}
