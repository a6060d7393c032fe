package worker

import (
	"fmt"
	"strings"
	"testing"

	"github.com/halcyon-daq/butterfly/internal/config/cluster"
)

// Bug 2333.
func TestAProcessThatRefusesEveryFrameIsReplaced(t *testing.T) {
	t.Parallel()
	const leaks = `first = os.getpid()
def reconstruct(task):
    with open(os.environ["TMPDIR"] + "/leaked", "ab") as leaked:
        if task.data == b"bad" or leaked.tell() == 4: raise MemoryError(first)
        leaked.write(b"x")
    return b""`
	inEachConvention(t, served(t, leaks, "reconstruct"), func(t *testing.T, spec cluster.Program) {
		if !spec.Resident && !spec.Shared || spec.Unconfined {
			return
		}
		p, ends := allowing(t, spec), ""
		for range 7 {
			_, err := p.run(t.Context(), "p", frameOf(""))
			ends += map[bool]string{true: "+", false: "-"}[err == nil]
		}
		if ends != "++++-++" {
			t.Errorf("sound frames ended so: %s", ends)
		}
		processes := map[string]bool{}
		for range 20 {
			_, err := p.run(t.Context(), "p", frameOf("bad"))
			if processes[fmt.Sprint(err)] = true; !strings.Contains(fmt.Sprint(err), "MemoryError") {
				t.Fatalf("a bad frame gave %v", err)
			}
		}
		if len(processes) > 4 {
			t.Errorf("20 bad frames took %d processes", len(processes))
		}
	})
}
