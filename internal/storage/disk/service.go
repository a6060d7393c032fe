package disk

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/internal/model/timing"
)

const (
	// Time is counted in ticks that the process has seen, so that one that was paused
	// or starved of the processor does not blame its disks.
	watchTick  = 250 * time.Millisecond
	probeTicks = 4

	hungTicks = int(timing.DiskHang / watchTick)
	// A sync passes through a disk's queue several times, so it may take that many times as long as the calls around it.
	stuckFactor = 10
)

// ArrayOptions are an Array's links to its owner. Options.Changed is told of the array as a whole.
type ArrayOptions struct {
	Options
	// Open opens each disk. It is the function of that name, except in a simulation.
	Open func(dir string, opt Options) (*Disk, error)
	// ServiceChanged, if set, is called when a disk enters or leaves service, in order with Changed. It must not wait for the Array.
	ServiceChanged func(ServiceChange)
	// Optional says that the owner can work with no disk at all.
	Optional bool
}

// A ServiceChange is a disk's entering or leaving service, or its taking back copies that it had set aside.
type ServiceChange struct {
	// Left says that copies have left the array, so that what it acknowledged before no longer holds.
	Left bool
	// Holdings are those of the series that the disk has a part of.
	Holdings map[frame.Series]frame.Holding
	// Problems has the reason for each disk that is now out of service, by directory.
	Problems map[string]error
	// Unread says that one of those has not been opened, so that nobody knows what it has.
	Unread bool
}

// OpenArray begins to use some directories, each on a disk of its own. It goes on without the disks that
// fail, unless all do and they are not Optional, and without those that take long, which join later. But it refuses them all if one is
// of another format or cannot be claimed: that is an operator's mistake, and somebody should look.
func OpenArray(ctx context.Context, dirs []string, opt ArrayOptions) (*Array, error) {
	opt.Log = cmp.Or(opt.Log, slog.New(slog.DiscardHandler))
	opt.corrupt, opt.allowance = &atomic.Int64{}, &allowance{readSoon: opt.ReadSoon}
	life, stop := context.WithCancel(context.Background())
	a := &Array{options: opt, stop: stop, closed: map[*Volume]chan struct{}{}, holdings: map[frame.Series]frame.Holding{}}
	a.overlaps = map[frame.Series]*overlap{}
	for _, dir := range dirs {
		v := newVolume(dir)
		a.volumes = append(a.volumes, v)
		a.closed[v] = make(chan struct{})
	}
	opened := make(chan error, len(dirs))
	for _, v := range a.volumes {
		go a.run(life, v, opened)
	}
	if err := a.awaitOpening(ctx, opened); err != nil {
		a.Close()
		return nil, err
	}
	return a, nil
}

// awaitOpening waits for every disk, or for a while after it has one that works, or needs none.
func (a *Array) awaitOpening(ctx context.Context, opened <-chan error) error {
	var enough <-chan time.Time
	if a.options.Optional {
		enough = time.After(timing.DiskHang)
	}
	for range a.volumes {
		select {
		case err := <-opened:
			if err != nil && !brokenDisk(err) {
				return err
			}
			if err == nil && enough == nil {
				enough = time.After(timing.DiskHang)
			}
		case <-enough:
			a.mu.Lock()
			defer a.mu.Unlock()
			a.announce(ServiceChange{}) // the disks that are still being opened
			return nil
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	if a.options.Optional {
		return nil
	}
	return a.Problem()
}

// brokenDisk reports whether an error is the disk's own, as opposed to a refusal of what is on it.
func brokenDisk(err error) bool {
	return systemError(err) || errors.Is(err, ErrOutOfService) || errors.Is(err, ErrNotMounted)
}

// run is a volume's life: it opens the disk, watches it, and closes it.
func (a *Array) run(ctx context.Context, v *Volume, opened chan<- error) {
	defer close(a.closed[v])
	opt := a.options.Options
	opt.Log, opt.Changed = opt.Log.With("disk", v.Dir), a.changed
	var err error
	if v.disk, err = a.options.Open(v.Dir, opt); err != nil {
		a.setService(v, fmt.Errorf("%w: %w", ErrOutOfService, err))
		opened <- err
		return
	}
	defer v.disk.Close() // also after a failure, so that the disk can be unmounted
	a.setService(v, nil)
	opened <- nil
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	go a.retrySuspects(ctx, v)
	a.watch(ctx, v)
}

// watch probes a disk until it fails, or ctx ends. It takes a hung one out of service, and puts it back.
func (a *Array) watch(ctx context.Context, v *Volume) {
	ticker := time.NewTicker(watchTick)
	defer ticker.Stop()
	var dog watchdog
	var probed chan struct{} // nil unless a probe is under way
	for {
		select {
		case <-ctx.Done():
			return
		case <-probed:
			probed, dog.silent = nil, 0
			// Abandoned calls must have ended, so that the owner hears of all that they did.
			if v.Problem() != nil && v.disk.failure() == nil && v.abandoned.Load() == 0 && !dog.stuck() {
				a.setService(v, nil)
			}
		case <-ticker.C:
			if dog.tick(probed != nil, v.disk.lag.look()); dog.hangs() && v.Problem() == nil {
				a.setService(v, fmt.Errorf("%w: it hangs, and has left a read or write unfinished for %s", ErrOutOfService, timing.DiskHang))
			}
			if probed == nil && dog.ticks%probeTicks == 0 {
				probed = make(chan struct{})
				go v.probe(probed)
			}
		}
		if err := v.disk.failure(); err != nil {
			a.setService(v, err)
			return
		}
	}
}

func (v *Volume) probe(done chan<- struct{}) {
	defer close(done)
	_ = v.disk.probe() // a failure stays with the disk
	v.disk.commits.turn.Lock()
	v.disk.commits.turn.Unlock() //nolint:staticcheck // having the turn shows that the log is not stuck
}

// A watchdog tells a hung disk from a slow one. A disk hangs if it finishes no write while a probe waits,
// or if one call is stuck: it stays the oldest for far longer than the calls that finish meanwhile have taken.
type watchdog struct {
	ticks   int
	silent  int // ticks without a finished write
	oldest  uint64
	stalled int           // ticks for which that call has been the oldest
	longest time.Duration // of the calls that have finished in those
}

// tick is told whether a probe is waiting, and what the disk has done since the last tick.
func (w *watchdog) tick(probing bool, seen activity) {
	w.ticks++
	w.silent++
	w.stalled++
	if !probing || seen.wrote {
		w.silent = 0
	}
	if seen.oldest == 0 || seen.oldest != w.oldest {
		w.oldest, w.stalled, w.longest = seen.oldest, 0, 0
	}
	w.longest = max(w.longest, seen.longest)
}

func (w *watchdog) stuck() bool {
	return w.stalled >= max(hungTicks, int(stuckFactor*w.longest/watchTick))
}
func (w *watchdog) hangs() bool { return w.silent >= hungTicks || w.stuck() }

func (a *Array) changed(s frame.Series, _ frame.Holding) {
	a.mu.Lock()
	defer a.mu.Unlock()
	holding := a.refresh(s)
	if a.options.Changed != nil {
		a.options.Changed(s, holding)
	}
}

// setService takes a volume out of service, or puts it in if there is no problem, and tells the owner.
func (a *Array) setService(v *Volume, problem error) {
	a.mu.Lock()
	defer a.mu.Unlock()
	change := ServiceChange{Left: problem != nil && v.Problem() == nil, Holdings: map[frame.Series]frame.Holding{}}
	if problem != nil {
		v.leaveService(problem)
	} else {
		v.read = true
		v.enterService()
	}
	if v.read {
		for s := range v.disk.Holdings() {
			change.Holdings[s] = a.refresh(s)
		}
	}
	a.announce(change)
	if problem != nil {
		a.options.Log.Error("a disk is out of service", "disk", v.Dir, "error", problem)
	} else {
		a.options.Log.Info("a disk is in service", "disk", v.Dir)
	}
}

// announce tells the owner of a change, and of the disks that are out of service. The caller holds mu.
func (a *Array) announce(change ServiceChange) {
	change.Problems = map[string]error{}
	for _, v := range a.volumes {
		if problem := v.Problem(); problem != nil {
			change.Problems[v.Dir] = problem
			change.Unread = change.Unread || !v.read
		}
	}
	if a.options.ServiceChanged != nil {
		a.options.ServiceChanged(change)
	}
}

// Close ends the use of the disks. It does not wait for those that are out of service.
func (a *Array) Close() {
	a.stop()
	for _, v := range a.inService() {
		<-a.closed[v]
	}
}
