package program

import (
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

// Bug 2117.
func TestAWrapperMayPipeAnInput(t *testing.T) {
	list := filepath.Join(t.TempDir(), "inputs")
	if err := os.WriteFile(list, []byte(`{"stream":"s000","frame":0,"path":"frame.gz"}`), 0o600); err != nil {
		t.Fatal(err)
	}
	t.Setenv("BUTTERFLY_INPUTS", list)
	f, err := readOne(strings.NewReader("unpacked"))
	if err != nil || string(f.Data) != "unpacked" || len(f.Inputs) != 1 {
		t.Errorf("got %+v, %v", f, err)
	}
}

// Bug 3246.
func TestAWrappersListKeepsItsPosition(t *testing.T) {
	list, err := os.Open("wrapper_test.go")
	if err != nil {
		t.Fatal(err)
	}
	defer list.Close()
	data, err := besideInputs(list)
	if left, _ := io.ReadAll(list); err != nil || len(data) == 0 || len(left) != len(data) {
		t.Errorf("it read %d bytes, and left %d: %v", len(data), len(left), err)
	}
}
