package inventory

import (
	"reflect"
	"testing"
	"time"

	"github.com/fxamacker/cbor/v2"

	"github.com/halcyon-daq/butterfly/internal/base/assert"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
)

func someEntries() Entries {
	full := Entry{Series: frame.Series{Run: 7, Pass: "fit", Stream: "s"}}
	full.Holding.Bytes, full.Record.Losses = 1<<40, Losses(frame.Span(1, 3), Throttled, time.UnixMilli(5))
	full.Record.Round = 3
	for i, set := range full.sets() {
		*set = frame.SetOf(uint32(i), 100)
	}
	return Entries{full, {Series: frame.Series{Run: 7, Pass: "fit", Stream: "t"}}, {}, full}
}

func TestAnUpdateSurvivesItsEncoding(t *testing.T) {
	fields := func(of any) int { return reflect.TypeOf(of).NumField() }
	if fields(Entry{})+fields(Record{})+fields(frame.Holding{})+fields(frame.Series{}) != 19 {
		t.Fatal("an entry has gained or lost a field, and codec.go must follow")
	}
	sent := Update{Boot: 1, Entries: someEntries(), Runs: RunRecords{}}
	for run, streams := range [][]string{nil, {"a", "b"}, {"a", "b"}, nil, {"a"}} {
		sent.Runs[uint64(run)] = RunRecord{Streams: streams, Version: RunVersion{1, 1}}
	}
	var got Update
	if err := cbor.Unmarshal(assert.Must(cbor.Marshal(sent)), &got); err != nil || !reflect.DeepEqual(got, sent) {
		t.Errorf("got %+v: %v", got, err)
	}
	data := assert.Must(someEntries().MarshalBinary())
	for size := range data {
		if new(Entries).UnmarshalBinary(data[:size]) == nil {
			t.Errorf("the first %d of %d bytes pass for whole", size, len(data))
		}
	}
}

func FuzzEntries(f *testing.F) {
	f.Add(assert.Must(someEntries().MarshalBinary()))
	f.Fuzz(func(t *testing.T, data []byte) {
		var first, second Entries
		if first.UnmarshalBinary(data) != nil {
			return
		}
		if err := second.UnmarshalBinary(assert.Must(first.MarshalBinary())); err != nil || len(first) != len(second) {
			t.Errorf("%+v became %+v: %v", first, second, err)
		}
	})
}
