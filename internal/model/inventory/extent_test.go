package inventory

import (
	"testing"

	"github.com/fxamacker/cbor/v2"

	"github.com/halcyon-daq/butterfly/internal/model/frame"
)

// Bug 115. The buffer lost its disk after frame 1, and took that name again.
func TestADeletionNamesOnlyTheBytesThatItSaw(t *testing.T) {
	copyOf := func(n uint32, closed int64, origin frame.Origin) frame.Copy {
		return frame.Copy{Key: frame.Key{Run: 1, Stream: "s", N: n}, Closed: closed, Origin: origin}
	}
	before, after := frame.OriginIn(1), frame.OriginIn(2)|frame.Unvouched
	seen := ExtentOf("s", []frame.Copy{copyOf(0, 10, before)}).Join(ExtentOf("s", []frame.Copy{copyOf(1, 30, after), copyOf(2, 40, after)}))
	data, err := cbor.Marshal(Deletion{Purged: true, Removed: []Extent{seen}})
	var d Deletion
	if err != nil || cbor.Unmarshal(data, &d) != nil {
		t.Fatalf("the deletion cannot be written and read: %v", err)
	}
	for c, want := range map[frame.Copy]bool{
		copyOf(0, 10, before):                 true,
		copyOf(0, 10, before|frame.Unvouched): true,
		copyOf(1, 30, after):                  true,
		copyOf(1, 20, before):                 false,
		copyOf(1, 35, after|frame.Again):      false,
	} {
		if d.Removes(c) != want {
			t.Errorf("whether it removes %+v is not %t", c, want)
		}
	}
}
