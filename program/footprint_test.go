package program

import (
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

// Bug 2124.
func TestATaskHasTheFilesOfItsOwnSetup(t *testing.T) {
	t.Chdir(t.TempDir())
	t.Setenv("TMPDIR", t.TempDir())
	t.Setenv("BUTTERFLY_SHARED", "1")
	t.Setenv("BUTTERFLY_WORKER", "w")
	loads, meanwhile := 0, map[string]func(){}
	process := withSetup(func(s Settings) (string, error) {
		loads++
		return s.Parameters["into"], os.WriteFile(s.Parameters["into"], []byte(s.Parameters["gains"]), 0o600)
	}, func(f Frame, path string) ([]byte, error) {
		if other := meanwhile[f.Parameters["gains"]]; other != nil {
			other()
		}
		return os.ReadFile(path)
	})
	ask := func(gains, into string) string {
		output, err := process(Frame{Parameters: map[string]string{"gains": gains, "into": into}})
		if err != nil {
			return err.Error()
		}
		return string(output)
	}
	if got := ask("A", "a") + ask("B", "b") + ask("A", "a"); got != "ABA" || loads != 2 {
		t.Errorf("with files of their own, %d loads gave %s", loads, got)
	}
	if err := os.Mkdir("calib", 0o700); err != nil {
		t.Fatal(err)
	}
	for _, gains := range []string{"A", "B", "A", "B"} {
		if got := ask(gains, "calib/gains"); got != gains {
			t.Errorf("with one name for their files, %s gave %s", gains, got)
		}
	}
	meanwhile["A"] = func() { ask("B", "calib/gains") }
	if got := ask("A", "calib/gains"); !strings.Contains(got, "MkdirTemp") {
		t.Errorf("a task whose file was replaced meanwhile gave %s", got)
	}
}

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
	list, err := os.Open("footprint_test.go")
	if err != nil {
		t.Fatal(err)
	}
	defer list.Close()
	data, err := besideInputs(list)
	if left, _ := io.ReadAll(list); err != nil || len(data) == 0 || len(left) != len(data) {
		t.Errorf("it read %d bytes, and left %d: %v", len(data), len(left), err)
	}
}

// Bug 3242.
func TestOnlyAddedLinesAreNoReplacement(t *testing.T) {
	path := filepath.Join(t.TempDir(), "file")
	for first, replaced := range map[string]bool{"2\n": false, "2": true} {
		_ = os.WriteFile(path, []byte(first), 0o600)
		written := footprint{path: contentOf(path, content{})}
		_ = os.WriteFile(path, []byte(first+"5"), 0o600)
		if err := written.check(); (err != nil) != replaced {
			t.Errorf("%q and a 5 gave %v", first, err)
		}
	}
}
