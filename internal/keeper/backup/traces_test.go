package backup

import (
	"slices"
	"sync/atomic"
	"testing"

	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/internal/transport/protocol"
)

// Bug 908. Pack 0 is sound on both stores, pack 1 on the second only, and pack 2 on neither.
func TestAPackIsReadUntilOneCopyIsSound(t *testing.T) {
	name := frame.Series{Run: 1, Pass: frame.Prompt, Stream: frame.PackStream}
	stores := []*cluster.Node{{Name: "first"}, {Name: "second"}}
	untried := map[*cluster.Node][]protocol.Selection{}
	for _, store := range stores {
		untried[store] = []protocol.Selection{{Series: name, Frames: frame.Span(0, 3)}}
	}
	var reads atomic.Int32
	read := func(store *cluster.Node, packs protocol.Selection) (sound []frame.Copy) {
		for n := range packs.Frames.All() {
			if reads.Add(1); int(n) <= slices.Index(stores, store) {
				sound = append(sound, frame.Copy{Key: name.At(n)})
			}
		}
		return sound
	}
	rotten := unreadable(map[frame.Series]frame.Set{name: frame.Span(0, 3)}, stores, untried, read)
	if !slices.Equal(rotten, []frame.Key{name.At(2)}) || reads.Load() != 5 {
		t.Errorf("%d reads found %v rotten", reads.Load(), rotten)
	}
}
