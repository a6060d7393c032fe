package membership

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"

	"github.com/halcyon-daq/butterfly/client"
	"github.com/halcyon-daq/butterfly/internal/clock"
	"github.com/halcyon-daq/butterfly/internal/cluster"
	"github.com/halcyon-daq/butterfly/internal/keeper/catalog"
	"github.com/halcyon-daq/butterfly/internal/keeper/resultdb"
	"github.com/halcyon-daq/butterfly/internal/keeper/watch"
	"github.com/halcyon-daq/butterfly/internal/timing"
	"github.com/halcyon-daq/butterfly/internal/wire"
)

// show answers GET /v1/cluster. It needs no majority.
func (m *Manager) show(w http.ResponseWriter, _ *http.Request) error {
	held, _ := m.Maps.Current()
	shown := client.ClusterMap{Epoch: held.Epoch, File: held.File}
	if held.Epoch == 0 {
		shown.File = m.Maps.Own.Text()
	}
	if held.Signature != nil {
		shown.Signature, shown.SignedFile = held.Signature, held.Signed()
	}
	return wire.WriteJSON(w, http.StatusOK, shown)
}

// apply answers POST /v1/cluster.
func (m *Manager) apply(w http.ResponseWriter, r *http.Request) error {
	var req client.ApplyRequest
	if err := wire.ReadJSON(r, &req); err != nil {
		return err
	}
	next, err := m.parse(req)
	if err != nil {
		return wire.Errorf(http.StatusBadRequest, "%w", err)
	}
	ctx, cancel := context.WithTimeout(r.Context(), ledgerWait)
	defer cancel()
	current, err := m.newest(ctx)
	if err != nil {
		return wire.Errorf(http.StatusServiceUnavailable, "a change needs the ledger's majority: %w", err)
	}
	outcome, err := m.plan(ctx, current, next, req)
	if err != nil {
		return wire.Errorf(http.StatusConflict, "%w", err)
	}
	if !req.DryRun {
		if outcome.Epoch, err = m.enact(ctx, current, next, req); err != nil {
			return err
		}
		m.Log.Warn("a cluster file was applied", "epoch", outcome.Epoch, "changes", outcome.Changes,
			"given_up", req.GiveUp, "by", wire.Bearer(r), "client", r.RemoteAddr)
		outcome.Unreached = m.Gossip.HandOutMap(r.Context())
	}
	return wire.WriteJSON(w, http.StatusOK, outcome)
}

func (m *Manager) parse(req client.ApplyRequest) (*cluster.Config, error) {
	if !req.DryRun && req.Replaces == nil {
		return nil, errors.New("replaces is missing: give the epoch that a dry run has answered with")
	}
	if req.Signature != nil {
		if err := m.Identity.CheckFile(req.File, req.Signature); err != nil {
			return nil, err
		}
	}
	return cluster.Parse("the file", req.File)
}

// newest is the ledger's map, as a majority confirms it.
func (m *Manager) newest(ctx context.Context) (stored, error) {
	if err := m.watch.AwaitHeard(ctx, watch.OnResults); err != nil {
		return stored{}, err
	}
	if err := m.db.Problem(); err != nil {
		return stored{}, err
	}
	if err := m.db.CatchUp(ctx); err != nil {
		return stored{}, err
	}
	return m.reconcile(ctx)
}

// plan says what a request would change, or why it must not.
func (m *Manager) plan(
	ctx context.Context, current stored, next *cluster.Config, req client.ApplyRequest,
) (client.Applied, error) {
	now := m.Config.Now()
	before, after := now.Settings(), next.Settings()
	outcome := client.Applied{Epoch: current.Epoch, Changes: append([]string{}, before.Changes(after)...)}
	for _, problem := range timing.Check(next.Deadline, next.StoreGrace) {
		outcome.Warnings = append(outcome.Warnings, fmt.Sprint(problem))
	}
	if len(next.Select("", cluster.Worker)) == 0 {
		outcome.Warnings = append(outcome.Warnings, "the file has no worker, so nothing is processed")
	}
	for _, name := range req.GiveUp {
		if n := now.Node(name); n != nil && next.Lists(n) {
			return outcome, errors.New(name + " cannot be given up, since the file still lists it")
		}
	}
	givenUp := func(s *catalog.Source) bool { return slices.Contains(req.GiveUp, s.Name) }
	if err := cmp.Or(m.check(ctx, next, givenUp), m.checkOpenRuns(next, req.GiveUp),
		m.checkArchives(next, req.GiveUp)); err != nil {
		return outcome, err
	}
	if req.Signature == nil && !before.SamePrograms(after) {
		return outcome, errors.New("the file changes programs, which workers take only if they are signed: " +
			"run the command where the file's secrets directory has authority.pem")
	}
	return outcome, nil
}

// enact commits a request's file, and returns its epoch.
func (m *Manager) enact(
	ctx context.Context, current stored, file *cluster.Config, req client.ApplyRequest,
) (uint64, error) {
	if *req.Replaces != current.Epoch {
		if current.Applied == current.Serial && bytes.Equal(current.File, req.File) {
			return current.Epoch, nil // the request is a repeat
		}
		return 0, wire.Errorf(http.StatusConflict, "%w, and is at epoch %d: `butterfly cluster show` prints it",
			resultdb.ErrMapChanged, current.Epoch)
	}
	next := current.Next(file, req.Signature, clock.Now())
	next.Applied = next.Serial
	if _, err := m.commit(ctx, current, next); err != nil {
		return 0, wire.Errorf(http.StatusServiceUnavailable,
			"the change is not confirmed, and may be made all the same; it is safe to repeat: %w", err)
	}
	return next.Epoch, nil
}
