package inventory

import "slices"

// PageBytes is the size at which a list that grows with the cluster's history is cut, and the rest
// left for the next message. The item that reaches it is still included, so that every page has one.
const PageBytes = 4 << 20

// Sizes are upper bounds of what CBOR takes, so that nothing is encoded twice.
const (
	numberBytes = 9   // a number, or the head of a string or a list
	rangeBytes  = 11  // two frame numbers
	endBytes    = 24  // two numbers and three flags
	lossBytes   = 48  // a range, a reason and a time
	fixedBytes  = 160 // the keys, heads and numbers that every record has
)

// Size bounds the bytes that the record takes in a message.
func (r RunRecord) Size() int {
	size := fixedBytes + len(r.Program) + len(r.Keys) + len(r.Deletion.Archive) + len(r.Deletion.Met) + numberBytes*len(r.Layouts) + endBytes*len(r.Ends)
	for _, e := range slices.Concat(r.Deletion.Hidden, r.Deletion.Removed) {
		size += 6*numberBytes + len(e.Stream) + rangeBytes*(len(e.Frames)+len(e.Doubled))
		for _, in := range e.Intakes {
			size += 3*numberBytes + rangeBytes*len(in.Frames)
		}
	}
	for _, name := range slices.Concat(r.Streams, r.Unheard) {
		size += numberBytes + len(name)
	}
	for name, value := range r.Parameters {
		size += 2*numberBytes + len(name) + len(value)
	}
	return size
}

// Size bounds the bytes that the record takes in a message.
func (s SeriesRecord) Size() int {
	names := len(s.Series.Pass) + len(s.Series.Stream)
	return fixedBytes + names + rangeBytes*(len(s.Record.Seen)+len(s.Record.Saved)) + lossBytes*len(s.Record.Losses)
}

func (e Entry) size() int {
	ranges := len(e.Holding.Doubled) + len(e.Holding.Offline)
	for _, set := range e.Holding.Marked {
		ranges += len(set)
	}
	return SeriesRecord{Series: e.Series, Record: e.Record}.Size() + rangeBytes*ranges
}
