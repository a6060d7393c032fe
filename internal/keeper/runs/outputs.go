package runs

import (
	"context"
	"encoding/json"
	"net/http"
	"slices"

	"github.com/halcyon-daq/butterfly/client"
	"github.com/halcyon-daq/butterfly/internal/base/assert"
	"github.com/halcyon-daq/butterfly/internal/keeper/request"
	"github.com/halcyon-daq/butterfly/internal/keeper/resultdb"
	"github.com/halcyon-daq/butterfly/internal/model/bundle"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/internal/transport/wire"
)

// BundledStreams lists the streams that have bundles, or the groups of a pass.
func (m *Manager) BundledStreams(ctx context.Context, id uint64, pass string) ([]string, error) {
	if pass == "" {
		run, err := m.BundledRun(ctx, id)
		return run.Streams, err
	}
	_, err := m.bundledPass(ctx, id, pass)
	return m.tasks.GroupsOf(id, pass), err
}

// bundledPass is the contents that all of a pass's bundles share, or says why it has none.
func (m *Manager) bundledPass(ctx context.Context, id uint64, name string) (c bundle.Contents, _ error) {
	pass, err := m.progress.Pass(ctx, request.Target{Run: id, Pass: name})
	for _, hidden := range m.progress.PassesInGrace(id) { // for a deletion that is repeated
		if hidden.Name == name {
			pass, err = hidden, nil
		}
	}
	if err != nil {
		return c, err
	}
	doubts, err := m.lineage.Inquire(id).Doubts(ctx, name)
	if err != nil {
		return c, wire.Errorf(http.StatusServiceUnavailable, "cannot tell whether the pass is in doubt: %v", err)
	}
	if !pass.Complete || pass.Suspect > 0 || len(doubts) > 0 {
		return c, wire.Errorf(http.StatusConflict, "pass %s has no bundles, since it is not complete or is in doubt: "+
			"see `butterfly pass show %d %[1]s`", name, id)
	}
	c.Pass = &bundle.Pass{Name: name, ProgramID: pass.ProgramID, Keys: assert.Must(json.Marshal(pass.PassSpec))}
	c.Run, err = m.BundledRun(ctx, id)
	return c, err
}

// gatherOutputs is Gather for a range of a group's tasks. It goes by the ledger, which names each output's bytes.
func (m *Manager) gatherOutputs(ctx context.Context, name frame.Series, r frame.Range, use func(Gathered) error) error {
	c, err := m.bundledPass(ctx, name.Run, name.Pass)
	if err != nil {
		return err
	}
	if !slices.Contains(m.tasks.GroupsOf(name.Run, name.Pass), name.Stream) {
		return wire.Errorf(http.StatusNotFound, "pass %s has no stream %s", name.Pass, name.Stream)
	}
	done, _ := m.db.Done(name)
	tasks := m.db.Plan(name.Run, name.Pass).TasksOf(m.lineage.OwedTo(name.Run)(""))
	if r.To = min(r.To, tasks.End()); done.Empty() {
		r.To = 0
	}
	done = done.Intersect(frame.Span(r.From, r.To))
	weight := min(int64(done.Len()), maxGathered)
	if err := m.gathering.Acquire(ctx, weight); err != nil {
		return err
	}
	defer m.gathering.Release(weight)
	c.Stream, c.Range = name.Stream, r
	g := Gathered{Contents: c, Holders: map[uint32][]string{}}
	if err := m.addOutputs(ctx, &g, name, done); err != nil {
		return err
	}
	for _, output := range g.Copies {
		for _, site := range []string{m.Self.Location, m.Config.OtherSite(m.Self.Location)} {
			for _, store := range m.watch.Holders(output.Key, site) {
				g.Holders[output.Key.N] = append(g.Holders[output.Key.N], store.Name)
			}
		}
	}
	return use(g)
}

// addOutputs makes each task of a range a member, or says why it is none.
func (m *Manager) addOutputs(ctx context.Context, g *Gathered, name frame.Series, done frame.Set) error {
	var gaps []client.Gap
	for _, r := range frame.Span(g.From, g.To).Minus(done) {
		gaps = append(gaps, client.Gap{From: r.From, To: r.To, State: client.Lost, Reason: "no_result"})
	}
	inquiry := m.lineage.Inquire(name.Run)
	for n := range done.All() {
		committed, found, err := m.db.Lookup(ctx, name.At(n))
		if err != nil || !found {
			return resultdb.Unreadable(name.At(n), err)
		}
		result, err := inquiry.Public(ctx, committed)
		if err != nil {
			return err
		}
		if result.Provisional || result.OutputLost {
			g.Awaited++
		}
		if why := whyNoMember(result); why != "" {
			gaps = append(gaps, client.Gap{From: n, To: n + 1, State: client.Lost, Reason: why})
			continue
		}
		g.AddOutput(committed.Object(), committed.Annex)
	}
	slices.SortFunc(gaps, func(a, b client.Gap) int { return int(a.From) - int(b.From) })
	g.Lost = losses(gaps, g.Range)
	return nil
}

// whyNoMember is empty for an output that can be used as it is. A file in a bundle carries no other mark.
func whyNoMember(r client.Result) string {
	switch {
	case r.ReplacedIn != "":
		return "replaced_in " + r.ReplacedIn
	case r.Status != client.OK:
		return client.Failed
	case r.OutputLost:
		return "output_lost"
	case r.Incomplete, r.Conflict, r.Provisional:
		return "incomplete"
	}
	return ""
}
