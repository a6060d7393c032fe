package upkeep

import (
	"net/http"
	"testing"

	"github.com/halcyon-daq/butterfly/internal/cluster"
	"github.com/halcyon-daq/butterfly/internal/frame"
	"github.com/halcyon-daq/butterfly/internal/keeper/repair"
	"github.com/halcyon-daq/butterfly/internal/protocol"
	"github.com/halcyon-daq/butterfly/internal/wire"
)

func TestAStoreThatKnowsNoDigestsIsComparedByItsLists(t *testing.T) {
	pair := repair.Pair{Ours: &cluster.Node{}, Other: &cluster.Node{}}
	for status, want := range map[int]int{http.StatusOK: 0, http.StatusNotFound: 2, http.StatusServiceUnavailable: 0} {
		unlike, err := unlikeDigests(
			pair,
			make(protocol.Selections, 2),
			func(store *cluster.Node) ([]frame.Sum, error) {
				if store == pair.Other && status != http.StatusOK {
					return nil, wire.Errorf(status, "no")
				}
				return make([]frame.Sum, 2), nil
			},
		)
		if len(unlike) != want || (err != nil) != (status == http.StatusServiceUnavailable) {
			t.Errorf("after a %d, %d selections are to be listed, with the error %v", status, len(unlike), err)
		}
	}
}
