package inventory

import (
	"encoding/binary"
	"errors"
	"maps"
	"slices"

	"github.com/fxamacker/cbor/v2"

	"github.com/halcyon-daq/butterfly/internal/model/frame"
)

// A keeper reads several entries for each frame, and millions at its start, so they have a form of their own.
// Each begins with a number whose bits say which parts follow, in this order. Numbers are varints, and
// all else has its length before it. The stream is always there, and comes first.
const (
	hasRun    = 1 << iota // or else it is that of the entry before
	hasPass               // likewise
	hasBytes              // of the holding
	hasLosses             // as CBOR
	hasRound              // of the record
	hasSet                // the first of sets, whose others have the further bits
)

// Entries are those of an Update.
type Entries []Entry

var errMalformedEntries = errors.New("malformed entries of an inventory")

func (e *Entry) sets() (sets [frame.Marks + 5]*frame.Set) {
	sets[0], sets[1] = &e.Record.Seen, &e.Record.Saved
	for mark := range frame.Marks {
		sets[2+mark] = &e.Holding.Marked[mark]
	}
	sets[frame.Marks+2], sets[frame.Marks+3] = &e.Holding.Doubled, &e.Holding.Offline
	sets[frame.Marks+4] = &e.Record.Unpaired
	return sets
}

func appendSized[T string | []byte](to []byte, part T) []byte {
	return append(binary.AppendUvarint(to, uint64(len(part))), part...)
}

// MarshalBinary writes that form.
func (all Entries) MarshalBinary() (data []byte, _ error) {
	var before frame.Series
	var parts []byte
	for i := range all {
		e, has := &all[i], uint64(0)
		parts = appendSized(parts[:0], e.Series.Stream)
		if e.Series.Run != before.Run {
			has, parts = has|hasRun, binary.AppendUvarint(parts, e.Series.Run)
		}
		if e.Series.Pass != before.Pass {
			has, parts = has|hasPass, appendSized(parts, e.Series.Pass)
		}
		if e.Holding.Bytes != 0 {
			has, parts = has|hasBytes, binary.AppendUvarint(parts, uint64(e.Holding.Bytes))
		}
		if len(e.Record.Losses) > 0 {
			losses, err := cbor.Marshal(e.Record.Losses)
			if err != nil {
				return nil, err
			}
			has, parts = has|hasLosses, appendSized(parts, losses)
		}
		if e.Record.Round != 0 {
			has, parts = has|hasRound, binary.AppendUvarint(parts, e.Record.Round)
		}
		for bit, set := range e.sets() {
			if !set.Empty() {
				ranges, _ := set.MarshalBinary() // it cannot fail
				has, parts = has|hasSet<<bit, appendSized(parts, ranges)
			}
		}
		data, before = append(binary.AppendUvarint(data, has), parts...), e.Series
	}
	return append(binary.AppendUvarint(nil, uint64(len(all))), data...), nil
}

// UnmarshalBinary reads what MarshalBinary wrote.
func (all *Entries) UnmarshalBinary(data []byte) error {
	r := entryReader{rest: data}
	count := r.number()
	if count > pageSize {
		return errMalformedEntries
	}
	*all = slices.Grow(Entries(nil), int(count))[:count]
	var before frame.Series
	for i := range *all {
		r.read(&(*all)[i], before)
		before = (*all)[i].Series
	}
	if r.malformed || len(r.rest) > 0 {
		return errMalformedEntries
	}
	return nil
}

type entryReader struct {
	rest      []byte
	malformed bool
}

func (r *entryReader) read(e *Entry, before frame.Series) {
	has := r.number()
	e.Series = before
	e.Series.Stream = string(r.sized())
	if has&hasRun != 0 {
		e.Series.Run = r.number()
	}
	if has&hasPass != 0 {
		e.Series.Pass = string(r.sized())
	}
	if has&hasBytes != 0 {
		e.Holding.Bytes = int64(r.number())
	}
	if has&hasLosses != 0 && manyLosses.Unmarshal(r.sized(), &e.Record.Losses) != nil {
		r.malformed = true
	}
	if has&hasRound != 0 {
		e.Record.Round = r.number()
	}
	for bit, set := range e.sets() {
		if has&(hasSet<<bit) != 0 && set.UnmarshalBinary(r.sized()) != nil {
			r.malformed = true
		}
	}
}

// manyLosses takes as many as fit a message.
var manyLosses, _ = cbor.DecOptions{MaxArrayElements: 1 << 23}.DecMode()

func (r *entryReader) number() uint64 {
	number, size := binary.Uvarint(r.rest)
	r.rest, r.malformed = r.rest[max(size, 0):], r.malformed || size <= 0
	return number
}

func (r *entryReader) sized() (part []byte) {
	if size := r.number(); size > uint64(len(r.rest)) {
		r.malformed = true
	} else {
		part, r.rest = r.rest[:size], r.rest[size:]
	}
	return part
}

// RunRecords are those of an Update. Nearly all runs have the same streams, so a list is not repeated.
type RunRecords map[uint64]RunRecord

type listedRun struct {
	_      struct{} `cbor:",toarray"`
	Run    uint64
	Record RunRecord
	// SameStreams stands for those of the run before.
	SameStreams bool
}

// MarshalCBOR writes a list of listedRun.
func (all RunRecords) MarshalCBOR() ([]byte, error) {
	var list []listedRun
	var streams []string
	for _, run := range slices.Sorted(maps.Keys(all)) {
		listed := listedRun{Run: run, Record: all[run], SameStreams: slices.Equal(all[run].Streams, streams)}
		if streams = all[run].Streams; listed.SameStreams {
			listed.Record.Streams = nil
		}
		list = append(list, listed)
	}
	return cbor.Marshal(list)
}

// UnmarshalCBOR reads what MarshalCBOR wrote.
func (all *RunRecords) UnmarshalCBOR(data []byte) error {
	var list []listedRun
	if err := cbor.Unmarshal(data, &list); err != nil || len(list) == 0 {
		return err
	}
	*all = make(RunRecords, len(list))
	var streams []string
	for _, listed := range list {
		if listed.SameStreams {
			listed.Record.Streams = streams
		}
		(*all)[listed.Run], streams = listed.Record, listed.Record.Streams
	}
	return nil
}
