// Package frame has the types that every role shares.
//
// A Key names one frame, or one pass's output for it, and a Series is all the keys of one stream in
// one run and pass. A Set is frame numbers, kept as ranges, so that its cost grows with its gaps and
// not with its size. A Copy describes the bytes under a key, with their checksums, and a Holding is
// all that one machine has of a series.
package frame

import (
	"cmp"
	"fmt"
	"math"
	"strconv"
	"strings"
)

const (
	// Prompt is the pass that every run gets.
	Prompt = "prompt"

	// PackStream names the series in which a pass's packed results are stored.
	// CheckName refuses it, so no detector stream can collide with it.
	PackStream = "_results"

	// MaxN is the highest frame number. One more must still fit a Range's end.
	MaxN = math.MaxUint32 - 1

	maxRun     = 1<<53 - 1 // the largest integer that every JSON reader keeps exact
	maxNameLen = 64
)

// A Series is one stream of one run: its raw frames if Pass is empty, and
// otherwise that pass's outputs for them. Stores, catalogs and repair treat the
// two alike.
type Series struct {
	_      struct{} `cbor:",toarray"`
	Run    uint64
	Pass   string
	Stream string
}

// A Key names one frame, or one pass's output for it.
type Key struct {
	_      struct{} `cbor:",toarray"`
	Run    uint64
	Pass   string
	Stream string
	N      uint32
}

// Discardable reports whether the series is the outputs of a pass other than the prompt one.
func (s Series) Discardable() bool {
	return !s.Raw() && !s.File() && s.Pass != Prompt && s.Stream != PackStream && !s.Parity()
}

// Raw reports whether the series holds detector frames.
func (s Series) Raw() bool { return s.Pass == "" }

// At names the nth member of the series.
func (s Series) At(n uint32) Key { return Key{Run: s.Run, Pass: s.Pass, Stream: s.Stream, N: n} }

// InPass is the same run and stream in another pass; "" gives the raw frames.
func (s Series) InPass(pass string) Series { s.Pass = pass; return s }

// Compare orders series by run, pass and stream.
func (s Series) Compare(o Series) int {
	switch {
	case s.Run != o.Run:
		return cmp.Compare(s.Run, o.Run)
	case s.Pass != o.Pass:
		return strings.Compare(s.Pass, o.Pass)
	}
	return strings.Compare(s.Stream, o.Stream)
}

// Check refuses a series that no cluster could hold. Names become parts of
// paths and ledger keys, so it is called wherever one enters a process.
func (s Series) Check() error {
	if s.Run > maxRun && !s.File() {
		return fmt.Errorf("run %d is above the highest, %d", s.Run, uint64(maxRun))
	}
	if !s.Raw() {
		if err := CheckName(s.Pass); err != nil {
			return fmt.Errorf("pass: %w", err)
		}
		if s.Stream == PackStream || s.Parity() {
			return nil
		}
	}
	if err := CheckName(s.Stream); err != nil {
		return fmt.Errorf("stream: %w", err)
	}
	return nil
}

func (s Series) String() string {
	if s.File() {
		return "files/" + s.Stream
	}
	if s.Raw() {
		return fmt.Sprintf("runs/%d/streams/%s", s.Run, s.Stream)
	}
	return fmt.Sprintf("runs/%d/passes/%s/streams/%s", s.Run, s.Pass, s.Stream)
}

// Series is the series that the key belongs to.
func (k Key) Series() Series { return Series{Run: k.Run, Pass: k.Pass, Stream: k.Stream} }

// InPass is the same frame's output in a pass; "" gives the raw frame.
func (k Key) InPass(pass string) Key { k.Pass = pass; return k }

// Compare orders keys oldest first. Streams close their frames together, so a
// frame's number tells its age without anybody's clock.
func (k Key) Compare(o Key) int {
	if k.Run == o.Run && k.N != o.N {
		return cmp.Compare(k.N, o.N)
	}
	return k.Series().Compare(o.Series())
}

// Check is Series.Check, and bounds the frame number.
func (k Key) Check() error {
	if k.N > MaxN {
		return fmt.Errorf("frame %d is above the highest, %d", k.N, uint32(MaxN))
	}
	return k.Series().Check()
}

// String is the key's path below /v1/ in the public interface.
func (k Key) String() string {
	if k.Series().File() {
		return k.Series().String()
	}
	return fmt.Sprintf("%s/frames/%d", k.Series(), k.N)
}

// CheckName accepts the name of a stream, a pass, a site or a node.
func CheckName(name string) error {
	ok := name != "" && len(name) <= maxNameLen
	for i, c := range []byte(name) {
		alphanumeric := 'a' <= c && c <= 'z' || 'A' <= c && c <= 'Z' || '0' <= c && c <= '9'
		ok = ok && (alphanumeric || i > 0 && (c == '-' || c == '_'))
	}
	if !ok {
		return fmt.Errorf("%.80q is not a name: use 1 to %d letters, digits, '-' or '_', and begin with a letter or digit", name, maxNameLen)
	}
	return nil
}

// ParseRun reads a run's number.
func ParseRun(text string) (uint64, error) { return parseNumber("run", text, maxRun) }

// ParseKey reads a key from the parts of its path. An empty pass names a raw frame.
func ParseKey(run, pass, stream, n string) (Key, error) {
	r, err := ParseRun(run)
	if err != nil {
		return Key{}, err
	}
	number, err := parseNumber("frame", n, MaxN)
	if err != nil {
		return Key{}, err
	}
	key := Key{Run: r, Pass: pass, Stream: stream, N: uint32(number)}
	if key.Series().Parity() {
		return key, CheckName(stream)
	}
	return key, key.Check()
}

func parseNumber(what, text string, highest uint64) (uint64, error) {
	n, err := strconv.ParseUint(text, 10, 64)
	if err != nil || n > highest {
		return 0, fmt.Errorf("%s %.40q is not a number from 0 to %d", what, text, highest)
	}
	return n, nil
}
