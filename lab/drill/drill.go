// Package drill plays a scenario on real processes, and records what clients see. It is `butterfly-lab drill`.
//
// Recording and judging are kept apart, so that an old record can be judged again by a better checker.
// Package rig starts the cluster and makes the scenario's faults. Package witness plays the clients: the
// detector, the processing program and readers at each site. All that they send and get is written
// to a file, in the format of package history. Afterwards package judge checks that file against
// the promises, and package report shows the verdict. docs/drills.md says how to run one.
package drill

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/lab/drill/history"
	"github.com/halcyon-daq/butterfly/lab/drill/rig"
	"github.com/halcyon-daq/butterfly/lab/drill/witness"
	"github.com/halcyon-daq/butterfly/lab/drill/workload"
	"github.com/halcyon-daq/butterfly/lab/scenario"
)

// HistoryFile is what Play leaves in its directory, beside the nodes' logs.
const HistoryFile = "history.jsonl"

const (
	firstRun = 1
	// leadIn lets the detector make its first frames before they are due.
	leadIn = 200 * time.Millisecond
	// sharedAbove is how many slots may each have a copy of the program. A copy is
	// seven threads, and 6,000 need more process IDs than a Linux machine usually has.
	sharedAbove = 200
	// ballast is memory that is never touched. It keeps the collector from stopping the detector many times a second.
	ballast = 256 << 20
)

// Options say how to play a scenario.
type Options struct {
	Dir    string
	Binary string // the butterfly program that the nodes run
	Lab    string // the butterfly-lab program, which workers run on frames
	// KeepData leaves the cluster's files in Dir/cluster.
	KeepData bool
	// AuditOneIn, if above 1, samples what is read back.
	AuditOneIn int
	// Progress is told what is happening, a line at a time.
	Progress io.Writer
}

type drill struct {
	Options
	*witness.Session
	rig *rig.Rig
}

// Play runs a scenario and records its history. An error means that it could
// not be played as written; whether Butterfly behaved is for the judge to say.
func Play(ctx context.Context, s *scenario.Scenario, o Options) (err error) {
	if o.Dir, err = filepath.Abs(o.Dir); err != nil {
		return err
	}
	defer runtime.KeepAlive(make([]byte, ballast))
	d := &drill{Options: o, Session: &witness.Session{Plan: workload.New(s, firstRun)}}
	if err := d.prepareDir(); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, d.tidyDir()) }()

	fmt.Fprintf(d.Progress, "starting the cluster of %s\n", s.Name)
	command := []string{d.Lab, "drill", "program", d.path("scenario.yaml"), "--log", d.path("attempts.jsonl")}
	crashes := &crashes{}
	goodput, err := d.start(ctx, command, crashes)
	if d.rig != nil {
		defer func() { err = errors.Join(err, d.rig.Close()) }()
	}
	if err != nil {
		return err
	}

	d.Start = history.Now().Add(leadIn)
	record, err := history.Create(filepath.Join(d.Dir, HistoryFile), history.Start{At: d.Start, FirstRun: firstRun, Scenario: s.Source, Rigged: true})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, record.Close()) }()
	d.Recorder = record
	if err := d.play(ctx, goodput); err != nil {
		return err
	}
	crashes.record(record)
	return history.ReadFile(d.path("attempts.jsonl"), func(e history.Event) error { record.Record(e); return nil })
}

func (d *drill) path(name string) string { return filepath.Join(d.Dir, "cluster", name) }

// prepareDir clears away an earlier drill, so that its report cannot be taken for this one's.
func (d *drill) prepareDir() error {
	if _, err := os.Stat(d.path("attempts.jsonl")); err != nil {
		if err := os.Remove(d.path("")); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return fmt.Errorf("%s is not a drill's: choose another directory", d.path(""))
		}
	}
	for _, name := range []string{"cluster", HistoryFile, "report.json", "report.html"} {
		if err := os.RemoveAll(filepath.Join(d.Dir, name)); err != nil {
			return err
		}
	}
	return errors.Join(
		os.MkdirAll(d.path(""), 0o755),
		os.MkdirAll(filepath.Join(d.Dir, "logs"), 0o755),
		os.WriteFile(d.path("scenario.yaml"), []byte(d.Plan.Scenario.Source), 0o644),
		os.WriteFile(d.path("attempts.jsonl"), nil, 0o644))
}

func (d *drill) tidyDir() error {
	logs, err := filepath.Glob(d.path("logs/*.log"))
	for _, log := range logs {
		err = errors.Join(err, os.Rename(log, filepath.Join(d.Dir, "logs", filepath.Base(log))))
	}
	if !d.KeepData {
		err = errors.Join(err, os.RemoveAll(d.path("")))
	}
	return err
}

// start brings the cluster up, and measures what TCP gets through a site's link.
func (d *drill) start(ctx context.Context, command []string, crashes *crashes) (goodput float64, err error) {
	s := d.Plan.Scenario
	shared := s.Sites[0].Workers+s.Sites[1].Workers > sharedAbove
	d.rig, err = rig.Start(ctx, rig.Options{
		Scenario: s, Dir: d.path(""), Binary: d.Binary, Crashed: crashes.add,
		Programs: map[string]cluster.Program{frame.Prompt: {Command: command, Resident: !shared, Shared: shared}},
		Frames: rig.Frames{Marker: []byte(workload.Marker), Identify: d.Plan.Identify, Content: func(key frame.Key) []byte {
			f, _ := d.Plan.Find(key)
			return d.Plan.Content(f)
		}},
	})
	if err != nil {
		return 0, err
	}
	d.Cluster = d.rig.Cluster.Info().Connection
	if s.WAN.Link > 0 {
		if goodput, err = d.rig.Goodput(ctx, s.Sites[0].Name, 1); err != nil {
			return 0, err
		}
	}
	for _, site := range s.Sites {
		observer, err := d.Observer(site.Name, d.rig.Dialer(site.Name), witness.Whole)
		if err != nil {
			return 0, err
		}
		observer.AwaitWorkers(ctx, site.Workers)
	}
	return goodput, ctx.Err()
}

func (d *drill) play(ctx context.Context, goodput float64) error {
	var observers []*witness.Observer
	for _, site := range d.Plan.Scenario.Sites {
		observer, err := d.Observer(site.Name, d.rig.Dialer(site.Name), witness.Whole)
		if err != nil {
			return err
		}
		observers = append(observers, observer)
	}
	d.SleepUntil(ctx, 0)
	d.rig.Begin()
	before := d.costSince(history.Cost{})
	d.say("the detector starts, for %v", d.Plan.Scenario.Duration)

	calm := make(chan struct{})
	playing, stage := errgroup.WithContext(ctx)
	playing.Go(func() error { return d.Detect(stage, d.rig.Dialer(cluster.Readout), witness.Whole) })
	playing.Go(func() error {
		defer close(calm)
		return d.playFaults(stage)
	})
	for _, observer := range observers {
		playing.Go(func() error { observer.Watch(stage, calm); return nil })
	}
	var watching errgroup.Group
	watching.Go(func() error { return d.watchHost(stage) })
	if err := errors.Join(playing.Wait(), watching.Wait()); err != nil {
		return err
	}

	cost := d.costSince(before)
	cost.Goodput = goodput
	d.Record(history.Event{Cost: &cost})
	d.say("reading everything back from both sites")
	var auditing errgroup.Group
	for _, observer := range observers {
		auditing.Go(func() error { observer.Audit(ctx, d.AuditOneIn); return ctx.Err() })
	}
	return auditing.Wait()
}

func (d *drill) costSince(before history.Cost) history.Cost {
	cost := history.Cost{WANBytes: -before.WANBytes, CPUSeconds: map[string]float64{}, PeakRSS: map[string]int64{}}
	traffic := d.rig.Traffic()
	for _, site := range d.Plan.Scenario.Sites {
		cost.WANBytes += traffic[site.Name].In
	}
	for role, usage := range d.rig.Usage() {
		cost.CPUSeconds[string(role)] = usage.CPU.Seconds() - before.CPUSeconds[string(role)]
		cost.PeakRSS[string(role)] = usage.PeakRSS
	}
	return cost
}

func (d *drill) say(format string, args ...any) {
	fmt.Fprintf(d.Progress, "%6.1fs  %s\n", history.Now().Sub(d.Start).Seconds(), fmt.Sprintf(format, args...))
}

// Histories finds the files of a drill's history in a directory and below it.
func Histories(dir string) (paths []string, err error) {
	err = filepath.WalkDir(dir, func(path string, entry fs.DirEntry, err error) error {
		switch {
		case err != nil:
			return err
		case entry.IsDir() && path == filepath.Join(dir, "cluster"): // its attempts are in HistoryFile already
			return fs.SkipDir
		case strings.HasSuffix(strings.TrimSuffix(path, ".gz"), ".jsonl"):
			paths = append(paths, path)
		}
		return nil
	})
	return paths, err
}
