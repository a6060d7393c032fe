package program

import (
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
)

func TestAnOutputFileIsWrittenWhereTheWorkerLooksOrNotAtAll(t *testing.T) {
	t.Chdir(t.TempDir())
	common, own := t.TempDir(), filepath.Join(t.TempDir(), "not yet made")
	for _, c := range []struct{ variable, field, want string }{{common, "", common}, {common, own, own}, {}} {
		t.Setenv("BUTTERFLY_OUTPUT_DIR", c.variable)
		path := Frame{Attempt: "a", OutputDir: c.field}.OutputPath("x")
		if err := os.WriteFile(path, nil, 0o600); (err != nil) != (c.want == "") || err == nil && path != c.want+"/x" {
			t.Errorf("%+v gave %s: %v", c, path, err)
		}
	}
}

// Bug 3727.
func TestAFilesNameIsFoldedAsInTheEnvironment(t *testing.T) {
	f := Frame{Files: map[string]string{"dead-map": "/a", "gains": "/b"}}
	if got := f.File("dead_map") + f.File("GAINS") + f.File("dead-map") + f.File("dead"); got != "/a/b/a" {
		t.Errorf("it found %q", got)
	}
}

// Bug 3728.
func TestAResidentFunctionFindsStandardInputEmpty(t *testing.T) {
	if os.Getenv("BUTTERFLY_RESIDENT") == "1" {
		Serve(func(Frame) ([]byte, error) { return io.ReadAll(os.Stdin) })
		return
	}
	self := exec.Command(os.Args[0], "-test.run", t.Name())
	self.Env = append(os.Environ(), "BUTTERFLY_RESIDENT=1")
	self.Stdin = strings.NewReader(strings.Repeat(`{"size":9000}`+"\n"+strings.Repeat("x", 9000), 2))
	if answers, err := self.Output(); err != nil || strings.Count(string(answers), `"size":0`) != 2 {
		t.Errorf("it answered %.80q: %v", answers, err)
	}
}
