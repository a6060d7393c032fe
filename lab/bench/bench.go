// Package bench measures what a gigabyte costs from a sender to both sites' disks,
// beside the floor: a bare relay that encrypts, checksums and syncs the same
// frames as often as Butterfly must, and does nothing else.
package bench

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"

	"golang.org/x/sync/errgroup"
)

const (
	// senders is how many frames are in flight, for Butterfly and floor alike.
	senders = 8
	// senderMemory bounds the frames in flight, when they are huge.
	senderMemory = 2e9
	// roundBytes bounds the disk in use: three copies of this, removed after each round.
	roundBytes = 2.5e9
)

// Options describe a benchmark.
type Options struct {
	Binary string // the butterfly program that the nodes run
	// Lab is the butterfly-lab program, and FloorArgs make it call floor.Receive.
	Lab       string
	FloorArgs []string
	// Dir is on the disk to measure. What is written there is removed.
	Dir string
	// Disks, if any, are directories on the disks that the second site's store is to use in place of Dir.
	Disks     []string
	FrameSize int64
	// SizeSigma, if not zero, makes sizes log-normal around FrameSize.
	SizeSigma float64
	Frames    int
	// Progress hears of each frame three times: for the floor, sent, and read back.
	Progress func()
}

// A Report compares Butterfly with the floor. GB are 1e9 bytes of frames sent.
type Report struct {
	GBPerSecond      float64 `json:"gb_per_s"`
	CPUPerGB         float64 `json:"cpu_s_per_gb"`
	FloorGBPerSecond float64 `json:"floor_gb_per_s"`
	FloorCPUPerGB    float64 `json:"floor_cpu_s_per_gb"`

	Frames              int                `json:"frames"`
	Bytes               int64              `json:"bytes"`
	CPUPerGBByRole      map[string]float64 `json:"cpu_s_per_gb_by_role"`
	FloorCPUPerGBByRole map[string]float64 `json:"floor_cpu_s_per_gb_by_role"`
	PeakRSS             map[string]int64   `json:"peak_rss_bytes"`
}

// Run measures both, in alternating rounds so that they meet the same disk and the same neighbours.
func Run(ctx context.Context, opt Options) (Report, error) {
	var butterfly, floor cost
	perRound := max(1, int(roundBytes/opt.FrameSize)) * max(1, len(opt.Disks))
	for left := opt.Frames; left > 0; left -= perRound {
		r := newRound(opt, min(left, perRound))
		if err := r.play(ctx, &floor, r.floor); err != nil {
			return Report{}, fmt.Errorf("the floor: %w", err)
		}
		if err := r.play(ctx, &butterfly, r.butterfly); err != nil {
			return Report{}, err
		}
	}
	report := Report{
		GBPerSecond:      butterfly.gb() / butterfly.seconds,
		FloorGBPerSecond: floor.gb() / floor.seconds,
		Frames:           opt.Frames,
		Bytes:            butterfly.bytes,
		PeakRSS:          butterfly.peakRSS,
	}
	report.CPUPerGB, report.CPUPerGBByRole = butterfly.cpuPerGB()
	report.FloorCPUPerGB, report.FloorCPUPerGBByRole = floor.cpuPerGB()
	return report, nil
}

// A round is the frames that go once through the floor and once through Butterfly.
type round struct {
	Options
	sizes   []int
	bytes   int64
	sources []*source // one for each sender
}

func newRound(opt Options, frames int) *round {
	seed := rand.Uint64()
	r := &round{Options: opt, sizes: drawSizes(rand.New(rand.NewPCG(seed, 0)), frames, opt.FrameSize, opt.SizeSigma)}
	for _, size := range r.sizes {
		r.bytes += int64(size)
	}
	for i := range max(1, min(senders, frames, int(senderMemory/opt.FrameSize))) {
		r.sources = append(r.sources, newSource(seed, i, r.sizes))
	}
	return r
}

// play runs one side in a directory of its own, and adds its cost to a total.
func (r *round) play(ctx context.Context, total *cost, side func(ctx context.Context, dir string) (cost, error)) error {
	dir, err := os.MkdirTemp(r.Dir, "butterfly-bench-")
	if err != nil {
		return err
	}
	c, err := side(ctx, dir)
	total.add(c)
	return errors.Join(err, os.RemoveAll(dir))
}

// eachFrame calls fn with every frame, from all senders at once. A frame always
// comes from the same sender, with the same bytes.
func (r *round) eachFrame(ctx context.Context, fn func(ctx context.Context, sender, n int, data []byte) error) error {
	group, ctx := errgroup.WithContext(ctx)
	for sender, source := range r.sources {
		group.Go(func() error {
			for n := sender; n < len(r.sizes) && ctx.Err() == nil; n += len(r.sources) {
				if err := fn(ctx, sender, n, source.frame(n)); err != nil {
					return fmt.Errorf("frame %d: %w", n, err)
				}
			}
			return ctx.Err()
		})
	}
	return group.Wait()
}
