package catalog

import (
	"testing"

	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/internal/model/inventory"
	"github.com/halcyon-daq/butterfly/internal/model/parity"
)

// Bug 4001. Frame 0 is evicted and on no store, frame 1 is lost, and a store has frame 2.
func TestALostFrameIsRebuiltThoughAnotherOfItsGroupIsEvicted(t *testing.T) {
	evicted := map[string]inventory.Archived{"s": {Frames: frame.SetOf(0), Evicted: true}}
	a, b, c := frame.Copy{Key: grouped.At(0)}, frame.Copy{Key: grouped.At(1)}, frame.Copy{Key: grouped.At(2)}
	for name, test := range map[string]struct {
		parity.Group
		rebuilt, needed frame.Set
	}{
		"one row":    {parity.Group{Rows: [][]frame.Copy{{a, b}, {c}}, Parities: 1}, frame.SetOf(1), frame.SetOf(2)},
		"two rows":   {parity.Group{Rows: [][]frame.Copy{{a}, {b}, {c}}, Parities: 2}, frame.SetOf(1), frame.SetOf(2)},
		"too little": {parity.Group{Rows: [][]frame.Copy{{a}, {b}, {c}}, Parities: 1}, nil, nil},
	} {
		for _, site := range []string{"ridgeway", "corbel"} {
			r := newStoreroom(3)
			r.config.Retention.Archives = map[string]*cluster.Archive{site: {}}
			r.MergeRun(1, inventory.RunRecord{
				Version: inventory.RunVersion{Revision: 1}, Retention: inventory.Retention{}.With(site, evicted),
			})
			r.stocks[2].set(c.Key, true)
			for i := range test.Parities {
				r.stocks[i].List(test.Listing(frame.SumOf([]byte{byte(i)})))
			}
			for store := range r.stocks {
				r.hear(store)
			}
			cover := r.Cover(grouped)
			if !cover.Rebuildable.Equal(test.rebuilt) || !cover.Needed.Equal(test.needed) || !cover.Needless.Empty() ||
				len(r.ToRebuild(b.Key)) != test.rebuilt.Len() {
				t.Errorf("%s, evicted at %s: the cover is %+v", name, site, cover)
			}
		}
	}
}
