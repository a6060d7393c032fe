package gossip

import (
	"context"
	"reflect"
	"slices"

	"github.com/halcyon-daq/butterfly/internal/cluster"
	"github.com/halcyon-daq/butterfly/internal/clustermap"
)

// hearMap takes in the map in a node's answer, if there is one. As with revocations, a keeper is believed, and so are
// two other machines that agree.
func (s *Service) hearMap(from *cluster.Node, m *clustermap.Map) {
	if m == nil {
		return
	}
	believed := from.Role == cluster.Keeper
	s.mu.Lock()
	s.heardMaps[from] = m
	for other, theirs := range s.heardMaps {
		believed = believed || other.Now().Machine != from.Now().Machine && reflect.DeepEqual(m, theirs)
	}
	if believed {
		clear(s.heardMaps)
	}
	s.mu.Unlock()
	if believed {
		s.takeMap(m)
	}
}

func (s *Service) takeMap(m *clustermap.Map) {
	if err := s.maps.Take(m); err != nil {
		s.complain.Do(func() { s.log.Error("going on with an older map", "error", err) })
	}
}

// HandOutMap has every node that this keeper can reach save its map. It names the others.
func (s *Service) HandOutMap(ctx context.Context) (unreached []string) {
	ctx, cancel := context.WithTimeout(ctx, answerWait)
	defer cancel()
	known, _ := s.identity.Revocations.List()
	held, _ := s.maps.Current()
	for reply := range ask(ctx, s.client, s.followed(), request{Known: known, MapSerial: held.Serial, Map: held}) {
		if reply.err != nil || reply.MapSerial < held.Serial {
			unreached = append(unreached, reply.from.Name)
		}
	}
	slices.Sort(unreached)
	return unreached
}
