package queueing

import (
	"testing"
	"time"
)

func (m *Meter) run(while, sleeps time.Duration, look func() Look) {
	for ; while > 0; while -= sleeps {
		m.Add(sleeps, look())
	}
}

func idle() Look { return Look{} }

func TestOnlyRepeatedStopsCount(t *testing.T) {
	var once, always Meter
	once.Add(time.Minute, Look{Oldest: time.Minute})
	always.run(20*time.Second, time.Second, idle)
	if once.Stopped > 0.2 || once.Delay > 0 || always.Stopped < 0.7 {
		t.Errorf("one stop gives %+v, and one each second %+v", once.Figures, always.Figures)
	}
}

func TestASlowStoreIsMendedOnlyByQuickCopies(t *testing.T) {
	var avoided Meter
	avoided.run(
		30*time.Second,
		LookEvery,
		func() Look { return Look{Oldest: 3 * time.Second, From: "b", WaitsFor: Disk} },
	)
	if avoided.Delay < 2.9 || avoided.From != "b" || avoided.Waits[Disk] < 0.99 {
		t.Fatalf("while it is slow it has %+v", avoided.Figures)
	}
	mended, taken := avoided, int64(0)
	avoided.run(20*time.Second, LookEvery, idle)
	mended.run(20*time.Second, LookEvery, func() Look { taken++; return Look{Taken: taken} })
	if avoided.Delay < 2 || mended.Delay > 0.1 {
		t.Errorf("with no copies its delay is %.1f s, and with quick ones %.1f s", avoided.Delay, mended.Delay)
	}
}
