package httpapi

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"math"
	"strconv"
	"strings"

	"github.com/halcyon-daq/butterfly/internal/keeper/results"
)

// noEnd is the end of a run that is open.
const noEnd = math.MaxUint32

var errEndMoved = errors.New(
	"the run's end has been changed, so the results before this cursor are no longer those that were listed: list " +
		"them again from the first")

var errForeignCursor = errors.New("this cursor is from another run or pass: list these results from the first")

// listingID tells the results of one pass from all others. A cluster with a new name uses the runs' numbers again.
func listingID(cluster string, run uint64, pass string) string {
	sum := sha256.Sum256(fmt.Appendf(nil, "%s/%d/%s", cluster, run, pass))
	return fmt.Sprintf("%x", sum[:6])
}

// A cursor is a place in a pass's results. A listing leaves out the results beyond its run's end, which can be
// corrected. So a cursor also has the least and the greatest end with which a listing up to that place is the same.
type cursor struct {
	listing     string // see listingID
	position    string // the results database's
	least, most uint32
}

// parseCursor reads a cursor of one listing. It also takes those of earlier builds, which lack the listing, and may be
// a bare position.
func parseCursor(listing, text string) (cursor, error) {
	if of, rest, found := strings.Cut(text, "-"); found {
		if of != listing {
			return cursor{}, errForeignCursor
		}
		text = rest
	}
	parts := strings.Split(text, ".")
	c := cursor{listing: listing, position: parts[0], most: noEnd}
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
		return fmt.Sprint(c.listing, "-", c.position, ".", c.least)
	}
	return fmt.Sprint(c.listing, "-", c.position, ".", c.least, ".", c.most)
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
