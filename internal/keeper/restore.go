package keeper

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"sync"

	"github.com/halcyon-daq/butterfly/internal/auth"
	"github.com/halcyon-daq/butterfly/internal/cluster"
	"github.com/halcyon-daq/butterfly/internal/frame"
	"github.com/halcyon-daq/butterfly/internal/inventory"
	"github.com/halcyon-daq/butterfly/internal/keeper/catalog"
	"github.com/halcyon-daq/butterfly/internal/keeper/results"
	"github.com/halcyon-daq/butterfly/internal/protocol"
	"github.com/halcyon-daq/butterfly/internal/wire"
)

const (
	// mirrorPath is where one keeper fetches another's export.
	mirrorPath = "/bulk/mirror"
	// maxExport is twice what a day with a site dark leaves in the ledger at full rate.
	maxExport = 2 << 30
)

// routeLedger adds the ledger's export and restore. Neither waits for the ledger to be usable.
func (k *keeper) routeLedger() {
	k.handle("GET /v1/ledger", auth.Admin, k.ready, k.exportLedger)
	k.handle("POST /v1/ledger/restore", auth.Admin, k.viewReady, k.restoreLedger)
	k.Server.Bulk("GET "+mirrorPath, []cluster.Role{cluster.Keeper}, func(w http.ResponseWriter, r *http.Request, _ wire.Peer) error {
		return k.exportLedger(w, r, target{})
	})
}

func (k *keeper) exportLedger(w http.ResponseWriter, r *http.Request, _ target) error {
	export, err := k.resultDB.Export(r.Context(), k.Config.Name)
	if err != nil {
		return err
	}
	file := export.Bytes()
	w.Header().Set("Content-Type", "application/octet-stream")
	w.Header().Set("Content-Length", fmt.Sprint(len(file)))
	_, err = w.Write(file)
	return err
}

func readExport(from io.Reader) (*results.Export, error) {
	file, err := io.ReadAll(io.LimitReader(from, maxExport))
	if err != nil || len(file) == 0 {
		return nil, err
	}
	return results.ParseExport(file)
}

// restoreLedger takes an export as the request's body, or none.
func (k *keeper) restoreLedger(w http.ResponseWriter, r *http.Request, _ target) error {
	file, err := readExport(r.Body)
	if err != nil {
		return wire.Errorf(http.StatusBadRequest, "%w", err)
	}
	restored, err := k.resultDB.Restore(r.Context(), func() results.Evidence {
		e := results.Evidence{Cluster: k.Config.Name, File: file, Stores: archive{k}, AcceptLoss: r.URL.Query().Get("accept_loss") == "true"}
		e.Keepers, e.Silent = k.mirrors(r.Context())
		e.Silent = append(e.Silent, k.storesWhere(func(s *catalog.Source) bool { return !s.Up || len(s.Gauges.DisksOut) > 0 })...)
		return e
	})
	switch {
	case errors.Is(err, results.ErrRefused):
		return wire.Errorf(http.StatusConflict, "%w", err)
	case err != nil:
		return wire.Errorf(http.StatusServiceUnavailable, "the ledger's restore did not finish: %v", err)
	}
	k.Log.Warn("restored the ledger", "found", restored, "client", r.RemoteAddr)
	return wire.WriteJSON(w, http.StatusOK, restored)
}

// mirrors fetches an export from every keeper, this one included, and names those that give none.
func (k *keeper) mirrors(ctx context.Context) (exports []*results.Export, silent []string) {
	keepers := k.Config.Select("", cluster.Keeper)
	answers := make([]*results.Export, len(keepers))
	var asking sync.WaitGroup
	for i, peer := range keepers {
		asking.Go(func() {
			resp, err := k.Client.Bulk(ctx, peer, http.MethodGet, mirrorPath, nil, 0)
			if err == nil {
				defer resp.Body.Close()
				answers[i], err = readExport(resp.Body)
			}
			if err != nil {
				answers[i] = nil
				k.Log.Warn("a keeper did not give its mirror of the ledger", "peer", peer.Name, "error", err)
			}
		})
	}
	asking.Wait()
	for i, export := range answers {
		if export == nil {
			silent = append(silent, keepers[i].Name)
		} else {
			exports = append(exports, export)
		}
	}
	return exports, silent
}

func (k *keeper) storesWhere(match func(*catalog.Source) bool) (names []string) {
	k.mu.Lock()
	defer k.mu.Unlock()
	for _, s := range k.view.Sources() {
		if s.Role == cluster.Store && match(s) {
			names = append(names, s.Name)
		}
	}
	return names
}

// Used reports whether the stores hold any pack or output.
func (a archive) Used() (bool, error) {
	// The silent come first, or a store could answer in between and go uncounted.
	silent := a.storesWhere(func(s *catalog.Source) bool { return !s.Up })
	switch {
	case len(a.Series()) > 0:
		return true, nil
	case len(silent) > 0:
		return false, fmt.Errorf("it is empty, and is begun only once every store has said that it holds no results; silent stores: %v", silent)
	}
	return false, nil
}

// Incarnation is the one that the keeper goes by.
func (a archive) Incarnation() (uint64, error) {
	chosen := fromCensus(a.keeper, (*catalog.Census).Chosen)
	if chosen == inventory.NoIncarnation {
		return 0, errors.New("no store or buffer has told this keeper the cluster's incarnation; a new cluster gets one from the first keeper in the cluster file")
	}
	return uint64(chosen), nil
}

// Series lists the outputs and packs that stores hold, of runs that are not purged.
func (a archive) Series() (names []frame.Series) {
	a.mu.Lock()
	defer a.mu.Unlock()
	for _, run := range a.view.Runs() {
		if record, _ := a.view.Run(run); record.Purged() {
			continue
		}
		for _, name := range a.view.Processed(run) {
			if len(a.holdings(name)) > 0 {
				names = append(names, name)
			}
		}
	}
	return names
}

// holdings is what each store that is up has of a series, whatever the mark. The caller holds mu.
func (a archive) holdings(name frame.Series) map[*cluster.Node]frame.Set {
	has := map[*cluster.Node]frame.Set{}
	for _, h := range a.view.Holders(name) {
		if frames := h.Good().Union(h.Marked[frame.Pending]); h.Up && !frames.Empty() {
			has[h.Node] = frames
		}
	}
	return has
}

// Copies lists a series' copies at both sites, but for some frames.
func (a archive) Copies(ctx context.Context, name frame.Series, except frame.Set) (copies []frame.Copy, _ error) {
	a.mu.Lock()
	has := a.holdings(name)
	a.mu.Unlock()
	for store, frames := range has {
		for left := frames.Minus(except); !left.Empty(); {
			page := left.Lowest(protocol.MaxSelection)
			listed, err := protocol.List.Call(ctx, a.Client, store, protocol.Selection{Series: name, Frames: page})
			if err != nil {
				return nil, fmt.Errorf("%s did not list its copies: %w", store.Name, err)
			}
			copies, left = append(copies, listed...), left.Minus(page)
		}
	}
	return copies, nil
}

// Prompt is a run's prompt pass, by the run's record.
func (a archive) Prompt(run uint64) results.Pass {
	return promptOf(run, a.runRecord(run))
}
