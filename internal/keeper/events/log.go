// Package events keeps the cluster's one log of events, in the ledger, and serves it.
//
// No code reports an event. Every keeper compares what is true now, of the runs that have changed (runs.go) and of its
// verdicts (verdicts.go), with what the log has said so far, and appends the difference (recorder.go). What has been
// said is stored beside the events, and one compare-and-swap writes both (log.go). So any number of keepers may try at
// once, or stop at any moment, and each event is logged once. Nothing else in a keeper waits for the log.
package events

import (
	"errors"
	"fmt"
	"hash/crc32"
	"slices"
	"strconv"
	"strings"

	"github.com/halcyon-daq/butterfly/client"
	"github.com/halcyon-daq/butterfly/internal/keeper/resultdb"
	"github.com/halcyon-daq/butterfly/internal/keeper/results"
)

const (
	// The log is a ring of pages, so a new page takes the place of the oldest.
	pageEvents, pages = 128, 512
	// What has been said of runs is kept in this many buckets, so that a write is small however many runs there are.
	buckets = 64
)

var (
	errMalformed = errors.New("it is not the cursor of an event")
	errTooOld    = errors.New("the cursor is too old: the log has dropped its event")
	errNoSuch    = errors.New("the log has no event with that cursor: the ledger has been restored without it, " +
		"or it is from another cluster")
)

// A head is the value that every write changes.
type head struct {
	// Last is the number of the newest event. The first is 1.
	Last uint64 `cbor:"1,keyasint"`
	// Restores is that of the ledger which was last written to.
	Restores int `cbor:"2,keyasint,omitempty"`
	// Subjects has what was last said of each site's verdicts, and of each keeper.
	Subjects map[string]saidOfSubject `cbor:"3,keyasint,omitempty"`
}

// first is the number of the oldest event that the log still has.
func (h head) first() uint64 {
	used := (h.Last + pageEvents - 1) / pageEvents
	return (used-min(used, pages))*pageEvents + 1
}

// A stored event has its times in Unix milliseconds, since the ledger's encoding would round them to seconds.
type stored struct {
	Event       client.Event `cbor:"1,keyasint"`
	Time        int64        `cbor:"2,keyasint"`
	LastRunning int64        `cbor:"3,keyasint,omitempty"`
}

func (s stored) public() client.Event {
	e := s.Event
	e.Time, e.LastRunning = timeOf(s.Time), timeOf(s.LastRunning)
	return e
}

func pageName(event uint64) string { return fmt.Sprint("page/", (event-1)/pageEvents%pages) }

func bucketName(run uint64) string {
	return fmt.Sprint("runs/", crc32.ChecksumIEEE(strconv.AppendUint(nil, run, 10))%buckets)
}

// A cursor is an event's number, and a tag of the ledger that logged it. A ledger that was restored without its last
// events uses their numbers again, but not their tag.
func cursorOf(ledger string, event uint64) string {
	return fmt.Sprintf("%08x-%d", crc32.ChecksumIEEE([]byte(ledger)), event)
}

func numberOf(cursor string) (uint64, error) {
	tag, text, _ := strings.Cut(cursor, "-")
	_, badTag := strconv.ParseUint(tag, 16, 32)
	number, err := strconv.ParseUint(text, 10, 64)
	if badTag != nil || len(tag) != 8 || err != nil || number == 0 {
		return 0, errMalformed
	}
	return number, nil
}

// A snapshot is one version of the log.
type snapshot struct {
	head
	version resultdb.EventVersion
	values  results.EventValues
}

func newSnapshot(version resultdb.EventVersion, values results.EventValues) (snapshot, error) {
	h, err := results.EventValue[head](values, results.EventHead)
	return snapshot{head: h, version: version, values: values}, err
}

// from is the events from a number to the end of its page. The log must have that number.
func (s snapshot) from(event uint64) ([]stored, error) {
	page, err := results.EventValue[[]stored](s.values, pageName(event))
	if place := int((event - 1) % pageEvents); err == nil && place < len(page) {
		return page[place:], nil
	}
	return nil, errors.Join(err, fmt.Errorf("the log lacks event %d", event))
}

// after is the number of the event that follows a cursor, or of the oldest if the cursor is empty.
func (s snapshot) after(cursor string) (uint64, error) {
	if cursor == "" {
		return s.first(), nil
	}
	number, err := numberOf(cursor)
	switch {
	case err != nil:
		return 0, err
	case number < s.first():
		return 0, errTooOld
	case number > s.Last:
		return 0, errNoSuch
	}
	events, err := s.from(number)
	if err == nil && events[0].Event.Cursor != cursor {
		err = errNoSuch
	}
	return number + 1, err
}

// A draft is the next version of the log.
type draft struct {
	snapshot
	events  []stored
	buckets map[string]map[uint64]saidOfRun // those that have been read
	changed map[string]any
}

func newDraft(s snapshot) *draft {
	if s.Subjects == nil {
		s.Subjects = map[string]saidOfSubject{}
	}
	return &draft{snapshot: s, buckets: map[string]map[uint64]saidOfRun{}, changed: map[string]any{}}
}

// saidOf is what the log has said of a run.
func (d *draft) saidOf(run uint64) (said saidOfRun, known bool, err error) {
	name := bucketName(run)
	if d.buckets[name] == nil {
		bucket, err := results.EventValue[map[uint64]saidOfRun](d.values, name)
		if err != nil {
			return said, false, err
		}
		if d.buckets[name] = bucket; bucket == nil {
			d.buckets[name] = map[uint64]saidOfRun{}
		}
	}
	said, known = d.buckets[name][run]
	return said, known, nil
}

// setSaid replaces what saidOf has given.
func (d *draft) setSaid(run uint64, said saidOfRun) {
	name := bucketName(run)
	d.buckets[name][run], d.changed[name] = said, d.buckets[name]
}

// full reports whether the draft has enough for one write.
func (d *draft) full() bool { return len(d.events) >= 8*pageEvents }

// finish numbers the draft's events, and gives the values to write. There are none if it has changed nothing.
func (d *draft) finish() (map[string]any, error) {
	if len(d.events)+len(d.changed) == 0 {
		return nil, nil
	}
	var page []stored
	if used := d.Last % pageEvents; used > 0 {
		var err error
		if page, err = d.from(d.Last - used + 1); err != nil {
			return nil, err
		}
	}
	for _, e := range d.events {
		if d.Last%pageEvents == 0 {
			page = nil
		}
		d.Last++
		e.Event.Cursor = cursorOf(d.version.Ledger, d.Last)
		page = append(page, e)
		d.changed[pageName(d.Last)] = slices.Clip(page)
	}
	d.Restores = d.version.Restores
	d.changed[results.EventHead] = d.head
	return d.changed, nil
}
