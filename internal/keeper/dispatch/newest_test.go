package dispatch

import (
	"testing"
	"time"
)

func TestTheNewestFramesGetAShareAtOnceAfterALongBacklog(t *testing.T) {
	const streams, backlog, seconds = 4, 500, 30
	w := newWorld(t, streams, 1, 20)
	for _, k := range w.keepers {
		k.self.Urgent = []uint64{1}
	}
	w.wait(10 * time.Second)
	w.emit(backlog)
	w.detect(seconds)
	live := map[string]int{}
	for _, s := range w.starts {
		if s.Key.N >= backlog && s.at.Sub(w.closed[s.Key.InPass("")]) < 2*time.Second {
			live[s.Key.Stream]++
		}
	}
	total := 0
	for _, stream := range w.streams {
		if total += live[stream]; live[stream] < 3 {
			t.Errorf("%d live frames of %s were begun at once", live[stream], stream)
		}
	}
	if total > len(w.starts)/newestShare+len(w.keepers) {
		t.Errorf("live frames had %d of %d attempts", total, len(w.starts))
	}
	w.settle(90 * time.Second)
}
