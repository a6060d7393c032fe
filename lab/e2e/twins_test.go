package e2e

import (
	"net/http"
	"testing"
	"time"

	"github.com/halcyon-daq/butterfly/internal/command/local"
	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/keeper/watch"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
)

// Bug 3167. Each site has the frame from another buffer, and Corbel's store is away from before the run's end.
func TestAPurgeWaitsForAStoreWhoseTwinsWereNeverCompared(t *testing.T) {
	s := newOperator(t, standbyShape())
	o, key, data := s.outsider(), frame.Key{Run: 1, Stream: "s000"}, noise(frameSize)
	own, standby := s.takers()
	stays, away := s.Config.Select(local.Ridgeway, cluster.Store)[0], s.Config.Select(local.Corbel, cluster.Store)[0]
	s.expect(0, "run start 1 --streams s000")
	s.kill(stays)
	o.offerAt(standby, key, "", data, http.StatusCreated)
	s.eventually(0, "get 1 s000 0 --local --site corbel")
	s.kill(away, standby)
	s.start(stays)
	until(t, func() error {
		status, answer := o.ask(http.MethodPut, "https://"+own.Addr+"/v1/"+key.String(), data)
		return check(status < http.StatusMultipleChoices, string(answer))
	})
	s.eventually(0, "get 1 s000 0 --local --site ridgeway")
	s.start(away, standby)
	s.awaitRelease(0)
	s.atBothSites(0, "gaps 1")

	s.kill(away)
	s.destroy(own, standby) // as they forget all but their latest runs
	s.start(own, standby)
	s.eventually(0, "run end 1 --frames 1")
	s.eventually(0, "run delete 1 --force")
	s.expect(exitRefused, "run delete 1 --now", away.Name+" has been silent")
	s.start(away)
	s.eventually(0, "run delete 1 --now", "for good")
	until(t, func() error { return s.onDisk(data[5000:5032]) })
}

// Bug 6280. The run settles while the purge is asked for again and again, and its twins are noted only a turn later.
func TestAPurgeWaitsForASilentStoreWhileTheRunSettles(t *testing.T) {
	s := newOperator(t, leanShape())
	away := s.Config.Select(local.Corbel, cluster.Store)[0]
	s.expect(0, "run start 1 --streams s000")
	s.send(1, "s000", 0, 1)
	s.awaitRelease(0)
	s.atBothSites(0, "gaps 1")

	s.kill(away)
	s.eventually(0, "status --site ridgeway", away.Name)
	s.eventually(0, "run end 1 --frames 1 --site ridgeway")
	s.eventually(0, "run delete 1 --force --site ridgeway")
	for began := time.Now(); time.Since(began) < 4*watch.ChoreEvery; {
		s.expect(exitRefused, "run delete 1 --now --site ridgeway", away.Name)
	}
	s.start(away)
	s.eventually(0, "run delete 1 --now", "for good")
}
