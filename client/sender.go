package client

import (
	"context"
	"errors"
	"fmt"
	"net/url"
	"slices"
	"sync"
	"time"

	"github.com/halcyon-daq/butterfly/internal/base/clock"
	"github.com/halcyon-daq/butterfly/internal/flow/pacing"
)

const (
	// DefaultMemory is 14 s of a stream at 150 MB/s.
	DefaultMemory = 2 << 30
	// MaxKept is how many frames a Sender asks a buffer about at once, and how many it keeps while no site takes any.
	MaxKept = 4096
)

// A Sender sends one stream's frames as Client.Send does, and keeps each until two machines have it. If a buffer
// dies, is wiped or is slow to pass it on, the Sender sends the frame again. It is safe for concurrent use.
//
// A frame leaves a Sender on a buffer's word that a second machine has it, or else in an UnsentError.
// The Python and C++ senders have the same rules.
type Sender struct {
	client *Client
	stream string
	route  *route
	memory int64
	alive  context.Context
	stop   context.CancelFunc
	wake   chan struct{}
	caller caller

	mu       sync.Mutex
	kept     []*keptFrame // oldest first
	needed   int          // so many of the oldest are known not to be expendable; a sweep resets it
	bytes    int64
	holders  map[string]*holder // by address
	flushes  int                // that are waiting
	rescued  time.Time          // when a frame was last sent again with success
	swept    chan struct{}      // closed after the next sweep
	lost     UnsentError        // for the next flush
	isClosed bool

	statements []*statement // that no flush has waited for
}

// A caller measures for how long a readout that sends one frame at a time has done nothing but wait for uploads.
// Its frames are then piling up where the Sender cannot see them.
type caller struct {
	mu       sync.Mutex
	calls    int
	heldBack time.Duration
	ended    time.Time // of the last call
}

// idleWeight is how much of a readout's wait each moment between its calls makes up for. To fetch a frame that is
// ready takes far less time than a slow upload.
const idleWeight = 8

func (c *caller) begin(now time.Time) (heldBack time.Duration) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.calls++; c.calls > 1 {
		c.heldBack = 0
	}
	c.heldBack = max(0, c.heldBack-idleWeight*min(now.Sub(c.ended), c.heldBack))
	return c.heldBack
}

func (c *caller) end(began time.Time) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.calls--; c.calls == 0 {
		// The bound keeps one long wait from spreading the stream for as long.
		c.heldBack, c.ended = min(c.heldBack+time.Since(began), 2*pacing.Late), time.Now()
	}
}

// An Unsent is a frame that a Sender hands back. This may be its only copy.
type Unsent struct {
	Name Name
	Data []byte
	Err  error
	// Attributes are as in Outgoing.
	Attributes string
}

// An UnsentError has the frames that were acknowledged, and for which no buffer vouches any longer.
type UnsentError struct {
	Frames []Unsent
	// Forgotten names those whose bytes the Sender had let go in an outage of both sites.
	Forgotten []Name
}

func (e *UnsentError) Error() string { return errors.Join(e.Unwrap()...).Error() }

// Unwrap gives the cause for the first frame of each kind.
func (e *UnsentError) Unwrap() (causes []error) {
	if len(e.Frames) > 0 {
		first := e.Frames[0]
		causes = append(causes,
			fmt.Errorf("%d frames may be lost. The first is %s: %w", len(e.Frames), first.Name, first.Err))
	}
	if len(e.Forgotten) > 0 {
		causes = append(causes, fmt.Errorf(
			"no buffer vouches for %d frames that were forgotten in an outage of both sites. The first is %s",
			len(e.Forgotten), e.Forgotten[0]))
	}
	return causes
}

var errSenderClosed = errors.New("the sender is closed")

// NewSender makes a Sender that keeps at most `memory` bytes, or one frame. Beyond that it holds its caller back,
// except in an outage of both sites, when it forgets the oldest frames' bytes. It must be closed.
func (c *Client) NewSender(stream string, memory int64) *Sender {
	alive, stop := context.WithCancel(context.Background())
	s := &Sender{
		client: c, stream: stream, route: c.route(stream), memory: memory, alive: alive, stop: stop,
		wake: make(chan struct{}, 1), swept: make(chan struct{}), holders: map[string]*holder{},
	}
	go s.watch(alive)
	return s
}

// Send returns once the frame is durable in a buffer and fits the Sender's memory, with the errors of Client.Send.
// The Sender keeps data, so do not change it afterwards.
func (s *Sender) Send(ctx context.Context, run uint64, frame uint32, data []byte, wait time.Duration) error {
	return s.SendQueued(ctx, run, frame, data, wait, 0)
}

// SendQueued is Send for a caller that makes a limited number of calls at once, and says how long this frame has
// waited for its turn. Frames that have waited long are shared among the stream's buffers.
func (s *Sender) SendQueued(
	ctx context.Context,
	run uint64,
	frame uint32,
	data []byte,
	wait, queued time.Duration,
) error {
	name := Name{Run: run, Stream: s.stream, Frame: frame}
	return s.SendFrame(ctx, Outgoing{Name: name, Data: data, Wait: wait, Queued: queued})
}

// SendFrame is Send for a frame that may have attributes. The stream in its name is taken to be the Sender's.
func (s *Sender) SendFrame(ctx context.Context, f Outgoing) error {
	f.Name.Stream = s.stream
	name, data := f.Name, f.Data
	d := s.client.newDelivery(f, url.Values{"until": {"copied"}, "async": {"true"}})
	began := time.Now()
	d.queued = max(f.Queued, s.caller.begin(began))
	taken, err := d.run(ctx)
	s.caller.end(began)
	if err != nil || taken.copied {
		return err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	k := &keptFrame{name: name, sum: d.sum, delivery: d}
	s.entrust(k, taken)
	s.kept, s.bytes = append(s.kept, k), s.bytes+int64(len(data))
	if s.isClosed { // nobody will ask about it
		k.trip.End()
	}
	clock.Wake(s.wake)
	fits := func() bool { return k.done || s.makeRoom() }
	if err = s.await(ctx, func() bool { return fits() || s.outOfPatience(k) }); err == nil && !fits() {
		err = fmt.Errorf("%w: %s no longer vouches for %s, and no buffer took it again",
			ErrUnreachable, k.holder.url, name)
	}
	if err != nil {
		s.release(k) // the caller has it
	}
	return err
}

// SlowUploads counts the calls of Send that are uploading to a slow buffer, while new frames go to another.
// A caller that limits its calls should leave these out of the count, or that buffer would hold up the whole stream.
func (s *Sender) SlowUploads() int { return s.route.slowUploads() }

// outOfPatience reports whether a frame has been stranded for too long, with no other sent again meanwhile.
func (s *Sender) outOfPatience(k *keptFrame) bool {
	return !k.stranded.IsZero() && min(time.Since(k.stranded), time.Since(s.rescued)) >= s.client.Patience
}

// makeRoom forgets expendable frames as far as that is needed, and reports whether the rest fit.
func (s *Sender) makeRoom() bool {
	for len(s.kept) > MaxKept || len(s.kept) > 1 && s.bytes > s.memory {
		for s.needed < len(s.kept) && (!s.kept[s.needed].expendable || s.kept[s.needed].done) {
			s.needed++
		}
		i := s.needed
		if i == len(s.kept) {
			return s.bytes <= s.memory
		}
		k := s.kept[i]
		s.dropBytes(k)
		k.trip.End()
		s.kept, k.holder.forgotten = slices.Delete(s.kept, i, i+1), append(k.holder.forgotten, k)
	}
	return true
}

// Flush returns once every frame that has been sent is on two machines, or its buffer says that it still has it
// after two seconds in which no site has taken any. If a buffer has lost a frame or is silent, and none takes the
// frame again within the client's Patience, the error is an *UnsentError. Each such frame is reported once.
// It waits as long for a keeper to accept what StateExtent was told, and fails if none has.
func (s *Sender) Flush(ctx context.Context) error {
	deadline := time.Now().Add(max(s.client.Patience, connectTimeout))
	return errors.Join(s.flushFrames(ctx), s.awaitStatements(ctx, deadline))
}

func (s *Sender) flushFrames(ctx context.Context) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	began, waiting := time.Now(), slices.Clone(s.kept)
	for _, h := range s.holders {
		waiting = append(waiting, h.forgotten...)
	}
	s.flushes++
	err := s.await(ctx, func() bool {
		return !slices.ContainsFunc(waiting, func(k *keptFrame) bool { return !k.done && k.vouched.Before(began) })
	})
	s.flushes--
	if lost := s.lost; len(lost.Frames)+len(lost.Forgotten) > 0 {
		s.lost, err = UnsentError{}, errors.Join(&lost, err)
	}
	return err
}

// await waits for as many sweeps as it takes. The caller holds mu.
func (s *Sender) await(ctx context.Context, isOver func() bool) error {
	for !isOver() {
		if s.isClosed {
			return errSenderClosed
		} else if ctx.Err() != nil {
			return context.Cause(ctx)
		}
		swept := s.swept
		s.mu.Unlock()
		clock.Wake(s.wake)
		clock.Await(ctx, swept)
		s.mu.Lock()
	}
	return nil
}

// Close stops looking after the frames. Call Flush first. One that follows gives the frames that were being sent again.
func (s *Sender) Close() { s.stop() }
