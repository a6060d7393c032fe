package e2e

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/halcyon-daq/butterfly/client"
	"github.com/halcyon-daq/butterfly/internal/command/local"
	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
)

func TestAKeeperLearnsThatItsClusterFileIsOutOfDate(t *testing.T) {
	shape := leanShape()
	shape.Sites[1].Stores++
	var added *cluster.Node
	shape.Tune = func(c *cluster.Config) {
		added = c.Node("corbel-store-1")
		c.Nodes = slices.DeleteFunc(c.Nodes, func(n *cluster.Node) bool { return n == added })
	}
	s := newOperator(t, shape)
	s.take(1, 1)
	s.atBothSites(0, "gaps 1", "all 2 frames")
	s.edit(func(c *cluster.Config) { c.Nodes = append(c.Nodes, added) })
	s.start(added)
	s.restart(cluster.Buffer)
	s.atBothSites(0, "status", "The cluster files differ", "readout-buffer-0 has changes that were never applied")

	// The store was never in the map, so it has nothing.
	s.kill(added)
	s.edit(func(c *cluster.Config) { c.Nodes = c.Nodes[:len(c.Nodes)-1] })
	s.restart(cluster.Keeper)
	s.eventually(0, "run end 1 --frames 2 --force")
	s.atBothSites(0, "where 1 s000 1", "never_received")
}

// Bug 826. The keepers read their file last, as after a removal, but the store that it lacks is running.
func TestAKeeperThatRestartsWithAnOldClusterFileKnowsIt(t *testing.T) {
	shape := leanShape()
	shape.Sites[1].Stores++
	s := newOperator(t, shape)
	s.take(1, 1)
	s.atBothSites(0, "gaps 1", "all 2 frames")
	missed := s.Config.Node("corbel-store-1")
	s.edit(func(c *cluster.Config) {
		c.Nodes = slices.DeleteFunc(c.Nodes, func(n *cluster.Node) bool { return n == missed })
	})
	s.restart(cluster.Keeper)
	s.atBothSites(0, "status", "The cluster files differ", "corbel-store-1 cannot be removed")
}

func TestARefusalBeyondTheEndIsShownAsALoss(t *testing.T) {
	shape := leanShape()
	shape.Capacity = []cluster.Size{frameSize + frameSize/2}
	s := newOperator(t, shape)
	s.expect(0, "run start 1")
	s.expect(0, "run end 1 --frames 0 --force")
	stores, stream := s.Config.Select("", cluster.Store), frame.Series{Run: 1, Stream: "s000"}
	s.kill(stores...)
	s.outsider().offer(stream.At(0), "", noise(frameSize), http.StatusCreated)
	s.outsider().offer(stream.At(1), "?wait=0s", noise(frameSize), http.StatusServiceUnavailable)
	s.start(stores...)
	s.atBothSites(exitUnfinished, "gaps 1", "s000 beyond_end yes 1 0", "s000 lost: throttled no: lost beyond the end 1 1")
	s.atBothSites(0, "where 1 s000 1", "is lost", "throttled")
	s.atBothSites(0, "status", "Run 1 has lost 1 frame beyond its end")
}

func TestARestartedKeeperRaisesTheSameAlarms(t *testing.T) {
	shape := leanShape()
	shape.Tune = func(c *cluster.Config) { c.Deadline = passDeadline }
	s := newOperator(t, shape)
	s.kill(s.Config.Select("", cluster.Worker)...)
	s.take(1, 1)
	const status, late, lost = "status --site " + local.Corbel, "ALARM: Results are late", "ALARM: Frames have just been lost"
	s.eventually(0, status, late)
	ended := time.Now()
	s.expect(0, "run end 1 --frames 2 --force")
	s.atBothSites(0, "run list", "1 settled")
	keeper := s.Config.Select(local.Corbel, cluster.Keeper)
	s.kill(keeper...)
	restarted := time.Now()
	s.start(keeper...)
	if said := s.eventually(0, status); !strings.Contains(said, lost) && time.Since(ended) < time.Minute {
		t.Errorf("the loss is forgotten: %s", said)
	}

	// Counted from the keeper's start, the age too would pass the deadline in the end.
	corbel := must(client.New(s.Info().Connection, local.Corbel))
	defer corbel.Close()
	until(t, func() error {
		now, err := corbel.Status(t.Context())
		if age := now.Health.OldestUnprocessedSeconds; err == nil && age < (time.Since(restarted)+passDeadline/2).Seconds() {
			return fmt.Errorf("the oldest frame is said to have waited %.0f s", age)
		}
		return err
	})
	s.eventually(0, status, late)
}
