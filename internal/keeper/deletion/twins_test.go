package deletion

import (
	"slices"
	"testing"

	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/internal/model/inventory"
)

func copyOf(n uint32, data string, closed int64, origin frame.Origin) frame.Copy {
	key := frame.Series{Run: 1, Stream: "s"}.At(n)
	return frame.Copy{Key: key, Sum: frame.SumOf([]byte(data)), Closed: closed, Origin: origin}
}

func deletionOf(seen ...frame.Copy) (d inventory.Deletion) {
	d.Delete(9, []inventory.Extent{inventory.ExtentOf("s", seen)})
	return d
}

// Bug 3044.
func TestOnlyTheSameBytesUnderAnotherOriginAreTwins(t *testing.T) {
	first, standby := frame.OriginIn(5), frame.OriginIn(6)
	seen := []frame.Copy{copyOf(0, "same", 1, first), copyOf(1, "one", 2, first)}
	unseen := []frame.Copy{copyOf(0, "same", 5, standby), copyOf(1, "other", 5, standby), copyOf(2, "same", 5, standby)}
	d := deletionOf(seen...)
	if frames := withOtherOrigins(d.Hidden, inventory.ExtentOf("s", unseen)); !frames.Equal(frame.Span(0, 2)) {
		t.Errorf("frames %s are compared", frames)
	}
	if frames := withOtherOrigins(d.Hidden, d.Hidden[0]); !frames.Empty() {
		t.Errorf("frames %s are compared for nothing", frames)
	}
	if twins := twinsAmong(slices.Concat(unseen, seen), d); !slices.Equal(twins, unseen[:1]) {
		t.Errorf("the twins are %v", twins)
	}
}

// Bug 3167.
func TestATwinThatWasAwayUntilAfterThePurgeIsNoLateFrame(t *testing.T) {
	first, standby, third := frame.OriginIn(5), frame.OriginIn(6), frame.OriginIn(7)
	here := []frame.Copy{copyOf(0, "same", 1, first), copyOf(1, "one", 1, first), copyOf(2, "same", 1, first)}
	away := []frame.Copy{copyOf(0, "same", 5, standby), copyOf(1, "other", 5, standby), copyOf(2, "same", 5, standby)}
	noted := inventory.ExtentOf("s", alike(slices.Concat(here, away)))
	if frames := takenTwice(noted); !frames.Equal(frame.SetOf(0, 2)) {
		t.Errorf("frames %s have twins", frames)
	}
	d := deletionOf(here[0], here[1], copyOf(2, "third", 7, third))
	d.Hidden = append(d.Hidden, ofHidden([]inventory.Extent{noted}, d.Hidden)...)
	d.Purge()
	for n, c := range away {
		if d.Removes(c) != (n == 0) {
			t.Errorf("frame %d of the store that was away is removed: %t", n, d.Removes(c))
		}
	}
}
