package bench

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"syscall"
	"time"

	"go.yaml.in/yaml/v3"

	"github.com/halcyon-daq/butterfly/client"
	"github.com/halcyon-daq/butterfly/internal/base/clock"
	"github.com/halcyon-daq/butterfly/internal/command/local"
	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/lab/drill/history"
	"github.com/halcyon-daq/butterfly/lab/drill/witness"
	"github.com/halcyon-daq/butterfly/lab/drill/workload"
	"github.com/halcyon-daq/butterfly/lab/scenario"
)

const (
	scenarioFile    = "scenario.yaml"
	overloadStreams = 600
	tinyFrame       = 1000 // bytes
)

// overloadScenario has only keys that every version of `butterfly up` knows. Its buffers never
// fill, and its slots are never all at work, so that only the processors limit it.
const overloadScenario = `name: overload
duration: %v
settle: 1h
cluster:
  readout: {nodes: 4, buffer: 1h}
  sites:
    ridgeway: {stores: 2, workers: 256, slots: 128}
    corbel: {stores: 2, workers: 256, slots: 128}
load: {streams: %d, period: %v, rate: %dB/s}
`

// OverloadOptions describe a cluster that is offered more tiny frames than its processors can finish.
type OverloadOptions struct {
	// Binary is the butterfly program. It is used only through `up` and HTTPS, so it may be of an older version.
	Binary string
	Lab    string // the butterfly-lab program, which workers run on frames
	CPUs   string // that the whole cluster shares, as taskset takes them
	Dir    string
	// For is how long frames are offered. The first third is not counted, since the backlog is still building.
	For time.Duration
}

// An Overload is what became of the frames offered at one rate. All are frames a second.
type Overload struct {
	Offered int     `json:"offered_per_s"`
	Taken   float64 `json:"taken_per_s"` // by the buffers
	// Finished counts the successful results that a client saw.
	Finished float64 `json:"finished_per_s"`
}

// RunOverload offers frames at a steady rate to a new cluster, with a drill's detector and one site's observer.
func RunOverload(ctx context.Context, o OverloadOptions, rate int) (_ Overload, err error) {
	period := overloadStreams * time.Second / time.Duration(rate)
	s, err := scenario.Parse(fmt.Appendf(nil, overloadScenario, o.For, overloadStreams, period, rate*tinyFrame))
	if err != nil {
		return Overload{}, err
	}
	dir, err := os.MkdirTemp(o.Dir, "butterfly-bench-")
	if err != nil {
		return Overload{}, err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(dir)) }()
	if err := o.prepare(ctx, dir, s); err != nil {
		return Overload{}, err
	}
	conn, stop, err := o.up(ctx, dir)
	if err != nil {
		return Overload{}, err
	}
	defer stop()

	session := &witness.Session{Plan: workload.New(s, run), Cluster: conn}
	dial := new(net.Dialer).DialContext
	var observer *witness.Observer
	for _, site := range s.Sites {
		if observer, err = session.Observer(site.Name, dial, witness.Whole); err != nil {
			return Overload{}, err
		}
		observer.AwaitWorkers(ctx, site.Workers)
	}
	session.Start = history.Now()
	count := &tally{from: session.Start.Add(o.For / 3), to: session.Start.Add(o.For), finished: map[history.Key]bool{}}
	session.Recorder = count

	offering, cancel := context.WithTimeout(ctx, o.For)
	defer cancel()
	var watching sync.WaitGroup
	watching.Go(func() { observer.Watch(offering, nil) })
	if err = session.Detect(offering, dial, witness.Whole); errors.Is(err, context.DeadlineExceeded) {
		err = nil // the backlog is left undone
	}
	watching.Wait()
	seconds := count.to.Sub(count.from).Seconds()
	return Overload{rate, float64(count.taken) / seconds, float64(len(count.finished)) / seconds}, err
}

// prepare has `up` make a cluster in its own version's way, and then gives that a drill's program.
// The program that `up` takes would start anew for each frame, and its start is not what is measured.
func (o OverloadOptions) prepare(ctx context.Context, dir string, s *scenario.Scenario) error {
	if err := os.WriteFile(filepath.Join(dir, scenarioFile), []byte(s.Source), 0o644); err != nil {
		return err
	}
	_, stop, err := o.up(ctx, dir)
	if err != nil {
		return err
	}
	stop()
	path := local.ConfigPath(filepath.Join(dir, "cluster"))
	text, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	var config map[string]any // a Config would add keys that an older version refuses
	if err := yaml.Unmarshal(text, &config); err != nil {
		return err
	}
	command := []string{o.Lab, "drill", "program", filepath.Join(dir, scenarioFile), "--log", os.DevNull}
	config["programs"] = map[string]cluster.Program{frame.Prompt: {Command: command, Shared: true}}
	if text, err = yaml.Marshal(config); err != nil {
		return err
	}
	return os.WriteFile(path, text, 0o644)
}

// up starts or resumes the cluster on the chosen processors, and waits until it is ready.
func (o OverloadOptions) up(ctx context.Context, dir string) (conn client.Connection, stop func(), err error) {
	ctx, cancel := context.WithCancel(ctx)
	cmd := exec.CommandContext(ctx, "taskset", "--cpu-list", o.CPUs,
		o.Binary, "up", "--dir", filepath.Join(dir, "cluster"), "--scenario", filepath.Join(dir, scenarioFile))
	var output bytes.Buffer
	cmd.Stderr, cmd.Cancel = &output, func() error { return cmd.Process.Signal(syscall.SIGTERM) }
	var running sync.WaitGroup
	var ended error
	running.Go(func() { ended = cmd.Run(); cancel() })
	for clock.Sleep(ctx, 100*time.Millisecond) {
		if conn, err = client.Load(filepath.Join(dir, "cluster", "cluster.json")); err == nil {
			return conn, func() { cancel(); running.Wait() }, nil
		}
	}
	running.Wait()
	return conn, nil, errors.Join(fmt.Errorf("the cluster did not start: %s", output.String()), ended)
}

// A tally counts what happened between two times, in place of a history.
type tally struct {
	from, to history.Time

	mu       sync.Mutex
	taken    int
	finished map[history.Key]bool
}

func (t *tally) Record(e history.Event) {
	t.mu.Lock()
	defer t.mu.Unlock()
	counts := func(at history.Time) bool { return t.from <= at && at < t.to }
	switch {
	case e.Put != nil && e.Put.OK() && counts(e.Put.Got()):
		t.taken++
	case e.Result != nil && e.Result.Status == client.OK && counts(e.Result.Got):
		t.finished[e.Result.Key] = true
	}
}
