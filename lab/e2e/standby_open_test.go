package e2e

import (
	"fmt"
	"net/http"
	"testing"

	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
)

// Bug 1030.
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
	s.expect(exitUnfinished, "wait 1 --site corbel", "different bytes", "pass accept-doubt 1 prompt")

	// A calibration has the doubt only if the frame went into it, and keeps it when its run is purged.
	s.expect(0, "reprocess 1 cal --input prompt --span 0")
	s.eventually(exitUnfinished, "wait 1 --pass cal", "pass accept-doubt 1 prompt")
	for i, stream := range []string{"s000", "s001"} {
		s.eventually(0, fmt.Sprintf("run start %d --file g=runs/1/passes/cal/streams/%s/frames/0", i+2, stream))
		s.send(i+2, "s000", 0, 1)
		s.send(i+2, "s001", 0, 1)
		s.eventually(0, fmt.Sprintf("run end %d --frames 1", i+2))
	}
	s.expect(0, "wait 3")
	s.expect(exitUnfinished, "wait 2", "pass accept-doubt 1 prompt")
	s.eventually(exitUnfinished, "verify 2", "results may be wrong")
	s.expect(exitUnfinished, "get 2 s001 0 --pass prompt", "may be made of either")
	s.eventually(0, "run delete 1")
	s.eventually(0, "run delete 1 --now")
	s.kill(keepers...)
	s.start(keepers...)
	s.expect(exitUnfinished, "wait 2", "pass accept-doubt 2 prompt")
	s.eventually(0, "pass accept-doubt 2 prompt")
	s.expect(0, "wait 2")
}

// Bug 1366. The dead buffer is the standby of s000.
func TestAFrameThatWasNeverSentIsDeniedBesideADeadBuffer(t *testing.T) {
	s := newOperator(t, standbyShape())
	const beyondEnd = "runs/1/streams/s000/frames/1"
	o := s.outsider()
	s.takeShortRuns(1)
	o.awaitAtCorbel(http.StatusNotFound, beyondEnd)
	_, dead := s.takers()
	s.kill(dead)
	if status, answer := o.atCorbel(beyondEnd); status == http.StatusServiceUnavailable {
		t.Skipf("expected to fail: %s; see journal/one-rule-for-denials.md", answer)
	} else if status != http.StatusNotFound {
		t.Errorf("%d: %s", status, answer)
	}
}
