package store

import (
	"context"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/halcyon-daq/butterfly/internal/base/clock"
	"github.com/halcyon-daq/butterfly/internal/flow/link"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/internal/model/timing"
)

const (
	// lateAfter is how long urgent work may take before the rest yields. Its buffer does not yet call a frame late.
	lateAfter = timing.FrameLate * 3 / 4
	// timeSlice is how long one transfer of a class that yields may go on while others wait.
	timeSlice = 100 * time.Millisecond
	// A transfer asks the gate before each step of at most so many bytes.
	fullStep = 256 * frame.KiB
	// One that is held back still gets a leastStep in each maxHold, or its peer would give it up as stalled.
	leastStep, maxHold = 8 * frame.KiB, time.Second
	// Downloads may always have one part in spareShare of what the store has shown that it can spare.
	spareShare = 8
)

// A gate keeps the order of classes on a store's own network and processors, whose capacity nobody configures.
// It goes by whether urgent work is late:
//
//   - While none is, every transfer goes at full speed.
//   - While a class is late, each later class moves one transfer at a time. That costs little
//     if the cause is the site's link, and not the store.
//   - While a filling buffer cannot free a frame for want of a late copy, only the prompt pass's reads keep that.
//
// Each class may always move its share. But copies are also late when only the link is short, and a share of
// what an idle store moves is next to nothing. So downloads also get a part of what is spare.
type gate struct {
	// The transfers of a class wait in line, and the first of them is woken when the class's slice is free.
	line, sliceFreed [link.Classes]chan struct{}
	intakes          [link.Classes]intake
	disks            int
	nearby           nearbyMeter
	spare            *rate.Limiter // of downloads' bytes

	mu          sync.Mutex
	late        [link.Classes]int // transfers
	buffersHeld int               // those of them that keep a frame in a filling buffer
	slices      [link.Classes]slice
	shares      shares
}

// A slice is one transfer's right to be the one that its class moves.
type slice struct {
	holder *flow
	until  time.Time
}

func newGate(disks int) *gate {
	g := &gate{disks: disks, spare: rate.NewLimiter(leastRate, fullStep)}
	for class := range link.Classes {
		g.line[class], g.sliceFreed[class] = make(chan struct{}, 1), make(chan struct{}, 1)
		g.intakes[class] = intake{line: make(chan struct{}, 1), ended: make(chan struct{}, 1)}
	}
	return g
}

// watch counts work as late from lateAfter on, until done is called. Filling is that of its protocol.TakeRequest.
func (g *gate) watch(rank link.Rank, filling bool) (done func()) {
	if rank.Class() == link.BackgroundClass { // nothing yields to it
		return func() {}
	}
	timer := time.AfterFunc(lateAfter, func() { g.countLate(rank, filling, 1) })
	return sync.OnceFunc(func() {
		if !timer.Stop() {
			g.countLate(rank, filling, -1)
		}
	})
}

func (g *gate) countLate(rank link.Rank, filling bool, change int) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.late[rank.Class()] += change
	if filling && rank.HoldsBuffer() {
		g.buffersHeld += change
	}
}

// moved counts bytes that did not have to ask, since the link's queue has let them in.
func (g *gate) moved(class link.Class, bytes int64) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.shares.moved(time.Now(), class, bytes, bytes)
}

// A flow is one transfer's way through the gate. It must be ended.
type flow struct {
	gate     *gate
	ctx      context.Context
	class    link.Class
	lane     link.Class // the class whose line, slice and share it uses
	done     func()
	nearby   bool // the gate's nearbyMeter counts it
	download bool
	held     bool  // it has had to wait
	admitted int64 // the bytes that it may still move without asking
}

func (g *gate) begin(ctx context.Context, rank link.Rank) *flow {
	f := &flow{gate: g, ctx: ctx, class: rank.Class(), lane: rank.Class(), done: g.watch(rank, false)}
	if rank == link.Extra {
		f.countAsNearby()
	}
	return f
}

func (f *flow) countAsNearby() {
	done := f.done
	f.nearby = true
	f.gate.nearby.count(1, 0)
	f.done = sync.OnceFunc(func() {
		done()
		f.gate.nearby.count(-1, 0)
	})
}

// beginInput is begin for a worker's read. The prompt pass reads each frame about once, whereas its outputs may have
// any size. So its reads count as frames' bytes, and wait in the frames' lane, which frames never need.
func (g *gate) beginInput(ctx context.Context, rank link.Rank) *flow {
	f := g.begin(ctx, rank)
	if f.class == link.PromptClass {
		f.lane = link.FrameClass
		f.countAsNearby()
	}
	return f
}

// beginDownload is begin for a user's read.
func (g *gate) beginDownload(ctx context.Context) *flow {
	f := g.begin(ctx, link.Background)
	f.download = true
	return f
}

func (f *flow) end() {
	f.done()
	g := f.gate
	g.mu.Lock()
	defer g.mu.Unlock()
	g.endIntake(f)
	if g.slices[f.lane].holder == f {
		g.slices[f.lane] = slice{}
		clock.Wake(g.sliceFreed[f.lane])
	}
}

// step waits until the flow may move some of the bytes that it wants to, and says how many.
func (f *flow) step(want int) (bytes int) {
	if f.nearby {
		defer func() { f.gate.nearby.count(0, bytes) }()
	}
	if f.admitted > 0 {
		want = min(want, int(f.admitted))
		f.admitted -= int64(want)
		return want
	}
	if want = min(want, fullStep); f.await(int64(want)) {
		return want
	}
	return min(want, leastStep)
}

// await reports whether the flow may move so many bytes. It waits for that for at most maxHold.
func (f *flow) await(bytes int64) bool {
	g := f.gate
	if g.admit(f, bytes, len(g.line[f.lane]) == 0) {
		return true
	}
	f.held = true
	ctx, cancel := context.WithTimeout(f.ctx, maxHold)
	defer cancel()
	if f.download && g.awaitSpare(ctx, bytes) {
		return true
	}
	select {
	case g.line[f.lane] <- struct{}{}:
	case <-ctx.Done():
		return false
	}
	defer func() { <-g.line[f.lane] }()
	for !g.admit(f, bytes, true) {
		if !clock.SleepUntil(ctx, g.sliceFreed[f.lane], timeSlice/4) {
			return false
		}
	}
	return true
}

// awaitSpare waits until some bytes can be spared while a buffer is held. It gives up at once if ctx would end first.
func (g *gate) awaitSpare(ctx context.Context, bytes int64) bool {
	g.mu.Lock()
	held := g.buffersHeld > 0
	g.mu.Unlock()
	g.spare.SetLimit(rate.Limit(leastRate + g.nearby.shownSpare()/spareShare))
	return held && g.spare.WaitN(ctx, int(bytes)) == nil
}

// admit lets a flow move some bytes now, if it may. Only the first in line gets its class's share or slice.
func (g *gate) admit(f *flow, bytes int64, firstInLine bool) bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	now := time.Now()
	may := !g.yields(f.class) || g.hasSlice(now, f, firstInLine) || firstInLine && g.shares.left(now, f.lane) > 0
	if may {
		g.shares.moved(now, f.lane, bytes, bytes)
	}
	return may
}

// yields reports whether work of an earlier class is late. The caller holds mu.
func (g *gate) yields(class link.Class) bool {
	return slices.ContainsFunc(g.late[:class], func(late int) bool { return late > 0 })
}

// anyLate reports whether any work is late that the background yields to.
func (g *gate) anyLate() bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.yields(link.BackgroundClass)
}

// hasSlice reports whether a flow is the one that its class moves now. The caller holds mu.
func (g *gate) hasSlice(now time.Time, f *flow, firstInLine bool) bool {
	if g.buffersHeld > 0 && f.lane != link.FrameClass {
		return false
	}
	s := &g.slices[f.lane]
	if firstInLine && !now.Before(s.until) {
		*s = slice{holder: f, until: now.Add(timeSlice)}
	}
	return s.holder == f && now.Before(s.until)
}
