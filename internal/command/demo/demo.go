// Package demo tells Butterfly's story in a minute, on real processes: two runs
// of a simulated detector, a site that dies during the first, a calibration that
// the first gives the second, and a signal that only whole time slices can show.
package demo

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/halcyon-daq/butterfly/client"
	"github.com/halcyon-daq/butterfly/examples/pedestals"
	"github.com/halcyon-daq/butterfly/internal/command/audit"
	"github.com/halcyon-daq/butterfly/internal/command/local"
	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/transport/auth"
	"github.com/halcyon-daq/butterfly/program"
)

// The script, in frames of each stream.
const (
	period       = 750 * time.Millisecond
	firstFrames  = 32
	corbelDies   = 8
	corbelIsBack = 22
	secondFrames = 16

	// bufferFrames lets a buffer pin the first half of the outage, so that both `saved` and `held` are seen.
	bufferFrames = 28
	// patience is how long the cluster may make no progress. It is reached only if something is broken.
	patience = 2 * time.Minute
)

// Programs are those that the demo's workers run. Each pass has the one of its own name.
var Programs = map[string]func(program.Frame) ([]byte, error){
	client.Prompt: pedestals.Reconstruct,
	"calibration": pedestals.MeasurePedestals,
	"slices":      pedestals.Coincide,
	"showers":     pedestals.AddSearches,
}

// passes are what the cluster file gives every run, beside the prompt pass.
var passes = map[string]cluster.Pass{
	"calibration": {Program: "calibration", Input: client.Prompt, Groups: allStreams, Span: wholeRun},
	"slices":      {Program: "slices", Groups: allStreams},
	"showers":     {Program: "showers", Input: "slices", Span: wholeRun},
}

var (
	allStreams = map[string][]string{"all": {"*"}}
	wholeRun   = new(uint32(0))
)

// Options describe a demo.
type Options struct {
	// Binary is the butterfly executable. ProgramArgs, and then a name, make it serve one of the Programs.
	Binary      string
	ProgramArgs []string
	Out         io.Writer
	// Terminal says that Out can be drawn over, in colour.
	Terminal bool
	// Keep leaves the cluster running after the story, until the context ends.
	Keep bool
}

type demo struct {
	screen    *screen
	nodes     *local.Cluster
	client    *client.Client
	detectors map[string]*pedestals.Detector
}

// Run plays the demo in a temporary directory, which it removes unless the demo fails.
func Run(ctx context.Context, opt Options) (err error) {
	dir, err := os.MkdirTemp("", "butterfly-demo-")
	if err != nil {
		return err
	}
	defer func() {
		if err != nil && ctx.Err() == nil {
			err = fmt.Errorf("%w\nThe nodes' logs are in %s", err, dir)
		} else {
			err = errors.Join(err, os.RemoveAll(dir))
		}
	}()
	d := &demo{screen: &screen{out: opt.Out, terminal: opt.Terminal, began: time.Now()}, detectors: map[string]*pedestals.Detector{}}
	if d.nodes, err = local.Prepare(dir, shape(opt), opt.Binary); err != nil {
		return err
	}
	defer d.nodes.Stop()
	if err := d.start(ctx); err != nil {
		return err
	}
	defer d.client.Close()
	if err := d.story(ctx); err != nil || !opt.Keep {
		return err
	}
	d.screen.print("", "The cluster stays up until Ctrl-C. In another terminal, try:",
		"  export BUTTERFLY_CONNECT="+d.nodes.InfoPath(), "  go run ./cmd/butterfly status", "  go run ./cmd/butterfly where 1 s000 20",
		"  go run ./cmd/butterfly provenance 2 prompt s000 3 --depth 2")
	<-ctx.Done()
	return nil
}

func shape(opt Options) local.Shape {
	s := local.DefaultShape()
	framesAtOnce := len(s.Streams) / s.Buffers
	s.Capacity = []cluster.Size{cluster.Size(bufferFrames * framesAtOnce * pedestals.FrameSize)}
	s.Programs = map[string]cluster.Program{}
	for name := range Programs {
		s.Programs[name] = cluster.Program{Command: slices.Concat([]string{opt.Binary}, opt.ProgramArgs, []string{name}), Resident: true}
	}
	s.Tune = func(c *cluster.Config) { c.Passes = passes }
	return s
}

func (d *demo) start(ctx context.Context) error {
	d.screen.say("Starting a readout and two sites, Ridgeway and Corbel: %d processes.", len(d.nodes.Config.Nodes))
	starting, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	if err := d.nodes.Start(starting); err != nil {
		return err
	}
	conn := d.nodes.Info().Connection
	token, err := auth.ReadToken(d.nodes.Config, auth.ReaderToken)
	if err != nil {
		return err
	}
	d.screen.say("The dashboard (your browser will not know its certificate):")
	d.screen.print("       " + conn.Sites[local.Ridgeway][0] + "/#token=" + token)
	for i, stream := range d.nodes.Config.Streams() {
		d.detectors[stream] = pedestals.NewDetector(uint64(i))
	}
	d.client, err = client.New(conn, local.Ridgeway)
	return err
}

func (d *demo) story(ctx context.Context) error {
	d.screen.say("Run 1 begins, uncalibrated. Each frame goes to both sites at once.")
	if err := d.takeRun(ctx, 1, firstFrames, nil, d.outage); err != nil {
		return err
	}
	calibration, err := d.client.OnlyOutput(ctx, 1, "calibration")
	if err != nil {
		return err
	}
	d.screen.say("Run 2 begins, with the calibration that workers have made of run 1:")
	d.screen.print(margin + d.screen.paint(faint, calibration.String()))
	if err := d.takeRun(ctx, 2, secondFrames, map[string]string{"calibration": calibration.String()}, func(uint32) error { return nil }); err != nil {
		return err
	}
	d.screen.say("Reading every byte back from each site's own disks:")
	if err := errors.Join(d.verify(ctx, 1, firstFrames), d.verify(ctx, 2, secondFrames)); err != nil {
		return err
	}
	return errors.Join(d.showLine(ctx), d.showShowers(ctx))
}

func (d *demo) showLine(ctx context.Context) error {
	var first, second pedestals.Constants
	if err := errors.Join(d.read(ctx, 1, "calibration", &first), d.read(ctx, 2, "calibration", &second)); err != nil {
		return err
	}
	d.screen.say("The source's line, summed over each run's outputs:")
	d.screen.print(d.screen.spectra(&first.Spectrum, &second.Spectrum)...)
	if second.Spectrum.Width() >= first.Spectrum.Width() {
		return errors.New("the calibration did not sharpen the line")
	}
	return nil
}

func (d *demo) showShowers(ctx context.Context) error {
	var search pedestals.Search
	if err := d.read(ctx, 1, "showers", &search); err != nil {
		return err
	}
	d.screen.say("Showers in run 1, seen only by tasks that read all streams at once:")
	d.screen.print(d.screen.search(&search)...)
	if found := total(search.Coincident[:]); found < firstFrames {
		return fmt.Errorf("each of the %d time slices had a shower, but %d were found", firstFrames, found)
	}
	return nil
}

// read decodes the output of a pass that has one task.
func (d *demo) read(ctx context.Context, run uint64, pass string, into any) error {
	name, err := d.client.OnlyOutput(ctx, run, pass)
	if err != nil {
		return err
	}
	output, err := d.client.Get(ctx, name)
	if err != nil {
		return err
	}
	return json.Unmarshal(output, into)
}

// outage is called before each frame of the first run.
func (d *demo) outage(n uint32) error {
	var act func(node string) error
	switch n {
	case corbelDies:
		d.screen.say("Corbel dies: SIGKILL for all its processes. Ridgeway carries on.")
		act = d.nodes.Kill
	case corbelIsBack:
		d.screen.snapshot()
		d.screen.say("Corbel starts again, and works out for itself what it missed.")
		act = d.nodes.StartNode
	default:
		return nil
	}
	// Backwards, keepers die before stores, and Corbel's last word is of a healthy site.
	for _, node := range slices.Backward(d.nodes.Config.Nodes) {
		if node.Location == local.Corbel {
			if err := act(node.Name); err != nil {
				return err
			}
		}
	}
	return d.nodes.WriteInfo()
}

// takeRun returns once both sites have all of a run and its results.
func (d *demo) takeRun(ctx context.Context, run uint64, frames uint32, files map[string]string, before func(uint32) error) error {
	if err := d.client.StartRun(ctx, run, client.RunSpec{Period: period.String(), Files: files}); err != nil {
		return err
	}
	group, taking := errgroup.WithContext(ctx)
	group.Go(func() error { return d.watch(taking, run, frames) })
	group.Go(func() error { return d.emit(taking, run, frames, before) })
	if err := group.Wait(); err != nil {
		return err
	}
	d.screen.snapshot()
	d.screen.show(nil)
	return nil
}

func (d *demo) emit(ctx context.Context, run uint64, frames uint32, before func(uint32) error) error {
	clock := time.NewTicker(period)
	defer clock.Stop()
	for n := range frames {
		<-clock.C
		if err := before(n); err != nil {
			return err
		}
		var streams errgroup.Group
		for stream, detector := range d.detectors {
			streams.Go(func() error {
				return d.client.Send(ctx, client.Name{Run: run, Stream: stream, Frame: n}, detector.Frame(), patience)
			})
		}
		if err := streams.Wait(); err != nil {
			return fmt.Errorf("frame %d of run %d: %w", n, run, err)
		}
	}
	return d.client.EndRun(ctx, run, frames)
}

func (d *demo) verify(ctx context.Context, number uint64, frames int) error {
	run, err := d.client.Run(ctx, number)
	if err != nil {
		return err
	}
	v, err := audit.Verify(ctx, d.client, run, func() {})
	if err != nil {
		return err
	}
	want := frames * len(d.detectors)
	outputs := want + frames + 2 // of each frame, each slice, and the run's two sums
	if len(v.Differences) > 0 || v.Frames != want || v.Outputs != outputs {
		return fmt.Errorf("run %d should have %d frames and %d outputs at both sites, but: %+v", number, want, outputs, v)
	}
	d.screen.print(fmt.Sprintf("       %s run %d: %d frames identical at both sites, and %d results, one a task",
		d.screen.paint(green, "✓"), number, v.Frames, v.Outputs))
	return nil
}
