package runs

import (
	"errors"
	"fmt"
	"net/http"
	"slices"

	"github.com/halcyon-daq/butterfly/client"
	"github.com/halcyon-daq/butterfly/internal/keeper/catalog"
	"github.com/halcyon-daq/butterfly/internal/keeper/request"
	"github.com/halcyon-daq/butterfly/internal/keeper/watch"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/internal/model/inventory"
	"github.com/halcyon-daq/butterfly/internal/transport/auth"
	"github.com/halcyon-daq/butterfly/internal/transport/wire"
)

// PutExtent records where a stream begins or ends in a run, and answers with the extent that it has now.
func (m *Manager) PutExtent(w http.ResponseWriter, r *http.Request, t request.Target) error {
	var asked client.Extent
	if err := wire.ReadJSON(r, &asked); err != nil {
		return err
	}
	if asked.From == nil && asked.To == nil {
		return wire.Errorf(http.StatusBadRequest,
			`give the stream's first frame, one more than its last, or both: {"from": N, "to": M}`)
	}
	if asked.From != nil && asked.To != nil && *asked.From > *asked.To {
		return wire.Errorf(http.StatusBadRequest, "from is %d, which is beyond to, %d", *asked.From, *asked.To)
	}
	corrects := m.mayCorrectExtents(r)
	if asked.Force && !corrects {
		return wire.Errorf(http.StatusForbidden,
			"only run control may force an extent, and not with the detector's token")
	}
	name := frame.Series{Run: t.Run, Stream: r.PathValue("stream")}
	if !slices.Contains(m.Config.Streams(), name.Stream) && !slices.Contains(m.watch.StreamsOf(t.Run), name.Stream) {
		return wire.Errorf(http.StatusNotFound, "the cluster has no stream %s", name.Stream)
	}
	err := m.decide(r.Context(), t.Run, func(record inventory.RunRecord) (inventory.RunRecord, error) {
		if r.Context().Err() != nil {
			return record, wire.Errorf(http.StatusServiceUnavailable, "the client has hung up")
		}
		return m.withExtent(w, r, record, name, asked, corrects)
	})
	if errors.Is(err, watch.ErrUndecided) {
		return unconfirmed("the extent of "+name.Stream+" in", t.Run, err)
	} else if err != nil {
		return err
	}
	if _, err := m.watch.SpreadRun(r.Context(), t.Run); err != nil {
		return err
	}
	return wire.WriteJSON(w, http.StatusOK, m.extentOf(name))
}

// mayCorrectExtents reports whether a request may change an end that has been stated. The detector's token opens and
// ends runs, but every sender has it, and a sender that restarts must not take back what it has said.
func (m *Manager) mayCorrectExtents(r *http.Request) bool {
	return r.URL.Query().Get("once") != "true" && wire.Bearer(r) != auth.TokenPrefix+auth.DetectorToken &&
		m.Server.Allows(r, auth.Control, r.URL.Path) == nil
}

// withExtent is a run's record after a request that states a stream's extent.
func (m *Manager) withExtent(
	w http.ResponseWriter, r *http.Request, record inventory.RunRecord, name frame.Series, asked client.Extent,
	corrects bool,
) (inventory.RunRecord, error) {
	stated := record.Bounds[name.Stream]
	next, err := m.nextBounds(record, name, asked, corrects)
	if err == nil && (next.Contradicts(stated) || !next.Strays.Equal(stated.Strays)) {
		next.Former = append(slices.Clip(stated.Former), inventory.Bounds{From: stated.From, To: stated.To})
		err = checkNotLate(w, r, stated, asked)
	}
	if err != nil {
		return record, err
	}
	return m.watch.Begin(record).WithBounds(name.Stream, next), nil
}

// checkNotLate refuses a correction that may be older than another, which it would undo.
func checkNotLate(w http.ResponseWriter, r *http.Request, stated inventory.Bounds, asked client.Extent) error {
	p, err := request.ParsePremise(r)
	switch version := uint64(len(stated.Former)); {
	case err != nil:
		return err
	case p.Implied && stated.Had(inventory.Bounds{From: asked.From, To: asked.To}):
		return request.DemandVersion(w, version)
	case !p.Implied && !p.HoldsAt(version):
		return p.Refuse(w, version)
	}
	return nil
}

// nextBounds is a stream's bounds after a statement of its extent. A repeat changes nothing.
func (m *Manager) nextBounds(
	record inventory.RunRecord, name frame.Series, asked client.Extent, corrects bool,
) (none inventory.Bounds, _ error) {
	view := m.watch.Snapshot(name.Run)
	if err := watch.Read(m.watch, (*catalog.View).CheckRoomToBegin); record.Sequence == 0 && err != nil {
		return none, wire.Errorf(http.StatusConflict, "run %d was not begun, since %w", name.Run, err)
	}
	stated := record.Bounds[name.Stream]
	next := inventory.Bounds{From: asked.From, To: asked.To}.Or(stated)
	switch {
	case next.Contradicts(stated) && !corrects:
		return none, wire.Errorf(http.StatusConflict, "%s has the extent %s, which only run control can change, "+
			"with `butterfly run extent` and another token than the detector's", name, describeBounds(stated))
	case next.From != nil && next.To != nil && *next.From > *next.To:
		return none, wire.Errorf(http.StatusConflict, "%s has the extent %s, so it would end before it begins",
			name, describeBounds(stated))
	}
	if asked.Force {
		bare := inventory.RunRecord{Bounds: map[string]inventory.Bounds{name.Stream: next}}.Extent(name.Stream, nil)
		next.Strays = view.Offered(name).Minus(frame.Span(bare.From, bare.To))
		if len(next.Strays) > client.MaxRanges {
			return none, wire.Errorf(http.StatusConflict, "%s has over %d ranges of frames outside that extent",
				name, client.MaxRanges)
		}
	}
	return next, nil
}

func describeBounds(b inventory.Bounds) string {
	switch {
	case b.From == nil:
		return fmt.Sprintf("to %d", *b.To)
	case b.To == nil:
		return fmt.Sprintf("from %d", *b.From)
	}
	return fmt.Sprintf("from %d to %d", *b.From, *b.To)
}

// extentOf is a stream's extent as its frames have widened it. It has no end until it or its run is given one.
func (m *Manager) extentOf(name frame.Series) client.Extent {
	view := m.watch.Snapshot(name.Run)
	record, _ := view.Run(name.Run)
	now := record.Extent(name.Stream, view.Offered(name))
	if !record.Ended && record.Bounds[name.Stream].To == nil {
		return client.Extent{From: &now.From}
	}
	return client.Extent{From: &now.From, To: &now.To}
}
