package results

import (
	"sort"

	"github.com/halcyon-daq/butterfly/internal/frame"
)

// A cover is which frames some results are for, stream by stream.
type cover map[string]outcomes

type outcomes struct {
	_            struct{} `cbor:",toarray"`
	Done, Failed frame.Set
}

func coverOf(results []*Result) cover {
	done, failed := map[string][]uint32{}, map[string][]uint32{}
	for _, r := range results {
		done[r.Key.Stream] = append(done[r.Key.Stream], r.Key.N)
		if r.Failed {
			failed[r.Key.Stream] = append(failed[r.Key.Stream], r.Key.N)
		}
	}
	c := make(cover, len(done))
	for stream, numbers := range done {
		c[stream] = outcomes{Done: frame.SetOf(numbers...), Failed: frame.SetOf(failed[stream]...)}
	}
	return c
}

func (c cover) add(more cover) {
	for stream, o := range more {
		c[stream] = outcomes{Done: c[stream].Done.Union(o.Done), Failed: c[stream].Failed.Union(o.Failed)}
	}
}

func (c cover) addDeflated(data []byte) error {
	more, err := inflate[cover](data)
	if err == nil {
		c.add(more)
	}
	return err
}

func (c cover) has(k frame.Key) bool { return c[k.Stream].Done.Has(k.N) }

// frames is the numbers that any stream has.
func (c cover) frames() frame.Set {
	var all frame.Set
	for _, o := range c {
		all = all.Union(o.Done)
	}
	return all
}

// A span describes consecutive results of a pass, in commit order. It is either the summary of one
// pack, or describes an index: an object that holds the summaries of many packs, so that keepers need not.
type span struct {
	_       struct{}  `cbor:",toarray"`
	Object  uint32    // the number of the pack, or of the index
	Sum     frame.Sum // of its bytes
	End     uint64    // how many results the pass has, up to the span's end
	Through int64     // the revision of the span's last log entry
	Frames  frame.Set // in any stream: a quick test of where a result may be
	Cover   []byte    // deflated; an index's is merged into its rollup's
}

// A rollup lists some indexes, with all the frames that they cover. It keeps the cost of
// loading a pass in step with its gaps, not its length.
type rollup struct {
	_       struct{} `cbor:",toarray"`
	Indexes []span
	Cover   []byte // deflated
}

// A PackSet says where a pass's packed results are. Spans are never changed in
// place, so a copy stays valid while the mirror moves on.
type PackSet struct {
	pass      passID
	indexes   []span
	unindexed []span // the summaries of the packs after the last index
	archived  uint32 // objects below this number are in the archive, the others in the ledger
}

// last is the newest span; the zero span if nothing is packed.
func (s PackSet) last() span {
	switch {
	case len(s.unindexed) > 0:
		return s.unindexed[len(s.unindexed)-1]
	case len(s.indexes) > 0:
		return s.indexes[len(s.indexes)-1]
	}
	return span{}
}

// objects counts the packs and indexes, which are numbered together from 0.
func (s PackSet) objects() uint32 {
	if len(s.unindexed)+len(s.indexes) == 0 {
		return 0
	}
	return s.last().Object + 1
}

// spanAt finds the span with the result that has so many before it.
func spanAt(spans []span, position uint64) (span, bool) {
	i := sort.Search(len(spans), func(i int) bool { return spans[i].End > position })
	if i == len(spans) {
		return span{}, false
	}
	return spans[i], true
}
