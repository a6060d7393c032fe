package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/halcyon-daq/butterfly/client"
	"github.com/halcyon-daq/butterfly/internal/command/local"
	"github.com/halcyon-daq/butterfly/internal/config/cluster"
)

func TestOnlyTheWorkerWithAGPUGetsItsTasksAndTheirUsageAddsUp(t *testing.T) {
	shape := leanShape()
	shape.Programs["track"] = cluster.Program{
		Script: `head -c 30000000 /dev/zero | sort | wc -c >&2; printf "$BUTTERFLY_SITE $CUDA_VISIBLE_DEVICES"`,
		Needs:  map[string]int{"gpu": 1}, Memory: 500e6,
	}
	shape.Programs["huge"] = cluster.Program{Command: []string{"cat"}, Memory: 1e15}
	shape.Tune = func(c *cluster.Config) {
		c.Select(local.Corbel, cluster.Worker)[0].Resources = cluster.Resources{"gpu": {"7"}}
	}
	s := newOperator(t, shape)
	s.take(1, 3)
	s.eventually(0, "run end 1 --frames 3")
	s.expect(0, "reprocess 1 tracks --program track")
	s.eventually(0, "wait 1 --pass tracks")
	var seconds float64
	var peak int64
	for _, r := range decode[client.Result](t, s.expect(0, "results 1 --pass tracks --json")) {
		s.eventually(0, fmt.Sprintf("get 1 %s %d --pass tracks", r.Stream, r.Frame), "corbel 7")
		if seconds, peak = seconds+r.CPUSeconds, max(peak, r.PeakMemory); r.CPUSeconds == 0 || r.PeakMemory < 30e6 {
			t.Errorf("a task used %gs and %d bytes", r.CPUSeconds, r.PeakMemory)
		}
	}
	s.each("", cluster.Keeper, s.Kill)
	s.each("", cluster.Keeper, s.StartNode)
	var used string
	until(t, func() error {
		owners, err := s.client.Owners(t.Context(), "")
		if err != nil || len(owners) != 1 {
			return fmt.Errorf("the owners are %+v: %w", owners, err)
		}
		used = fmt.Sprintf("%.2fs", owners[0].CPUSeconds)
		same := fmt.Sprintf("%.3f", owners[0].CPUSeconds) == fmt.Sprintf("%.3f", seconds)
		return check(same && owners[0].PeakMemory == peak, fmt.Sprintf("%+v, for %gs and %d", owners, seconds, peak))
	})
	s.eventually(0, "pass show 1 tracks", used+" of CPU")
	s.eventually(0, "owners", used)

	s.eventually(0, "reprocess 1 large --program huge")
	until(t, func() error {
		o := s.pipe(nil, "pass show 1 large")
		return check(o.says("of `memory`, and no worker"), o.out)
	})
}

// Each process notes its setup before it has a task, and answers with what that has loaded.
func TestAProgramLoadsAtRunStartAndAgainOnAWorkerThatRestarts(t *testing.T) {
	need(t, "python3")
	for _, kind := range []string{"resident", "shared"} {
		t.Run(kind, func(t *testing.T) {
			shape, notes := leanShape(), t.TempDir()
			text := fmt.Sprintf(`import os, pathlib, sys
import importlib.util as util
spec = util.spec_from_file_location("program", %q)
spec.loader.exec_module(program := sys.modules.setdefault("program", util.module_from_spec(spec)))
def setup(settings):
    gains = settings.file("gains").read_text()
    loaded = f"{os.environ['BUTTERFLY_SITE']}-{settings.parameters['mode']}-{gains}-{os.getpid()}"
    pathlib.Path(%q, loaded).touch()
    return loaded
program.serve(lambda task: task.loaded.encode(), setup=setup)`,
				must(filepath.Abs("../../python/src/butterfly/program.py")), notes)
			shape.Sites[0].Slots, shape.Sites[1].Slots = 1, 1
			shape.Programs[client.Prompt] = cluster.Program{
				Command: []string{"python3", "-B", "-c", text}, Resident: kind == "resident", Shared: kind == "shared",
			}
			s := newOperator(t, shape)
			awaitLoads := func(count int) string {
				var names []string
				until(t, func() error {
					names = must(filepath.Glob(notes + "/*-fast-high-*"))
					return check(len(names) == count, fmt.Sprint("the setups are ", names))
				})
				return strings.Join(names, " ") + " "
			}
			must(0, os.WriteFile(notes+"/gains", []byte("high"), 0o600))
			file := strings.TrimSpace(s.eventually(0, "file put "+notes+"/gains"))
			s.expect(0, "run start 1 --param mode=fast --file gains="+file)
			awaitLoads(2)
			s.each(local.Corbel, cluster.Worker, s.Kill)
			s.each(local.Corbel, cluster.Worker, s.StartNode)
			early := awaitLoads(3)
			s.send(1, "s000", 0, 4)
			for n := range 4 {
				if by := s.eventually(
					0,
					fmt.Sprintf("get 1 s000 %d --pass prompt", n),
				); !strings.Contains(
					early,
					by+" ",
				) {
					t.Errorf("frame %d went to the process %s, and not to one of %s", n, by, early)
				}
			}
		})
	}
}
