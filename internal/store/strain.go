package store

import (
	"time"

	"github.com/halcyon-daq/butterfly/internal/cluster"
	"github.com/halcyon-daq/butterfly/internal/strain"
)

// look describes the copies that the store has yet to finish.
func (s *store) look() strain.Look {
	now, config := time.Now(), s.Config.Now()
	s.mu.Lock()
	l := strain.Look{Queue: len(s.taking), Taken: s.orders.Load()}
	for _, t := range s.taking {
		if age := now.Sub(t.began); age > l.Oldest && t.rank().Urgent() {
			if from := config.Node(t.from); from != nil && from.Role == cluster.Buffer {
				l.Oldest, l.From = age, t.from
			}
		}
	}
	s.mu.Unlock()
	s.receiver.mu.Lock()
	defer s.receiver.mu.Unlock()
	s.receiver.queue.Describe(now, &l)
	return l
}
