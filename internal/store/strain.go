package store

import (
	"time"

	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/flow/queueing"
)

// look describes the copies that the store has yet to finish.
func (s *store) look() queueing.Look {
	now, config := time.Now(), s.Config.Now()
	s.mu.Lock()
	l := queueing.Look{Queue: len(s.taking), Taken: s.orders.Load()}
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
