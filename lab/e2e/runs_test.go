package e2e

import (
	"cmp"
	"encoding/base64"
	"fmt"
	"log/slog"
	"maps"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/halcyon-daq/butterfly/client"
	"github.com/halcyon-daq/butterfly/internal/command/local"
	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/model/inventory"
	"github.com/halcyon-daq/butterfly/internal/node"
	"github.com/halcyon-daq/butterfly/internal/transport/protocol"
)

// newOperator is a shift that takes no data unless told to.
func newOperator(t *testing.T, shape local.Shape) *shift {
	u := newUser(t, shape)
	s := &shift{user: u, client: must(client.New(u.Info().Connection, local.Ridgeway))}
	t.Cleanup(s.client.Close)
	return s
}

// take opens a run, sends frames of both streams, and returns those of the first.
func (s *shift) take(run, frames int) []byte {
	s.t.Helper()
	s.expect(0, fmt.Sprint("run start ", run))
	s.send(run, "s001", 0, frames)
	return s.send(run, "s000", 0, frames)
}

func (s *shift) atBothSites(code int, line string, texts ...string) {
	s.t.Helper()
	for _, site := range s.Config.Sites {
		s.eventually(code, line+" --site "+site, texts...)
	}
}

// plainEnd is the detector's call, without the command's check.
func (s *shift) plainEnd(run, frames, want int) {
	s.t.Helper()
	o := s.outsider()
	url := fmt.Sprintf("%s/v1/runs/%d/end", o.keepers()[0], run)
	if status, answer := o.ask(http.MethodPost, url, fmt.Appendf(nil, `{"frames": %d}`, frames)); status != want {
		s.t.Fatalf("ending run %d with %d frames got %d, not %d: %s", run, frames, status, want, answer)
	}
}

func TestAWrongEndIsRefusedOrCorrected(t *testing.T) {
	s := newOperator(t, leanShape())
	s.take(1, 3)
	s.eventually(0, "gaps 1", "all 6 frames")
	s.expect(exitRefused, "run end 1 --frames 30", "has 3 frames, not 30")
	s.expect(exitRefused, "run end 1 --frames 2", "longest stream has 3")
	s.plainEnd(1, 2, http.StatusConflict)
	s.expect(exitNotFound, "run end 11 --frames 3 --site ridgeway", "has not heard of run 11")
	s.expect(exitNotFound, "run reopen 11", "has not heard of run 11")

	s.expect(0, "run end 1 --frames 30 --force")
	s.atBothSites(0, "run list", "1 settled 60 6 0 0 54")
	s.expect(exitRefused, "run end 1 --frames 4")
	for range 2 {
		s.expect(0, "run end 1 --frames 3")
	}
	s.atBothSites(0, "run list", "1 settled 6 6 0 0 0")
	s.plainEnd(1, 30, http.StatusConflict) // as a detector's repeat would be, if the slip was its own

	// The loss records are still on the disks, and must stay withdrawn.
	s.restart(cluster.Store, cluster.Keeper)
	s.eventually(0, "gaps 1", "all 6 frames are saved")
	s.eventually(0, "verify 1", "6 frames and 6 outputs")
}

func TestFramesSentToAnEndedRunAreKeptApart(t *testing.T) {
	s := newOperator(t, leanShape())
	first := s.take(1, 3)
	s.expect(0, "run end 1 --frames 3")
	s.expect(0, "wait 1")
	s.atBothSites(exitRefused, "run start 1", "has ended", "409")

	// The detector goes on regardless.
	if o := s.redirect(noise(frameSize), "send 1 s000"); o.code != exitRefused || !o.says("run 1 has ended") {
		t.Error(o)
	}
	late := s.send(1, "s000", 3, 2)
	s.send(1, "s001", 3, 2)
	s.atBothSites(exitUnfinished, "gaps 1", "s000 beyond_end yes 2 3-4", "s000 rejected yes 1 0", "s001 beyond_end yes 2 3-4")
	s.atBothSites(0, "status", "Frames are being sent to a run that has ended")
	s.atBothSites(0, "where 1 s000 4", "is saved", "beyond the run's end")
	s.atBothSites(0, "run list", "1 settled 6 6 0 0 0 - prompt 6/6")
	s.expect(exitRefused, "run delete 1", "4 frames beyond its end")
	until(t, func() error { // bug 3944
		now, err := s.client.Status(t.Context())
		return cmp.Or(err, check(now.Health.Unprocessed == 0, "frames beyond the end await a result"))
	})
	s.eventually(exitUnfinished, "verify 1", "runs/1/streams/s001/frames/3: 2 frames from here on lie beyond the run's end", "6 frames and 6 outputs")
	for _, site := range s.Config.Sites {
		if got := s.eventually(0, "get 1 s000 0-4 --local --site "+site); got != string(first)+string(late) {
			t.Errorf("%s does not serve the bytes that were taken", site)
		}
	}

	// It was the end that was the mistake.
	for range 2 {
		s.expect(0, "run reopen 1", "Run 1 is open")
	}
	s.atBothSites(0, "run list", "1 open 10 10 0 0 0 - prompt 10/10")
	s.expect(0, "run end 1 --frames 5")
	s.eventually(0, "verify 1", "10 frames and 10 outputs")
}

func TestAStrayFrameAndASilentDetector(t *testing.T) {
	s := newOperator(t, leanShape())
	s.take(7, 1)
	s.send(999, "s000", 0, 1)
	s.eventually(0, "run list", "999 never opened")
	s.expect(exitRefused, "run delete 7 --force", "is receiving frames")

	sent := 1
	until(t, func() error {
		s.send(7, "s000", sent, 1)
		sent++
		if o := s.pipe(nil, "status"); !o.says("WARNING: Some streams are silent", "In run 7, no frame has come from s001") {
			return fmt.Errorf("%s", o)
		}
		return nil
	})
	s.atBothSites(0, "status", "WARNING: The detector is silent", "Run 7 is open")
	s.expect(0, fmt.Sprint("run end 7 --frames ", sent))
	s.atBothSites(0, "status", "The readout has room")
	if runs := must(s.client.Status(t.Context())).Runs; runs[0].Run != 7 || !runs[0].Live {
		t.Errorf("the newest run is %+v", runs[0])
	}

	s.expect(exitRefused, "run delete 999", "is open")
	s.expect(0, "run delete 999 --force", "run undelete 999")
	s.eventually(0, "run list --site ridgeway", "999 deleted")
	if runs := must(s.client.At(local.Ridgeway).Status(t.Context())).Runs; len(runs) != 1 {
		t.Errorf("the status still has the runs %+v", runs)
	}
}

func TestADeletionCanBeUndoneWithinItsGrace(t *testing.T) {
	s := newOperator(t, leanShape())
	data := s.take(1, 20) // enough for a store to give the room back at once
	marker := data[5000:5032]
	s.expect(0, "run end 1 --frames 20")
	s.atBothSites(0, "wait 1")
	s.eventually(0, "gaps 1")
	results := s.expect(0, "results 1 --json")
	s.expect(exitRefused, "run delete 1 --now", "delete it first")
	s.expect(exitNotFound, "run delete 11")
	s.expect(exitNotFound, "run undelete 11")

	for range 2 {
		s.eventually(0, "run delete 1", "in about 24h0m0s", "butterfly run undelete 1")
	}
	s.atBothSites(exitNotFound, "get 1 s000 0", "was deleted")
	buffer := s.Config.Select("", cluster.Buffer)[0]
	s.awaitDeletionAt(buffer)
	s.restart(cluster.Store, cluster.Keeper)
	time.Sleep(3 * time.Second) // longer than a store takes to purge
	s.kill(buffer)
	for range 2 {
		s.expect(0, "run undelete 1 --site corbel")
	}
	s.start(buffer)
	if o := s.redirect(data[:frameSize], "send 1 s000"); o.code != 0 {
		t.Errorf("a buffer that missed the undoing: %s", o)
	}
	s.eventually(0, "verify 1", "40 frames and 40 outputs")
	if after := s.expect(0, "results 1 --json"); after != results {
		t.Errorf("the results were\n%s\nand are\n%s", results, after)
	}

	s.eventually(0, "run delete 1 --site ridgeway")
	s.expect(0, "run delete 1 --now --site ridgeway", "for good")
	s.atBothSites(0, "run list", "1 deleted for good")
	s.expect(exitNotFound, "run undelete 1", "grace for undoing that is over")
	until(t, func() error { return s.onDisk(marker) })
}

func TestARunKeepsItsStreamsWhateverTheClusterFileSays(t *testing.T) {
	shape := leanShape()
	shape.Buffers = 2
	s := newOperator(t, shape)
	s.take(1, 2)
	s.expect(0, "run end 1 --frames 2")
	s.take(2, 2)
	s.send(2, "s000", 2, 3)
	s.send(3, "s000", 0, 1) // nobody opens this one
	s.atBothSites(0, "run list", "3 never opened 1 1", "2 open 7 7")

	// One buffer dies and is taken out of the file, and the other's stream gets a new name.
	dead := s.Config.Node("readout-buffer-1")
	s.destroy(dead)
	s.edit(func(c *cluster.Config) {
		c.Nodes = slices.DeleteFunc(c.Nodes, func(n *cluster.Node) bool { return n == dead })
		c.Node("readout-buffer-0").Streams = []string{"renamed"}
	})
	s.restart(cluster.Buffer, cluster.Keeper)

	s.expect(0, "run end 2 --frames 5")
	s.expect(0, "run end 3 --frames 1")
	s.atBothSites(exitUnfinished, "gaps 2", "10 frames are known", "s001 lost: never_received no: lost 3 2-4")
	s.atBothSites(exitUnfinished, "gaps 3", "2 frames are known", "s001 lost: never_received no: lost 1 0")
	s.eventually(0, "verify 2", "7 frames and 7 outputs", "3 frames are recorded as lost")
	s.expect(0, "reprocess 1 again")
	s.expect(0, "wait 1 --pass again --timeout 1m", "4 results")
	if o := s.pipe(nil, "reprocess 1 other --streams renamed"); o.code == 0 || !o.says(`run 1 has no stream "renamed"`) {
		t.Error(o)
	}
}

func TestBothSitesChangeARunWhileApart(t *testing.T) {
	s := newOperator(t, leanShape())
	buffer := s.Config.Select("", cluster.Buffer)[0]
	s.take(1, 2)
	s.expect(0, "run end 1 --frames 2")
	s.atBothSites(0, "wait 1")
	s.eventually(0, "gaps 1")
	own := func(site string) []*cluster.Node {
		return slices.Concat(s.Config.Select(site, cluster.Store), s.Config.Select(site, cluster.Keeper))
	}

	s.kill(own(local.Corbel)...)
	s.eventually(0, "run delete 1 --site ridgeway")
	s.take(2, 3)
	s.expect(0, "run end 2 --frames 3 --site ridgeway")

	// Corbel's stores have heard none of that, and its keeper now hears only those and the ledger.
	s.kill(append(own(local.Ridgeway), buffer)...)
	s.start(own(local.Corbel)...)
	s.eventually(exitRefused, "run start 2 --site corbel", "has ended, with 3 frames")
	s.expect(0, "run end 2 --frames 3 --site corbel")
	s.expect(exitRefused, "run end 2 --frames 2 --site corbel", "as far as corbel has heard")
	s.expect(0, "run undelete 1 --site corbel") // no store knows of the deletion, but the ledger does

	s.start(append(own(local.Ridgeway), buffer)...)
	s.atBothSites(0, "run list", "2 settled 6 6 0 0 0 - prompt 6/6", "1 settled 4 4")
	s.eventually(0, "run delete 2")
	s.atBothSites(0, "run list", "2 deleted")
}

// Each command goes to the other site than the last, before the news of that could have come by itself.
func TestAChangeAtOneSiteBuildsOnTheLastAtTheOther(t *testing.T) {
	s := newOperator(t, leanShape())
	ctx, here, there := t.Context(), s.client.At(local.Ridgeway), s.client.At(local.Corbel)
	for run := range uint64(10) {
		must(0, here.StartRun(ctx, run, client.RunSpec{Period: "1s"}))
		if err := there.StartRun(ctx, run, client.RunSpec{Period: "2s"}); client.StatusOf(err) != http.StatusConflict {
			t.Fatalf("opening run %d otherwise got %v", run, err)
		}
		must(0, here.EndRun(ctx, run, 30))
		must(0, there.EndRunWith(ctx, run, client.RunEnd{Frames: 0, Force: true}))
		if err := here.EndRun(ctx, run, 0); err != nil {
			t.Fatalf("the correction of run %d did not stand: %v", run, err)
		}
		must(0, here.ReopenRun(ctx, run))
		must(0, there.EndRun(ctx, run, 1))
		if err := here.StartRun(ctx, run, client.RunSpec{Period: "1s"}); client.StatusOf(err) != http.StatusConflict {
			t.Fatalf("opening the ended run %d got %v", run, err)
		}
		here, there = there, here
	}
}

func TestSendStopsAtASlipAndSaysWhatLooksLikeOne(t *testing.T) {
	s := newOperator(t, leanShape())
	s.expect(0, "run start 1")
	s.expect(0, "send 1 s000", "Nothing was sent")

	// An interrupted send is repeated with another frame size. Its later frames would take names for good.
	data := noise(4 * frameSize)
	if o := s.pipe(data[:frameSize], "send 1 s000 --frame-size 100KB"); o.code != 0 || o.says("Note:") {
		t.Fatal(o)
	}
	if o := s.pipe(data, "send 1 s000 --frame-size 50KB"); o.code != exitRefused || o.says("durable") {
		t.Error(o)
	}
	if o := s.pipe(data, "send 1 s000 --frame-size 100KB"); o.code != 0 {
		t.Error(o)
	}

	// Frame numbers must not wrap around to 0.
	s.expect(0, "run start 2")
	if o := s.pipe(data, "send 2 s000 --frame-size 100KB --first 4294967293"); o.code == 0 || !o.says("Frames 4294967293-4294967294 of") {
		t.Error(o)
	}

	if o := s.redirect(noise(1), "send 11 s000"); o.code != 0 || !o.says("Note: nobody has opened run 11") {
		t.Error(o)
	}
	s.expect(0, "run end 1 --frames 4")
	if o := s.redirect(
		noise(1),
		"send 1 s001 --first 4",
	); o.code != 0 ||
		!o.says("Note: run 1 has ended with 4 frames", "not processed") {
		t.Error(o)
	}
	s.expect(0, "run start 3")
	s.eventually(0, "status", "Run 2 has not ended", "Run 11 has frames, but was never opened")
}

func TestAThousandRunsWithLargeParameters(t *testing.T) {
	const runs = 1100 // together they are more than the largest message
	s := newOperator(t, leanShape())
	s.client.Patience = hangLimit
	for run := range uint64(runs) {
		constants := base64.StdEncoding.EncodeToString(noise(48_750)) // 65,000 bytes, which deflate by a quarter at most
		spec := client.RunSpec{Period: "1s", Parameters: map[string]string{"calibration": constants}}
		must(0, s.client.StartRun(t.Context(), run, spec))
	}

	// An empty buffer recalls them, an empty store is told them, and an empty keeper hears them.
	buffer, store := s.Config.Node("readout-buffer-0"), s.Config.Node("corbel-store-0")
	s.destroy(buffer, store)
	s.start(buffer, store)
	s.restart(cluster.Keeper)
	s.send(runs-1, "s000", 0, 1)
	s.atBothSites(0, "results 1099", "s000 0 ok")
	for _, site := range s.Config.Sites {
		if listed := must(s.client.At(site).Runs(t.Context())); len(listed) != runs {
			t.Errorf("%s lists %d runs", site, len(listed))
		}
	}
	until(t, func() error {
		if recorded := len(s.runsRecordedAt(store)); recorded != runs {
			return fmt.Errorf("%s has the records of %d runs", store.Name, recorded)
		}
		return nil
	})
}

// runsRecordedAt is the run records in a buffer's or a store's inventory. It asks as a keeper would.
func (s *shift) runsRecordedAt(n *cluster.Node) map[uint64]inventory.RunRecord {
	keeper := must(node.New(node.System, s.Config, s.Config.Select("", cluster.Keeper)[0].Name, slog.Default()))
	defer keeper.Client.Close()
	runs := map[uint64]inventory.RunRecord{}
	for page := (inventory.Update{More: true}); page.More; {
		page = must(protocol.Watch.Call(s.t.Context(), keeper.Client, n, protocol.WatchRequest{Boot: page.Boot, Version: page.Version}))
		maps.Copy(runs, page.Runs)
	}
	return runs
}

// Bug 895. The run is settled between any two frames. Its long period makes the last one recent however slow the test is.
func TestARunWhoseLostFramesAreArrivingIsNotDeleted(t *testing.T) {
	u := newUser(t, leanShape())
	u.expect(0, "run start 1 --period 1h")
	u.send(1, "s000", 0, 2)
	u.eventually(0, "run end 1 --frames 2 --force")
	u.eventually(exitUnfinished, "gaps 1 --site ridgeway", "s001 lost: never_received no: lost 2 0-1")
	u.send(1, "s001", 0, 1)
	u.eventually(exitUnfinished, "gaps 1 --site ridgeway", "s001 lost: never_received no: lost 1 1")
	u.eventually(0, "wait 1 --site ridgeway", "3 results")
	u.expect(exitRefused, "run delete 1 --force --site ridgeway", "is receiving frames")
	u.send(1, "s001", 1, 1)
	u.eventually(0, "run delete 1 --site ridgeway")
}
