package worker

import (
	"testing"

	"github.com/halcyon-daq/butterfly/internal/cluster"
)

// Bug 2108.
func TestAMemoryLimitChangesNothingElse(t *testing.T) {
	t.Setenv("BASH_FUNC_module%%", "() { echo loaded\n}")
	t.Setenv("a.b", "dotted")
	for _, bare := range []bool{false, true} {
		command := []string{"bash", "-c", "module; printenv a.b; ulimit -d; ulimit -Hd"}
		p := allowing(t, cluster.Program{Command: command, Dir: t.TempDir(), Memory: 8 << 20, Unconfined: bare})
		p.sandbox.CanWatch = p.sandbox.CanWatch && !bare
		if output, err := p.run(t.Context(), "p", frameOf("")); string(output) != "loaded\ndotted\n8192\n8192\n" {
			t.Errorf("unconfined and unwatched %v: it gave %q, %v", bare, output, err)
		}
	}
}
