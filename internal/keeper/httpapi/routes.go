package httpapi

import (
	"cmp"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strings"

	"github.com/halcyon-daq/butterfly/internal/keeper/catalog"
	"github.com/halcyon-daq/butterfly/internal/keeper/openapi"
	"github.com/halcyon-daq/butterfly/internal/keeper/request"
	"github.com/halcyon-daq/butterfly/internal/keeper/watch"
	"github.com/halcyon-daq/butterfly/internal/keeper/web"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/internal/transport/auth"
	"github.com/halcyon-daq/butterfly/internal/transport/wire"
)

// route lists a site's public interface. What concerns custody needs only the
// view, and so is answered with the ledger down.
func (a *API) route() {
	const (
		run    = "/v1/runs/{run}"
		pass   = run + "/passes/{pass}"
		frames = "/streams/{stream}/frames"
		one    = frames + "/{frame}"
	)
	web.Serve(a.Server)
	openapi.Serve(a.Server)
	a.handle("GET /v1/status", auth.Read, watch.OnFrames, summarising(a.Monitor.GetStatus))
	a.handle("GET /v1/overview", auth.Read, watch.OnFrames, summarising(a.Monitor.GetOverview))
	a.report("GET /v1/overview/runs/{run}/passes/{pass}/failures", watch.OnResults, a.confirming(watch.OnResults),
		summarising(a.Monitor.GetFailures))
	a.report("GET /v1/overview/runs/{run}/passes/{pass}/objection", watch.OnResults, a.confirming(watch.OnResults),
		summarising(a.Passes.GetObjection))
	a.report("GET /v1/events", watch.OnResults, a.Events.Confirm, a.Events.GetEvents)
	a.report("GET /v1/runs", watch.OnFrames, a.checkSummary, summarising(a.Runs.GetRuns))
	a.report("GET "+run, watch.OnFrames, a.checkSummary, a.vouched(summarising(a.Runs.GetRun)))
	a.report("GET "+run+"/before", watch.OnResults, a.Passes.CheckOrder, a.Passes.GetRunBefore)
	a.handle("PUT "+run, auth.Control, watch.OnFrames, a.refreshed(a.Runs.OpenRun))
	a.handle("POST "+run+"/end", auth.Control, watch.OnFrames, a.refreshed(a.Runs.EndRun))
	a.handle("POST "+run+"/reopen", auth.Control, watch.OnFrames, a.refreshed(a.Runs.ReopenRun))
	a.handle("PUT "+run+"/streams/{stream}/extent", auth.Declare, watch.OnFrames, a.refreshed(a.Runs.PutExtent))
	a.handle("DELETE "+run, auth.Admin, watch.OnResults, a.refreshed(a.Runs.DeleteRun))
	a.handle("POST "+run+"/undelete", auth.Admin, watch.OnResults, a.refreshed(a.Runs.UndeleteRun))
	a.handle("POST "+run+"/pin", auth.Admin, watch.OnResults, a.Archiving.Pin(true))
	a.handle("POST "+run+"/unpin", auth.Admin, watch.OnResults, a.Archiving.Pin(false))
	a.handle("POST "+run+"/tags/{tag}", auth.Process, watch.OnResults, a.Runs.Tag)
	a.handle("DELETE "+run+"/tags/{tag}", auth.Process, watch.OnResults, a.Runs.Untag)
	a.handle("PUT "+run+"/recall", auth.Process, watch.OnResults, a.Archiving.Recall)
	a.report("GET "+run+"/recall", watch.OnFrames, a.confirming(watch.OnResults), a.Archiving.GetRecall)
	a.report("GET "+run+"/archive", watch.OnFrames, a.confirming(watch.OnFrames), a.Archiving.CheckArchive)
	a.report("GET "+run+"/catalog", watch.OnFrames, a.checkCatalog, a.vouched(a.getCatalog))
	a.report("GET "+run+frames, watch.OnFrames, a.confirming(watch.OnFrames), a.listFrames)
	a.handle("GET "+run+one, auth.Read, watch.OnFrames, a.redirect)
	a.report("GET "+run+one+"/story", watch.OnFrames, a.confirming(watch.OnResults), a.vouched(a.getStory))
	a.handle("PUT "+pass, auth.Process, watch.OnResults, a.Passes.BeginPass)
	for name := range a.Passes.Actions() {
		a.handle("POST "+pass+"/"+name, auth.Process, watch.OnResults, a.Passes.ControlPass(name))
	}
	a.handle("POST "+pass+"/discard", auth.Process, watch.OnResults, a.Passes.DiscardPass)
	a.report("GET /v1/owners", watch.OnResults, a.confirming(watch.OnResults), summarising(a.Passes.GetOwners))
	a.report("GET "+pass, watch.OnResults, a.confirming(watch.OnResults), summarising(a.Passes.GetPass))
	a.report("GET "+pass+"/results", watch.OnResults, a.confirming(watch.OnResults), a.listResults)
	a.handle("GET "+pass+one, auth.Read, watch.OnResults, a.redirect)
	a.report("GET "+pass+one+"/result", watch.OnResults, a.confirming(watch.OnResults), a.getResult)
	a.handle("GET "+run+"/streams/{stream}/rereading", auth.Read, watch.OnFrames, a.reread)
	a.handle("GET "+pass+"/streams/{stream}/rereading", auth.Read, watch.OnResults, a.reread)
	a.handle("PUT /v1/files/{checksum}", auth.Process, watch.OnFrames, a.Passes.PutFile)
	a.handle("GET /v1/files/{checksum}", auth.Read, watch.OnFrames, a.redirect)
	a.handle("POST /v1/distrusts", auth.Admin, watch.OnResults, a.Passes.Distrust)
	a.routeTree()
	a.routeBundles()
	a.routeAnnexes()
	a.routeFeed()
	// A restore does not wait for the ledger to be usable.
	a.handle("POST /v1/ledger/restore", auth.Admin, watch.OnFrames, a.Restorer.RestoreLedger)
}

// handle serves a request that changes something, or whose answer cannot be short: it is right, or it fails.
func (a *API) handle(pattern string, scope auth.Scope, on watch.Basis, answer request.Handler) {
	a.serve(pattern, scope, on, func(*http.Request, request.Target) error { return nil }, answer)
}

// report serves a request whose answer says what the cluster has, and so would be short or out of date if this keeper
// were behind.
func (a *API) report(pattern string, on watch.Basis, behind check, answer request.Handler) {
	a.serve(pattern, auth.Read, on, behind, answer)
}

func (a *API) serve(pattern string, scope auth.Scope, on watch.Basis, behind check, answer request.Handler) {
	a.Server.Public(pattern, scope, func(w http.ResponseWriter, r *http.Request) error {
		answer := a.inRedo(cutRedo(r), answer)
		t, err := parseTarget(r)
		if err := cmp.Or(err, checkFlags(r.URL.Query())); err != nil {
			return wire.Errorf(http.StatusBadRequest, "%w", err)
		}
		if _, err := request.ParsePremise(r); err != nil {
			return err
		}
		if err := a.watch.AwaitHeard(r.Context(), on); err != nil {
			return err
		}
		if err := a.refuseUnfounded(r); err != nil {
			return err
		}
		if err := a.markIfBehind(w, r, t, behind); err != nil {
			return err
		}
		return a.confirmDenial(w, r, t, func() error {
			if err := a.refuseDeleted(r, t); err != nil {
				return err
			}
			err := answer(w, r, t)
			a.logChange(r, err)
			return a.confirmUnheard(r.Context(), t.Run, err)
		})
	})
}

// refuseUnfounded lets a keeper that has found no stamped disk give only its status. After a disaster, the silent
// machines may have any run.
func (a *API) refuseUnfounded(r *http.Request) error {
	err := watch.AskFounding(a.watch, (*catalog.Founding).Problem)
	if err == nil || r.Pattern == "GET /v1/status" || r.Pattern == "GET /v1/overview" {
		return nil
	}
	return wire.Errorf(http.StatusServiceUnavailable, "%w", err)
}

// refuseDeleted lets clients do nothing with a deleted run but see its record, read its late frames, and delete or
// undelete it.
func (a *API) refuseDeleted(r *http.Request, t request.Target) error {
	allowed := []string{
		"GET /v1/runs/{run}", "DELETE /v1/runs/{run}", "POST /v1/runs/{run}/undelete",
		"GET /v1/runs/{run}/streams/{stream}/frames/{frame}",
	}
	if r.PathValue("run") != "" && !slices.Contains(allowed, r.Pattern) && a.watch.RunRecord(t.Run).Deleted() {
		return wire.Errorf(http.StatusGone, "run %d was deleted", t.Run)
	}
	return nil
}

// vouched guards an answer that says which of a run's frames are saved.
func (a *API) vouched(answer request.Handler) request.Handler {
	return func(w http.ResponseWriter, r *http.Request, t request.Target) error {
		vouches := watch.Read(a.watch, func(view *catalog.View) bool { return view.Vouches(t.Run) })
		if !vouches {
			return wire.Errorf(http.StatusServiceUnavailable,
				"this site's disks may be empty or old, and the machines that have run %d's records have not "+
					"answered this keeper yet; ask the other site", t.Run)
		}
		return answer(w, r, t)
	}
}

// checkFlags refuses a flag that is neither true nor false. Handlers would take `local=1`, or Python's `follow=True`,
// for false.
func checkFlags(query url.Values) error {
	for _, name := range []string{
		"accept_loss", "beyond_end", "connected", "follow", "force", "inputs", "local", "now", "once", "passes",
		"skip_archive_check", "sources",
	} {
		if values := query[name]; len(values) > 1 || len(values) == 1 && values[0] != "true" && values[0] != "false" {
			return fmt.Errorf("give %s once, as true or false, and not as %.40q", name, strings.Join(values, ","))
		}
	}
	return nil
}

func parseTarget(r *http.Request) (t request.Target, err error) {
	run, pass, stream, n := r.PathValue("run"), r.PathValue("pass"), r.PathValue("stream"), r.PathValue("frame")
	for _, name := range []string{pass, stream} {
		if name != "" {
			if err := frame.CheckName(name); err != nil {
				return t, err
			}
		}
	}
	switch {
	case r.PathValue("checksum") != "":
		return frame.ParsePath("files/" + r.PathValue("checksum"))
	case n != "":
		return frame.ParseKey(run, pass, stream, n)
	case run != "":
		t.Run, err = frame.ParseRun(run)
	}
	t.Pass, t.Stream = pass, stream
	return t, err
}
