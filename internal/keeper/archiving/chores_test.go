package archiving

import (
	"errors"
	"log/slog"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/halcyon-daq/butterfly/internal/model/bundle"
	"github.com/halcyon-daq/butterfly/internal/node"
)

// Bug 2329.
func TestAnUnansweredRequestIsNamedAndHoldsUpNoOtherRun(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		j := &job{cancel: func() {}}
		s := &Service{jobs: map[chore]*job{{copying, 1}: j}}
		answered := bundle.Await(j.waits.Watch(t.Context()), "HEAD 1/b.tar", 0)
		expect := func(stuck bool) {
			t.Helper()
			problem, _ := s.problems(site{})
			named := strings.Contains(problem, "copying run 1: the archive has left HEAD 1/b.tar")
			if s.busy(copying) == stuck || named != stuck {
				t.Errorf("the loop is busy: %t; the problem is %q", s.busy(copying), problem)
			}
		}
		expect(false)
		time.Sleep(time.Minute)
		expect(true)
		answered()
		expect(false)
	})
}

// Bug 2603.
func TestARecallIsNotStuckWhileAnEvictionMakesItsRoom(t *testing.T) {
	now, eviction := siteOf(0.8, 65, idle, evicted(recalled(5))), &job{}
	s := &Service{jobs: map[chore]*job{{evicting, 1}: eviction, {recalling, 2}: {setback: setback{err: errNoRoom}}}}
	for _, eviction.err = range []error{nil, errors.New("403")} {
		_, recalls := s.problems(now)
		if (recalls[2].Problem != "") != (eviction.err != nil) || recalls[2] == (delay{}) {
			t.Errorf("the eviction's error is %v, and the recall's delay %+v", eviction.err, recalls[2])
		}
	}
}

// Bug 5004.
func TestFailuresBetweenWaitsAreReportedUntilAFileMoves(t *testing.T) {
	c, j := chore{evicting, 1}, &job{}
	s := &Service{Node: &node.Node{Log: slog.New(slog.DiscardHandler)}, jobs: map[chore]*job{c: j}}
	for range stuckAfter {
		s.noteOutcome(c, errors.New("the drive is broken"))
		s.noteOutcome(c, bundle.ErrStaging)
	}
	if problem, _ := s.problems(site{}); !strings.Contains(problem, "the drive is broken") {
		t.Errorf("the problem is %q", problem)
	}
	v := &visit{notes: &j.notes, transfers: make(transfers, 1)}
	v.transfer(t.Context(), "GET", bundle.File{}, func() error { return nil })
	s.noteOutcome(c, bundle.ErrStaging)
	if problem, _ := s.problems(site{}); problem != "" {
		t.Errorf("the tape works again, and the problem is %q", problem)
	}
}

func TestAnOutageIsForgottenOnceTheJobOnlyAwaitsTheArchivesDisk(t *testing.T) {
	c := chore{proving, 1}
	s := &Service{Node: &node.Node{Log: slog.New(slog.DiscardHandler)}, jobs: map[chore]*job{c: {}}}
	for range stuckAfter {
		s.noteOutcome(c, errors.New("403"))
	}
	for _, stages := range []error{bundle.ErrStaging, nil} {
		s.noteOutcome(c, gravest(stages, errAwaitsTape))
		if problem, _ := s.problems(site{}); (problem != "") != (stages != nil) {
			t.Errorf("while another stream gives %v, the problem is %q", stages, problem)
		}
	}
}
