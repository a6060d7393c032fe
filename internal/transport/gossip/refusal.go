package gossip

import (
	"strings"

	"github.com/halcyon-daq/butterfly/internal/config/cluster"
)

// Refused is closed once most of the nodes that this one follows have turned its certificate down.
// That is all that a revoked worker ever learns.
func (s *Service) Refused() <-chan struct{} { return s.refused }

// noteOutcome takes in how a call has ended, which was made with the certificate of a serial. A node that was away at
// its revocation is never told of it. So it acts as revoked while most of those that answer it turn it down.
func (s *Service) noteOutcome(n *cluster.Node, serial int64, err error) {
	current := s.identity.Leaf().SerialNumber.Int64()
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.unreached[n] = err != nil; err == nil {
		delete(s.refusers, n)
		s.otherProtocol.Store(nil)
	} else if strings.Contains(err.Error(), "remote error: tls: bad certificate") { // an alert has no type of its own
		s.refusers[n] = serial
	}
	followed, refusing, others := s.followed(), 0, 0
	for _, n := range followed {
		if s.refusers[n] == current {
			refusing++
		} else if !s.unreached[n] {
			others++
		}
	}
	s.identity.SetTurnedDown(current, refusing > others)
	if 2*refusing > len(followed) {
		s.refusedOnce.Do(func() { close(s.refused) })
	}
}
