package watch

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"time"

	"github.com/halcyon-daq/butterfly/internal/clock"
	"github.com/halcyon-daq/butterfly/internal/keeper/catalog"
	"github.com/halcyon-daq/butterfly/internal/wire"
)

// A keeper answers from its view of the stores and its mirror of the ledger. Both go stale while it is cut off or
// paused, and nothing in them shows it. So before it says what a run has, it asks those who would know better. If it
// cannot, the answer has the header client.BehindHeader, and clients ask elsewhere. Nothing else decides that.

// A Basis is what an answer rests on.
type Basis int

const (
	// OnFrames is the runs' records and their frames. Two of the three locations confirm those, without the ledger.
	OnFrames Basis = iota
	// OnResults is that, and the passes and results too. The ledger's majority confirms those.
	OnResults
)

// askedInEach is how many machines of a location are asked to confirm a record: more than one, since one may just have
// failed.
const askedInEach = 2

var (
	ErrCutOff     = errors.New("it hears from fewer than two locations")
	errUninformed = errors.New("the machines that it has heard may all be new or emptied")
)

// informed reports whether the keeper has been able to learn what the cluster holds. Until then, those who answer it
// confirm nothing.
func (w *Watcher) informed() bool {
	w.Lock()
	defer w.Unlock()
	return w.View.Informed()
}

// KnownBehind says why the keeper may be behind, as far as it can tell without asking anybody, or is nil.
func (w *Watcher) KnownBehind(b Basis) error {
	up := w.UpSources()
	if !slices.ContainsFunc(up, func(s *catalog.Source) bool { return s.Location != up[0].Location }) {
		return ErrCutOff
	}
	if !w.informed() {
		return errUninformed
	}
	if b == OnFrames {
		return nil
	}
	if err := w.db.Problem(); err != nil {
		return fmt.Errorf("it cannot reach the ledger: %w", err)
	}
	return nil
}

// Confirm returns nil once the keeper has heard what others had acknowledged of a run before the call. Otherwise it
// says why it may be behind.
func (w *Watcher) Confirm(ctx context.Context, run uint64, b Basis) error {
	if err := w.KnownBehind(b); err != nil {
		return err
	}
	if w.readRunFrom(ctx, run, someOfEachLocation(w.UpSources())) < 2 {
		return ErrCutOff
	}
	if b == OnFrames {
		return nil
	}
	return w.db.CatchUp(ctx)
}

// ConfirmRuns is confirm for the list of all runs. The ledger names those that have been opened a moment ago.
func (w *Watcher) ConfirmRuns(ctx context.Context, b Basis) error {
	if err := w.Confirm(ctx, 0, b); err != nil {
		return err
	}
	for _, run := range w.db.Runs() {
		if record := w.RunRecord(run); record.Opened == 0 && !record.Ended && !record.Deleted() &&
			w.ReadRun(ctx, run) < 2 {
			return ErrCutOff
		}
	}
	return nil
}

func someOfEachLocation(sources []*catalog.Source) (some []*catalog.Source) {
	taken := map[string]int{}
	for _, i := range rand.Perm(len(sources)) {
		if s := sources[i]; taken[s.Location] < askedInEach {
			some, taken[s.Location] = append(some, s), taken[s.Location]+1
		}
	}
	return some
}

// Current reports whether the view is fit to act on. The caller holds the view's lock.
func (w *Watcher) Current() bool {
	now := time.Now()
	if now.Sub(w.ticked) > asleepAfter {
		w.awake = now
	}
	w.ticked = now
	return w.View.Current(now, w.awake)
}

var errCatchingUp = wire.Errorf(http.StatusServiceUnavailable, "this keeper is catching up: ask again, or ask another")

// ViewReady says why the keeper cannot yet answer from its view of the stores, or is nil.
func (w *Watcher) ViewReady() error {
	w.Lock()
	defer w.Unlock()
	if !w.Current() {
		return errCatchingUp
	}
	return nil
}

// Ready is viewReady for answers that also need the results in the ledger.
func (w *Watcher) Ready() error {
	if !w.db.Loaded() {
		return wire.Errorf(http.StatusServiceUnavailable, "this keeper has not yet read the ledger: %v", w.db.Problem())
	}
	return w.ViewReady()
}

// Await gives a keeper that is catching up a moment to finish.
func Await(ctx context.Context, ready func() error) error {
	for began := time.Now(); ; {
		if err := ready(); err == nil || time.Since(began) > CatchUpWait || !clock.Sleep(ctx, Tick) {
			return err
		}
	}
}
