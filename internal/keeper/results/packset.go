package results

import (
	"sort"

	"github.com/fxamacker/cbor/v2"

	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/internal/model/work"
)

// A doneSet is which frames some results are for, stream by stream.
type doneSet map[string]outcomes

// outcomes is the frames that have a result, those of them that failed, and those failures that are suspect.
type outcomes struct {
	Done, Failed, Suspect frame.Set
	// Annexed reaches from the first result that has an annex to the last, and Filed likewise for those with files.
	// Exact sets could be as scattered as a program's warnings.
	Annexed, Filed frame.Set
	// Used is their total. Unlike the sets, it would be wrong if a result were added twice.
	Used work.Usage
	// Late counts those that missed their deadline. It too would be wrong if a result were added twice.
	Late int
}

// MarshalCBOR writes an array of the sets and then the totals. It leaves out what is empty at the end, but for the
// first two sets.
func (o outcomes) MarshalCBOR() ([]byte, error) {
	if o.Late > 0 {
		return encoding.Marshal([]any{o.Done, o.Failed, o.Suspect, o.Annexed, o.Filed, o.Used, o.Late})
	}
	if o.Used != (work.Usage{}) {
		return encoding.Marshal([]any{o.Done, o.Failed, o.Suspect, o.Annexed, o.Filed, o.Used})
	}
	sets := []frame.Set{o.Done, o.Failed, o.Suspect, o.Annexed, o.Filed}
	for len(sets) > 2 && sets[len(sets)-1].Empty() {
		sets = sets[:len(sets)-1]
	}
	return encoding.Marshal(sets)
}

func (o *outcomes) UnmarshalCBOR(data []byte) error {
	var values []cbor.RawMessage
	err := decoding.Unmarshal(data, &values)
	*o = outcomes{}
	fields := []any{&o.Done, &o.Failed, &o.Suspect, &o.Annexed, &o.Filed, &o.Used, &o.Late}
	for i := 0; i < min(len(values), len(fields)) && err == nil; i++ {
		err = decoding.Unmarshal(values[i], fields[i])
	}
	return err
}

// hull is the one range that covers two sets.
func hull(a, b frame.Set) frame.Set {
	if both := a.Union(b); !both.Empty() {
		return frame.Span(both[0].From, both.End())
	}
	return nil
}

func doneSetOf(results []*Result) doneSet {
	done, failed, suspect := map[string][]uint32{}, map[string][]uint32{}, map[string][]uint32{}
	annexed, filed := map[string]frame.Set{}, map[string]frame.Set{}
	used, late := map[string]work.Usage{}, map[string]int{}
	for _, r := range results {
		used[r.Key.Stream] = used[r.Key.Stream].Plus(r.Used)
		done[r.Key.Stream] = append(done[r.Key.Stream], r.Key.N)
		if r.Failed {
			failed[r.Key.Stream] = append(failed[r.Key.Stream], r.Key.N)
		}
		if r.Annex != nil {
			annexed[r.Key.Stream] = hull(annexed[r.Key.Stream], frame.SetOf(r.Key.N))
		}
		if r.Layout().Files > 0 {
			filed[r.Key.Stream] = hull(filed[r.Key.Stream], frame.SetOf(r.Key.N))
		}
		if r.Late {
			late[r.Key.Stream]++
		}
		if r.Suspect {
			suspect[r.Key.Stream] = append(suspect[r.Key.Stream], r.Key.N)
		}
	}
	c := make(doneSet, len(done))
	for stream, numbers := range done {
		c[stream] = outcomes{
			frame.SetOf(numbers...), frame.SetOf(failed[stream]...), frame.SetOf(suspect[stream]...),
			annexed[stream], filed[stream], used[stream], late[stream],
		}
	}
	return c
}

func (c doneSet) add(more doneSet) {
	for stream, o := range more {
		had := c[stream]
		c[stream] = outcomes{
			had.Done.Union(o.Done), had.Failed.Union(o.Failed), had.Suspect.Union(o.Suspect),
			hull(had.Annexed, o.Annexed), hull(had.Filed, o.Filed), had.Used.Plus(o.Used), had.Late + o.Late,
		}
	}
}

func (c doneSet) addDeflated(data []byte) error {
	more, err := inflate[doneSet](data)
	if err == nil {
		c.add(more)
	}
	return err
}

func (c doneSet) has(k frame.Key) bool { return c[k.Stream].Done.Has(k.N) }

// Used is the total of a pass's results.
func (c *Core) Used(run uint64, pass string) (total work.Usage) {
	if s := c.passStates[passID{run, pass}]; s != nil {
		for _, o := range s.done {
			total = total.Plus(o.Used)
		}
	}
	return total
}

// Late counts the results of a run's prompt pass that missed their deadline.
func (c *Core) Late(run uint64) (late int) {
	if s := c.passStates[passID{run, frame.Prompt}]; s != nil {
		for _, o := range s.done {
			late += o.Late
		}
	}
	return late
}

// frames is the numbers that any stream has.
func (c doneSet) frames() frame.Set {
	var all frame.Set
	for _, o := range c {
		all = all.Union(o.Done)
	}
	return all
}

// A section describes consecutive results of a pass, in commit order. It is either the summary of one
// pack, or describes an index: an object that holds the summaries of many packs, so that keepers need not.
type section struct {
	_       struct{}  `cbor:",toarray"`
	Object  uint32    // the number of the pack, or of the index
	Sum     frame.Sum // of its bytes
	End     uint64    // how many results the pass has, up to the section's end
	Through int64     // the revision of the section's last log entry
	Frames  frame.Set // in any stream: a quick test of where a result may be
	Done    []byte    // deflated; an index's is merged into its rollup's
}

// A rollup lists some indexes, with all the frames that they have results for. It keeps the cost of
// loading a pass in step with its gaps, not its length.
type rollup struct {
	_       struct{} `cbor:",toarray"`
	Indexes []section
	Done    []byte // deflated
}

// A PackSet says where a pass's packed results are. Sections are never changed in
// place, so a copy stays valid while the mirror moves on.
type PackSet struct {
	pass      passID
	indexes   []section
	unindexed []section // the summaries of the packs after the last index
	archived  uint32    // objects below this number are in the archive, the others in the ledger
}

// last is the newest section; the zero section if nothing is packed.
func (s PackSet) last() section {
	switch {
	case len(s.unindexed) > 0:
		return s.unindexed[len(s.unindexed)-1]
	case len(s.indexes) > 0:
		return s.indexes[len(s.indexes)-1]
	}
	return section{}
}

// objects counts the packs and indexes, which are numbered together from 0.
func (s PackSet) objects() uint32 {
	if len(s.unindexed)+len(s.indexes) == 0 {
		return 0
	}
	return s.last().Object + 1
}

// sectionAt finds the section with the result that has so many before it.
func sectionAt(sections []section, position uint64) (section, bool) {
	i := sort.Search(len(sections), func(i int) bool { return sections[i].End > position })
	if i == len(sections) {
		return section{}, false
	}
	return sections[i], true
}
