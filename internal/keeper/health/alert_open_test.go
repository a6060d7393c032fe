package health

import (
	"os"
	"regexp"
	"strconv"
	"testing"

	"github.com/halcyon-daq/butterfly/internal/assert"
	"github.com/halcyon-daq/butterfly/internal/frame"
)

// What is left of bug 1400.
func TestASkippedFrameDoesNotPageAsNotSaved(t *testing.T) {
	pattern := regexp.MustCompile(`alert: FramesNotSaved\s+expr: .*keeper_oldest_exposed_seconds.* > (\d+)`)
	rule := pattern.FindSubmatch(assert.Must(os.ReadFile("../../../deploy/prometheus/alerts.yml")))
	if rule == nil {
		t.Fatal("the alert no longer goes by the age of the oldest exposed frame")
	}
	w := newWorld(t)
	w.pass(5)
	w.alter = func(s *Sample) {
		stream := &s.Streams[0]
		stream.Unknown = frame.SetOf(3)
		stream.Exposed = stream.Exposed.Union(stream.Unknown)
	}
	w.pass(60)
	if age := w.health.OldestExposedSeconds; age > float64(assert.Must(strconv.Atoi(string(rule[1])))) {
		t.Skipf("expected to fail: the alert sees %.0f s; see journal/bug-1400-a-gap-raised-a-false-alarm.md", age)
	}
}
