package disk

import (
	"cmp"
	"slices"
)

// A packedRecord is a small copy with its trailer. All that wait for one sync are written together, just before it.
type packedRecord struct {
	at    extent
	bytes []byte
	err   error // of its write
}

// writePacked makes one write of each run of neighbours.
func (s *segment) writePacked(records []*packedRecord) {
	records = slices.DeleteFunc(records, func(r *packedRecord) bool { return r == nil })
	slices.SortFunc(records, func(a, b *packedRecord) int { return cmp.Compare(a.at.Offset, b.at.Offset) })
	for len(records) > 0 {
		n := 1
		for n < len(records) && records[n].at.Offset == records[n-1].at.end() {
			n++
		}
		s.writeNeighbours(records[:n])
		records = records[n:]
	}
}

// writeNeighbours falls back on one write each, so that those that fit a full disk are kept.
func (s *segment) writeNeighbours(run []*packedRecord) {
	if len(run) > 1 {
		all := make([]byte, 0, run[len(run)-1].at.end()-run[0].at.Offset)
		for _, r := range run {
			all = append(all, r.bytes...)
		}
		if _, err := s.file.WriteAt(all, run[0].at.Offset); err == nil {
			return
		}
	}
	for _, r := range run {
		_, r.err = s.file.WriteAt(r.bytes, r.at.Offset)
	}
}

// storePacked makes a small copy's record durable.
func (w *Writer) storePacked(s *segment, at extent, trailerPayload []byte) error {
	data := append(make([]byte, 0, at.Length), w.window[:w.filled]...)
	w.giveBackWindow()
	w.recent.keepSmall(data)
	r := &packedRecord{at: at, bytes: w.disk.secret.appendEnvelope(data, trailerPayload, at.start().plus(w.Size()), single)}
	w.disk.backlog.give(w.Size())
	defer w.disk.backlog.done(w.Size())
	err := s.syncWith(r)
	return cmp.Or(r.err, err)
}
