package inventory

import (
	"testing"

	"github.com/fxamacker/cbor/v2"

	"github.com/halcyon-daq/butterfly/internal/base/assert"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
)

func TestAFrameStaysPairedInAnyOrderOfMerges(t *testing.T) {
	buffers, keepers := SavedSomehow(frame.Span(0, 4)), Record{Saved: frame.Span(0, 3), Unpaired: frame.SetOf(2)}
	want := Record{Saved: frame.Span(0, 4), Unpaired: frame.Span(2, 4)}
	for _, got := range []Record{buffers.Merge(keepers), keepers.Merge(buffers), want.Merge(buffers)} {
		if !got.Equal(want) {
			t.Errorf("got %+v", got)
		}
	}
}

func TestARecordOfAnEarlierBuildIsRead(t *testing.T) {
	var got Record
	err := cbor.Unmarshal(assert.Must(cbor.Marshal([]any{frame.Span(0, 4), frame.Span(0, 3), nil})), &got)
	if err != nil || !got.Equal(Record{Seen: frame.Span(0, 4), Saved: frame.Span(0, 3)}) {
		t.Errorf("got %+v, %v", got, err)
	}
}
