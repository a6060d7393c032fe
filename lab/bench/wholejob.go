package bench

import (
	"context"
	"fmt"
	"math/rand/v2"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/halcyon-daq/butterfly/client"
	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/program"
)

const (
	// Of the loneFrames, the first may wait for the workers, and is not counted.
	loneFrames = 10
	// mostSlots bounds a site's slots. Small frames need many, since each waits for its commit.
	mostSlots = 32
	// slotMemory bounds the frames in a site's slots.
	slotMemory = 200e6
)

// Serve is the workers' resident program. It reads every byte, and prints a checksum and the size, as cksum does.
func Serve() {
	program.Serve(func(f program.Frame) ([]byte, error) { return []byte(answer(f.Data)), nil })
}

func answer(data []byte) string { return fmt.Sprintln(frame.SumOf(data), len(data)) }

func (r *round) programs() map[string]cluster.Program {
	if r.ProcessEach {
		return map[string]cluster.Program{frame.Prompt: {Command: []string{"cksum"}}}
	}
	command := append([]string{r.Lab}, r.ProgramArgs...)
	return map[string]cluster.Program{frame.Prompt: {Command: command, Resident: true}}
}

func (r *round) slots() int { return max(1, min(mostSlots, int(slotMemory/r.FrameSize))) }

// wholeJob times a few lone frames, and then the round's, until each is at both sites and has its result.
func (r *round) wholeJob(ctx context.Context, c *client.Client, roles map[int]string) (cost, error) {
	waits, err := r.timeLoneFrames(ctx, c)
	if err != nil {
		return cost{}, err
	}
	spent, err := measure(r.bytes, roles, func() error {
		group, ctx := errgroup.WithContext(ctx)
		group.Go(func() error { return r.send(ctx, c, run) })
		group.Go(func() error { return follow(ctx, c, run, len(r.sizes), func() error { return nil }) })
		return group.Wait()
	})
	if err != nil {
		return cost{}, err
	}
	spent.waits = waits
	return spent, r.checkOutputs(ctx, c)
}

func (r *round) timeLoneFrames(ctx context.Context, c *client.Client) (waits []time.Duration, _ error) {
	if err := c.StartRun(ctx, loneRun, runSpec); err != nil {
		return nil, err
	}
	count := max(2, min(loneFrames, len(r.sizes)))
	data := newSource(rand.Uint64(), 0, []int{int(r.FrameSize)}).frame(0)
	var closed time.Time
	send := func() error {
		time.Sleep(rand.N(100 * time.Millisecond)) // or it would keep step with the nodes' timers
		closed = time.Now()
		return c.Send(ctx, client.Name{Run: loneRun, Stream: stream, Frame: uint32(len(waits))}, data, patience)
	}
	if err := send(); err != nil {
		return nil, err
	}
	err := follow(ctx, c, loneRun, count, func() error {
		if waits = append(waits, time.Since(closed)); len(waits) == count {
			return nil
		}
		return send()
	})
	if err != nil {
		return nil, err
	}
	return waits[1:], nil
}

// follow calls each after every one of a run's first results.
func follow(ctx context.Context, c *client.Client, run uint64, count int, each func() error) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	stuck := time.AfterFunc(patience, cancel)
	defer stuck.Stop()
	for result, err := range c.Follow(ctx, run, frame.Prompt, "") {
		if err != nil {
			return fmt.Errorf("awaiting %d more results: %w", count, err)
		}
		if result.Status != client.OK {
			return fmt.Errorf("frame %d failed: %s", result.Frame, result.Error)
		}
		stuck.Reset(patience)
		count--
		if err := each(); err != nil || count == 0 {
			return err
		}
	}
	return fmt.Errorf("%d results never came", count)
}

// checkOutputs compares each output with its frame. Of cksum's it compares only the size.
func (r *round) checkOutputs(ctx context.Context, c *client.Client) error {
	return r.eachFrame(ctx, func(ctx context.Context, _, n int, data []byte) error {
		output := name(n)
		output.Pass = frame.Prompt
		want := answer(data)
		if r.ProcessEach {
			want = fmt.Sprintln("", len(data))
		}
		got, err := c.Get(ctx, output)
		if err == nil && !strings.HasSuffix(string(got), want) {
			return fmt.Errorf("its output is %q, and not %q", got, want)
		}
		return err
	})
}
