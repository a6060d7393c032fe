package e2e

import (
	"fmt"
	"net/http"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/halcyon-daq/butterfly/client"
	"github.com/halcyon-daq/butterfly/internal/command/local"
	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
)

// Bug 1364. The dead buffer takes the streams a0 and a1.
func TestPassesAndBundlesGoOnWithoutADeadBufferAndAreRedone(t *testing.T) {
	u := withTasks(t, func(c *cluster.Config) { c.Deadline = 12 * time.Second })
	u.expect(0, "run start 1")
	u.sendNamed(1, "a0 a1 b0 b1", 0)
	u.sendNamed(1, "b0 b1", 1)
	u.eventually(0, "gaps 1", "all 6 frames are saved")
	dead := u.Config.Select("", cluster.Buffer)[0].Name
	must(0, u.Kill(dead))
	u.eventually(0, "run end 1 --frames 2")
	u.expect(0, "reprocess 1 sides --program list --group a=a* --group b=b*")
	u.expect(0, "reprocess 1 sum --program list --input sides --group all=* --span 0")
	u.expect(0, "reprocess 1 raw --program list --group all=* --span 0")

	for _, pass := range []string{"prompt", "sides", "sum", "raw"} {
		u.expect(exitUnfinished, "wait 1 --timeout 1m --pass "+pass, "2 frames", "has gone on without them")
	}
	u.expect(0, "get 1 all 0 --pass sum", "a/1=unknown")
	u.expect(0, "get 1 all 0 --pass raw", "a0/1=unknown", "b0/1=(b0.1)")
	bundleOfA0 := func() (index string) {
		o := u.outsider()
		status, list := o.ask(http.MethodGet, o.keepers()[0]+"/v1/runs/1/bundles", nil)
		_, rest, _ := strings.Cut(string(list), `"runs/1/bundles/a0/`)
		name, _, _ := strings.Cut(rest, `"`)
		if status != http.StatusOK {
			t.Fatalf("the bundles get %d: %s", status, list)
		}
		_, data := o.ask(http.MethodGet, o.keepers()[0]+"/v1/runs/1/bundles/a0/"+name, nil)
		return string(data)
	}
	if !strings.Contains(bundleOfA0(), `"unknown"`) {
		t.Error("the bundle does not say that it lacks a frame")
	}
	u.expect(exitRefused, "run delete 1")

	must(0, u.StartNode(dead))
	u.sendNamed(1, "a0 a1", 1)
	for _, pass := range []string{"prompt", "sides", "sum", "raw"} {
		u.eventually(0, "wait 1 --timeout 1m --pass "+pass, "0 frames lost")
	}
	u.expect(0, "results 1 --pass sum", "replaced in pass sum-redo-")
	u.requireResults("1 --pass raw", "all/0:ok-2")
	u.expect(0, "get 1 all 0 --pass raw", "a0/1=(a0.1)", "is replaced in pass raw-redo-")
	u.eventually(0, "gaps 1", "all 8 frames are saved")
	if strings.Contains(bundleOfA0(), `"unknown"`) {
		t.Error("the bundle still lacks the frame")
	}
}

// Bug 802. No task waits for the run's end for the sake of a frame that was passed over.
func TestTasksOfAnOpenRunGoOnWithoutASkippedFrame(t *testing.T) {
	u := withTasks(t, func(c *cluster.Config) { c.Deadline = 12 * time.Second })
	u.expect(0, "run start 1 --program list --group all=*")
	u.expect(0, "reprocess 1 sum --program list --input prompt --span 3")
	u.sendNamed(1, "a0 a1 b0 b1", 0)
	u.sendNamed(1, "a0 a1 b0", 2)
	u.sendNamed(1, "a0 a1 b0 b1", 3)
	u.eventually(0, "get 1 all 0 --pass sum", "all/1=unknown", "b1/2=unknown")
	u.expect(0, "where 1 b1 2", "unknown")

	u.sendNamed(1, "b1", 2)
	u.eventually(0, "results 1 --pass sum", "replaced in pass sum-redo-1")
	u.expect(0, "get 1 all 0 --pass sum-redo-1", "b1/2=(b1.2)")
}

// Bug 705. Only Ridgeway and the buffer ever knew that the frames were saved.
func TestASiteThatMayHaveForgottenWhatWasSavedSaysSo(t *testing.T) {
	shape := leanShape()
	shape.Buffers = 2
	s := newOperator(t, shape)
	s.expect(0, "run start 1")
	s.kill(s.at(local.Corbel)...)
	s.send(1, "s000", 0, 3)
	s.eventually(0, "where 1 s000 2 --site ridgeway", "is saved")
	s.kill(s.dataNodes(local.Ridgeway)...)
	buffer, _ := s.takers()
	s.kill(buffer)
	s.each(local.Ridgeway, cluster.Store, func(name string) error { return os.RemoveAll(s.Config.Node(name).Dir) })
	s.start(slices.Concat(s.at(local.Corbel), s.dataNodes(local.Ridgeway))...)

	const doubt = "which knows what was saved"
	s.eventually(exitUnfinished, "gaps 1 --site ridgeway", doubt)
	s.eventually(0, "run start 2")
	s.eventually(0, "gaps 2 --site ridgeway")
	s.start(buffer)
	s.eventually(0, "gaps 1 --site ridgeway", "all 3 frames are saved")
}

// Bug 1480.
func TestAFrameIsNotCalledNeverReceivedAfterItsAcknowledgement(t *testing.T) {
	const frames = 40
	s := newOperator(t, leanShape())
	s.take(1, 1)
	s.expect(0, fmt.Sprintf("run end 1 --frames %d --force", frames))
	s.atBothSites(exitUnfinished, "gaps 1", "s000 lost: never_received")
	o := s.outsider()
	for n := uint32(1); n < frames; n++ {
		o.offer(frame.Key{Run: 1, Stream: "s000", N: n}, "", []byte("late"), http.StatusCreated)
		for _, gap := range must(s.client.Catalog(t.Context(), 1)).Streams[0].Unsaved {
			if gap.State == client.Lost && gap.From <= n {
				t.Errorf("frame %d has been acknowledged, and the catalog has %+v", n, gap)
			}
		}
	}
}

// Bug 6302. The second frame belongs to a task that has been redone for the first.
func TestATaskIsRedoneForEachFrameThatComesLate(t *testing.T) {
	u := withTasks(t, func(c *cluster.Config) { c.Deadline = 12 * time.Second })
	u.expect(0, "run start 1")
	u.sendNamed(1, "a0 a1 b0 b1", 0)
	u.sendNamed(1, "b0 b1", 1)
	u.eventually(0, "gaps 1", "all 6 frames are saved")
	must(0, u.Kill(u.Config.Select("", cluster.Buffer)[0].Name))
	u.eventually(0, "run end 1 --frames 2")
	u.expect(0, "reprocess 1 raw --program list --group all=* --span 0")
	u.eventually(0, "get 1 all 0 --pass raw", "a0/1=unknown", "a1/1=unknown")

	u.sendNamed(1, "a0", 1)
	u.eventually(0, "get 1 all 0 --pass raw", "a0/1=(a0.1)", "a1/1=unknown")
	time.Sleep(3 * time.Second) // every keeper has then searched for tasks to redo, and found none
	u.sendNamed(1, "a1", 1)
	u.eventually(0, "get 1 all 0 --pass raw", "a0/1=(a0.1)", "a1/1=(a1.1)")
}
