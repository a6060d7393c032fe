package worker

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/halcyon-daq/butterfly/internal/base/assert"
	"github.com/halcyon-daq/butterfly/internal/config/cluster"
)

// Bug 2101.
func TestAProgramSeesWhereALinkPointsNow(t *testing.T) {
	t.Parallel()
	inEachConvention(t, runsLines(t), func(t *testing.T, spec cluster.Program) {
		top := t.TempDir()
		for _, file := range []string{"a/v1/gain", "a/v2/gain", "a/was-dir/gain", "a/was-file", "b/current/gain"} {
			write(t, filepath.Join(top, file), file+"\n", 0o600)
		}
		spec.Dir = filepath.Join(top, "release")
		assert.Must(0, os.Symlink("a", spec.Dir))
		b := newBench(t, spec, t.TempDir())
		const line = "cat current/gain was-dir/gain was-file above/gain 2>/dev/null; true"
		for _, change := range []string{
			"ln -s v1 current; ln -s a/v1 ../above; ln -s ../above above",
			"ln -sfn v2 current",
			"ln -sfn a/v2 ../above",
			"rm -r was-dir was-file; ln -s v1 was-dir; ln -s v1/gain was-file",
			"rm current was-file; cp -r v1 current; echo plain >was-file",
			"ln -sfn b ../release",
		} {
			trial := exec.Command("sh", "-c", `cd -P "$0"; `+change+`; cd -P "$0"; `+line, spec.Dir)
			if want, got := string(assert.Must(trial.Output())), b.shell(t, line); got != want {
				t.Errorf("after %s it read %q, and by hand %q", change, got, want)
			}
		}
	})
}
