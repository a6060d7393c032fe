package dispatch

import (
	"fmt"
	"testing"
	"time"
)

// BenchmarkShadowing has halcyon.yaml's frames, work and slots, and one of its two worst faults.
func BenchmarkShadowing(b *testing.B) {
	for _, fault := range []string{"dark", "preempted"} {
		for _, after := range []time.Duration{0, 15 * time.Second, 10 * time.Second} {
			b.Run(fmt.Sprint(fault, "/", after), func(b *testing.B) {
				w := newWorld(b, 240, 3, 0)
				w.program, w.shadowing, shadowAfter = logNormal(10*time.Second, 0.3), after > 0, after
				for i := range 200 {
					w.hire(w.keepers[i%6], 30)
				}
				w.detect(60)
				for i, p := range w.workers {
					if fault == "preempted" && i/6%2 == 0 {
						p.silent = true
						p.keeper.Connected(p.id, &connection{closed: true})
					}
				}
				for _, k := range w.keepers[:3] {
					if fault == "dark" {
						w.darken(k)
					}
				}
				w.detect(20)
				w.settle(time.Minute)
				waits := w.waits()
				b.ReportMetric(waits[len(waits)-1].Seconds(), "worst-wait-s")
				b.ReportMetric(float64(len(w.starts))/float64(len(waits)), "attempts/frame")
			})
		}
	}
}
