// Package bench measures what a gigabyte costs from a sender to both sites' disks, and on to a committed result.
// Each stands beside its floor: a bare relay that encrypts, checksums and syncs the same frames as often as
// Butterfly must, and does nothing else.
package bench

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"

	"golang.org/x/sync/errgroup"
)

const (
	// senders is how many frames are in flight, for Butterfly and floor alike.
	senders = 8
	// smallInFlight replaces that for frames that are small enough to share a request, as in the shipped senders.
	// The floor shares nothing among frames, and keeps to senders.
	smallInFlight = 512
	// senderMemory bounds the frames in flight, when they are huge.
	senderMemory = 2e9
	// roundBytes bounds the disk in use: three copies of this and of the warm-up, removed after each round.
	roundBytes = 2.5e9
)

// Options describe a benchmark.
type Options struct {
	Binary string // the butterfly program that the nodes run
	// Lab is the butterfly-lab program. FloorArgs make it call floor.Receive, and ProgramArgs make it call Serve.
	Lab         string
	FloorArgs   []string
	ProgramArgs []string
	// ProcessEach has workers start cksum for each frame, in place of the resident program.
	ProcessEach bool
	// Dir is on the disk to measure. What is written there is removed.
	Dir string
	// Disks, if any, are directories on the disks that the second site's store is to use in place of Dir.
	Disks     []string
	FrameSize int64
	// SizeSigma, if not zero, makes sizes log-normal around FrameSize.
	SizeSigma float64
	Frames    int
	// Progress hears of each frame Steps times.
	Progress func()
}

// Steps is how often a frame is handled: in each of two jobs it goes through the floor, is sent, and is read back.
const Steps = 6

// A Comparison is one job's cost in Butterfly and in the floor. GB are 1e9 bytes of frames sent.
type Comparison struct {
	GBPerSecond      float64 `json:"gb_per_s"`
	CPUPerGB         float64 `json:"cpu_s_per_gb"`
	FloorGBPerSecond float64 `json:"floor_gb_per_s"`
	FloorCPUPerGB    float64 `json:"floor_cpu_s_per_gb"`

	CPUPerFrame         float64            `json:"cpu_ms_per_frame"`
	CPUPerGBByRole      map[string]float64 `json:"cpu_s_per_gb_by_role"`
	FloorCPUPerGBByRole map[string]float64 `json:"floor_cpu_s_per_gb_by_role"`
	PeakRSS             map[string]int64   `json:"peak_rss_bytes"`
}

// A Report has the cost of copying alone, which the peers do too, and that of the whole job.
type Report struct {
	Comparison
	WholeJob Comparison `json:"whole_job"`
	// CloseToResult is the median for a frame that has the cluster to itself.
	CloseToResult float64 `json:"close_to_result_ms"`
	Frames        int     `json:"frames"`
	Bytes         int64   `json:"bytes"`
}

// A job is copying alone or the whole job, with what it has cost so far.
type job struct {
	whole            bool
	butterfly, floor cost
}

func (j *job) compare(frames int) Comparison {
	c := Comparison{
		GBPerSecond:      j.butterfly.gb() / j.butterfly.seconds,
		FloorGBPerSecond: j.floor.gb() / j.floor.seconds,
		PeakRSS:          j.butterfly.peakRSS,
	}
	c.CPUPerGB, c.CPUPerGBByRole = j.butterfly.cpuPerGB()
	c.FloorCPUPerGB, c.FloorCPUPerGBByRole = j.floor.cpuPerGB()
	c.CPUPerFrame = 1000 * c.CPUPerGB * j.butterfly.gb() / float64(frames)
	return c
}

// Run measures all four, in alternating rounds so that they meet the same disk and the same neighbours.
func Run(ctx context.Context, opt Options) (Report, error) {
	copying, whole := &job{}, &job{whole: true}
	perRound := max(1, int(roundBytes/opt.FrameSize)) * max(1, len(opt.Disks))
	for left := opt.Frames; left > 0; left -= perRound {
		r := newRound(opt, min(left, perRound))
		for _, j := range []*job{copying, whole} {
			r.whole = j.whole
			if err := r.play(ctx, &j.floor, r.floor); err != nil {
				return Report{}, fmt.Errorf("the floor: %w", err)
			}
			if err := r.play(ctx, &j.butterfly, r.butterfly); err != nil {
				return Report{}, err
			}
		}
	}
	waits := slices.Sorted(slices.Values(whole.butterfly.waits))
	return Report{
		Comparison: copying.compare(opt.Frames), WholeJob: whole.compare(opt.Frames),
		CloseToResult: 1000 * waits[len(waits)/2].Seconds(), Frames: opt.Frames, Bytes: whole.butterfly.bytes,
	}, nil
}

// A round is the frames that go through the floor and through Butterfly, once for each job.
type round struct {
	Options
	whole   bool // the job in play has workers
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

// firstHalf is a round with half of this one's frames, of which Progress does not hear.
func (r *round) firstHalf() *round {
	half := *r
	half.sizes, half.Progress = r.sizes[:(len(r.sizes)+1)/2], func() {}
	return &half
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
