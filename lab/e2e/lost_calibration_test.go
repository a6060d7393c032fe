package e2e

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/halcyon-daq/butterfly/client"
	"github.com/halcyon-daq/butterfly/internal/config/cluster"
)

// Bug 2309.
func TestFramesGoOnWhenTheirCalibrationIsDestroyed(t *testing.T) {
	shape := calibratedShape(cluster.Pass{Span: new(uint32(2))}, 5*time.Minute)
	shape.Sites[1].Stores = 2
	s := newOperator(t, shape)
	stores := func(site string) []*cluster.Node { return s.Config.Select(site, cluster.Store) }
	process := func(frame int, calibration string) {
		t.Helper()
		for _, stream := range []string{"s000", "s001"} {
			s.send(1, stream, frame, 1)
			s.eventually(0, fmt.Sprint("get 1 ", stream, " ", frame, " --pass prompt"), calibration)
		}
	}
	s.expect(0, "run start 1")
	for frame, calibration := range []string{"none", "none", "1/0:4"} {
		process(frame, calibration)
	}
	s.kill(stores("corbel")...)
	process(3, "1/0:4")
	process(4, "1/2:4")
	s.apply(func(c *cluster.Config) { c.Deadline, c.CalibrationWait = 20*time.Second, nil })
	s.kill(stores("ridgeway")...)
	s.start(stores("corbel")...)
	process(5, "1/0:4")
	for frame, first := range map[uint32]string{4: "2", 5: "0"} {
		name := client.Name{Run: 1, Pass: client.Prompt, Stream: "s000", Frame: frame}
		if file := must(s.client.Outcome(t.Context(), name)).Files["gains"]; !strings.HasSuffix(file.Path, "/"+first) {
			t.Errorf("the result of frame %d names %s", frame, file.Path)
		}
	}
}

// Bug 3462.
func TestFramesGoOnWhenTheirRunsFirstCalibrationIsDestroyed(t *testing.T) {
	shape := calibratedShape(cluster.Pass{Span: new(uint32(0))}, 5*time.Minute)
	shape.Sites[1].Stores = 2
	s := newOperator(t, shape)
	stores := func(site string) []*cluster.Node { return s.Config.Select(site, cluster.Store) }
	process := func(run, frame int, calibration string) {
		t.Helper()
		for _, stream := range []string{"s000", "s001"} {
			s.send(run, stream, frame, 1)
			s.eventually(0, fmt.Sprint("get ", run, " ", stream, " ", frame, " --pass prompt"), calibration)
		}
	}
	s.takeAndEnd(1, 1)
	s.atBothSites(0, "wait 1 --pass cal")
	s.eventually(0, "run start 2")
	process(2, 0, "1/0:")
	s.kill(stores("corbel")...)
	s.eventually(0, "run end 2 --frames 1")
	s.eventually(0, "run start 3")
	process(3, 0, "2/0:")
	s.apply(func(c *cluster.Config) { c.Deadline, c.CalibrationWait = 20*time.Second, nil })
	s.kill(stores("ridgeway")...)
	s.start(stores("corbel")...)
	process(3, 1, "1/0:")
	for frame, run := range []string{"runs/2/", "runs/1/"} {
		name := client.Name{Run: 3, Pass: client.Prompt, Stream: "s000", Frame: uint32(frame)}
		if file := must(s.client.Outcome(t.Context(), name)).Files["gains"]; !strings.HasPrefix(file.Path, run) {
			t.Errorf("the result of frame %d names %s", frame, file.Path)
		}
	}
	s.eventually(0, "pass show 3 prompt", "it went on with runs/1/")
	s.eventually(0, "reprocess 3 again --redoes prompt --frames 1")
	s.eventually(0, "get 3 s000 1 --pass again", "1/0:")
}

// Bug 3701. To Ridgeway, run 2 looks just as it would if it had been opened at Corbel.
func TestARunThatTheSilentSiteMayHaveOpenedIsNotSkippedInSilence(t *testing.T) {
	s := newOperator(t, calibratedShape(cluster.Pass{Span: new(uint32(0))}, 5*time.Second))
	s.takeAndEnd(1, 1)
	s.atBothSites(0, "wait 1 --pass cal")
	s.kill(s.Config.Select("corbel", cluster.Store)...)
	s.kill(s.Config.Select("corbel", cluster.Keeper)...)
	for n := range 4 {
		s.send(2, "s000", n, 1)
		time.Sleep(time.Second) // the run's period
	}
	s.take(3, 1)
	s.eventually(0, "get 3 s000 0 --pass prompt", "1/0:")
	s.expect(0, "pass show 3 prompt", "of run 2 was not ready")
}
