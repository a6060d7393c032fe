package inventory

import "slices"

// PageBytes is the size at which a list that grows with the cluster's history is cut, and the rest
// left for the next message. The item that reaches it is still included, so that every page has one.
const PageBytes = 4 << 20

// Sizes are upper bounds of what CBOR takes, so that nothing is encoded twice.
const (
	numberBytes = 9   // a number, or the head of a string or a list
	rangeBytes  = 11  // two frame numbers
	lossBytes   = 48  // a range, a reason and a time
	fixedBytes  = 160 // the keys, heads and numbers that every record has
)

// Size bounds the bytes that the record takes in a message.
func (r RunRecord) Size() int {
	size := fixedBytes + r.OpeningRequest().size() + len(r.EndTag) + len(r.Deletion.Archive) + len(r.Deletion.Met)
	size += numberBytes*(len(r.Layouts)+len(r.Overruled)+2*len(r.Lengths)+2*len(r.Dequeued)) + sizeOfNames(r.Unheard)
	size += r.Retention.size() + r.Tags.size() + sizeOfBounds(r.Bounds)
	size += r.Deletion.HiddenBy.size() + r.Deletion.RemovedBy.size() + 2*numberBytes*len(r.Deletion.Withdrawn)
	for _, q := range r.Queued {
		size += q.size()
	}
	for _, e := range slices.Concat(r.Deletion.Hidden, r.Deletion.Removed) {
		size += 6*numberBytes + len(e.Stream) + rangeBytes*(len(e.Frames)+len(e.Doubled))
		for _, in := range e.Intakes {
			size += 3*numberBytes + rangeBytes*len(in.Frames)
		}
	}
	return size
}

func sizeOfNames(names []string) (size int) {
	for _, name := range names {
		size += numberBytes + len(name)
	}
	return size
}

func (q RunRequest) size() int {
	size := fixedBytes + len(q.Program) + len(q.Keys) + len(q.Given) + len(q.Defaults)
	size += sizeOfNames(q.Patterns) + sizeOfNames(q.Streams) + sizeOfBounds(q.Bounds)
	for name, value := range q.Parameters {
		size += 2*numberBytes + len(name) + len(value)
	}
	return size
}

// Size bounds the bytes that the record takes in a message.
func (s SeriesRecord) Size() int {
	names := len(s.Series.Pass) + len(s.Series.Stream)
	ranges := len(s.Record.Seen) + len(s.Record.Saved) + len(s.Record.Unpaired)
	return fixedBytes + names + rangeBytes*ranges + lossBytes*len(s.Record.Losses)
}

func (e Entry) size() int {
	ranges := len(e.Holding.Doubled) + len(e.Holding.Offline)
	for _, set := range e.Holding.Marked {
		ranges += len(set)
	}
	return SeriesRecord{Series: e.Series, Record: e.Record}.Size() + rangeBytes*ranges
}
