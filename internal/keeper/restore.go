package keeper

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"

	"github.com/halcyon-daq/butterfly/internal/auth"
	"github.com/halcyon-daq/butterfly/internal/cluster"
	"github.com/halcyon-daq/butterfly/internal/inventory"
	"github.com/halcyon-daq/butterfly/internal/keeper/catalog"
	"github.com/halcyon-daq/butterfly/internal/keeper/resultdb"
	"github.com/halcyon-daq/butterfly/internal/keeper/results"
	"github.com/halcyon-daq/butterfly/internal/protocol"
	"github.com/halcyon-daq/butterfly/internal/wire"
)

// askStanding is how a keeper that restores the ledger learns of the others.
var askStanding = wire.Method[protocol.Done, resultdb.Standing]{Name: "ledger-standing", Callers: []cluster.Role{cluster.Keeper}}

// routeLedger adds the ledger's restore, which does not wait for the ledger to be usable.
func (k *keeper) routeLedger() {
	k.handle("POST /v1/ledger/restore", auth.Admin, k.viewReady, k.restoreLedger)
	askStanding.Serve(k.Server, func(context.Context, wire.Peer, protocol.Done) (resultdb.Standing, error) {
		return k.resultDB.PrepareRestore(), nil
	})
}

func (k *keeper) restoreLedger(w http.ResponseWriter, r *http.Request, _ target) error {
	restored, err := k.resultDB.Restore(r.Context(), func() (results.Evidence, error) {
		e := results.Evidence{Backups: map[string][][]byte{}, Stored: map[string]results.Marks{}, AcceptLoss: r.URL.Query().Get("accept_loss") == "true"}
		err := k.askKeepers(r.Context(), &e)
		k.fetchBackups(r.Context(), &e)
		return e, err
	})
	switch {
	case errors.Is(err, results.ErrRefused):
		return wire.Errorf(http.StatusConflict, "%w", err)
	case err != nil:
		return wire.Errorf(http.StatusServiceUnavailable, "the ledger's restore did not finish: %v", err)
	}
	if len(restored.Doubts) > 0 {
		k.change(k.view.ForkRuns)
	}
	k.Log.Warn("restored the ledger", "found", restored, "client", r.RemoteAddr)
	return wire.WriteJSON(w, http.StatusOK, restored)
}

// askKeepers makes sure that no keeper still uses the old ledger, or will show more of it than its backups hold by now.
func (k *keeper) askKeepers(ctx context.Context, e *results.Evidence) error {
	for _, peer := range k.Config.Select("", cluster.Keeper) {
		standing, err := askStanding.Call(ctx, k.Client, peer, protocol.Done{})
		switch {
		case err != nil:
			e.Doubts = append(e.Doubts, peer.Name+" does not answer")
		case standing.Working:
			return fmt.Errorf("%s still finds its ledger working: if that is another set of members, stop them", peer.Name)
		}
		e.Seen, e.Stored[peer.Name], e.Backups[peer.Name] = append(e.Seen, standing.Seen), standing.Stored, nil
	}
	return nil
}

// fetchBackups asks every store that is up for every keeper's backups.
//
// A keeper's backups go to the first two stores of its site whenever they can. Those on other stores may be from some outage
// long ago. So if those two have none, they may have been emptied, and the newest may have gone with them.
// If only one has none, the other may have missed the newest. Only a keeper that remembers its last backup can rule that out.
func (k *keeper) fetchBackups(ctx context.Context, e *results.Evidence) {
	atHome, lacking := map[string]bool{}, map[string]string{}
	for _, store := range k.Config.Select("", cluster.Store) {
		k.mu.Lock()
		up, whole := k.view.Source(store).Up, len(k.view.Source(store).Gauges.DisksOut) == 0
		k.mu.Unlock()
		for _, keeper := range k.Config.Select("", cluster.Keeper) {
			if up {
				backups, err := protocol.Backups.Call(ctx, k.Client, store, keeper.Name)
				e.Backups[keeper.Name], up = append(e.Backups[keeper.Name], backups...), err == nil
				atHome[keeper.Name] = atHome[keeper.Name] || len(backups) > 0 && slices.Contains(k.firstStores(keeper), store)
				if up && len(backups) == 0 && !store.Draining && slices.Contains(k.firstStores(keeper), store) {
					lacking[keeper.Name] = store.Name
				}
			}
		}
		if !up || !whole {
			e.Doubts = append(e.Doubts, store.Name+" may have newer backups, and does not answer or has a disk out of service")
		}
	}
	for _, keeper := range k.Config.Select("", cluster.Keeper) {
		if len(e.Backups[keeper.Name]) > 0 && !atHome[keeper.Name] {
			e.Doubts = append(e.Doubts, "the stores that take the backups by "+keeper.Name+" have none, and those elsewhere may be old")
		} else if store := lacking[keeper.Name]; store != "" && atHome[keeper.Name] && e.Stored[keeper.Name] == nil {
			e.Doubts = append(e.Doubts, "the stores that take the backups by "+keeper.Name+" may have lost the newest, since "+store+" has none and that keeper has restarted")
		}
	}
}

// firstStores are those of a keeper's own site that PutBackup tries first.
func (k *keeper) firstStores(keeper *cluster.Node) []*cluster.Node {
	stores := k.Config.Select(keeper.Location, cluster.Store)
	return stores[:min(len(stores), 2)]
}

// PutBackup deals the stores into two lists, this site's first, and has one store of each list take the backup.
// It needs no time limit: a call fails by itself once its store is silent, or that store's disks make no progress.
func (a archive) PutBackup(ctx context.Context, b *results.Backup) error {
	stores := a.mailbox.upStores(slices.Concat(a.Config.Select(a.Self.Location, cluster.Store), a.Config.Select(a.Config.OtherSite(a.Self.Location), cluster.Store)))
	var lists [2][]*cluster.Node
	for i, store := range stores {
		lists[i%2] = append(lists[i%2], store)
	}
	backup, outcomes := protocol.Backup{Number: b.Number, Data: b.Bytes(), Marks: b.Shown().Bytes()}, make(chan error, len(lists))
	for _, list := range lists {
		go func() {
			_, err := protocol.Hedge(ctx, list, promptly, func(ctx context.Context, store *cluster.Node) (protocol.Done, error) {
				return protocol.BackUp.Call(ctx, a.Client, store, backup)
			})
			outcomes <- err
		}()
	}
	if first, second := <-outcomes, <-outcomes; first != nil && second != nil {
		return errors.Join(first, second)
	}
	return nil
}

// Shown asks every store, since a keeper that has just started or woken does not know which are up.
func (a archive) Shown(ctx context.Context) (all []results.Marks, silent []string) {
	ctx, cancel := context.WithTimeout(ctx, secondLocationWait)
	defer cancel()
	stores := a.Config.Select("", cluster.Store)
	for i, notes := range askAll(ctx, a.Client, protocol.Shown, stores, protocol.Done{}) {
		if notes == nil || a.foreign(stores[i]) {
			silent = append(silent, stores[i].Name)
			continue
		}
		for _, note := range notes {
			marks, _ := results.ParseMarks(note) // one with no marks still says that there has been a ledger
			all = append(all, marks)
		}
	}
	// An output is on two stores before it is committed, so one store cannot hide a ledger that another keeper has used meanwhile.
	if len(silent) == 1 && a.awaitsFirstLedger() {
		return all, nil
	}
	return all, silent
}

// Incarnation is the one that the keeper goes by.
func (a archive) Incarnation() (uint64, error) {
	chosen := fromCensus(a.keeper, (*catalog.Census).Chosen)
	if chosen == inventory.NoIncarnation {
		return 0, errors.New("no store or buffer has told this keeper the cluster's incarnation; a new cluster gets one once most machines in two locations, a store at each site, and all stores but one have answered")
	}
	return uint64(chosen), nil
}
