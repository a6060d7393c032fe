package program

import (
	"os"
	"path/filepath"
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
