package httpapi

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"path"

	"github.com/halcyon-daq/butterfly/client"
	"github.com/halcyon-daq/butterfly/internal/keeper/catalog"
	"github.com/halcyon-daq/butterfly/internal/keeper/request"
	"github.com/halcyon-daq/butterfly/internal/keeper/watch"
	"github.com/halcyon-daq/butterfly/internal/transport/wire"
)

// A check says why the keeper may be behind for a request, or is nil.
type check func(*http.Request, request.Target) error

// confirming is the check of an answer with a given basis.
func (a *API) confirming(b watch.Basis) check {
	return func(r *http.Request, t request.Target) error {
		if r.PathValue("run") == "" {
			return a.watch.UpToDate(r.Context(), watch.AllConfirmed(b))
		}
		return a.watch.UpToDate(r.Context(), watch.Confirmed(b, t.Run))
	}
}

// checkSummary is the check of runs that are summed up, with their passes or without.
func (a *API) checkSummary(r *http.Request, t request.Target) error {
	if request.WithoutPasses(r) && !r.URL.Query().Has("tag") { // only the ledger is sure to have every tag
		return a.confirming(watch.OnFrames)(r, t)
	}
	return a.confirming(watch.OnResults)(r, t)
}

// checkCatalog asks nobody unless the reader wants it to. A catalog has its as_of, and monitors ask for it many times a
// second.
func (a *API) checkCatalog(r *http.Request, t request.Target) error {
	buffer := watch.Read(a.watch, func(view *catalog.View) string { return view.MayHaveForgotten(t.Run) })
	if buffer != "" {
		return fmt.Errorf(
			"its site's stores have restarted, and %s, which knows what was saved, has not answered",
			buffer,
		)
	}
	if r.Header.Get("Cache-Control") == "no-cache" {
		return a.watch.UpToDate(r.Context(), watch.Confirmed(watch.OnFrames, t.Run))
	}
	return a.watch.UpToDate(r.Context(), watch.InTouch(watch.OnFrames))
}

// passesForWhole reports whether the answer to a request is a listing that its reader would take for all that the
// cluster has. A catalog has its as_of, and a listing of a site's own frames speaks of that site alone.
func passesForWhole(r *http.Request) bool {
	if r.Method != http.MethodGet { // WebDAV
		return true
	}
	switch path.Base(r.Pattern) {
	case "runs", "bundles", "results", "events":
		return !request.HeedsDoubt(r)
	case "frames":
		return !request.HeedsDoubt(r) && r.URL.Query().Get("local") != "true"
	}
	return false
}

// markIfBehind puts a check's outcome in an answer's header. It refuses a listing to those who would not look there.
func (a *API) markIfBehind(w http.ResponseWriter, r *http.Request, t request.Target, behind check) error {
	err := behind(r, t)
	if err != nil && passesForWhole(r) {
		err = watch.Await(r.Context(), func() error { return behind(r, t) })
	}
	if err == nil {
		return nil
	}
	w.Header().Set(client.BehindHeader, fmt.Sprintf("%s: %.300v", a.Self.Name, err))
	if !passesForWhole(r) {
		return nil
	}
	return wire.Errorf(http.StatusServiceUnavailable, "this keeper may be behind, so ask another: %v", err)
}

// refuseAlone guards the bytes of a run. A site that hears no other location cannot tell whether the cluster has been
// wiped, and the run's number used again. It serves them only if it has heard one since it restarted, and only to a
// reader who has nobody else to ask: clients send `connected` until then. With `local` it speaks of its disks alone.
func (a *API) refuseAlone(r *http.Request) error {
	if r.PathValue("run") == "" || r.URL.Query().Get("local") == "true" {
		return nil
	}
	if r.URL.Query().Get("connected") == "true" {
		if err := a.watch.UpToDate(r.Context(), watch.InTouch(watch.OnFrames)); err != nil {
			return wire.Errorf(http.StatusPreconditionFailed, "this keeper is not connected: %v", err)
		}
	}
	if !a.watch.Informed() {
		return wire.Errorf(http.StatusServiceUnavailable, "%s has heard from no other location since it restarted, "+
			"so its disks may be old; ask the other site, or read them as they are with `local`", a.Self.Location)
	}
	return nil
}

// denies reports whether an answer says that the cluster lacks something. With `local`, a 404 speaks of this site's
// disks alone.
func denies(r *http.Request, answer error) bool {
	if r.PathValue("run") == "" && r.PathValue("checksum") == "" {
		return false
	}
	status := wire.Status(answer)
	return status == http.StatusGone || status == http.StatusNotFound && r.URL.Query().Get("local") != "true"
}

// confirmDenial answers a request. Every 404 and 410 about a run or a file passes through here, and stands only once
// two locations have confirmed the run's record: the run may have been undeleted, reopened or sent more frames unknown
// to this keeper.
func (a *API) confirmDenial(w http.ResponseWriter, r *http.Request, t request.Target, answer func() error) error {
	before := a.watch.RunRecord(t.Run)
	denial := answer()
	knownToBeInDoubt := request.HeedsDoubt(r) && w.Header().Get(client.BehindHeader) != ""
	if !denies(r, denial) || knownToBeInDoubt {
		return denial
	}
	if err := a.watch.UpToDate(r.Context(), watch.Confirmed(watch.OnFrames, t.Run)); err != nil {
		return wire.Errorf(http.StatusServiceUnavailable,
			"this keeper may be behind, since %v, so ask another. As far as it has heard, %v", err, denial)
	}
	// Neither of these answers has read the request's body or written anything, so it can be made again.
	now := a.watch.RunRecord(t.Run)
	if undeleted := before.Deleted() && !now.Deleted(); undeleted || r.PathValue("frame") != "" && !now.Equal(before) {
		return answer()
	}
	return denial
}

// confirmUnheard passes an answer on. If it is unheardOf, it stands only if two locations and the site's other keepers
// do not know the run either.
func (a *API) confirmUnheard(ctx context.Context, run uint64, answer error) error {
	if !errors.Is(answer, watch.ErrNoRun) {
		return answer
	}
	if a.watch.ReadRun(ctx, run) >= 2 && a.watch.CatchUpWithPeers(ctx, run) == nil {
		if _, err := a.Progress.Summary(run); err != nil {
			return answer
		}
	}
	return wire.Errorf(http.StatusServiceUnavailable,
		"this keeper had not heard of run %d, but it is behind or cut off: ask again, or ask another", run)
}

// refreshed guards a request that changes a run's record. It first reads the record from two locations, if
// they answer. So it builds on a change that another keeper has just acknowledged, and this one has not yet heard of.
// With `connected` it refuses if they do not answer.
func (a *API) refreshed(answer request.Handler) request.Handler {
	return func(w http.ResponseWriter, r *http.Request, t request.Target) error {
		request.ReadAhead(r)
		// connected=true keeps a change from a site that is cut off; there is no gain to measure. It is off because
		// such a site must still open and end runs. Send it on a first round of keepers, as the clients do. See
		// journal/bugs/bug-207-keeper-behind.md.
		if a.watch.ReadRun(r.Context(), t.Run) < 2 && r.URL.Query().Get("connected") == "true" {
			return wire.Errorf(http.StatusServiceUnavailable,
				"the other site might not hear of it from this keeper: %v", watch.ErrCutOff)
		}
		if err := a.refuseDeleted(r, t); err != nil {
			return err
		}
		return answer(w, r, t)
	}
}
