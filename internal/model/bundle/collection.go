package bundle

import (
	"cmp"
	"encoding/json"
	"maps"
	"slices"

	"github.com/halcyon-daq/butterfly/internal/model/frame"
)

// A Collection is some bundles of one run's frames, old and new, in any order.
type Collection struct {
	// Run has the newest end that any of them gives, and the most final prompt pass.
	Run Run
	// members is by stream. So are spanned, told, which is that without what is LeftOut, and listed, which is the lost
	// and the LeftOut. Only bundles with
	// the newest end count for those: an older one may list as lost a frame that has turned up since.
	members, spanned, told, listed map[string]frame.Set
}

// Add reports whether the bundle is of the same run as the others. A run is known by its cluster, number and opening.
func (c *Collection) Add(x Index) bool {
	other, first := x.Run, c.members == nil
	if first {
		c.Run, c.members = other, map[string]frame.Set{}
	}
	if other.Cluster != c.Run.Cluster || other.Number != c.Run.Number || !other.Opened.Equal(c.Run.Opened) {
		return false
	}
	prompt := c.Run
	if other.finality() > prompt.finality() {
		prompt = other
	}
	// Of two ends that were not corrections of each other, the longer stands, as in the cluster.
	newer := cmp.Or(cmp.Compare(other.Corrections, c.Run.Corrections), cmp.Compare(other.Frames, c.Run.Frames),
		cmp.Compare(len(other.Streams), len(c.Run.Streams)))
	if first || newer > 0 {
		c.Run, c.spanned, c.told = other, map[string]frame.Set{}, map[string]frame.Set{}
		c.listed = map[string]frame.Set{}
	}
	c.Run.Program, c.Run.Parameters, c.Run.OtherKeys = prompt.Program, prompt.Parameters, prompt.OtherKeys
	if newer >= 0 {
		c.Run.Joined = longest(c.Run.Joined, other.Joined)
		c.spanned[x.Stream] = c.spanned[x.Stream].Union(frame.Span(x.From, x.To))
		told := frame.Span(x.From, x.To)
		for _, l := range x.Lost {
			told = told.Minus(frame.Span(l.From, l.To))
		}
		c.told[x.Stream] = c.told[x.Stream].Union(told).Union(trueLosses(x.Lost))
		c.listed[x.Stream] = c.listed[x.Stream].Union(frame.Span(x.From, x.To).Minus(told))
	}
	var members []frame.Range
	for _, m := range x.Members {
		members = append(members, frame.Range{From: m.Frame, To: m.Frame + 1})
	}
	c.members[x.Stream] = c.members[x.Stream].Union(frame.Join(members))
	return true
}

// longest has each stream's greater length. A stream that has joined grows with its late frames, under the same end.
func longest(some, others map[string]uint32) map[string]uint32 {
	lengths := map[string]uint32{}
	maps.Copy(lengths, some)
	for stream, length := range others {
		lengths[stream] = max(lengths[stream], length)
	}
	return lengths
}

// Lacks is the frames of a stream that are in some other bundle, or of which the newest bundles say nothing.
func (c *Collection) Lacks(stream string) frame.Set {
	covered := c.spanned[stream].Intersect(c.members[stream].Union(c.told[stream]))
	return frame.Span(0, c.Run.LengthOf(stream)).Minus(covered)
}

// Frames counts the different frames in the bundles.
func (c *Collection) Frames() (count int) {
	for _, frames := range c.members {
		count += frames.Len()
	}
	return count
}

// Extents has the extent of each stream that has its own. From is nil if the stream's first bundle is not in the
// collection. Where run control has excused misnumbered frames, the extent is the longest range that the stream owed.
func (c *Collection) Extents() map[string]Extent {
	extents := map[string]Extent{}
	for stream, length := range c.Run.Joined {
		e := Extent{To: length}
		owed := c.members[stream].Union(c.listed[stream]).Intersect(frame.Span(0, length))
		switch {
		case owed.Empty():
		case c.Lacks(stream).Empty():
			r := slices.MaxFunc(owed, func(a, b frame.Range) int { return cmp.Compare(a.To-a.From, b.To-b.From) })
			e = Extent{&r.From, r.To}
		case c.spanned[stream].Prefix() > owed[0].From:
			e.From = &owed[0].From
		}
		extents[stream] = e
	}
	return extents
}

// An Extent is a stream's first frame, if that is known, and one more than its last.
type Extent struct {
	From *uint32
	To   uint32
}

// DescribesPrompt is false for an earlier version's bundles of a run that nobody opened.
func (r Run) DescribesPrompt() bool { return r.Program != "" || !r.Opened.IsZero() }

// finality grows as a run's prompt pass is described, and as its files are chosen.
func (r Run) finality() int {
	var keys struct {
		Chosen map[string]string `json:"file_checksums"`
	}
	if !r.DescribesPrompt() {
		return -1
	}
	_ = json.Unmarshal(r.OtherKeys, &keys) // there may be none
	return len(keys.Chosen)
}
