package membership

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"time"

	"github.com/halcyon-daq/butterfly/client"
	"github.com/halcyon-daq/butterfly/internal/base/clock"
	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/config/clustermap"
	"github.com/halcyon-daq/butterfly/internal/keeper/catalog"
	"github.com/halcyon-daq/butterfly/internal/keeper/request"
	"github.com/halcyon-daq/butterfly/internal/keeper/resultdb"
	"github.com/halcyon-daq/butterfly/internal/keeper/watch"
	"github.com/halcyon-daq/butterfly/internal/model/timing"
	"github.com/halcyon-daq/butterfly/internal/transport/wire"
)

// show answers GET /v1/cluster. It needs no majority.
func (m *Manager) show(w http.ResponseWriter, r *http.Request) error {
	m.Gossip.MarkIfBehind(w, r)
	held, memory := m.Maps.Memory()
	shown := client.ClusterMap{
		Epoch:        held.Epoch,
		File:         held.File,
		NewestNumber: memory.Number,
		Held:         m.Config.Now().Origin().Held,
	}
	// An admin would edit a forged file, and sign it.
	if shown.Unwarranted, _ = m.Maps.Unwarranted(); memory.Trusted != nil {
		shown.File = memory.Trusted
	}
	if held.Epoch == 0 {
		shown.File = m.Maps.Own.Text()
	}
	if held.Signature != nil {
		shown.Signature, shown.SignedFile, shown.SignatureNumber = held.Signature, held.Signed(), held.SignatureNumber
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
	var outcome client.Applied
	request.ShowingLife(w, func() { outcome, err = m.carryOut(r, next, req) })
	if err != nil {
		return err
	}
	return wire.WriteJSON(w, http.StatusOK, outcome)
}

func (m *Manager) carryOut(r *http.Request, next *cluster.Config, req client.ApplyRequest) (client.Applied, error) {
	ctx, cancel := context.WithTimeout(r.Context(), ledgerWait)
	defer cancel()
	current, err := m.newest(ctx)
	if err != nil {
		return client.Applied{}, wire.Errorf(http.StatusServiceUnavailable,
			"a change needs the ledger's majority: %w", err)
	}
	outcome, err := m.plan(ctx, current, next, req)
	if err != nil {
		return outcome, wire.Errorf(http.StatusConflict, "%w", err)
	}
	if err := r.Context().Err(); err != nil || req.DryRun {
		return outcome, err
	}
	// A client that hangs up does not leave it half done.
	if outcome.Epoch, err = m.enact(m.watch.Life, current, next, req); err != nil {
		return outcome, err
	}
	m.Log.Warn("a cluster file was applied", "epoch", outcome.Epoch, "changes", outcome.Changes,
		"given_up", req.GiveUp, "by", wire.Bearer(r), "client", r.RemoteAddr)
	if sign, err := wire.Signer(r); err == nil { // a token of an earlier release may still apply a file
		m.Gossip.Endorse(r.Context(), sign)
	}
	var highest int64
	if outcome.Unreached, highest = m.Gossip.HandOutMap(r.Context()); req.Signature != nil {
		err = m.outrank(r.Context(), highest)
	}
	return outcome, err
}

// outrank issues the map again, above the highest serial that a node has. That node would take no other, and may have
// been sent a forged map that no keeper has seen.
func (m *Manager) outrank(ctx context.Context, highest int64) error {
	if held, _ := m.Maps.Current(); highest <= held.Serial {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, ledgerWait)
	defer cancel()
	current, err := m.newest(ctx)
	if err != nil {
		return wire.Errorf(http.StatusServiceUnavailable, "a node keeps another map: %w", err)
	}
	next := current.Closing(current.Closed, time.UnixMicro(highest+1))
	if possible := m.Maps.Check(next) == nil; !possible || highest <= current.Serial {
		return nil // that node lies, or has heard of a later change
	}
	if _, err = m.confirm(ctx, current, next); err == nil {
		m.Gossip.HandOutMap(ctx)
	}
	return err
}

func (m *Manager) parse(req client.ApplyRequest) (*cluster.Config, error) {
	if !req.DryRun && req.Replaces == nil {
		return nil, errors.New("replaces is missing: give the epoch that a dry run has answered with")
	}
	if req.Signature != nil {
		if err := m.Identity.CheckFile(req.File, req.SignatureNumber, req.Signature); err != nil {
			return nil, err
		}
	}
	return cluster.Parse("the file", req.File)
}

// newest is the ledger's map, as a majority confirms it. If that is forged and unusable, the keeper's takes its place.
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
	current, err := m.reconcile(ctx)
	if errors.Is(err, clustermap.ErrUnusable) {
		held, _ := m.Maps.Current()
		return m.commit(ctx, current, held)
	}
	return current, err
}

// plan says what a request would change, or why it must not.
func (m *Manager) plan(
	ctx context.Context, current stored, next *cluster.Config, req client.ApplyRequest,
) (client.Applied, error) {
	now := m.Config.Now()
	before, after := now.Settings(), next.Settings()
	outcome := client.Applied{Epoch: current.Epoch, Changes: append([]string{}, before.Changes(after)...)}
	outcome.Changes = append(outcome.Changes, releases(now, next, req)...)
	for _, problem := range timing.Check(next.Deadline, next.StoreGrace) {
		outcome.Warnings = append(outcome.Warnings, fmt.Sprint(problem))
	}
	outcome.Warnings = append(outcome.Warnings, next.ShapeWarnings()...)
	if len(next.Select("", cluster.Worker)) == 0 {
		outcome.Warnings = append(outcome.Warnings, "the file has no worker, so nothing is processed")
	}
	for _, name := range req.GiveUp {
		if n := now.Node(name); n != nil && next.Lists(n) {
			return outcome, errors.New(name + " cannot be given up, since the file still lists it")
		}
	}
	if err := m.check(ctx, requested(next, req)); err != nil || req.Signature != nil {
		return outcome, err
	}
	const cure = "run the command where the file's secrets directory has authority.pem"
	if !before.SamePrograms(after) {
		return outcome, errors.New("the file changes programs, which workers take only if they are signed: " + cure)
	}
	if slices.ContainsFunc(removed(now, next), func(n *cluster.Node) bool { return n.Role == cluster.Keeper }) {
		return outcome, errors.New("the file removes a keeper, which nodes shut out only if it is signed: " + cure)
	}
	if len(m.Config.Now().Origin().Held) > 0 {
		outcome.Warnings = append(outcome.Warnings, "the programs stay held, since the file is not signed: "+cure)
	}
	beside, err := now.ParseBeside(req.File) // so that the two files' paths compare
	if err == nil && now.LoosenedBy(beside) != "" {
		err = fmt.Errorf("the file %s, which keepers take only if it is signed: %s", now.LoosenedBy(beside), cure)
	}
	return outcome, err
}

// releases says what each held program that a request frees will get.
func releases(now, next *cluster.Config, req client.ApplyRequest) (lines []string) {
	for _, name := range now.Origin().Held {
		if p, stays := next.Programs[name]; stays && req.Signature != nil && !slices.Contains(req.Hold, name) {
			lines = append(lines, fmt.Sprintf("programs.%s is no longer held: it %s", name, p.Describe()))
		}
	}
	return lines
}

func requested(file *cluster.Config, req client.ApplyRequest) change {
	return change{file, req.GiveUp, func(s *catalog.Source) bool { return slices.Contains(req.GiveUp, s.Name) }}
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
	if _, memory := m.Maps.Memory(); req.Signature != nil && req.SignatureNumber <= memory.Number {
		return 0, wire.Errorf(http.StatusConflict, "the file's signature is not the newest: run the command again")
	}
	return current.Epoch + 1, m.replace(ctx, current, requested(file, req), func(last *clustermap.Map) *clustermap.Map {
		next := last.Next(file, req.Signature, clock.Now())
		if next.Applied = next.Serial; req.Signature != nil {
			next.SignatureNumber = req.SignatureNumber
			next.Release(req.Hold) // workers take only a signed file in place of their own
		}
		return next
	})
}
