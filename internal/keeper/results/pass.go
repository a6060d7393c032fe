package results

import (
	"fmt"
	"slices"

	"github.com/halcyon-daq/butterfly/internal/base/assert"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
)

// A passState is the mirror of one pass. Its results, in commit order, are those
// in packs and then the tail: those that are still only in the log.
type passState struct {
	PackSet
	spec    Pass
	begunAt int64   // a revision
	done    doneSet // of the PackSet and the tail

	tail   []*Result
	inTail map[frame.Key]*Result
	live   []entry             // the log entries that the tail came from, oldest first
	spent  map[string]struct{} // the keys of entries that are packed, or won nothing

	// What the next compaction builds on, and is conditional on.
	rollupNumber         uint32
	rollup               rollup
	fencedAt, archivedAt int64 // the revisions of the fence and archived keys
}

type entry struct {
	key      string
	revision int64
	winners  int
}

func newPassState(id passID, spec Pass) *passState {
	return &passState{PackSet: PackSet{pass: id}, spec: spec, done: doneSet{}, inTail: map[frame.Key]*Result{}, spent: map[string]struct{}{}}
}

// enter keeps promise 4's "exactly one". A result in a log entry counts only if
// its frame has none from an earlier revision, whether that one is in the tail,
// in a pack, or long gone to the archive. Every keeper enters the same entries
// in the same order, so all name the same winners.
func (s *passState) enter(r Record) (winners []*Result, err error) {
	if r.Revision > s.last().Through {
		offered, err := decodeResults(s.pass, r.Value)
		if err != nil {
			return nil, err
		}
		winners = s.admit(offered)
	}
	if len(winners) == 0 {
		s.spent[r.Key] = struct{}{}
		return nil, nil
	}
	s.live = append(s.live, entry{key: r.Key, revision: r.Revision, winners: len(winners)})
	return winners, nil
}

// admit adds to the tail those results whose frames have none yet.
func (s *passState) admit(offered []*Result) (winners []*Result) {
	for _, result := range offered {
		if !s.done.has(result.Key) && s.inTail[result.Key] == nil {
			s.inTail[result.Key] = result
			winners = append(winners, result)
		}
	}
	s.done.add(doneSetOf(winners))
	s.tail = append(s.tail, winners...)
	assert.That(len(s.tail) == len(s.inTail), "a frame has one result in a pass", &s.pass)
	return winners
}

// cut takes from the tail what a new pack holds.
func (s *passState) cut(summary section) (packed []*Result, err error) {
	entries, results := 0, 0
	for entries < len(s.live) && s.live[entries].revision <= summary.Through {
		results += s.live[entries].winners
		entries++
	}
	if s.last().End+uint64(results) != summary.End {
		return nil, fmt.Errorf("a pack ends at result %d, where this keeper counts %d", summary.End, s.last().End+uint64(results))
	}
	for _, e := range s.live[:entries] {
		s.spent[e.key] = struct{}{}
	}
	packed = s.tail[:results:results]
	s.live, s.tail = slices.Clone(s.live[entries:]), slices.Clone(s.tail[results:])
	s.inTail = make(map[frame.Key]*Result, len(s.tail)) // a map never shrinks, and a keeper has a year of passes
	for _, r := range s.tail {
		s.inTail[r.Key] = r
	}
	return packed, nil
}

// addPack adds the summary of the next pack.
func (s *passState) addPack(summary section) error {
	if summary.Object != s.objects() || summary.End <= s.last().End {
		return fmt.Errorf("pack %d does not follow the %d objects before it", summary.Object, s.objects())
	}
	s.unindexed = append(s.unindexed, summary)
	return nil
}

// addIndex replaces the summaries of the unindexed packs by the index that a rollup has gained.
func (s *passState) addIndex(number uint32, t rollup) {
	for _, v := range t.Indexes {
		if v.Object >= s.objects() {
			s.indexes, s.unindexed = append(s.indexes, v), nil
		}
	}
	s.rollupNumber, s.rollup = number, t
}

// count is how many results the pass has.
func (s *passState) count() uint64 { return s.last().End + uint64(len(s.tail)) }

// newest is the revision of the pass's newest result.
func (s *passState) newest() int64 {
	if len(s.live) > 0 {
		return s.live[len(s.live)-1].revision
	}
	return s.last().Through
}
