package drill

import (
	"errors"
	"fmt"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/lab/drill/judge"
	"github.com/halcyon-daq/butterfly/lab/drill/report"
	"github.com/halcyon-daq/butterfly/lab/localtest"
	"github.com/halcyon-daq/butterfly/lab/scenario"
)

func TestMain(m *testing.M) { localtest.Main(m) }

// The declared pause spans the run, so that no rule about speed applies to a busy test machine.
const acceptance = `name: acceptance
duration: 6s
deadline: 10m
settle: 5m
cluster:
  readout: {nodes: 2, buffer: 5m}
  sites:
    ridgeway: {stores: 2, workers: 4, slots: 2}
    corbel: {stores: 2, workers: 4, slots: 2}
load: {streams: 3, period: 500ms, rate: 300kB/s, runs: 2, work: {mean: 10ms, output: 5%}, queries: {clients: 4, every: 1s}}
faults:
  - {at: 0s, for: 7s, do: pause, target: corbel/store, count: 1}
  - {at: 2s, for: 1s, do: skip, target: detector, count: 1}
  - {at: 4s, do: reprocess, target: detector}
expect: {throttled: false, unsaved_at_most: 0%}
`

// TestAcceptingAnInstallation follows docs/drills.md, with a process for each machine.
func TestAcceptingAnInstallation(t *testing.T) {
	s, err := scenario.Parse([]byte(acceptance))
	if err != nil {
		t.Fatal(err)
	}
	dir, binary := t.TempDir(), localtest.Lab(t)
	file := filepath.Join(dir, "accept.yaml")
	write(t, file, []byte(acceptance))
	shape := s.Shape()
	shape.Ledgers = 1
	shape.Programs = map[string]cluster.Program{frame.Prompt: {
		Command: []string{binary, "drill", "program", file, "--first-run", "9000", "--log", filepath.Join(dir, "attempts.jsonl")}, Resident: true,
	}}
	c := localtest.Start(t, shape)

	start := time.Now().Add(10 * time.Second).Truncate(time.Second)
	var parts errgroup.Group
	for _, part := range []string{
		"detect --share 0/2", "detect --share 1/2",
		"observe --site ridgeway", "observe --site corbel --share 0/2", "observe --site corbel --share 1/2",
	} {
		args := append(strings.Fields("drill "+part), file,
			"--connect", c.InfoPath(), "--first-run", "9000", "--start", strconv.FormatInt(start.Unix(), 10), "--out", dir)
		parts.Go(func() error {
			if output, err := exec.CommandContext(t.Context(), binary, args...).CombinedOutput(); err != nil {
				return fmt.Errorf("%s: %w\n%s", part, err, output)
			}
			return nil
		})
	}
	time.Sleep(time.Until(start))
	stopErr := c.Signal("corbel-store-0", syscall.SIGSTOP)
	time.Sleep(s.Faults[0].For)
	if err := errors.Join(stopErr, c.Signal("corbel-store-0", syscall.SIGCONT), parts.Wait()); err != nil {
		t.Fatal(err)
	}

	histories, err := Histories(dir)
	if err != nil {
		t.Fatal(err)
	}
	v, err := judge.Files(histories, judge.Options{Slack: 3 * time.Second})
	if err != nil {
		t.Fatal(err)
	}
	if !v.Passed || v.Frames.Saved != 34 || v.Frames.Lost != 2 || v.Results.Committed != 52 || v.Results.Attempts < 52 {
		t.Errorf("%+v, %+v: %+v", v.Frames, v.Results, v.Violations)
	}
	if err := report.Write(dir, v); err != nil {
		t.Error(err)
	}
}
