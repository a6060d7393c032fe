package runs

import (
	"fmt"
	"testing"

	"github.com/halcyon-daq/butterfly/client"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/internal/model/inventory"
)

func TestADeletionNamesWhatIsInTheBundles(t *testing.T) {
	copyOf := func(n uint32, data string, closed int64) frame.Copy {
		c := frame.Describe(frame.Key{Run: 7, Stream: "s000", N: n}, []byte(data))
		c.Closed = closed
		return c
	}
	listed := []frame.Copy{
		copyOf(2, "other", 35), copyOf(0, "a", 10), copyOf(2, "a", 40), copyOf(0, "a", 10), copyOf(2, "a", 30),
	}
	kept, extent := distinct("s000", listed)
	if want := []frame.Copy{
		copyOf(0, "a", 10), copyOf(2, "a", 30), copyOf(2, "other", 35),
	}; fmt.Sprint(kept) != fmt.Sprint(want) || extent.Doubled.String() != "2" {
		t.Errorf("the bundle has %v, with conflicts %s", kept, extent.Doubled)
	}
	var deletion inventory.Deletion
	deletion.Delete(50, []inventory.Extent{extent})
	for _, c := range listed {
		if !deletion.Names(c) {
			t.Errorf("%v is archived, but would stay", c)
		}
	}
	for _, c := range []frame.Copy{copyOf(1, "thought lost", 20), copyOf(2, "sent during the check", 45)} {
		if deletion.Names(c) {
			t.Errorf("%v is in no bundle, but would go", c)
		}
	}
}

func TestABundleDoesNotChangeWhenAnUnreadableCopyIsGivenUp(t *testing.T) {
	listed := func(reason inventory.Reason) string {
		return fmt.Sprint(losses([]client.Gap{
			{From: 0, To: 1, State: client.Lost, Reason: string(inventory.Destroyed)},
			{From: 1, To: 2, State: client.Lost, Reason: string(reason)},
		}, EveryFrame))
	}
	if before, after := listed(inventory.Unreadable), listed(inventory.Destroyed); before != after {
		t.Errorf("its losses were %s, and are %s", before, after)
	}
}
