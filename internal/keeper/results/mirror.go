package results

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/halcyon-daq/butterfly/internal/model/frame"
)

// A mirror is what the ledger held at one revision.
type mirror struct {
	revision   int64
	marks      Marks
	origin     origin
	live       map[string]Record // by keeper
	claims     claimTable
	passStates map[passID]*passState
	busy       map[passID]struct{} // the passes with anything to pack, index, trim or ship
	begun      map[uint64][]Pass   // by run, and then by name
	controls   map[passID]storedControl
	gone       map[uint64]bool
	runs       map[uint64]StoredRun
	guardians  Guardians
	clusterMap Record
	distrusts  map[string]Distrust // by key
	memos      map[string][]byte   // likewise
	events     map[string]Record   // by name
}

// An effect is what one record did to a mirror.
type effect struct {
	changed []frame.Series
	winners []*Result
	packed  *pack
	claim   *claim // if it is new
}

func newMirror() *mirror {
	return &mirror{
		marks: Marks{}, live: map[string]Record{}, claims: newClaimTable(), guardians: Guardians{},
		runs:       map[uint64]StoredRun{},
		distrusts:  map[string]Distrust{},
		memos:      map[string][]byte{},
		events:     map[string]Record{},
		busy:       map[passID]struct{}{},
		passStates: map[passID]*passState{}, begun: map[uint64][]Pass{}, controls: map[passID]storedControl{}, gone: map[uint64]bool{},
	}
}

// loadMirror builds a mirror from all the keys at one revision. It must come to
// the same as having followed every change.
func loadMirror(revision int64, records []Record) (*mirror, error) {
	type parsed struct {
		path
		Record
	}
	all := make([]parsed, len(records))
	for i, r := range records {
		p, err := parsePath(r.Key)
		if err != nil {
			return nil, unreadable(r, err)
		}
		all[i] = parsed{p, r}
	}
	// A pass before its contents, and those from the oldest results to the newest.
	rank := map[string]int{kindBegun: -1, kindSummary: 1, kindLog: 2}
	slices.SortStableFunc(all, func(a, b parsed) int {
		return cmp.Or(cmp.Compare(rank[a.kind], rank[b.kind]), cmp.Compare(a.Revision, b.Revision))
	})
	m := newMirror()
	for _, r := range all {
		if _, err := m.put(r.path, r.Record, true); err != nil {
			return nil, unreadable(r.Record, err)
		}
	}
	m.revision = revision
	return m, nil
}

// apply makes one change. A keeper that skipped a record could name another
// winner than the rest do, so it must go no further after an error.
func (m *mirror) apply(r Record) (e effect, err error) {
	p, err := parsePath(r.Key)
	switch {
	case err != nil:
	case r.Deleted:
		e, err = m.delete(p, r)
	default:
		e, err = m.put(p, r, false)
	}
	if err != nil {
		return effect{}, unreadable(r, err)
	}
	m.revision = r.Revision
	return e, nil
}

func unreadable(r Record, err error) error {
	if r.Key == closedKey {
		return fmt.Errorf("%w: %.500s", ErrBackwards, r.Value)
	}
	return fmt.Errorf("%w: key %.200q at revision %d: %w", ErrUnreadable, r.Key, r.Revision, err)
}

func (m *mirror) put(p path, r Record, loading bool) (e effect, err error) {
	switch p.kind {
	case kindHead:
		m.marks[p.keeper] = r.Revision
		if strings.HasPrefix(p.keeper, identityMark) {
			m.origin, err = decode[origin](r.Value)
		}
		return e, err
	case kindLive:
		m.live[p.keeper] = r
	case kindClaim:
		return m.claims.put(p.keeper, r)
	case kindRecord, kindDeletion:
		return m.putRun(p, r)
	case kindGuardian:
		m.guardians[p.keeper] = decodeGuardian(r.Value)
	case kindDistrust:
		return m.putDistrust(r)
	case kindMemo:
		m.memos[r.Key] = r.Value
	case kindEvents:
		m.events[strings.TrimPrefix(r.Key, nodeKey(kindEvents, ""))] = r
	case kindMap:
		m.clusterMap = r
	case kindGone:
		m.gone[p.pass.run] = true
		for _, pass := range m.begun[p.pass.run] {
			e.changed = append(e.changed, frame.Series{Run: pass.Run, Pass: pass.Name})
		}
	case kindControl:
		control, err := decode[Control](r.Value)
		if err != nil {
			return e, err
		}
		m.controls[p.pass] = storedControl{control, r.Revision}
		e.changed = []frame.Series{p.pass.series("")}
	case kindBegun:
		if m.passStates[p.pass] != nil {
			return e, fmt.Errorf("%w: the pass began twice", errMalformed)
		}
		spec, err := inflate[Pass](r.Value)
		if err != nil {
			return e, err
		}
		m.passStates[p.pass] = newPassState(p.pass, spec)
		m.passStates[p.pass].begunAt = r.Revision
		m.begun[p.pass.run] = append(m.begun[p.pass.run], spec)
		slices.SortFunc(m.begun[p.pass.run], func(a, b Pass) int { return cmp.Compare(a.Name, b.Name) })
		e.changed = []frame.Series{p.pass.series("")}
	default:
		s := m.passStates[p.pass]
		if s == nil {
			return e, ErrNoPass
		}
		e, err = s.put(p, r, loading)
		m.noteBusy(s)
		for _, w := range e.winners {
			w.Place = cmp.Or(w.Place, m.place(r.Revision)) // a restored result brings its own
		}
	}
	return e, err
}

// put takes in one of a pass's keys. A mirror that is loading learns from
// summaries and rollups what one that follows has already learned from the log.
func (s *passState) put(p path, r Record, loading bool) (e effect, err error) {
	switch p.kind {
	case kindFence:
		s.fencedAt = r.Revision
	case kindArchived:
		s.archivedAt = r.Revision
		s.archived, err = decode[uint32](r.Value)
	case kindLog:
		e.winners, err = s.enter(r)
		for _, w := range e.winners {
			e.changed = append(e.changed, w.Key.Series())
		}
	case kindSummary:
		e.packed, err = s.putSummary(r.Value, loading)
	case kindRollup:
		var t rollup
		if t, err = decode[rollup](r.Value); err == nil && loading {
			err = s.done.addDeflated(t.Done)
		}
		if err == nil {
			s.addIndex(p.number, t)
		}
	}
	return e, err
}

func (s *passState) putSummary(value []byte, loading bool) (*pack, error) {
	summary, err := decode[section](value)
	if err != nil {
		return nil, err
	}
	p := &pack{pass: s.pass, first: s.last().End}
	if loading {
		err = s.done.addDeflated(summary.Done)
	} else {
		p.results, err = s.cut(summary)
	}
	if err != nil {
		return nil, err
	}
	return p, s.addPack(summary)
}

// delete has little to do: what replaces a key is written before it is deleted.
func (m *mirror) delete(p path, r Record) (e effect, err error) {
	switch s := m.passStates[p.pass]; {
	case p.kind == kindHead:
		return e, ErrBackwards
	case p.kind == kindLive:
		delete(m.live, p.keeper)
	case p.kind == kindGuardian:
		delete(m.guardians, p.keeper)
	case p.kind == kindClaim:
		e.changed = m.claims.remove(r.Key)
	case p.kind == kindLog && s != nil:
		delete(s.spent, r.Key)
		if len(s.spent) == 0 {
			s.spent = map[string]struct{}{}
		}
		m.noteBusy(s)
	}
	return e, nil
}

func (m *mirror) noteBusy(s *passState) {
	if len(s.tail)+len(s.unindexed)+len(s.spent) > 0 || s.archived < s.objects() {
		m.busy[s.pass] = struct{}{}
	} else {
		delete(m.busy, s.pass)
	}
}

func (m *mirror) busyPasses() []passID { return slices.SortedFunc(maps.Keys(m.busy), passID.compare) }

func (m *mirror) passes() []passID {
	return slices.SortedFunc(maps.Keys(m.passStates), passID.compare)
}

func (m *mirror) outcomes(s frame.Series) outcomes {
	if passState := m.passStates[passID{s.Run, s.Pass}]; passState != nil {
		return passState.done[s.Stream]
	}
	return outcomes{}
}

// differences lists what a keeper must look at again when it exchanges one mirror for another.
func differences(a, b *mirror) []frame.Series {
	var changed []frame.Series
	for _, pair := range [][2]*mirror{{a, b}, {b, a}} {
		one, other := pair[0], pair[1]
		changed = slices.AppendSeq(changed, maps.Keys(one.claims.bySeries))
		changed = append(changed, one.runsUnlike(other)...)
		for key, d := range one.distrusts {
			if other.distrusts[key].Place != d.Place {
				changed = append(changed, one.passesUnder(d)...)
			}
		}
		for id, control := range one.controls {
			if other.controls[id] != control {
				changed = append(changed, id.series(""))
			}
		}
		for id, s := range one.passStates {
			if other.passStates[id] == nil {
				changed = append(changed, id.series(""))
			}
			for stream, o := range s.done {
				if !o.Done.Equal(other.outcomes(id.series(stream)).Done) {
					changed = append(changed, id.series(stream))
				}
			}
		}
	}
	return changed
}
