package keeper

import (
	"cmp"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strings"

	"github.com/halcyon-daq/butterfly/internal/auth"
	"github.com/halcyon-daq/butterfly/internal/frame"
	"github.com/halcyon-daq/butterfly/internal/keeper/openapi"
	"github.com/halcyon-daq/butterfly/internal/keeper/web"
	"github.com/halcyon-daq/butterfly/internal/wire"
)

// A target is what a request's path names. Parts that the path lacks are zero.
type target = frame.Key

type handler func(http.ResponseWriter, *http.Request, target) error

// route lists a site's public interface. What concerns custody needs only the
// view, and so is answered with the ledger down.
func (k *keeper) route() {
	const (
		run    = "/v1/runs/{run}"
		pass   = run + "/passes/{pass}"
		frames = "/streams/{stream}/frames"
		one    = frames + "/{frame}"
	)
	web.Serve(k.Server)
	openapi.Serve(k.Server)
	k.handle("GET /v1/status", auth.Read, k.viewReady, summarising(k.getStatus))
	k.handle("GET /v1/overview", auth.Read, k.viewReady, summarising(k.getOverview))
	k.report("GET /v1/runs", k.viewReady, k.checkSummary, summarising(k.getRuns))
	k.report("GET "+run, k.viewReady, k.checkSummary, k.vouched(summarising(k.getRun)))
	k.report("GET "+run+"/before", k.ready, k.checkOrder, k.getRunBefore)
	k.handle("PUT "+run, auth.Control, k.viewReady, k.refreshed(k.openRun))
	k.handle("POST "+run+"/end", auth.Control, k.viewReady, k.refreshed(k.endRun))
	k.handle("POST "+run+"/reopen", auth.Control, k.viewReady, k.refreshed(k.reopenRun))
	k.handle("DELETE "+run, auth.Admin, k.ready, k.refreshed(k.deleteRun))
	k.handle("POST "+run+"/undelete", auth.Admin, k.ready, k.refreshed(k.undeleteRun))
	k.report("GET "+run+"/catalog", k.viewReady, k.checkCatalog, k.vouched(k.getCatalog))
	k.report("GET "+run+frames, k.viewReady, k.confirming(onFrames), k.listFrames)
	k.handle("GET "+run+one, auth.Read, k.viewReady, k.redirect)
	k.report("GET "+run+one+"/story", k.viewReady, k.confirming(onResults), k.vouched(k.getStory))
	k.handle("PUT "+pass, auth.Process, k.ready, k.beginPass)
	for name := range actions {
		k.handle("POST "+pass+"/"+name, auth.Process, k.ready, k.controlPass(name))
	}
	k.handle("POST "+pass+"/discard", auth.Admin, k.ready, k.discardPass)
	k.report("GET "+pass, k.ready, k.confirming(onResults), summarising(k.getPass))
	k.report("GET "+pass+"/results", k.ready, k.confirming(onResults), k.listResults)
	k.handle("GET "+pass+one, auth.Read, k.ready, k.redirect)
	k.report("GET "+pass+one+"/result", k.ready, k.confirming(onResults), k.getResult)
	k.handle("PUT /v1/files/{checksum}", auth.Process, k.viewReady, k.putFile)
	k.handle("GET /v1/files/{checksum}", auth.Read, k.viewReady, k.redirect)
	k.routeTree()
	k.routeBundles()
	k.routeLedger()
}

// handle serves a request that changes something, or whose answer cannot be short: it is right, or it fails.
func (k *keeper) handle(pattern string, scope auth.Scope, ready func() error, answer handler) {
	k.serve(pattern, scope, ready, func(*http.Request, target) error { return nil }, answer)
}

// report serves a request whose answer says what the cluster has, and so would be short or out of date if this keeper were behind.
func (k *keeper) report(pattern string, ready func() error, behind check, answer handler) {
	k.serve(pattern, auth.Read, ready, behind, answer)
}

func (k *keeper) serve(pattern string, scope auth.Scope, ready func() error, behind check, answer handler) {
	k.Server.Public(pattern, scope, func(w http.ResponseWriter, r *http.Request) error {
		t, err := parseTarget(r)
		if err := cmp.Or(err, checkFlags(r.URL.Query())); err != nil {
			return wire.Errorf(http.StatusBadRequest, "%w", err)
		}
		if _, err := premiseOf(r); err != nil {
			return err
		}
		if err := await(r.Context(), ready); err != nil {
			return err
		}
		if err := k.markIfBehind(w, r, t, behind); err != nil {
			return err
		}
		return k.confirmDenial(w, r, t, func() error {
			if err := k.refuseDeleted(r, t); err != nil {
				return err
			}
			return k.confirmUnheard(r.Context(), t.Run, answer(w, r, t))
		})
	})
}

// refuseDeleted lets clients do nothing with a deleted run but see its record, read its late frames, and delete or undelete it.
func (k *keeper) refuseDeleted(r *http.Request, t target) error {
	allowed := []string{"GET /v1/runs/{run}", "DELETE /v1/runs/{run}", "POST /v1/runs/{run}/undelete", "GET /v1/runs/{run}/streams/{stream}/frames/{frame}"}
	if r.PathValue("run") != "" && !slices.Contains(allowed, r.Pattern) && k.runRecord(t.Run).Deleted() {
		return wire.Errorf(http.StatusGone, "run %d was deleted", t.Run)
	}
	return nil
}

// vouched guards an answer that says which of a run's frames are saved.
func (k *keeper) vouched(answer handler) handler {
	return func(w http.ResponseWriter, r *http.Request, t target) error {
		k.mu.Lock()
		vouches := k.view.Vouches(t.Run)
		k.mu.Unlock()
		if !vouches {
			return wire.Errorf(http.StatusServiceUnavailable, "this site's disks may be empty or old, and the machines that have run %d's records have not answered this keeper yet; ask the other site", t.Run)
		}
		return answer(w, r, t)
	}
}

// checkFlags refuses a flag that is neither true nor false. Handlers would take `local=1`, or Python's `follow=True`, for false.
func checkFlags(query url.Values) error {
	for _, name := range []string{"accept_loss", "beyond_end", "connected", "follow", "force", "inputs", "local", "now", "passes", "skip_archive_check"} {
		if values := query[name]; len(values) > 1 || len(values) == 1 && values[0] != "true" && values[0] != "false" {
			return fmt.Errorf("give %s once, as true or false, and not as %.40q", name, strings.Join(values, ","))
		}
	}
	return nil
}

func parseTarget(r *http.Request) (t target, err error) {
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
