package worker

import (
	"errors"
	"strings"
	"sync"
	"testing"

	"github.com/halcyon-daq/butterfly/internal/base/assert"
	"github.com/halcyon-daq/butterfly/internal/config/cluster"
)

// withTwoGPUs has the programs "p" and "q".
func withTwoGPUs(t *testing.T, p, q cluster.Program) runner {
	r := allowing(t, p)
	r.stock = newStock(&cluster.Node{Memory: 1e9, Resources: cluster.Resources{"gpu": {"a", "b"}}}, false)
	r.allow(map[string]cluster.Program{"p": p, "q": q})
	return r
}

func (r runner) mustRun(t *testing.T, name string) string {
	task := frameOf("")
	assert.Must(0, r.makeDirs(name, task, false))
	defer r.removeDirs(task)
	output, _, err := r.programs.runBuild(t.Context(), name, "", task)
	if err != nil {
		t.Error(err)
	}
	return string(output)
}

func TestEachTaskHasItsDevicesToItself(t *testing.T) {
	t.Parallel()
	const show = `printf "$CUDA_VISIBLE_DEVICES=$BUTTERFLY_RESOURCE_GPU"`
	dir := t.TempDir()
	needy := script(`set -e; lock=` + dir + `/$BUTTERFLY_RESOURCE_GPU; mkdir $lock; sleep 0.1; rmdir $lock; ` + show)
	needy.Needs = map[string]int{"gpu": 1}
	p := withTwoGPUs(t, needy, script(`: ${CUDA_VISIBLE_DEVICES?}; `+show))
	var tasks sync.WaitGroup
	for range 6 {
		tasks.Go(func() {
			if got := p.mustRun(t, "p"); got != "a=a" && got != "b=b" {
				t.Errorf("a task saw %q", got)
			}
		})
	}
	if tasks.Wait(); p.mustRun(t, "q") != "=" {
		t.Error("a task that needs no device saw one")
	}
	needy.Needs = map[string]int{"gpu": 3}
	p.allow(map[string]cluster.Program{"p": needy})
	if _, _, err := p.runBuild(t.Context(), "p", "", frameOf("")); !errors.Is(err, errEnvironment) {
		t.Errorf("a task that needs too many gave %v", err)
	}
}

func TestAnIdleProcessIsStoppedOnlyWhenItIsInTheWay(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		gpus    int
		memory  cluster.Size
		stopped bool
	}{
		"there is room": {1, 4e8, false}, "its device": {2, 4e8, true}, "its memory": {1, 5e8, true},
	} {
		resident := served(t, "", `lambda _: f"{os.environ['CUDA_VISIBLE_DEVICES']} {os.getpid()}".encode()`)
		resident.Resident, resident.Needs, resident.Memory = true, map[string]int{"gpu": 1}, 6e8
		other := script(`printf $BUTTERFLY_RESOURCE_GPU`)
		other.Needs, other.Memory = map[string]int{"gpu": c.gpus}, c.memory
		p := withTwoGPUs(t, resident, other)
		first, between, second := p.mustRun(t, "p"), p.mustRun(t, "q"), p.mustRun(t, "p")
		if (first != second) != c.stopped || !c.stopped && strings.HasPrefix(first, between) {
			t.Errorf("%s: the tasks gave %q, %q and %q", name, first, between, second)
		}
	}
}

func TestATasksUsageCoversAllItsProcessesAndNoOtherTasks(t *testing.T) {
	t.Parallel()
	const burn = `import time
hits = b"x" * 80_000_000
while time.process_time() < 0.5: pass`
	for _, kind := range []string{"once", "resident", "shared"} {
		spec := served(t, "burn = '''"+burn+"'''",
			`lambda task: subprocess.check_output([sys.executable, "-c", burn]) if task.data else b""`)
		spec.Resident, spec.Shared = kind == "resident", kind == "shared"
		p, heavy, light := allowing(t, spec), frameOf("burn"), frameOf("")
		assert.Must(p.run(t.Context(), "p", frameOf("")))
		assert.Must(p.run(t.Context(), "p", heavy))
		assert.Must(p.run(t.Context(), "p", light))
		if peak := heavy.used.PeakBytes(); heavy.used.CPUMillis < 500 || peak < 80e6 || peak > 200e6 {
			t.Errorf("%s: the heavy task used %+v", kind, heavy.used)
		}
		if light.used.CPUMillis >= heavy.used.CPUMillis {
			t.Errorf("%s: the light task used %+v, after %+v", kind, light.used, heavy.used)
		}
	}
}
