// Package backup keeps the ledger's packs and backups in the stores, and restores the ledger from them.
package backup

import (
	"context"
	"errors"
	"fmt"
	"net/http"

	"github.com/halcyon-daq/butterfly/client"
	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/keeper/request"
	"github.com/halcyon-daq/butterfly/internal/keeper/resultdb"
	"github.com/halcyon-daq/butterfly/internal/keeper/results"
	"github.com/halcyon-daq/butterfly/internal/keeper/watch"
	"github.com/halcyon-daq/butterfly/internal/model/inventory"
	"github.com/halcyon-daq/butterfly/internal/node"
	"github.com/halcyon-daq/butterfly/internal/transport/protocol"
	"github.com/halcyon-daq/butterfly/internal/transport/wire"
)

// askStanding is how a keeper that restores the ledger learns of the others.
var askStanding = wire.Method[protocol.Done, resultdb.Standing]{
	Name: "ledger-standing", Callers: []cluster.Role{cluster.Keeper},
}

// A Restorer restores the ledger.
type Restorer struct {
	*node.Node
	watch *watch.Watcher
	db    *resultdb.DB
}

// NewRestorer makes a keeper's Restorer, which also answers those of the other keepers.
func NewRestorer(watcher *watch.Watcher, db *resultdb.DB) *Restorer {
	askStanding.Serve(watcher.Server, func(context.Context, wire.Peer, protocol.Done) (resultdb.Standing, error) {
		return db.PrepareRestore(), nil
	})
	return &Restorer{Node: watcher.Node, watch: watcher, db: db}
}

// RestoreLedger fills an empty ledger from the newest backups.
func (rs *Restorer) RestoreLedger(w http.ResponseWriter, r *http.Request, _ request.Target) error {
	gather := func() (results.Evidence, error) {
		e := results.Evidence{
			Enlisted: map[string]results.Marks{}, Stored: map[string]results.Marks{},
			AcceptLoss: r.URL.Query().Get("accept_loss") == "true",
		}
		rs.followBackedUpMaps(r.Context())
		err := rs.askKeepers(r.Context(), &e)
		rs.fetchBackups(r.Context(), &e)
		e.Quorum, e.Runs = quorum(rs.Config), rs.runCopies()
		if rs.listOutputs(&e); err == nil {
			rs.readPacks(r.Context(), &e)
		}
		return e, err
	}
	var restored client.Restored
	var err error
	request.ShowingLife(w, func() { restored, err = rs.db.Restore(r.Context(), gather) })
	switch {
	case errors.Is(err, results.ErrRefused):
		return wire.Errorf(http.StatusConflict, "%w", err)
	case err != nil:
		return wire.Errorf(http.StatusServiceUnavailable, "the ledger's restore did not finish: %v", err)
	}
	rs.Log.Warn("restored the ledger", "found", restored, "client", r.RemoteAddr)
	return wire.WriteJSON(w, http.StatusOK, restored)
}

func (rs *Restorer) runCopies() map[uint64]inventory.RunRecord {
	copies := map[uint64]inventory.RunRecord{}
	for _, run := range rs.watch.Runs() {
		copies[run] = rs.watch.RunCopy(run)
	}
	return copies
}

// askKeepers makes sure that no keeper still uses the old ledger, or will show more of it than its backups hold by now.
func (rs *Restorer) askKeepers(ctx context.Context, e *results.Evidence) error {
	for _, peer := range rs.Config.Select("", cluster.Keeper) {
		standing, err := askStanding.Call(ctx, rs.Client, peer, protocol.Done{})
		switch {
		case err != nil:
			e.Doubts = append(e.Doubts, peer.Name+" does not answer")
		case standing.Working:
			return fmt.Errorf("%s still finds its ledger working: if that is another set of members, stop them",
				peer.Name)
		}
		e.Seen, e.Stored[peer.Name] = append(e.Seen, standing.Seen), standing.Stored
	}
	return nil
}

// fetchBackups reads the backups of every store that is up.
func (rs *Restorer) fetchBackups(ctx context.Context, e *results.Evidence) {
	for _, store := range rs.Config.Select("", cluster.Store) {
		source := rs.watch.Source(store)
		up, whole := source.Up, len(source.Gauges.DisksOut) == 0
		if up {
			backups, enlisted, err := protocol.GetBackups(ctx, rs.Client, store)
			e.Backups, up = append(e.Backups, backups...), err == nil
			e.Enlisted[store.Name], _ = results.ParseMarks(enlisted) // none, if it is not enlisted
		}
		if !up || !whole {
			e.Doubts = append(
				e.Doubts,
				store.Name+" may have newer backups, and does not answer or has a disk out of service",
			)
		}
	}
}
