package feed

import (
	"encoding/base64"
	"encoding/binary"
	"errors"

	"github.com/halcyon-daq/butterfly/internal/base/assert"
)

// A Place is a run, from its slice Next on.
type Place struct {
	Run  uint64
	Next uint32
}

// A Cursor is where a reader stands. Its times are in milliseconds, by the clock of whichever keeper it last asked.
// A wrong clock can only make it skip, or stop waiting, and the reader is told of both.
type Cursor struct {
	Place
	// Left is where the reader was before it turned to this run.
	Left Place
	// Sequence is the highest of all the runs that the reader has been in.
	Sequence uint64
	// Skipped counts the slices that were passed over since the last one that was given.
	Skipped uint64
	// Level is when the reader last had no backlog. Excused says that it was moved after a wait that was in vain.
	Level   int64
	Excused bool
	// Waiting, unless it is 0, is since when the next slice has lacked some frames.
	Waiting int64
	// GaveUp, unless it is 0, is one more than the last slice that was waited for in vain.
	GaveUp uint32
}

// String is the form in which a reader gets a Cursor, and gives it back.
func (c Cursor) String() string {
	return base64.RawURLEncoding.EncodeToString(assert.Must(binary.Append(nil, binary.BigEndian, c)))
}

// ParseCursor undoes String.
func ParseCursor(text string) (c Cursor, _ error) {
	data, err := base64.RawURLEncoding.DecodeString(text)
	if err != nil || len(data) != binary.Size(c) {
		return c, errors.New("this is not a cursor that the feed gave")
	}
	_, err = binary.Decode(data, binary.BigEndian, &c)
	return c, err
}
