package watch

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"time"

	"github.com/halcyon-daq/butterfly/internal/base/clock"
	"github.com/halcyon-daq/butterfly/internal/keeper/catalog"
	"github.com/halcyon-daq/butterfly/internal/transport/wire"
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

// A Need says how sure a keeper must be that it is up to date, and about what.
type Need struct {
	basis Basis
	proof proof
	run   uint64
}

type proof int

const (
	heard proof = iota
	inTouch
	confirmed
	allConfirmed
)

// Heard needs the keeper to have asked every machine since it started or woke. It does and answers nothing before.
// The other needs are for answers that have passed this one.
func Heard(b Basis) Need { return Need{basis: b, proof: heard} }

// InTouch needs the keeper to know of no reason why it could be behind. Nobody is asked.
func InTouch(b Basis) Need { return Need{basis: b, proof: inTouch} }

// Confirmed needs the keeper to have heard all that others have acknowledged of a run by now. They are asked.
func Confirmed(b Basis, run uint64) Need { return Need{basis: b, proof: confirmed, run: run} }

// AllConfirmed is Confirmed for the list of all runs.
func AllConfirmed(b Basis) Need { return Need{basis: b, proof: allConfirmed} }

// UpToDate returns nil if the keeper meets a need. Otherwise it says why the keeper may be behind.
func (w *Watcher) UpToDate(ctx context.Context, need Need) error {
	if need.proof == heard {
		return w.checkHeard(need.basis)
	}
	if err := w.checkInTouch(need.basis); err != nil || need.proof == inTouch {
		return err
	}
	if w.readRunFrom(ctx, need.run, someOfEachLocation(w.UpSources())) < 2 {
		return ErrCutOff
	}
	if need.basis == OnResults {
		if err := w.db.CatchUp(ctx); err != nil {
			return err
		}
		w.hearLedger(need.run)
	}
	if need.proof == allConfirmed {
		return w.readNewRuns(ctx)
	}
	return w.hearLateFrames(ctx, need.run)
}

func (w *Watcher) checkHeard(b Basis) error {
	if b == OnResults && !w.db.Loaded() {
		return wire.Errorf(http.StatusServiceUnavailable, "this keeper has not yet read the ledger: %v", w.db.Problem())
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	if !w.Current() {
		return errCatchingUp
	}
	return nil
}

func (w *Watcher) checkInTouch(b Basis) error {
	up := w.UpSources()
	if !slices.ContainsFunc(up, func(s *catalog.Source) bool { return s.Location != up[0].Location }) {
		return ErrCutOff
	}
	if !w.Informed() {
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

// readNewRuns takes in the ledger's record of every run, and reads those that may have been opened a moment ago.
func (w *Watcher) readNewRuns(ctx context.Context) error {
	for _, run := range w.db.Runs() {
		w.hearLedger(run)
		record := w.RunRecord(run)
		if record.Opened == 0 && !record.Ended && !record.Deleted() && w.ReadRun(ctx, run) < 2 {
			return ErrCutOff
		}
	}
	return nil
}

// AwaitHeard gives a keeper that is catching up a moment to meet Heard.
func (w *Watcher) AwaitHeard(ctx context.Context, b Basis) error {
	return Await(ctx, func() error { return w.checkHeard(b) })
}

// Informed reports whether the keeper has been able to learn what the cluster holds. Until then, those who answer it
// confirm nothing.
func (w *Watcher) Informed() bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.view.Informed()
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

// Current is Heard(OnFrames) for a caller inside the Listeners, Inspect or Change.
func (w *Watcher) Current() bool {
	now := time.Now()
	return now.Sub(w.ticked) <= asleepAfter && w.view.Current(now, w.awake)
}

// noteAwake notices a pause of the process, after which all must be heard again. The caller holds the view's lock.
func (w *Watcher) noteAwake() {
	now := time.Now()
	if now.Sub(w.ticked) > asleepAfter {
		w.awake = now
	}
	w.ticked = now
}

var errCatchingUp = wire.Errorf(http.StatusServiceUnavailable, "this keeper is catching up: ask again, or ask another")

// Await gives a keeper that is catching up a moment to finish.
func Await(ctx context.Context, ready func() error) error {
	for began := time.Now(); ; {
		if err := ready(); err == nil || time.Since(began) > CatchUpWait || !clock.Sleep(ctx, Tick) {
			return err
		}
	}
}
