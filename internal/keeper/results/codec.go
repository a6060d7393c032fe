package results

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/fxamacker/cbor/v2"
	"github.com/klauspost/compress/zstd"

	"github.com/halcyon-daq/butterfly/internal/base/assert"
	"github.com/halcyon-daq/butterfly/internal/model/attachment"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/internal/model/work"
)

// Every value is a format byte and then CBOR.
const format = 2

const (
	checksumBytes = len(frame.Sum{}) + 4 // an output's Sum and Adler
	maxInflated   = 32 << 20             // far above what any limit in this package lets a value reach
)

var (
	errMalformed = errors.New("malformed")
	errColumns   = fmt.Errorf("%w: columns differ in length", errMalformed)
	// ErrVersion is returned for a value that another version wrote.
	ErrVersion = errors.New("unknown format")

	encoding = assert.Must(cbor.CoreDetEncOptions().EncMode())
	// A program's last words need not be UTF-8, and a value that one keeper can
	// write and none can read would stop them all.
	decoding = assert.Must(cbor.DecOptions{UTF8: cbor.UTF8DecodeInvalid, MaxArrayElements: 1 << 20, MaxMapPairs: 1 << 20}.DecMode())
	deflater = assert.Must(zstd.NewWriter(nil, zstd.WithEncoderConcurrency(1), zstd.WithWindowSize(1<<20)))
	inflater = assert.Must(zstd.NewReader(nil, zstd.WithDecoderMaxMemory(maxInflated)))
)

func encode(v any) []byte { return append([]byte{format}, assert.Must(encoding.Marshal(v))...) }

func decode[T any](data []byte) (v T, err error) {
	if len(data) == 0 {
		return v, fmt.Errorf("%w: it has no version, and this build reads only version %d", ErrVersion, format)
	}
	if data[0] != format {
		return v, fmt.Errorf("%w: it is in version %d, and this build reads only version %d", ErrVersion, data[0], format)
	}
	return v, decoding.Unmarshal(data[1:], &v)
}

func deflate(v any) []byte { return deflater.EncodeAll(encode(v), nil) }

func inflate[T any](data []byte) (v T, err error) {
	if data, err = inflater.DecodeAll(data, nil); err != nil {
		return v, err
	}
	return decode[T](data)
}

// A table is results of one pass: a log entry or a pack. Checksums are kept
// apart because they do not compress, and would spoil the statistics of what does.
type table struct {
	Checksums []byte `cbor:"1,keyasint"`
	Columns   []byte `cbor:"2,keyasint"`           // deflated
	Scopes    []byte `cbor:"3,keyasint,omitempty"` // deflated; only in a pass whose tasks gather inputs
	Serials   []byte `cbor:"4,keyasint,omitempty"` // deflated
	Places    []byte `cbor:"5,keyasint,omitempty"` // deflated, each less the one before; not in new entries
	Suspects  []byte `cbor:"6,keyasint,omitempty"` // deflated
	Annexes   []byte `cbor:"7,keyasint,omitempty"` // deflated
	Usages    []byte `cbor:"8,keyasint,omitempty"` // deflated
	Lates     []byte `cbor:"9,keyasint,omitempty"` // deflated
}

// columns puts like with like, and small differences in place of large numbers.
type columns struct {
	_         struct{} `cbor:",toarray"`
	Stream    []string
	Frame     []int64 // less the previous result's
	Failed    []bool
	Error     []string
	Attempt   []string
	Site      []string
	Worker    []string
	ProgramID []string
	Size      []int64
	Committed []int64 // less the previous result's
	Work      []int64
	Wait      []int64 // Committed less Closed less Work
}

func encodeResults(results []*Result) []byte {
	var t table
	var c columns
	var scopes []work.Scope
	var serials []int64
	var places []Place
	var suspects, lates []bool
	var annexes []*attachment.Layout
	var usages []work.Usage
	previous := &Result{}
	for _, r := range results {
		t.Checksums = binary.BigEndian.AppendUint32(append(t.Checksums, r.Sum[:]...), r.Adler)
		c.Stream = append(c.Stream, r.Key.Stream)
		c.Frame = append(c.Frame, int64(r.Key.N)-int64(previous.Key.N))
		c.Failed = append(c.Failed, r.Failed)
		c.Error = append(c.Error, r.Error)
		c.Attempt = append(c.Attempt, r.Attempt)
		c.Site = append(c.Site, r.Site)
		c.Worker = append(c.Worker, r.Worker)
		c.ProgramID = append(c.ProgramID, r.ProgramID)
		c.Size = append(c.Size, r.Size)
		c.Committed = append(c.Committed, r.Committed-previous.Committed)
		c.Work = append(c.Work, r.Work.Milliseconds())
		c.Wait = append(c.Wait, r.Committed-r.Closed-r.Work.Milliseconds())
		scopes, suspects = append(scopes, r.Scope), append(suspects, r.Suspect)
		lates = append(lates, r.Late)
		serials, places = append(serials, r.Serial), append(places, r.Place-previous.Place)
		annexes, usages, previous = append(annexes, r.Annex), append(usages, r.Used), r
	}
	if slices.ContainsFunc(scopes, func(s work.Scope) bool { return s != work.Scope{} }) {
		t.Scopes = deflate(scopes)
	}
	t.Columns, t.Serials, t.Places = deflate(c), deflateColumn(serials), deflateColumn(places)
	t.Suspects, t.Annexes, t.Usages = deflateColumn(suspects), deflateColumn(annexes), deflateColumn(usages)
	t.Lates = deflateColumn(lates)
	return encode(t)
}

// deflateColumn leaves out a column of zeros.
func deflateColumn[T comparable](column []T) []byte {
	var zero T
	if !slices.ContainsFunc(column, func(v T) bool { return v != zero }) {
		return nil
	}
	return deflate(column)
}

// inflateColumn reads a column that a table may have left out.
func inflateColumn[T any](data []byte, length int) ([]T, error) {
	if len(data) == 0 {
		return make([]T, length), nil
	}
	column, err := inflate[[]T](data)
	if err == nil && len(column) != length {
		err = errColumns
	}
	return column, err
}

func decodeResults(pass passID, data []byte) ([]*Result, error) {
	t, err := decode[table](data)
	if err != nil {
		return nil, err
	}
	c, err := inflate[columns](t.Columns)
	if err != nil {
		return nil, err
	}
	scopes, badScopes := inflateColumn[work.Scope](t.Scopes, len(c.Stream))
	serials, badSerials := inflateColumn[int64](t.Serials, len(c.Stream))
	places, badPlaces := inflateColumn[Place](t.Places, len(c.Stream))
	suspects, badSuspects := inflateColumn[bool](t.Suspects, len(c.Stream))
	annexes, badAnnexes := inflateColumn[*attachment.Layout](t.Annexes, len(c.Stream))
	usages, badUsages := inflateColumn[work.Usage](t.Usages, len(c.Stream))
	lates, badLates := inflateColumn[bool](t.Lates, len(c.Stream))
	if err := cmp.Or(badScopes, badSerials, badPlaces, badSuspects, badAnnexes, badUsages, badLates); err != nil {
		return nil, err
	}
	if !c.allOfLength(len(c.Stream)) || len(t.Checksums) != len(c.Stream)*checksumBytes {
		return nil, errColumns
	}
	results := make([]*Result, len(c.Stream))
	var n, committed int64
	var place Place
	for i, stream := range c.Stream {
		n, committed, place = n+c.Frame[i], committed+c.Committed[i], place+places[i]
		if n < 0 || n > frame.MaxN || frame.CheckName(stream) != nil {
			return nil, fmt.Errorf("%w: frame %d of stream %.80q", errMalformed, n, stream)
		}
		checksums := t.Checksums[i*checksumBytes:]
		results[i] = &Result{
			Key: pass.series(stream).At(uint32(n)), Failed: c.Failed[i], Error: c.Error[i], Scope: scopes[i],
			Attempt: c.Attempt[i], Site: c.Site[i], Worker: c.Worker[i], ProgramID: c.ProgramID[i],
			Serial: serials[i], Place: place, Suspect: suspects[i], Annex: annexes[i], Used: usages[i], Late: lates[i],
			Sum: frame.Sum(checksums), Adler: binary.BigEndian.Uint32(checksums[len(frame.Sum{}):]), Size: c.Size[i],
			Closed: committed - c.Work[i] - c.Wait[i], Committed: committed, Work: time.Duration(c.Work[i]) * time.Millisecond,
		}
	}
	return results, nil
}

func (c *columns) allOfLength(want int) bool {
	for _, n := range []int{
		len(c.Frame), len(c.Failed), len(c.Error), len(c.Attempt), len(c.Site),
		len(c.Worker), len(c.ProgramID), len(c.Size), len(c.Committed), len(c.Work), len(c.Wait),
	} {
		if n != want {
			return false
		}
	}
	return true
}
