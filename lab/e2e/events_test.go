package e2e

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/halcyon-daq/butterfly/client"
	"github.com/halcyon-daq/butterfly/internal/command/local"
	"github.com/halcyon-daq/butterfly/internal/config/cluster"
)

// A follower is a service that follows the log of events for as long as its test runs.
type follower struct {
	t      *testing.T
	mu     sync.Mutex
	events []client.Event
}

func (u user) follow(site string) *follower {
	f, c := &follower{t: u.t}, must(client.New(u.Info().Connection, site))
	c.Patience = hangLimit
	var reading sync.WaitGroup
	reading.Go(func() {
		for e, err := range c.Events(u.t.Context(), client.EventQuery{Follow: true}) {
			if err != nil && !errors.Is(err, context.Canceled) {
				u.t.Errorf("the follower gave up: %v", err)
			}
			f.mu.Lock()
			f.events = append(f.events, e)
			f.mu.Unlock()
		}
	})
	u.t.Cleanup(func() { reading.Wait(); c.Close() })
	return f
}

func (f *follower) seen() []client.Event {
	f.mu.Lock()
	defer f.mu.Unlock()
	return slices.Clone(f.events)
}

func (f *follower) sees(text string) client.Event {
	f.t.Helper()
	var found client.Event
	until(f.t, func() error {
		events := f.seen()
		i := slices.IndexFunc(events, func(e client.Event) bool { return e.Text == text })
		if i < 0 {
			return fmt.Errorf("no event says %q: %v", text, events)
		}
		found = events[i]
		return nil
	})
	return found
}

// agreesWith checks that the follower has missed nothing of a keeper's log, and has seen nothing of a run twice.
func (f *follower) agreesWith(u user, site string) {
	f.t.Helper()
	seen, said := f.seen(), map[string]bool{}
	listed := decode[client.Event](f.t, u.eventually(0, "events --json --site "+site))
	for i, e := range seen {
		twice := e.Run != nil && said[e.Text]
		if twice || i >= len(listed) || e.Cursor != listed[i].Cursor || e.Text != listed[i].Text {
			f.t.Fatalf("at event %d, the follower has\n%+v\nand %s has\n%+v", i, seen, site, listed)
		}
		said[e.Text] = true
	}
}

func TestAFollowerOfEventsOutlastsADarkSiteAndAnOutageOfTheLedger(t *testing.T) {
	s := newOperator(t, leanShape())
	f := s.follow(local.Corbel)
	s.expect(0, "run start 1")
	s.send(1, "s000", 0, 3)
	s.send(1, "s001", 0, 1)
	s.expect(0, "run end 1 --frames 3")
	if e := f.sees("Run 1 has lost 2 frames"); e.Kind != client.FramesLost || *e.Run != 1 || e.Frames != 2 {
		t.Errorf("got %+v", e)
	}
	f.sees("Run 1 has settled, with 2 frames lost")
	f.sees("Run 1's pass prompt is complete, with 4 results")
	s.send(1, "s001", 1, 1) // bug 6820
	f.sees("Run 1 has settled, with 1 frame lost")
	f.sees("Run 1's pass prompt is complete, with 5 results")

	corbel := s.at(local.Corbel)
	s.kill(corbel...)
	f.sees("Corbel does not answer")
	for run := 2; run <= 4; run++ {
		s.eventually(0, fmt.Sprint("run start ", run))
		s.eventually(0, fmt.Sprint("run end ", run, " --frames 0"))
		f.sees(fmt.Sprint("Run ", run, " ended, with 0 frames a stream"))
	}
	s.eventually(0, "status", "Run 1 has lost 1 frame")

	// Only the keeper's disk knows of this outage, by the time that it is over.
	keeper := s.Config.Select(local.Ridgeway, cluster.Keeper)[0]
	member := s.Config.Select(local.Ridgeway, cluster.Ledger)
	s.kill(member...)
	s.awaitNote(keeper, "The ledger cannot be used")
	s.kill(keeper)
	restarted := time.Now()
	s.start(slices.Concat(member, corbel, []*cluster.Node{keeper})...)
	until(t, func() error {
		if events := f.seen(); !slices.ContainsFunc(events, func(e client.Event) bool {
			return e.Text == "The ledger cannot be used" && e.Site == local.Ridgeway && e.Time.Before(restarted)
		}) {
			return fmt.Errorf("the outage is not among %+v", events)
		}
		return nil
	})
	s.eventually(0, "run start 5")
	f.sees("Run 5 was opened")
	f.agreesWith(s.user, local.Corbel)
}

func (u user) awaitNote(keeper *cluster.Node, text string) {
	until(u.t, func() error {
		notes, err := os.ReadFile(filepath.Join(keeper.Dir, "events-pending"))
		if !bytes.Contains(notes, []byte(text)) {
			return errors.Join(err, fmt.Errorf("%s has noted only %s", keeper.Name, notes))
		}
		return nil
	})
}

func TestLateResultsAreRememberedThroughARestore(t *testing.T) {
	shape := leanShape()
	shape.Tune = func(c *cluster.Config) { c.Deadline = time.Second }
	shape.Programs[client.Prompt] = cluster.Program{Command: []string{"sleep", "1.1"}, Timeout: time.Minute}
	s := newOperator(t, shape)
	f := s.follow(local.Ridgeway)
	run := 0
	until(t, func() error { // a result is not called late if no store has said in time when its frame closed
		run++
		s.takeAndEnd(run, 1)
		f.sees(fmt.Sprintf("Run %d's pass prompt is complete, with 2 results", run))
		listed := decode[client.Result](t, s.eventually(0, fmt.Sprint("results --json ", run)))
		if slices.ContainsFunc(listed, func(r client.Result) bool { return r.Closed.IsZero() }) {
			return fmt.Errorf("the results are %+v", listed)
		}
		return nil
	})
	late := f.sees(fmt.Sprintf("Run %d has 2 late results", run))
	s.atBothSites(0, "run list", "RESULTS LATE", "prompt 2/2 2 ")
	s.awaitEnlisted()

	s.destroy(s.members()...)
	s.start(s.members()...)
	s.eventually(0, "ledger recover")
	f.sees("The ledger was restored from its backups")
	s.eventually(0, "run start 999")
	f.sees("Run 999 was opened")
	f.agreesWith(s.user, local.Corbel)
	s.eventually(0, "events --after "+late.Cursor, "ledger_restored")
	s.eventually(exitNotFound, "events --after 00000000-1", "may have been missed")
	s.eventually(exitUsage, "events --after yesterday", "not the cursor of an event")
}
