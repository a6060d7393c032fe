package membership

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"

	"github.com/halcyon-daq/butterfly/client"
	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/keeper/catalog"
	"github.com/halcyon-daq/butterfly/internal/keeper/request"
	"github.com/halcyon-daq/butterfly/internal/keeper/resultdb"
	"github.com/halcyon-daq/butterfly/internal/keeper/watch"
	"github.com/halcyon-daq/butterfly/internal/model/inventory"
	"github.com/halcyon-daq/butterfly/internal/transport/auth"
	"github.com/halcyon-daq/butterfly/internal/transport/protocol"
	"github.com/halcyon-daq/butterfly/internal/transport/wire"
)

// create answers POST /v1/cluster/create.
func (m *Manager) create(w http.ResponseWriter, r *http.Request) error {
	var req client.CreateRequest
	if err := wire.ReadJSON(r, &req); err != nil {
		return err
	}
	incarnation := inventory.Incarnation(req.Incarnation)
	file, err := cluster.Parse("the file", req.File)
	if err == nil && !incarnation.Founded() {
		err = errors.New("incarnation must be a random number above 1")
	}
	if err == nil {
		err = file.CheckFitForData()
	}
	if err != nil {
		return wire.Errorf(http.StatusBadRequest, "%w", err)
	}
	if err := m.checkIsOwn(file); err != nil {
		return wire.Errorf(http.StatusConflict, "%w", err)
	}
	sign, err := wire.Signer(r)
	if err != nil {
		return err
	}
	request.ShowingLife(w, func() { err = m.found(r.Context(), incarnation, sign) })
	switch {
	case errors.Is(err, catalog.ErrFounded), errors.Is(err, resultdb.ErrUsed):
		return wire.Errorf(http.StatusConflict, "%w. Nothing was changed; docs/operations.md says how to wipe it", err)
	case errors.Is(err, errOneComputer):
		return wire.Errorf(http.StatusBadRequest, "%w", err)
	case err != nil:
		return wire.Errorf(http.StatusServiceUnavailable, "%w", err)
	}
	m.Log.Warn("the cluster was founded", "by", wire.Bearer(r), "client", r.RemoteAddr)
	w.WriteHeader(http.StatusNoContent)
	return nil
}

// checkIsOwn refuses a file that is not this keeper's own, since that is the one which becomes the first map.
func (m *Manager) checkIsOwn(file *cluster.Config) error {
	own := m.Maps.OwnSettings()
	if file.Settings().Digest() == m.digest && own.SameMembers(file) {
		return nil
	}
	return fmt.Errorf("%s has started with another cluster file, and all nodes must have this one: %s",
		m.Self.Name, strings.Join(own.Changes(file.Settings()), "; "))
}

var errOneComputer = errors.New("stores of both sites are on one computer, so a saved frame may be lost with it")

// checkSitesApart asks the stores, since the file does not show that several addresses are one computer's.
func (m *Manager) checkSitesApart(ctx context.Context) error {
	if m.Config.Now().Rehearsal {
		return nil
	}
	answers, silent := watch.AskAll(ctx, m.Client, protocol.Beside, m.Config.Select("", cluster.Store), protocol.Done{})
	for _, a := range answers {
		if len(a.Value) > 0 {
			return fmt.Errorf("%w: %s and %s. Move them apart, or add the line `rehearsal: true` if the cluster's "+
				"data does not matter", errOneComputer, a.Node.Name, a.Value[0])
		}
	}
	if len(silent) > 0 {
		return fmt.Errorf("these stores have not said where they stand: %s", strings.Join(cluster.Names(silent), ", "))
	}
	return nil
}

// found has the ledger record an incarnation, and returns once every buffer and store is stamped with it.
// If it stops after the ledger's write, keepers finish the founding by themselves.
func (m *Manager) found(ctx context.Context, incarnation inventory.Incarnation, sign auth.AdminSigner) error {
	if err := watch.AskFounding(
		m.watch,
		func(f *catalog.Founding) error { return f.MayFound(incarnation) },
	); err != nil {
		return err
	}
	if err := m.checkSitesApart(ctx); err != nil {
		return err
	}
	// This comes before the ledger's write, so that no founding is finished without it. It goes on if it cuts this
	// request.
	if err := m.Gossip.RevokeReplaced(m.watch.Life, sign); err != nil {
		return err
	}
	if err := m.db.Found(ctx, uint64(incarnation)); errors.Is(err, resultdb.ErrUsed) {
		return err
	} else if err != nil {
		return fmt.Errorf("the ledger has not started, which needs all its members but one: %w", err)
	}
	machines := slices.Concat(m.Config.Select("", cluster.Buffer), m.Config.Select("", cluster.Store))
	if _, failed := watch.AskAll(ctx, m.Client, protocol.Found, machines, incarnation); len(failed) > 0 {
		return fmt.Errorf("the cluster is founded, and these machines join it when they answer: %s",
			strings.Join(cluster.Names(failed), ", "))
	}
	return nil
}
