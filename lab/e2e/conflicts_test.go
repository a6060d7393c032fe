package e2e

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"testing"

	"github.com/halcyon-daq/butterfly/client"
	"github.com/halcyon-daq/butterfly/internal/clock"
	"github.com/halcyon-daq/butterfly/internal/cluster"
	"github.com/halcyon-daq/butterfly/internal/cluster/local"
)

// dataNodes is a site's stores and keepers.
func (s *shift) dataNodes(site string) []*cluster.Node {
	return slices.Concat(s.Config.Select(site, cluster.Store), s.Config.Select(site, cluster.Keeper))
}

// sendApart leaves each site with other bytes as frame 0 of s000 in run 2. Ridgeway has those that were saved first, and is down.
func (s *shift) sendApart() (first, second []byte) {
	buffer := s.Config.Select("", cluster.Buffer)[0]
	s.expect(0, "run start 2")
	s.kill(s.dataNodes(local.Corbel)...)
	first = s.send(2, "s000", 0, 1)
	s.eventually(0, "where 2 s000 0 --site ridgeway", "is saved")
	s.kill(s.dataNodes(local.Ridgeway)...)
	s.destroy(buffer)
	s.start(append(s.dataNodes(local.Corbel), buffer)...)
	second = s.send(2, "s000", 0, 1)
	s.eventually(0, "get 2 s000 0 --local --site corbel")
	return first, second
}

// Bug 102: checksums were compared only once a stream had been still for two seconds.
func TestBothContentsOfANameReachBothSitesWhileTheRunIsLive(t *testing.T) {
	s := newShift(t, leanShape())
	first, second := s.sendApart()

	var detector sync.WaitGroup
	live, stop := context.WithCancel(t.Context())
	defer detector.Wait()
	defer stop()
	detector.Go(func() {
		for name := (client.Name{Run: 2, Stream: "s000", Frame: 1}); clock.Sleep(live, loadPeriod); name.Frame++ {
			_ = s.client.Send(live, name, content(name), 0) // these frames only keep the stream from resting
		}
	})
	s.start(s.dataNodes(local.Ridgeway)...)
	s.awaitAtBothSites(2, "s000", 0, first)
	s.awaitAtBothSites(2, "s000", 0, second)
	for _, site := range s.Config.Sites {
		s.eventually(0, "where 2 s000 0 --site "+site, "all are kept")
		until(t, func() error {
			if s.pipe(nil, "get 2 s000 0 --local --site "+site).out != string(first) {
				return fmt.Errorf("%s does not serve the bytes that were saved first", site)
			}
			return nil
		})
	}
}
