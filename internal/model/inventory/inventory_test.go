package inventory

import (
	"testing"

	"github.com/fxamacker/cbor/v2"

	"github.com/halcyon-daq/butterfly/internal/model/frame"
)

func TestAnInventoryComesWholeInPages(t *testing.T) {
	inv := New()
	for run := range uint64(2*pageSize + 1) {
		inv.Hold(frame.Series{Run: run, Stream: "s"}, frame.Holding{Bytes: 1})
	}
	u := inv.Since(0)
	inv.Hold(frame.Series{Stream: "s"}, frame.Holding{Bytes: 2}) // changes between two pages
	entries := u.Entries
	for u.More {
		u = inv.Since(u.Version)
		entries = append(entries, u.Entries...)
	}
	if last := entries[len(entries)-1]; len(entries) != 2*pageSize+2 || last.Holding.Bytes != 2 {
		t.Fatalf("got %d entries, the last %+v", len(entries), last)
	}
}

// A series has one note on the disk, so each of its records in News would replace the one before.
func TestNewsHasOneRecordForEachSeries(t *testing.T) {
	seen := func(n uint32) SeriesRecord {
		return SeriesRecord{Series: frame.Series{Run: 1, Stream: "s"}, Record: Record{Seen: frame.SetOf(n)}}
	}
	news := New().News(Records{Series: []SeriesRecord{seen(0), seen(1)}}).Series
	if len(news) != 1 || !news[0].Record.Seen.Equal(frame.Span(0, 2)) {
		t.Errorf("the news is %v", news)
	}
}

func TestALossRecordIsReadWithItsLengthOrWithout(t *testing.T) {
	for lasted, items := range map[int64][]any{0: {1, 2, Throttled, 3}, 4: {1, 2, Throttled, 3, 4}} {
		want, read := Loss{From: 1, To: 2, Reason: Throttled, At: 3, Lasted: lasted}, Loss{Lasted: 9}
		stored, _ := cbor.Marshal(items)
		written, _ := cbor.Marshal(want)
		if err := cbor.Unmarshal(stored, &read); err != nil || read != want || string(written) != string(stored) {
			t.Errorf("%x is read as %+v (%v), and written as %x", stored, read, err, written)
		}
	}
}
