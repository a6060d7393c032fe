package clock

import (
	"os"
	"path/filepath"
	"testing"
	"time"
)

func TestOffset(t *testing.T) {
	path := filepath.Join(t.TempDir(), "offset")
	if err := os.WriteFile(path, []byte("-5h\n"), 0o600); err != nil {
		t.Fatal(err)
	}
	readOffset(path)
	if got := time.Until(Now()).Round(time.Hour); got != -5*time.Hour {
		t.Errorf("the clock is off by %v", got)
	}
	readOffset(path + ".absent")
	if got := time.Until(Now()).Round(time.Hour); got != 0 {
		t.Errorf("with no file, the clock is off by %v", got)
	}
}
