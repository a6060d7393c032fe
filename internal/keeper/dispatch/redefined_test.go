package dispatch

import (
	"testing"
	"time"
)

// Bug 2109. The votes that the keepers have are still those from before the map.
func TestNoPassTakesABuildThatANewMapHasReplaced(t *testing.T) {
	w := newWorld(t, 1, 1, 3)
	w.wait(time.Second)
	w.install("v1", w.workers...)
	for _, k := range w.keepers {
		config := k.config
		config.Map, config.Redefined, config.Programs = 7, map[string]int64{"prompt": 7}, []string{"prompt"}
		k.Configure(config)
	}
	w.detect(2)
	w.wait(5 * time.Second)
	if len(w.starts) > 0 {
		t.Errorf("%d attempts began with the old build", len(w.starts))
	}

	k, beat := w.keepers[0], w.workers[0].heartbeat()
	beat.Map, beat.Programs = 7, map[string]string{"prompt": "v2"}
	k.Hear(w.now, w.workers[0].id, beat)
	var all Census
	all.Merge(k.Census())
	if v := k.voteOn("prompt"); v.Build != "" {
		t.Errorf("the old vote still counts: %+v", v)
	}
	k.Table.self.Votes = map[string]Vote{"prompt": all.Vote(w.now, "prompt", Vote{}, listed(1))}
	if v := k.voteOn("prompt"); v.Build != "v2" {
		t.Errorf("the new vote is %+v", v)
	}
}
