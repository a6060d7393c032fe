package e2e

import (
	"net/http"
	"os"
	"path"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/halcyon-daq/butterfly/client"
	"github.com/halcyon-daq/butterfly/internal/config/cluster"
)

// Bug 953.
func TestAnAddedStreamOwesEveryFrameUntilItHasAnExtent(t *testing.T) {
	s := newOperator(t, leanShape())
	s.take(1, 3)
	buffer := s.Config.Select("", cluster.Buffer)[0]
	s.edit(func(c *cluster.Config) { c.Node(buffer.Name).Streams = append(c.Node(buffer.Name).Streams, "added") })
	s.restart(cluster.Store, cluster.Worker, cluster.Keeper, cluster.Buffer)
	url := "https://" + buffer.Addr + "/v1/runs/1/streams/added/frames/1"
	if status, answer := s.outsider().ask("PUT", url, []byte("its first frame")); status != 201 {
		t.Fatalf("the added stream's frame got %d: %s", status, answer)
	}
	s.eventually(0, "run end 1 --frames 3 --force")
	// It owes every frame until it has an extent.
	s.atBothSites(exitUnfinished, "gaps 1", "9 frames are known", "added lost: never_received no: lost 2 0,2")
	s.expect(0, "run extent 1 added --from 1")
	s.atBothSites(exitUnfinished, "gaps 1", "8 frames are known", "added lost: never_received no: lost 1 2")
	s.atBothSites(0, "run list", "1 settled 8 7 0 0 1 - prompt 7/7")
}

// Bug 953.
func TestARunHasOnlyTheStreamsThatItNames(t *testing.T) {
	s := newOperator(t, leanShape())
	for _, streams := range [][]string{{}, {""}, {"s000", "typo*"}, {"["}} {
		err := s.client.StartRun(t.Context(), 1, client.RunSpec{Period: "1s", Streams: streams})
		if client.StatusOf(err) != http.StatusBadRequest {
			t.Errorf("the streams %q get %v", streams, err)
		}
	}

	s.send(1, "s000", 0, 3) // which begins the run with every stream
	s.atBothSites(0, "run list", "1 never opened 3 3")
	for _, streams := range []string{"*0", "*0", "s000"} {
		s.expect(0, "run start 1 --group a=s000 --group b=s001 --streams "+streams)
	}
	s.expect(exitRefused, "run start 1 --group a=s000 --group b=s001", "with the streams *0")
	s.expect(0, "run end 1 --frames 3")
	s.atBothSites(0, "wait 1", "3 results")
	s.eventually(0, "gaps 1", "all 3 frames are saved")
	if streams := must(s.client.Catalog(t.Context(), 1)).Streams; len(streams) != 1 {
		t.Errorf("the catalog has %+v", streams)
	}

	// A stream that was left out sends a frame all the same.
	s.expect(0, "run start 2 --streams s000")
	s.send(2, "s000", 0, 3)
	stray := s.send(2, "s001", 1, 1)
	s.expect(0, "run extent 2 s001 --from 1 --to 2")
	s.expect(0, "run end 2 --frames 3")
	s.atBothSites(0, "run list", "2 settled 4 4 0 0 0 - prompt 4/4")
	s.eventually(0, "gaps 2", "all 4 frames are saved")
	s.awaitAtBothSites(2, "s001", 1, stray)
	s.expect(0, "reprocess 2 slices --group all=*")
	s.expect(0, "reprocess 2 sum --input prompt --group all=* --span 0")
	s.expect(0, "wait 2 --pass slices --timeout 1m", "3 results")
	s.expect(0, "wait 2 --pass sum --timeout 1m")
	s.eventually(0, "verify 2", "4 frames and 8 outputs")
	joined := must(s.client.Catalog(t.Context(), 2)).Streams[1]
	absent := []client.Gap{{From: 0, To: 1, State: client.NotInRun}}
	if joined.Known != 2 || joined.SavedPrefix != 0 || joined.SettledPrefix != 2 ||
		!slices.Equal(joined.Unsaved, absent) {
		t.Errorf("the catalog has %+v", joined)
	}

	// Its bundles bring it back with the same streams.
	restore := "run restore 3"
	for _, b := range must(s.client.Bundles(t.Context(), 2)) {
		_, data := s.outsider().ask(http.MethodGet, s.outsider().keepers()[0]+"/v1/"+b.Path, nil)
		file := filepath.Join(s.dir, path.Base(b.Path))
		must(0, os.WriteFile(file, data, 0o600))
		restore += " " + file
	}
	s.expect(0, restore)
	s.atBothSites(0, "run list", "3 settled 4 4 0 0 0 - prompt 4/4")

	// Bug 1383. While the run is open, a task waits for the next frame of a stream that has joined.
	s.expect(0, "run start 4 --streams s000 --span 2")
	s.awaitAtBothSites(4, "s001", 0, s.send(4, "s001", 0, 1))
	s.send(4, "s000", 0, 2)
	s.eventually(0, "results 4", "s000 0 ok")
	s.send(4, "s001", 1, 1)
	s.expect(0, "run end 4 --frames 2")
	s.expect(0, "wait 4 --timeout 1m", "2 results")
}

// Bug 1384.
func TestARunIsNotWholeWhileTheBufferOfAStreamThatItLeftOutIsSilent(t *testing.T) {
	s := newOperator(t, leanShape())
	s.expect(0, "run start 1 --streams s000")
	s.send(1, "s000", 0, 1)
	s.atBothSites(0, "run list", "prompt 1/1")
	s.eventually(0, "gaps 1", "all 1 frames")
	buffer := s.Config.Select("", cluster.Buffer)[0].Name
	must(0, s.Kill(buffer))
	s.expect(0, "run end 1 --frames 1")
	s.expect(exitUnfinished, "gaps 1", buffer)
	s.timesOut("wait 1 --timeout 3s", buffer)
	must(0, s.StartNode(buffer))
	s.expect(0, "wait 1")
	s.eventually(0, "gaps 1")
}

func TestABufferThatMayWidenAnExtentHoldsUpOnlyTheRunsSettling(t *testing.T) {
	u := withTasks(t, func(c *cluster.Config) { c.Deadline = 12 * time.Second })
	u.expect(0, "run start 1")
	u.sendNamed(1, "a0 a1 b0 b1", 0)
	u.expect(0, "run extent 1 a0 --to 1")
	u.eventually(0, "gaps 1", "all 4 frames are saved")
	dead := u.Config.Select("", cluster.Buffer)[0].Name
	must(0, u.Kill(dead))
	u.eventually(0, "run end 1 --frames 1")
	u.expect(0, "reprocess 1 sum --program list --input prompt --group all=* --span 0")
	for _, pass := range []string{"prompt", "sum"} {
		u.expect(exitUnfinished, "wait 1 --pass "+pass, dead, "--give-up")
	}
	u.requireResults("1 --pass sum", "all/0:ok-0")
	o := u.outsider()
	if status, list := o.ask(http.MethodGet, o.keepers()[0]+"/v1/runs/1/bundles", nil); status != http.StatusOK {
		t.Errorf("the bundles get %d: %s", status, list)
	}
	u.expect(exitRefused, "run delete 1")
	must(0, u.StartNode(dead))
	u.eventually(0, "wait 1 --timeout 1m --pass sum")
	u.eventually(0, "run list", "1 settled")
}

func TestADeadStandbyThatIsFencedCannotWidenAnExtent(t *testing.T) {
	s, standby := withThirdBuffer(t)
	s.kill(standby)
	s.eventually(0, "run start 2")
	s.expect(0, "run extent 2 s000 --from 5 --to 6")
	s.send(2, "s000", 5, 1)
	s.send(2, "s001", 0, 1)
	s.eventually(0, "run end 2 --frames 1")
	s.atBothSites(0, "wait 2 --timeout 30s", "2 results")
}

func TestARunIsNotPurgedWhileABufferMayWidenAnExtent(t *testing.T) {
	s := newOperator(t, leanShape())
	s.expect(0, "run start 1")
	s.expect(0, "run extent 1 s000 --to 1")
	s.send(1, "s000", 0, 1)
	s.send(1, "s001", 0, 1)
	s.eventually(0, "gaps 1", "all 2 frames are saved")
	buffer := s.Config.Select("", cluster.Buffer)[0].Name
	must(0, s.Kill(buffer))
	s.expect(0, "run end 1 --frames 1")
	s.eventually(0, "run delete 1 --force")
	s.expect(exitRefused, "run delete 1 --now", buffer, "has not answered since the run's end")
	must(0, s.StartNode(buffer))
	s.eventually(0, "run delete 1 --now")
}
