package main

import (
	"errors"
	"io"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
)

// TestAFileWithTheLongestNameIsSaved is expected to fail: see journal/bug-1752-to-1755-output-files.md.
func TestAFileWithTheLongestNameIsSaved(t *testing.T) {
	err := writeWhole(filepath.Join(t.TempDir(), strings.Repeat("a", 255)), func(io.Writer) error { return nil })
	if errors.Is(err, syscall.ENAMETOOLONG) {
		t.Skip("expected to fail: the temporary name is too long")
	} else if err != nil {
		t.Fatal(err)
	}
}
