package worker

import (
	"errors"
	"fmt"
	"testing"

	"github.com/halcyon-daq/butterfly/internal/config/cluster"
)

// Bug 2108.
func TestAMemoryLimitChangesNothingElse(t *testing.T) {
	t.Setenv("BASH_FUNC_module%%", "() { echo loaded\n}")
	t.Setenv("a.b", "dotted")
	for _, bare := range []bool{false, true} {
		command := []string{"bash", "-c", "module; printenv a.b"}
		p := allowing(t, cluster.Program{Command: command, Dir: t.TempDir(), Memory: 64 << 20, Unconfined: bare})
		p.sandbox.CanWatch = p.sandbox.CanWatch && !bare
		if output, err := p.run(t.Context(), "p", frameOf("")); string(output) != "loaded\ndotted\n" {
			t.Errorf("unconfined and unwatched %v: it gave %q, %v", bare, output, err)
		}
	}
}

// Bug 5012. A program that is not watched gets no cgroup, so both ways of bounding it are tried.
func TestMemoryBoundsWhatTheWholeTaskUses(t *testing.T) {
	t.Parallel()
	const lines = `import mmap
def fill(megabytes):
    memory = mmap.mmap(-1, megabytes << 20)
    for _ in range(megabytes): memory.write(b"x" * (1 << 20))
    return memory
def reconstruct(task):
    if task.data == b"reserves": mmap.mmap(-1, 4 << 30, mmap.MAP_PRIVATE)
    if task.data == b"fills": kept = fill(300); time.sleep(60)
    if task.data == b"forks":
        for _ in range(6):
            if os.fork() == 0: kept = fill(60); time.sleep(60); os._exit(0)
        for _ in range(6): os.wait()
    if task.data == b"shares":
        kept = fill(50)
        for _ in range(6):
            if os.fork() == 0: kept[::4096]; time.sleep(0.5); os._exit(0)
        for _ in range(6): os.wait()
    return b""`
	for _, convention := range []string{"once", "resident", "shared"} {
		for _, unwatched := range []bool{false, true} {
			t.Run(fmt.Sprint(convention, "/unwatched=", unwatched), func(t *testing.T) {
				spec := served(t, lines, "reconstruct")
				spec.Resident, spec.Shared = convention == "resident", convention == "shared"
				spec.Memory, spec.Unwatched = 120<<20, unwatched
				p := allowing(t, spec)
				for _, how := range []string{"fills", "reserves", "forks", "shares"} {
					_, err := p.run(t.Context(), "p", frameOf(how))
					if fits := how == "reserves" ||
						how == "shares"; fits && err != nil ||
						!fits && !errors.Is(err, errMemory) {
						t.Errorf("a task that %s gave %v", how, err)
					}
				}
			})
		}
	}
}
