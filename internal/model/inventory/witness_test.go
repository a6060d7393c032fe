package inventory

import (
	"testing"

	"github.com/halcyon-daq/butterfly/internal/model/frame"
)

func TestADeletionTakesAnotherBuffersMemoryOfAFrameButNoBytesThatItNeverSaw(t *testing.T) {
	stored := frame.Copy{Key: frame.Key{Run: 1, Stream: "s"}, Closed: 10, Origin: frame.OriginIn(1)}
	var d Deletion
	d.Delete(20, []Extent{ExtentOf("s", []frame.Copy{stored})})
	d.Purge()
	for _, test := range []struct {
		mark    frame.Mark
		closed  int64
		deleted bool
	}{{frame.Released, 11, true}, {frame.Pinned, 11, false}, {frame.Released, 21, false}} {
		c := stored
		c.Mark, c.Closed, c.Origin = test.mark, test.closed, frame.OriginIn(2)|frame.ByStandby
		if d.Names(c) != test.deleted || d.Removes(c) != test.deleted || d.Saw(c.Key, c.Origin) {
			t.Errorf("%+v: named %t, removed %t, seen %t", test, d.Names(c), d.Removes(c), d.Saw(c.Key, c.Origin))
		}
	}
}
