package testbed

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/halcyon-daq/butterfly/internal/command/local"
	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/lab/drill"
	"github.com/halcyon-daq/butterfly/lab/drill/history"
	"github.com/halcyon-daq/butterfly/lab/drill/judge"
	"github.com/halcyon-daq/butterfly/lab/localtest"
	"github.com/halcyon-daq/butterfly/lab/scenario"
)

func TestMain(m *testing.M) { localtest.Main(m) }

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// shipped prepares one of the repository's scenarios, after replacing a part of its text.
func shipped(t *testing.T, name, old, replacement string) (*Plan, error) {
	text, err := os.ReadFile("../../scenarios/testbed/" + name + ".yaml")
	check(t, err)
	s, err := scenario.Parse(bytes.Replace(text, []byte(old), []byte(replacement), 1))
	check(t, err)
	layout, err := LoadLayout("../../scenarios/testbed/hosts/" + name + ".yaml")
	check(t, err)
	var hosts []Listed
	for i := range layout.Hosts() {
		hosts = append(hosts, Listed{Name: fmt.Sprint("host", i)})
	}
	return Prepare(t.TempDir(), s, layout, hosts, nil, 7000)
}

// TestTimetables lists what changes, and how the caps begin.
func TestTimetables(t *testing.T) {
	for name, want := range map[string][]string{
		"quarter-size": {"west corbel 3600", "20: west corbel 1440", "45: west corbel 3600", "90: cut", "125: cut ends"},
		"true-size":    {"west corbel 14400", "25: west corbel 5760", "65: west corbel 14400", "130: cut", "170: cut ends"},
		"true-rate-24": {"west corbel 43200", "10: west corbel 17280", "28: west corbel 43200", "55: cut", "73: cut ends"},
		"true-rate-80": {
			"west-a corbel 72000", "west-b corbel 72000", "10: west-a corbel 28800", "10: west-b corbel 28800",
			"28: west-a corbel 72000", "28: west-b corbel 72000", "55: cut", "73: cut ends",
		},
	} {
		p, err := shipped(t, name, "", "")
		check(t, err)
		var got []string
		for _, step := range p.Timetable {
			var when string
			if step.At != nil {
				when = fmt.Sprint(*step.At, ": ")
			}
			switch {
			case step.Cut != nil && step.Cut.Ends:
				got = append(got, when+"cut ends")
			case step.Cut != nil:
				got = append(got, when+"cut")
			case step.Path.Cap > 0 || step.At != nil:
				got = append(got, fmt.Sprint(when, strings.Join(step.Path.Zones[:], " "), " ", step.Path.Cap))
			}
		}
		if !slices.Equal(got, want) {
			t.Errorf("%s: got %q, want %q", name, got, want)
		}
	}
}

func TestASlowLinkCapsItsNodesHost(t *testing.T) {
	p, err := shipped(
		t,
		"quarter-size",
		"do: cut, target: corbel",
		"do: slow_link, target: corbel/store, count: 1, to: 25MB/s",
	)
	check(t, err)
	var got []string
	for _, step := range p.Timetable {
		if step.Card != nil {
			h, err := p.Host(step.Card.Host)
			check(t, err)
			got = append(got, fmt.Sprint(*step.At, " ", h.Location, " ", h.runs(cluster.Store), " ", step.Card.Cap))
		}
	}
	if want := []string{"90 corbel true 200", "125 corbel true 0"}; !slices.Equal(got, want) {
		t.Errorf("got %q, want %q", got, want)
	}
}

func TestPrepareRefusesWhatWouldNotBePlayedAsWritten(t *testing.T) {
	for _, test := range [][3]string{
		{"do: sag, target: corbel", "do: sag, target: ridgeway", "without a cap"},
		{"do: cut, target: corbel", "do: power_loss, target: corbel", "plays only"},
		{"do: cut, target: corbel", "do: cut, target: corbel/store", "plays only"},
		{"do: cut, target: corbel", "do: kill, target: leader", "plays only"},
		{"stores: 6", "stores: 7", "the scenario has 7 stores"},
	} {
		if _, err := shipped(t, "quarter-size", test[0], test[1]); err == nil || !strings.Contains(err.Error(), test[2]) {
			t.Errorf("%s: got %v", test[1], err)
		}
	}
}

func TestGoodputNeedsEveryHostsResult(t *testing.T) {
	r := &Records{hosts: []*Host{{Location: "corbel", Runs: []cluster.Role{cluster.Store}}}}
	for i, want := range []float64{0, 10} {
		if r.plain = append(r.plain, plainResult{Site: "corbel", Hosts: 2, Capped: true, Rate: 5}); r.Goodput() != want {
			t.Errorf("with %d of 2 results: got %v, want %v", i+1, r.Goodput(), want)
		}
	}
}

func TestRateSurvivesARestart(t *testing.T) {
	if got := (series{{0, 100}, {1, 110}, {3, 20}, {4, 30}}).rate(0.5, 3.5); got != 10 {
		t.Errorf("got %v, want 10", got)
	}
}

// The pause spans the run, so that no rule about speed applies to a busy test machine.
const (
	rehearsal = `name: rehearsal
duration: 4s
deadline: 10m
settle: 5m
cluster:
  readout: {nodes: 2, buffer: 5m}
  sites:
    ridgeway: {stores: 2, workers: 4, slots: 2}
    corbel: {stores: 2, workers: 4, slots: 2}
load: {streams: 3, period: 500ms, rate: 300kB/s, work: {mean: 10ms, output: 5%}}
wan: {link: 1.5}
faults:
  - {at: 0s, for: 5s, do: pause, target: corbel/store, count: 1}
  - {at: 1s, for: 1s, do: preempt, target: [ridgeway/worker, corbel/worker], share: 75%}
expect: {throttled: false, unsaved_at_most: 0%}
`
	rehearsalLayout = `groups:
  - {name: buffer, count: 1, location: readout, runs: [buffer, ledger]}
  - {name: rall, count: 1, location: ridgeway, runs: [store, keeper, ledger, worker]}
  - {name: rmore, count: 1, location: ridgeway, runs: [store, worker, observer]}
  - {name: call, count: 1, location: corbel, runs: [store, keeper, ledger, worker]}
  - {name: cmore, count: 1, location: corbel, runs: [store, worker, observer]}
`
)

// TestRehearsalOnLoopback follows docs/testbed.md, with a process for each host.
func TestRehearsalOnLoopback(t *testing.T) {
	dir, lab := t.TempDir(), localtest.Lab(t)
	hosts := []string{"127.0.0.1", "127.0.0.2", "127.0.0.3", "127.0.0.4", "127.0.0.5"}
	for name, text := range map[string]string{"scenario": rehearsal, "layout": rehearsalLayout, "hosts": strings.Join(hosts, "\n")} {
		check(t, os.WriteFile(filepath.Join(dir, name), []byte(text), 0o644))
	}
	run := func(format string, args ...any) (string, error) {
		cmd := exec.CommandContext(t.Context(), lab, strings.Fields(fmt.Sprintf(format, args...))...)
		cmd.Dir = dir
		output, err := cmd.CombinedOutput()
		if err != nil {
			err = fmt.Errorf("%s: %w\n%s", cmd, err, output)
		}
		return string(output), err
	}
	everywhere := func(command string, lead time.Duration) {
		var all errgroup.Group
		start := time.Now().Add(lead).Unix()
		for _, host := range hosts {
			all.Go(func() error {
				_, err := run("testbed %s plan --host %s --start %d --out records", command, host, start)
				return err
			})
		}
		check(t, all.Wait())
	}
	_, err := run("testbed prepare scenario layout --hosts hosts --out plan --first-port %d", freePorts(t)+1)
	check(t, err)
	everywhere("plain --turn 2s", 6*time.Second)
	everywhere("play --data data", 10*time.Second)
	output, err := run("drill judge records")
	check(t, err)
	t.Log(output)

	var v judge.Verdict
	check(t, readJSON(filepath.Join(dir, "records", "report.json"), &v))
	if v.Frames.Saved != 24 || v.Results.Committed != 24 || v.Results.Attempts < 24 || v.LinkGoodput == 0 {
		t.Errorf("%+v, %+v, a goodput of %v", v.Frames, v.Results, v.LinkGoodput)
	}
	if struck := struckNodes(t, filepath.Join(dir, "records")); struck != [2]int{1, 3} {
		t.Errorf("the two faults struck %v nodes", struck)
	}
	records, err := ReadRecords(filepath.Join(dir, "records"))
	check(t, err)
	for _, figure := range []string{liveBytes, storedBytes, nodeMemory} {
		if each(records.ofNodes("ridgeway", cluster.Store, figure), series.peak).sum() == 0 {
			t.Errorf("no store's %s was recorded", figure)
		}
	}
	for role, figures := range map[cluster.Role][]string{
		cluster.Buffer: {bufferUsed, bufferCapacity, turnedAway, keptInMemory},
		cluster.Store:  {transfers, diskLag}, cluster.Keeper: {busySlots, allSlots},
	} {
		for _, figure := range figures {
			if len(slices.Concat(records.ofNodes("", role, figure)...)) == 0 {
				t.Errorf("no %s's %s was recorded", role, figure)
			}
		}
	}
	if last := records.hosts[len(records.hosts)-1]; len(records.figures[last]["corbel "+silentFor]) == 0 {
		t.Errorf("%s never heard from Corbel", last.Name)
	}
	if left, _ := os.ReadDir(filepath.Join(dir, "data")); len(left) > 0 {
		t.Errorf("the hosts left %v behind", left)
	}
}

// struckNodes counts the nodes that each of two faults was played on.
func struckNodes(t *testing.T, dir string) (struck [2]int) {
	paths, err := drill.Histories(dir)
	check(t, err)
	for _, path := range paths {
		check(t, history.ReadFile(path, func(e history.Event) error {
			if e.Fault != nil {
				struck[e.Fault.Index] += len(e.Fault.Struck)
			}
			return nil
		}))
	}
	return struck
}

// freePorts holds one of the blocks of 32 that local clusters share out, and returns its first port, whose UDP is
// taken.
func freePorts(t *testing.T) int {
	for {
		first := 12000 + 32*rand.IntN(600)
		if guard, err := local.GuardPorts(fmt.Sprint("127.0.0.1:", first)); err == nil {
			t.Cleanup(func() { _ = guard.Close() })
			return first
		}
	}
}
