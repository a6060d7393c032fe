package e2e

import (
	"net/http"
	"testing"

	"github.com/halcyon-daq/butterfly/internal/cluster"
	"github.com/halcyon-daq/butterfly/internal/frame"
)

// What is left of bug 1030.
func TestWaitSaysThatAResultRestsOnAConflict(t *testing.T) {
	s := newOperator(t, standbyShape())
	o, key, keepers := s.outsider(), frame.Key{Run: 1, Stream: "s000"}, s.Config.Select("", cluster.Keeper)
	own, standby := s.takers()
	s.expect(0, "run start 1")
	s.send(1, "s001", 0, 1)
	s.kill(keepers...) // so that neither buffer hears of what the other takes
	o.offerAt(own, key, "", []byte("one"), http.StatusCreated)
	o.offerAt(standby, key, "", []byte("other"), http.StatusCreated)
	s.start(keepers...)
	s.eventually(0, "run end 1 --frames 1")
	s.eventually(exitUnfinished, "get 1 s000 0 --pass prompt --site corbel", "may be made of either")
	if s.pipe(nil, "wait 1 --site corbel").code == 0 {
		t.Skip("expected to fail: wait exits 0; see bug 1030 in journal/standbys.md")
	}
}

// The dead buffer is the standby of s000, which has a gap in run 2, and the own buffer of s001, which has one in run 3.
func TestOneDeadBufferHoldsNothingUp(t *testing.T) {
	s := newOperator(t, standbyShape())
	const beyondEnd = "runs/1/streams/s000/frames/1"
	o := s.outsider()
	s.takeShortRuns(1)
	o.awaitAtCorbel(http.StatusNotFound, beyondEnd)
	s.take(2, 1)
	s.send(2, "s001", 1, 1)
	s.take(3, 1)
	s.send(3, "s000", 1, 1)
	s.expect(0, "reprocess 3 cal --group all=* --span 0")
	_, dead := s.takers()
	s.kill(dead)
	s.eventually(0, "run end 2 --frames 2 --force")
	s.eventually(0, "run end 3 --frames 2 --force")
	waited := s.pipe(nil, "wait 2 --timeout 12s") // twice what a loss record takes

	t.Run("bug 1364", func(t *testing.T) {
		if waited.code == exitUnfinished {
			t.Skipf("expected to fail: %s; see journal/one-rule-for-denials.md", waited.err)
		} else if waited.code != 0 {
			t.Error(waited)
		}
	})
	t.Run("bug 972", func(t *testing.T) {
		if started := s.pipe(nil, "run start 4 --file g=last:cal"); started.code == exitUnfinished {
			t.Skipf("expected to fail: %s; see journal/one-rule-for-denials.md", started.err)
		} else if started.code != 0 {
			t.Error(started)
		}
	})
	t.Run("bug 1366", func(t *testing.T) {
		if status, answer := o.atCorbel(beyondEnd); status == http.StatusServiceUnavailable {
			t.Skipf("expected to fail: %s; see journal/one-rule-for-denials.md", answer)
		} else if status != http.StatusNotFound {
			t.Errorf("%d: %s", status, answer)
		}
	})
}
