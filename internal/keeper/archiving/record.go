package archiving

import (
	"context"
	"encoding/json"
	"errors"
	"maps"
	"slices"

	"github.com/halcyon-daq/butterfly/internal/base/clock"
	"github.com/halcyon-daq/butterfly/internal/config/clustermap"
	"github.com/halcyon-daq/butterfly/internal/model/inventory"
	"github.com/halcyon-daq/butterfly/internal/model/timing"
)

// decideWithin bounds the wait for the ledger.
const decideWithin = 2 * timing.LedgerSession

var errOvertaken = errors.New("the run or the cluster's map has changed meanwhile")

// A finding is what the run's record is to say of a stream, which is as it was surveyed.
type finding struct {
	stream
	next inventory.Archived
	// frees says that the stores' copies are to be deleted on the strength of it.
	frees bool
}

// record has the ledger say what was found of some streams in the archive at a place. It is one transaction with its
// premises: the run is not purged, the place is still the site's archive, each stream's record is as it was surveyed,
// and none that is to be freed has gained a reason to stay.
func (s *Service) record(ctx context.Context, place uint32, id uint64, findings ...finding) error {
	if len(findings) == 0 {
		return nil
	}
	return s.amend(ctx, place, id, func(record inventory.RunRecord) (inventory.Retention, error) {
		kept, next := record.Retention, map[string]inventory.Archived{}
		for _, f := range findings {
			if !s.asSurveyed(record, f.stream) || f.frees && s.mustStay(record, f.stream) {
				return kept, errOvertaken
			}
			next[f.name.Stream] = f.next
		}
		if kept.Archived[s.Self.Location] == nil {
			kept.Scrubbed = with(kept.Scrubbed, s.Self.Location, clock.Now().UnixMilli())
		}
		return kept.With(s.Self.Location, next), nil
	})
}

// amend changes a run's Retention, unless the run is purged or the ledger's map gives the site another archive.
func (s *Service) amend(
	ctx context.Context, place uint32, id uint64, change func(inventory.RunRecord) (inventory.Retention, error),
) error {
	ctx, cancel := context.WithTimeout(ctx, decideWithin)
	defer cancel()
	return s.watch.DecideRun(ctx, id, func(record inventory.RunRecord) (_ inventory.RunRecord, err error) {
		if record.Purged() || !s.hasLedgersMap() || s.place() != place {
			return record, errOvertaken
		}
		record.Retention, err = change(record)
		return record, err
	})
}

func (s *Service) hasLedgersMap() bool {
	var stored clustermap.Map
	if value := s.db.ClusterMap(); len(value) > 0 && json.Unmarshal(value, &stored) != nil {
		return false
	}
	held, _ := s.Maps.Current()
	unwarranted, _ := s.Maps.Unwarranted()
	return held.Serial == stored.Serial && unwarranted == ""
}

func (s *Service) asSurveyed(record inventory.RunRecord, st stream) bool {
	now, was := record.Retention.Archived[s.Self.Location][st.name.Stream], st.archived
	return !record.Purged() && now.Manifest == was.Manifest && now.Evicted == was.Evicted && now.Read == was.Read &&
		now.Place == was.Place && now.Identity == was.Identity && now.Returning.Equal(was.Returning) &&
		now.FromTape == was.FromTape && now.Generation == was.Generation &&
		(now.Lacks.Equal(was.Lacks) || s.place() == 0) // one that is given up is surveyed as lacking all
}

// mustStay reports whether a stream has a better right to its room than when it was chosen for eviction.
func (s *Service) mustStay(record inventory.RunRecord, was stream) bool {
	streams := s.surveyRun(was.name.Run).streams
	i := slices.IndexFunc(streams, func(st stream) bool { return st.name == was.name })
	kept := record.Retention
	if i < 0 || record.Deleted() || !record.Ended || kept.Pinned || kept.Recalled[was.name.Stream] != was.recalled {
		return true
	}
	now := streams[i]
	return now.grouped || now.unread && !was.unread || now.alone() && !was.alone()
}

// with is a copy of a map, in which a key has a value.
func with[V any](old map[string]V, key string, value V) map[string]V {
	next := map[string]V{}
	maps.Copy(next, old)
	next[key] = value
	return next
}
