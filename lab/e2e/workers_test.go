package e2e

import (
	"errors"
	"fmt"
	"net/http"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/halcyon-daq/butterfly/client"
	"github.com/halcyon-daq/butterfly/internal/command/local"
	"github.com/halcyon-daq/butterfly/internal/config/cluster"
)

func TestAFrameThatKillsItsWorkersGetsItsResult(t *testing.T) {
	shape := leanShape()
	shape.Sites[0].Workers, shape.Sites[1].Workers = 5, 0
	shape.Programs[client.Prompt] = cluster.Program{Command: []string{"sh", "-c", `[ $BUTTERFLY_FRAME != 2 ] || kill -9 $PPID; cat`}}
	u := newUser(t, shape)
	u.expect(0, "run start 1")
	u.send(1, "s000", 0, 5)
	var results []client.Result
	until(t, func() error {
		for _, n := range u.Config.Select("", cluster.Worker) {
			_ = u.StartNode(n.Name) // as a batch system would; it fails for one that is running
		}
		time.Sleep(time.Second)
		if results = decode[client.Result](t, u.expect(0, "results 1 --json")); len(results) < 5 {
			return fmt.Errorf("the results are %+v", results)
		}
		return nil
	})
	for _, r := range results {
		if (r.Frame == 2) != (r.Status == client.Failed && strings.Contains(r.Error, "workers died")) {
			t.Errorf("%+v", r)
		}
	}
}

func TestTheWorkersOfALostKeeperAreCountedOnce(t *testing.T) {
	shape := leanShape()
	shape.Sites[1].Keepers, shape.Sites[1].Workers = 3, 3
	o := newUser(t, shape).outsider()
	// A worker that moves between live keepers may be counted twice for a second, and while the ledger
	// settles they all move. So they must first stay spread out for longer than any takes to look around.
	spread := time.Now()
	until(t, func() error {
		for _, keeper := range o.Info().Sites[local.Corbel] {
			if _, metrics := o.ask(http.MethodGet, keeper+"/metrics", nil); !strings.Contains(string(metrics), "\nbutterfly_dispatch_workers 1\n") {
				spread = time.Now()
			}
		}
		if time.Since(spread) < 6*time.Second {
			return errors.New("the keepers do not keep one worker each")
		}
		return nil
	})
	counted := func() error {
		for _, site := range o.Config.Sites {
			status, answer := o.ask(http.MethodGet, o.Info().Sites[site][0]+"/v1/status", nil)
			if status != http.StatusOK {
				return fmt.Errorf("%d: %s", status, answer)
			}
			if n := decode[client.Status](t, string(answer))[0].Workers[local.Corbel].Workers; n > 3 {
				t.Fatalf("%s counts %d workers of 3", site, n)
			} else if n < 3 {
				return fmt.Errorf("%s counts %d workers", site, n)
			}
		}
		return nil
	}
	for i, signal := range []syscall.Signal{syscall.SIGSTOP, syscall.SIGKILL} {
		until(t, counted)
		keeper := o.Config.Select(local.Corbel, cluster.Keeper)[1+i].Name
		must(0, o.Signal(keeper, signal))
		for began := time.Now(); time.Since(began) < 7*time.Second; time.Sleep(50 * time.Millisecond) {
			_ = counted() // for a moment they may be with no keeper
		}
		_ = o.Kill(keeper) // it may be dead already
	}
	until(t, counted)
}
