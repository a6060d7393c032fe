package gossip

import (
	"context"
	"reflect"
	"slices"

	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/config/clustermap"
)

// hearMap takes in the map in a node's answer, if there is one. As with revocations, a keeper is believed, and so are
// two other machines that agree.
func (s *Service) hearMap(from *cluster.Node, m *clustermap.Map, confirmed bool) {
	if m == nil {
		return
	}
	believed := from.Role == cluster.Keeper
	// Other nodes may still have the forged map that an admin has just replaced.
	if held, _ := s.maps.Current(); !believed && s.maps.SignatureNumberOf(m) < s.maps.SignatureNumberOf(held) {
		return
	}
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
		s.takeMap(m, confirmed && from.Role == cluster.Keeper)
	}
}

// takeMap takes a map of another founding only if its keeper's ledger has confirmed it. That keeper may have started on
// another cluster's directory.
func (s *Service) takeMap(m *clustermap.Map, confirmed bool) {
	if held, _ := s.maps.Current(); m != nil && held.Serial > 0 && m.Founded != held.Founded && !confirmed {
		s.complain.Do(func() { s.log.Warn("passing over a map from another founding of the cluster") })
	} else if err := s.maps.Take(m); err != nil {
		s.complain.Do(func() { s.log.Error("going on with an older map", "error", err) })
	}
}

// HandOutMap has every node that this keeper can reach save its map. It names the others. It also gives the highest
// serial that any node then has, which is above the map's if that node has kept another.
func (s *Service) HandOutMap(ctx context.Context) (unreached []string, highest int64) {
	ctx, cancel := context.WithTimeout(ctx, answerWait)
	defer cancel()
	known, _ := s.orders()
	held, _ := s.maps.Current()
	req := request{
		Known: known.serials(), Orders: known, MapSerial: held.Serial, Map: held, Confirmed: s.maps.Confirms(held),
	}
	for reply := range ask(ctx, s.client, s.followed(), req) {
		if reply.err != nil || reply.MapSerial < held.Serial {
			unreached = append(unreached, reply.from.Name)
		}
		highest = max(highest, reply.MapSerial)
	}
	slices.Sort(unreached)
	return unreached, highest
}
