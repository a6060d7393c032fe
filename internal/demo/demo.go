// Package demo tells Butterfly's story in a minute, on real processes: two runs
// of a simulated detector, a site that dies during the first, and a calibration
// that the first gives the second.
package demo

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/halcyon-daq/butterfly/client"
	"github.com/halcyon-daq/butterfly/examples/pedestals"
	"github.com/halcyon-daq/butterfly/internal/audit"
	"github.com/halcyon-daq/butterfly/internal/auth"
	"github.com/halcyon-daq/butterfly/internal/cluster"
	"github.com/halcyon-daq/butterfly/internal/cluster/local"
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

// Options describe a demo.
type Options struct {
	// Binary is the butterfly executable, and ProgramArgs make it serve pedestals.Reconstruct.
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
		"  export BUTTERFLY_CONNECT="+d.nodes.InfoPath(), "  go run ./cmd/butterfly status", "  go run ./cmd/butterfly where 1 s000 20")
	<-ctx.Done()
	return nil
}

func shape(opt Options) local.Shape {
	s := local.DefaultShape()
	framesAtOnce := len(s.Streams) / s.Buffers
	s.Capacity = []cluster.Size{cluster.Size(bufferFrames * framesAtOnce * pedestals.FrameSize)}
	s.Programs = map[string]cluster.Program{
		client.Prompt: {Command: append([]string{opt.Binary}, opt.ProgramArgs...), Resident: true},
	}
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
	first, err := d.takeRun(ctx, 1, firstFrames, nil, d.outage)
	if err != nil {
		return err
	}
	d.screen.say("Run 2 begins, with the pedestals that run 1 measured as its parameters.")
	second, err := d.takeRun(ctx, 2, secondFrames, first.Parameters(), func(uint32) error { return nil })
	if err != nil {
		return err
	}
	d.screen.say("Reading every byte back from each site's own disks:")
	if err := errors.Join(d.verify(ctx, 1, firstFrames), d.verify(ctx, 2, secondFrames)); err != nil {
		return err
	}
	d.screen.say("The source's line, summed over each run's outputs:")
	d.screen.print(d.screen.spectra(&first.Spectrum, &second.Spectrum)...)
	if second.Spectrum.Width() >= first.Spectrum.Width() {
		return errors.New("the calibration did not sharpen the line")
	}
	return nil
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
func (d *demo) takeRun(ctx context.Context, run uint64, frames uint32, parameters map[string]string, before func(uint32) error) (*pedestals.Calibration, error) {
	if err := d.client.StartRun(ctx, run, client.RunSpec{Period: period.String(), Parameters: parameters}); err != nil {
		return nil, err
	}
	group, taking := errgroup.WithContext(ctx)
	group.Go(func() error { return d.watch(taking, run, frames) })
	group.Go(func() error { return d.emit(taking, run, frames, before) })
	if err := group.Wait(); err != nil {
		return nil, err
	}
	d.screen.snapshot()
	d.screen.show(nil)
	return pedestals.Calibrate(ctx, d.client, run, client.Prompt)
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
	if want := frames * len(d.detectors); len(v.Differences) > 0 || v.Frames != want || v.Outputs != want {
		return fmt.Errorf("run %d should have %d frames and outputs at both sites, but: %+v", number, want, v)
	}
	d.screen.print(fmt.Sprintf("       %s run %d: %d frames identical at both sites, each with one result",
		d.screen.paint(green, "✓"), number, v.Frames))
	return nil
}
