package wire

import (
	"testing"
	"time"

	"github.com/halcyon-daq/butterfly/internal/config/cluster"
)

func TestAnAccountGetsItsRateAndItsBurst(t *testing.T) {
	l := limiter{limitOf: func(string) cluster.Limit { return cluster.Limit{Requests: 10, Bytes: 1000} }}
	ada, eve, start := account{identity: "ada"}, account{identity: "eve"}, time.Now()
	granted := 0
	for ms := range 60_000 {
		at := time.Duration(ms) * time.Millisecond
		if wait := l.request(start.Add(at), eve); wait <= budgetWait && at+wait < time.Minute {
			granted++
		}
	}
	if granted != 700 {
		t.Errorf("a minute at 10 a second, and 10 s ahead, came to %d requests", granted)
	}

	now := start.Add(time.Minute)
	if l.request(now, ada) != 0 {
		t.Error("one identity's flood held up another")
	}
	if wait := l.send(now, ada, 25_000); wait != 15*time.Second {
		t.Errorf("25 s worth of bytes must wait %v", wait)
	}
	if wait := l.send(now.Add(15*time.Second), ada, 0); wait != 0 {
		t.Errorf("it was told to wait 15 s, and then %v more", wait)
	}
	if l.request(now.Add(time.Hour), ada); len(l.usages) != 1 {
		t.Errorf("idle accounts are remembered: %v", l.usages)
	}
}
