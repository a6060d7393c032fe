package e2e

import (
	"net/http"
	"testing"

	"github.com/halcyon-daq/butterfly/internal/command/local"
	"github.com/halcyon-daq/butterfly/internal/config/cluster"
)

// Bug 866.
func TestABufferThatRanThroughoutDeniesAFrameBesideADarkSite(t *testing.T) {
	shape := standbyShape()
	shape.Sites[1].Stores = 2 // an output needs two machines
	s := newOperator(t, shape)
	o := s.outsider()
	s.takeShortRuns(1, 2) // the buffers have heard from both sites before the second begins
	s.kill(s.at(local.Ridgeway)...)

	s.eventually(0, "run start 3 --group all=* --site corbel")
	s.send(3, "s000", 0, 2)
	s.send(3, "s001", 0, 1)
	s.eventually(0, "run end 3 --frames 2 --site corbel")
	s.eventually(0, "where 3 s001 1 --site corbel", "is lost", "never_received")
	s.eventually(0, "wait 3 --site corbel")
	o.awaitAtCorbel(http.StatusNotFound, "runs/3/streams/s001/frames/1")
	s.eventually(0, "run delete 2 --force --site corbel")
	o.awaitAtCorbel(http.StatusGone, "runs/2/streams/s000/frames/0")
}

// Bugs 820 and 840. The frames are only at Ridgeway, which is silent, and their buffer no longer knows of them.
func TestABufferThatMayHaveForgottenDeniesNothingBesideADarkSite(t *testing.T) {
	shape := leanShape()
	shape.Sites[0].Stores = 2
	shape.Tune = func(c *cluster.Config) { c.PinShare = 1e-9 }
	s := newOperator(t, shape)
	o := s.outsider()
	s.takeShortRuns(2)
	s.eventually(0, "run delete 2 --force")
	o.awaitAtCorbel(http.StatusGone, "runs/2/streams/s000/frames/1")
	s.take(1, 1)
	s.atBothSites(0, "where 1 s000 0", "is saved")

	s.kill(s.dataNodes(local.Corbel)...)
	s.send(1, "s000", 1, 1)
	late := o.Info().Streams["s000"] + "/v1/runs/2/streams/s000/frames/1?until=copied"
	until(t, func() error {
		status, answer := o.ask(http.MethodPut, late, []byte("late"))
		return check(status == http.StatusOK || status == http.StatusCreated, string(answer))
	})
	s.awaitRelease(1)
	s.kill(s.dataNodes(local.Ridgeway)...)
	s.replaceBuffer(0)
	s.start(s.dataNodes(local.Corbel)...)

	o.awaitAtCorbel(http.StatusOK, "runs/1/catalog")
	for _, path := range []string{"1/streams/s000/frames", "1/streams/s000/frames/1", "2/streams/s000/frames/1"} {
		if status, answer := o.atCorbel("runs/" + path); status != http.StatusServiceUnavailable {
			t.Errorf("%s is answered %d: %s", path, status, answer)
		}
	}
	if status, members := o.propfind(local.Corbel, "runs/1/streams/s000/frames"); status == http.StatusMultiStatus {
		t.Errorf("WebDAV lists %d of 2 frames", members)
	}
}
