package keeper

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"path"
	"slices"

	"github.com/halcyon-daq/butterfly/client"
	"github.com/halcyon-daq/butterfly/internal/keeper/catalog"
	"github.com/halcyon-daq/butterfly/internal/wire"
)

// A keeper answers from its view of the stores and its mirror of the ledger. Both go stale while it is cut off or
// paused, and nothing in them shows it. So before it says what a run has, it asks those who would know better. If it
// cannot, the answer has the header client.BehindHeader, and clients ask elsewhere. Nothing else decides that.

// A basis is what an answer rests on.
type basis int

const (
	// onFrames is the runs' records and their frames. Two of the three locations confirm those, without the ledger.
	onFrames basis = iota
	// onResults is that, and the passes and results too. The ledger's majority confirms those.
	onResults
)

// askedInEach is how many machines of a location are asked to confirm a record: more than one, since one may just have failed.
const askedInEach = 2

var (
	errCutOff     = errors.New("it hears from fewer than two locations")
	errUninformed = errors.New("the machines that it has heard may all be new or emptied")
)

// informed reports whether the keeper has been able to learn what the cluster holds. Until then, those who answer it confirm nothing.
func (k *keeper) informed() bool {
	k.mu.Lock()
	defer k.mu.Unlock()
	return k.view.Informed()
}

// knownBehind says why the keeper may be behind, as far as it can tell without asking anybody, or is nil.
func (k *keeper) knownBehind(b basis) error {
	up := k.upSources()
	if !slices.ContainsFunc(up, func(s *catalog.Source) bool { return s.Location != up[0].Location }) {
		return errCutOff
	}
	if !k.informed() {
		return errUninformed
	}
	if b == onFrames {
		return nil
	}
	if err := k.resultDB.Problem(); err != nil {
		return fmt.Errorf("it cannot reach the ledger: %w", err)
	}
	return nil
}

// confirm returns nil once the keeper has heard what others had acknowledged of a run before the call. Otherwise it says why it may be behind.
func (k *keeper) confirm(ctx context.Context, run uint64, b basis) error {
	if err := k.knownBehind(b); err != nil {
		return err
	}
	if k.readRunFrom(ctx, run, someOfEachLocation(k.upSources())) < 2 {
		return errCutOff
	}
	if b == onFrames {
		return nil
	}
	return k.resultDB.CatchUp(ctx)
}

// confirmRuns is confirm for the list of all runs. The ledger names those that have been opened a moment ago.
func (k *keeper) confirmRuns(ctx context.Context, b basis) error {
	if err := k.confirm(ctx, 0, b); err != nil {
		return err
	}
	for _, run := range k.resultDB.Runs() {
		if record := k.runRecord(run); record.Opened == 0 && !record.Ended && !record.Deleted() && k.readRun(ctx, run) < 2 {
			return errCutOff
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

// A check says why the keeper may be behind for a request, or is nil.
type check func(*http.Request, target) error

// confirming is the check of an answer with a given basis.
func (k *keeper) confirming(b basis) check {
	return func(r *http.Request, t target) error {
		if r.PathValue("run") == "" {
			return k.confirmRuns(r.Context(), b)
		}
		return k.confirm(r.Context(), t.Run, b)
	}
}

// checkSummary is the check of runs that are summed up, with their passes or without.
func (k *keeper) checkSummary(r *http.Request, t target) error {
	if withoutPasses(r) {
		return k.confirming(onFrames)(r, t)
	}
	return k.confirming(onResults)(r, t)
}

func withoutPasses(r *http.Request) bool { return r.URL.Query().Get("passes") == "false" }

// checkCatalog asks nobody unless the reader wants it to. A catalog has its as_of, and monitors ask for it many times a second.
func (k *keeper) checkCatalog(r *http.Request, t target) error {
	if r.Header.Get("Cache-Control") == "no-cache" {
		return k.confirm(r.Context(), t.Run, onFrames)
	}
	return k.knownBehind(onFrames)
}

// heedsDoubt reports whether a request's sender has said that it looks for the signs of an answer that is in doubt.
func heedsDoubt(r *http.Request) bool { return r.Header.Get(client.DoubtHeader) == "true" }

// passesForWhole reports whether the answer to a request is a listing that its reader would take for all that the cluster has.
// A catalog has its as_of, and a listing of a site's own frames speaks of that site alone.
func passesForWhole(r *http.Request) bool {
	if r.Method != http.MethodGet { // WebDAV
		return true
	}
	switch path.Base(r.Pattern) {
	case "runs", "bundles", "results":
		return !heedsDoubt(r)
	case "frames":
		return !heedsDoubt(r) && r.URL.Query().Get("local") != "true"
	}
	return false
}

// markIfBehind puts a check's outcome in an answer's header. It refuses a listing to those who would not look there.
func (k *keeper) markIfBehind(w http.ResponseWriter, r *http.Request, t target, behind check) error {
	err := behind(r, t)
	if err != nil && passesForWhole(r) {
		err = await(r.Context(), func() error { return behind(r, t) })
	}
	if err == nil {
		return nil
	}
	w.Header().Set(client.BehindHeader, fmt.Sprintf("%s: %.300v", k.Self.Name, err))
	if !passesForWhole(r) {
		return nil
	}
	return wire.Errorf(http.StatusServiceUnavailable, "this keeper may be behind, so ask another: %v", err)
}

// denies reports whether an answer says that the cluster lacks something. With `local`, a 404 speaks of this site's disks alone.
func denies(r *http.Request, answer error) bool {
	if r.PathValue("run") == "" && r.PathValue("checksum") == "" {
		return false
	}
	status := wire.Status(answer)
	return status == http.StatusGone || status == http.StatusNotFound && r.URL.Query().Get("local") != "true"
}

// confirmDenial answers a request. Every 404 and 410 about a run or a file passes through here, and stands only once two
// locations have confirmed the run's record: the run may have been undeleted, reopened or sent more frames unknown to this keeper.
func (k *keeper) confirmDenial(w http.ResponseWriter, r *http.Request, t target, answer func() error) error {
	before := k.runRecord(t.Run)
	denial := answer()
	knownToBeInDoubt := heedsDoubt(r) && w.Header().Get(client.BehindHeader) != ""
	if !denies(r, denial) || knownToBeInDoubt {
		return denial
	}
	if err := k.confirm(r.Context(), t.Run, onFrames); err != nil {
		return wire.Errorf(http.StatusServiceUnavailable, "this keeper may be behind, since %v, so ask another. As far as it has heard, %v", err, denial)
	}
	// Neither of these answers has read the request's body or written anything, so it can be made again.
	now := k.runRecord(t.Run)
	if undeleted := before.Deleted() && !now.Deleted(); undeleted || r.PathValue("frame") != "" && !now.Equal(before) {
		return answer()
	}
	return denial
}
