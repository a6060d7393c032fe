package e2e

import (
	"fmt"
	"net/http"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/halcyon-daq/butterfly/internal/config/cluster"
)

func (u user) sendWholeRun(run, frames int) {
	u.t.Helper()
	u.expect(0, fmt.Sprint("run start ", run))
	for _, stream := range u.Config.Streams() {
		u.send(run, stream, 0, frames)
	}
}

func TestFramesReachASiteWhoseUsualStoresAreDead(t *testing.T) {
	shape := leanShape()
	shape.Streams, shape.Sites[1].Stores = shape.Streams[:1], 8
	u := newUser(t, shape)
	for _, store := range u.Config.Select("corbel", cluster.Store)[:6] {
		if err := u.Kill(store.Name); err != nil {
			t.Fatal(err)
		}
	}
	u.sendWholeRun(4, 3)
	u.expect(0, "run end 4 --frames 3")
	u.eventually(0, "verify 4")
	u.eventually(0, "status", "1 of 1 buffers 0 B") // the buffer has heard of Corbel's copies, and has let its own go
}

func TestABufferDeliversTheFramesOfAStreamThatHasMovedAway(t *testing.T) {
	shape := leanShape()
	shape.Buffers = 2
	s := &shift{user: newUser(t, shape)}
	buffers := s.Config.Select("", cluster.Buffer)
	s.each("corbel", cluster.Store, s.Kill)
	s.sendWholeRun(1, 3)
	s.eventually(0, "where 1 s000 2", "saved")

	s.edit(func(*cluster.Config) { buffers[0].Streams, buffers[1].Streams = nil, []string{"s000", "s001"} })
	s.restart(cluster.Buffer)
	s.start(s.Config.Select("corbel", cluster.Store)...)
	s.restart(cluster.Keeper)
	s.expect(0, "run end 1 --frames 3")
	s.eventually(0, "verify 1")
	s.eventually(0, "status", "2 of 2 buffers 0 B")
}

// The buffer is the second location of frames that are saved, and so not buffered.
func TestABufferIsDrainedOnlyOnceBothSitesHaveItsPins(t *testing.T) {
	shape := leanShape()
	shape.Buffers = 2
	s := newOperator(t, shape)
	buffers, corbel := s.Config.Select("", cluster.Buffer), s.Config.Select("corbel", cluster.Store)
	const status = "status --site ridgeway"
	s.kill(corbel...)
	s.take(1, 3)
	s.eventually(0, status, "6 of 6 recent frames saved")
	s.eventually(0, "run end 1 --frames 3") // so that only its pins keep the buffer from being drained

	s.edit(func(*cluster.Config) { buffers[0].Streams, buffers[1].Streams = nil, []string{"s000", "s001"} })
	keepers := s.Config.Select("ridgeway", cluster.Keeper)
	s.kill(append(keepers, buffers...)...)
	s.start(append(keepers, buffers...)...)
	s.eventually(0, status, buffers[0].Name+" is draining")
	s.kill(buffers[0])
	s.eventually(0, status, "WARNING: Saved frames are in one location only", "3 saved frames")
	s.start(append(corbel, buffers[0])...)
	s.eventually(0, status, buffers[0].Name+" is drained, and may be removed", "Data is safe", "Both sites are up to date")
}

func TestTheVerdictsCoverARunThatIsNoLongerRecent(t *testing.T) {
	s := newOperator(t, leanShape())
	ridgeway, corbel := s.Config.Select("ridgeway", cluster.Store), s.Config.Select("corbel", cluster.Store)
	const status = "status --site ridgeway"
	s.take(1, 2)
	s.expect(0, "run end 1 --frames 2")
	s.eventually(0, "verify 1", "4 frames and 4 outputs")
	for _, run := range []string{"2", "3", "4"} {
		s.expect(0, "run start "+run)
		s.expect(0, "run end "+run+" --frames 0")
	}
	s.eventually(0, status, "1 of 1 buffers 0 B", "Both sites are up to date")

	s.destroy(append(corbel, ridgeway...)...)
	s.start(ridgeway...)
	s.eventually(0, status, "No machine that answers has 4 saved frames")
	s.start(corbel...)
	s.eventually(0, status, "ALARM: Frames have just been lost", "Run 1 has lost 4 frames")
}

func TestAnEmptiedSiteGivesNoCatalogUntilItHearsAnotherLocation(t *testing.T) {
	s := &shift{user: newUser(t, leanShape())}
	o, corbel := s.outsider(), s.Info().Sites["corbel"][0]
	s.sendWholeRun(1, 3)
	s.expect(0, "run end 1 --frames 3")
	s.eventually(0, "gaps 1 --site corbel")
	catalogOrNone := func() error {
		status, answer := o.ask("GET", corbel+"/v1/runs/1/catalog", nil)
		if status == 0 || status == http.StatusServiceUnavailable {
			return fmt.Errorf("no catalog: %s", answer)
		}
		if strings.Count(string(answer), `"saved_prefix":3`) != 2 {
			t.Fatalf("saved frames were withdrawn: %d %s", status, answer)
		}
		return nil
	}

	s.kill(s.Config.Nodes...)
	s.each("corbel", cluster.Store, func(name string) error { return os.RemoveAll(s.Config.Node(name).Dir) })
	s.each("corbel", cluster.Store, s.StartNode)
	s.each("corbel", cluster.Keeper, s.StartNode)
	for began := time.Now(); time.Since(began) < 12*time.Second; time.Sleep(time.Second) {
		_ = catalogOrNone() // it fails the test if the site answers wrongly
		if status, answer := o.ask("GET", corbel+"/v1/runs/1/streams/s000/frames/0", nil); status == http.StatusNotFound {
			t.Fatalf("it denies a saved frame: %s", answer)
		}
	}
	s.each("", cluster.Buffer, s.StartNode)
	until(t, catalogOrNone)

	// Once the stores have caught up, a keeper can restart with no other location there.
	s.eventually(0, "status --site corbel --json", `"caught_up":true`)
	s.each("", cluster.Buffer, s.Kill)
	s.each("corbel", cluster.Keeper, s.Kill)
	s.each("corbel", cluster.Keeper, s.StartNode)
	until(t, catalogOrNone)
}

func TestASiteIsNotUpToDateWithoutARunInItsGrace(t *testing.T) {
	s := newOperator(t, leanShape())
	store := s.Config.Select("corbel", cluster.Store)[0]
	const status = "status --site ridgeway"
	s.take(1, 2)
	s.expect(0, "run end 1 --frames 2")
	s.eventually(0, "verify 1", "4 frames and 4 outputs")
	s.eventually(0, status, "1 of 1 buffers 0 B", "Both sites are up to date")
	s.eventually(0, "run delete 1", "deleted")

	// Repair stands still without Corbel's keepers.
	keepers := s.Config.Select("corbel", cluster.Keeper)
	s.kill(keepers...)
	s.destroy(store)
	s.start(store)
	s.eventually(0, status, "corbel 1 of 1 stores", "WARNING: Corbel is behind", "other items")
	s.start(keepers...)
	s.eventually(0, status, "Both sites are up to date")
}
