package disk

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/halcyon-daq/butterfly/internal/model/frame"
)

// Copies of less than a block are packed. All that are ready share one write, one sync of that, one sync of the log,
// and the goroutine that does those. See journal/spans.md.

// A Small is a copy of less than a block, with its bytes. The disk keeps those, so they must not change.
type Small struct {
	Copy  frame.Copy
	Bytes []byte
}

// IsSmall reports whether a copy of this size can be a Small.
func IsSmall(size int64) bool { return !direct(size) }

// A packing is a Small on its way to the disk. Only its round touches it, until that has ended.
type packing struct {
	Small
	index   int      // see Outcome
	segment *segment // nil unless its record is to be written
	at      extent
	parts   [2]unwritten // its bytes and its trailer
	request request      // has the outcome
}

// outcome is what Writer.Commit gives, once the round has ended in this way.
func (p *packing) outcome(round error) (frame.Copy, error) {
	if round == nil {
		round = p.request.refused
	}
	if round != nil {
		return frame.Copy{}, fmt.Errorf("storing %s: %w", p.Copy.Key, round)
	}
	return p.request.kept.copy(p.Copy.Key.Series()), nil
}

// A guard runs a round, which gives its copies. It returns an error if it does not wait for the end of that.
type guard func(round func() []*packing) error

func unguarded(round func() []*packing) error {
	round()
	return nil
}

// guard gives up a round when the disk goes out of service, and has the disk fail if the round shows that it has.
func (v *Volume) guard(round func() []*packing) error {
	return v.change(func(d *Disk) error {
		for _, p := range round() {
			p.request.refused = d.explainChangeError(p.request.refused)
		}
		return nil
	})
}

// pack makes copies durable, with all others that are ready. Each has an outcome of its own.
// The next round writes its records while this one waits for the log.
func (d *Disk) pack(copies []*packing, run guard) error {
	d.backlog.give(sizeOfAll(copies))
	return d.packings.gather(copies, func(claim func() []*packing) error {
		err := run(func() []*packing {
			d.packings.turn.Lock()
			all := claim()
			d.writePacked(all)
			d.packings.turn.Unlock()
			d.backlog.done(sizeOfAll(all))
			d.logPacked(all)
			return all
		})
		d.backlog.done(sizeOfAll(claim())) // those of a round that never had its turn
		return err
	})
}

func sizeOfAll(copies []*packing) (bytes int64) {
	for _, p := range copies {
		bytes += p.Copy.Size
	}
	return bytes
}

// writePacked makes the records of those copies durable that the disk does not have yet.
func (d *Disk) writePacked(all []*packing) {
	var placed []*packing
	for _, p := range all {
		if p.request.refused = d.placePacked(p); p.segment != nil {
			placed = append(placed, p)
		}
	}
	for len(placed) > 0 {
		s, parts := placed[0].segment, []*unwritten(nil)
		count := slices.IndexFunc(placed, func(p *packing) bool { return p.segment != s })
		if count < 0 {
			count = len(placed)
		}
		for _, p := range placed[:count] {
			parts = append(parts, &p.parts[0], &p.parts[1])
		}
		s.writeAll(parts)
		err := s.sync()
		for _, p := range placed[:count] {
			if p.request.refused = cmp.Or(p.parts[0].err, p.parts[1].err, err); p.request.refused != nil {
				d.giveUpRecord(s, p.at, p.Copy.Size)
			}
		}
		placed = placed[count:]
	}
}

// placePacked finds a place for a copy's record, or else the earlier copy of the same bytes.
func (d *Disk) placePacked(p *packing) (err error) {
	if p.request.kept, err = d.find(p.Copy.Key, p.Copy.Sum); err != nil || p.request.kept.hasBytes() {
		return err
	}
	payload := encode(&trailer{Copy: p.Copy, Blocks: blockSums(nil).add(p.Bytes)})
	if p.segment, p.at, err = d.packed.take(recordSize(p.Copy.Size, payload)); err != nil {
		return err
	}
	end := p.at.start().plus(p.Copy.Size)
	p.parts[0] = unwritten{bytes: p.Bytes, offset: p.at.Offset}
	p.parts[1] = unwritten{bytes: d.secret.appendEnvelope(nil, payload, end, single), offset: end.offset}
	return nil
}

// logPacked has the log name the records that writePacked has made durable.
func (d *Disk) logPacked(all []*packing) {
	var requests []*request
	for _, p := range all {
		if p.segment == nil || p.request.refused != nil {
			continue
		}
		p.request.changes = []change{{Op: opPut, Series: p.Copy.Key.Series(), Entry: entryOf(p.Copy, p.at)}}
		p.request.encoded = encode(&p.request.changes[0])
		requests = append(requests, &p.request)
		kept := newRecent(d.allowance)
		kept.keepSmall(p.Bytes, false)
		d.addRecent(p.at, kept)
		kept.letGo()
	}
	d.submitAll(requests...)
	for _, p := range all {
		if p.segment == nil {
			continue
		}
		if errors.Is(p.request.refused, errLogFull) {
			p.segment.void(p.at, p.Copy.Size)
		}
		p.segment.letGo()
	}
}

// An Outcome is what became of one of several copies.
type Outcome struct {
	Index int        // which of them
	Kept  frame.Copy // as Writer.Commit returns it
	Err   error
}

// pack is Disk.pack, while the volume is in service.
func (v *Volume) pack(copies ...*packing) []Outcome {
	v.disk.free.Add(-sizeOfAll(copies)) // until it is next measured
	round, outcomes := v.disk.pack(copies, v.guard), make([]Outcome, len(copies))
	for i, p := range copies {
		kept, err := p.outcome(round)
		if outcomes[i] = (Outcome{p.index, kept, err}); errors.Is(err, ErrFull) {
			v.disk.refused.Store(max(p.Copy.Size, alignment))
		}
	}
	return outcomes
}

// PutSmall does for several copies what Create and Commit do for one. The caller must have verified them.
// Each disk tells of its own copies as soon as it is done, perhaps from a goroutine of its own.
func (a *Array) PutSmall(copies []Small, tell func([]Outcome)) {
	a.PutSmallWhere(copies, func(*Volume) bool { return true }, tell)
}

// PutSmallWhere is PutSmall for the disks that are allowed, as in CreateWhere.
func (a *Array) PutSmallWhere(copies []Small, allowed func(*Volume) bool, tell func([]Outcome)) {
	all := make([]*packing, len(copies))
	for i, c := range copies {
		all[i] = &packing{Small: c, index: i}
	}
	size := sizeOfAll(all)
	candidates, byVolume := a.candidates(size), map[*Volume][]*packing{}
	if len(candidates) == 0 {
		tell(failed(cmp.Or(a.Problem(), ErrOutOfService), all...))
		return
	}
	barred := func(c candidate) bool { return !allowed(c.volume) }
	for _, p := range all {
		open, err := slices.DeleteFunc(slices.Clone(withKey(candidates, p.Copy.Key)), barred), p.check()
		if err != nil || len(open) == 0 {
			tell(failed(cmp.Or(err, ErrFull), p))
			continue
		}
		v := choose(open, p.Copy.Key, size)
		byVolume[v] = append(byVolume[v], p)
	}
	chosen := slices.DeleteFunc(slices.Clone(a.volumes), func(v *Volume) bool { return byVolume[v] == nil })
	_ = inParallel(chosen, func(v *Volume) error {
		tell(v.putSmall(byVolume[v]))
		return nil
	})
}

func (v *Volume) putSmall(copies []*packing) []Outcome {
	size := sizeOfAll(copies)
	v.disk.promised.Add(size)
	defer v.disk.promised.Add(-size)
	if err := v.checkRoom(); err != nil {
		return failed(err, copies...)
	}
	return v.pack(copies...)
}

func failed(err error, copies ...*packing) (outcomes []Outcome) {
	for _, p := range copies {
		outcomes = append(outcomes, Outcome{Index: p.index, Err: err})
	}
	return outcomes
}

func (s Small) check() error {
	if s.Copy.Size != int64(len(s.Bytes)) || !IsSmall(s.Copy.Size) || s.Copy.Mark >= frame.Marks {
		return errMalformed
	}
	return s.Copy.Key.Check()
}
