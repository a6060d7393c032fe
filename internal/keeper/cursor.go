package keeper

import (
	"errors"
	"fmt"
	"math"
	"strconv"
	"strings"

	"github.com/halcyon-daq/butterfly/internal/keeper/results"
)

// noEnd is the end of a run that is open.
const noEnd = math.MaxUint32

var errEndMoved = errors.New("the run's end has been changed, so the results before this cursor are no longer those that were listed: list them again from the first")

// A cursor is a place in a pass's results. A listing leaves out the results beyond its run's end, which can be
// corrected. So a cursor also has the least and the greatest end with which a listing up to that place is the same.
type cursor struct {
	position    string // the results database's
	least, most uint32
}

// parseCursor also takes a bare position, as earlier builds gave it.
func parseCursor(text string) (cursor, error) {
	parts := strings.Split(text, ".")
	c := cursor{position: parts[0], most: noEnd}
	if len(parts) > 3 {
		return c, results.ErrCursor
	}
	for i, bound := range []*uint32{&c.least, &c.most}[:len(parts)-1] {
		n, err := strconv.ParseUint(parts[i+1], 10, 32)
		if err != nil {
			return c, results.ErrCursor
		}
		*bound = uint32(n)
	}
	return c, nil
}

func (c cursor) String() string {
	if c.most == noEnd {
		return fmt.Sprint(c.position, ".", c.least)
	}
	return fmt.Sprint(c.position, ".", c.least, ".", c.most)
}

// pass moves the cursor behind a result with some first frame, and reports whether a run with this end lists it.
func (c *cursor) pass(position string, first, end uint32) (listed bool) {
	if c.position = position; first >= end {
		c.most = min(c.most, first)
		return false
	}
	c.least = max(c.least, first+1)
	return true
}

// check fails unless a run with this end lists just what was listed up to the cursor.
func (c cursor) check(end uint32) error {
	if end < c.least || end > c.most {
		return errEndMoved
	}
	return nil
}
