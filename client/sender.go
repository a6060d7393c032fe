package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/url"
	"slices"
	"sync"
	"time"

	"github.com/halcyon-daq/butterfly/internal/clock"
)

const (
	// DefaultMemory is 14 s of a stream at 150 MB/s.
	DefaultMemory = 2 << 30
	// MaxKept is how many frames a Sender keeps at most, and so how many it asks a buffer about at once.
	MaxKept = 4096

	// copiedSoon is how long a second copy may take before it is overdue, and nobody waits for it.
	// A buffer has as long to say what it has.
	copiedSoon = 2 * time.Second
	// A Sender asks its buffers after each pause: the long one while a copy is overdue.
	shortPause, longPause = 25 * time.Millisecond, 500 * time.Millisecond
	// framesPerPause is how many kept frames add a short pause, since a long question is costly.
	framesPerPause = 16
)

// A Sender sends one stream's frames as Client.Send does, and keeps each until two machines have it. If a buffer
// dies or is wiped before that, the Sender sends the frame again. It is safe for concurrent use.
// The Python and C++ senders have the same rules.
type Sender struct {
	client *Client
	stream string
	memory int64
	alive  context.Context
	stop   context.CancelCauseFunc
	wake   chan struct{}

	mu    sync.Mutex
	kept  []*keptFrame // oldest first
	bytes int64
	swept chan struct{} // closed after the next sweep
	lost  error
}

// A keptFrame is durable in one buffer alone. Only the watcher changes it, and under Sender.mu.
type keptFrame struct {
	*delivery
	buffer         string
	taken, checked time.Time
	stranded       bool // its buffer is silent or has lost it
	copied         bool
}

func (k *keptFrame) overdue() bool { return !k.stranded && k.checked.Sub(k.taken) >= copiedSoon }

// NewSender makes a Sender that keeps at most `memory` bytes, or one frame. Beyond that it forgets
// frames that are durable in one buffer, and so never holds its caller back. It must be closed.
func (c *Client) NewSender(stream string, memory int64) *Sender {
	s := &Sender{client: c, stream: stream, memory: memory, wake: make(chan struct{}, 1), swept: make(chan struct{})}
	s.alive, s.stop = context.WithCancelCause(context.Background())
	go s.watch(s.alive)
	return s
}

// Send returns once the frame is durable in a buffer, with the errors of Client.Send.
// The Sender keeps data, so do not change it afterwards.
func (s *Sender) Send(ctx context.Context, run uint64, frame uint32, data []byte, wait time.Duration) error {
	name := Name{Run: run, Stream: s.stream, Frame: frame}
	d := s.client.newDelivery(name, data, wait, url.Values{"until": {"copied"}, "async": {"true"}})
	taken, err := d.run(ctx)
	if err != nil || taken.copied {
		return err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.bytes += int64(len(data))
	for len(s.kept) >= MaxKept || len(s.kept) > 0 && s.bytes > s.memory {
		i := max(slices.IndexFunc(s.kept, func(k *keptFrame) bool { return !k.stranded }), 0)
		s.bytes -= int64(len(s.kept[i].data))
		s.kept = slices.Delete(s.kept, i, i+1)
	}
	s.kept = append(s.kept, &keptFrame{delivery: d, buffer: taken.buffer, taken: time.Now(), checked: time.Now()})
	clock.Wake(s.wake)
	return nil
}

// Flush returns once every frame that has been sent is on two machines, or is still durable in its buffer after
// two seconds in which no site has taken it. It fails if a buffer has lost a frame, and none would take it again.
func (s *Sender) Flush(ctx context.Context) error {
	began := time.Now()
	unsettled := func(k *keptFrame) bool { return !k.overdue() || k.checked.Before(began) }
	for {
		s.mu.Lock()
		waiting := slices.ContainsFunc(s.kept, unsettled)
		swept, lost := s.swept, s.lost
		s.mu.Unlock()
		if !waiting {
			return lost
		}
		select {
		case <-swept:
		case <-ctx.Done():
			return errors.Join(lost, context.Cause(ctx))
		case <-s.alive.Done():
			return errors.Join(lost, context.Cause(s.alive))
		}
	}
}

// Close stops looking after the frames. Call Flush first.
func (s *Sender) Close() { s.stop(errors.New("the sender is closed")) }

func (s *Sender) watch(ctx context.Context) {
	for pause := shortPause; clock.Await(ctx, s.wake) && clock.Sleep(ctx, pause); {
		for _, frames := range s.batches() {
			s.check(ctx, frames)
		}
		pause = s.endSweep()
	}
}

type batchKey struct {
	buffer string
	run    uint64
}

func (s *Sender) batches() map[batchKey][]*keptFrame {
	s.mu.Lock()
	defer s.mu.Unlock()
	batches := map[batchKey][]*keptFrame{}
	for _, k := range s.kept {
		key := batchKey{k.buffer, k.name.Run}
		batches[key] = append(batches[key], k)
	}
	return batches
}

// endSweep forgets the frames that are copied, and gives the pause before the next sweep.
func (s *Sender) endSweep() time.Duration {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.kept = slices.DeleteFunc(s.kept, func(k *keptFrame) bool { return k.copied })
	pause := min(shortPause*time.Duration(1+len(s.kept)/framesPerPause), longPause)
	s.bytes = 0
	for _, k := range s.kept {
		s.bytes += int64(len(k.data))
		if k.overdue() || k.stranded {
			pause = longPause
		}
	}
	if len(s.kept) > 0 {
		clock.Wake(s.wake)
	}
	close(s.swept)
	s.swept = make(chan struct{})
	return pause
}

// check asks one buffer about its frames, and sends those again for which it does not vouch.
func (s *Sender) check(ctx context.Context, frames []*keptFrame) {
	questions := make([]CopyQuestion, len(frames))
	for i, k := range frames {
		questions[i] = CopyQuestion{k.name.Frame, k.sum}
	}
	asked := time.Now()
	states, err := s.client.askCopies(ctx, frames[0].buffer, frames[0].name, questions, copiedSoon)
	silent := isTransient(err)
	if err != nil {
		states = slices.Repeat([]CopyState{OnlyHere}, len(frames))
	}
	var stranded []*keptFrame
	s.mu.Lock()
	for i, k := range frames {
		k.copied, k.stranded = states[i] == Copied, silent || states[i] == Absent
		if states[i] != Absent {
			k.checked = asked
		}
		if k.stranded {
			stranded = append(stranded, k)
		}
	}
	s.mu.Unlock()
	s.rescue(ctx, stranded, silent)
}

// rescue sends frames again, until one finds no taker. The rest then wait for the next sweep.
func (s *Sender) rescue(ctx context.Context, frames []*keptFrame, silent bool) {
	var taken receipt
	var err error
	for _, k := range frames {
		if err == nil || isFinal(err) || isRefusal(err) { // those answers were about one frame
			taken, err = k.sendAgain(ctx, silent)
		}
		s.mu.Lock()
		switch {
		case err == nil:
			k.buffer, k.copied, k.stranded = taken.buffer, taken.copied, false
			k.taken, k.checked = time.Now(), time.Now()
		case silent:
			k.stranded = false // for all that is known, it is still on that buffer's disk
		case isFinal(err) || time.Since(k.checked) > s.client.Patience:
			k.copied = true // so that it is forgotten
			loss := fmt.Errorf("%s has lost %s, and no buffer took it again: %w", k.buffer, k.name, err)
			s.lost = errors.Join(s.lost, loss)
		}
		s.mu.Unlock()
	}
}

// sendAgain offers a frame to each buffer once. It never waits for room, and so never causes a loss record.
func (k *keptFrame) sendAgain(ctx context.Context, silent bool) (taken receipt, err error) {
	order := k.route.plan().order
	if silent {
		k.route.shun(k.buffer)
		order = without(order, k.buffer)
	}
	for _, buffer := range order {
		if taken, err = k.offer(ctx, buffer, connectTimeout); err == nil || isFinal(err) {
			return taken, err
		}
	}
	return taken, cmp.Or(err, ErrUnreachable)
}
