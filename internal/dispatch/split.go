package dispatch

import (
	"time"

	"github.com/halcyon-daq/butterfly/internal/frame"
)

// The fixed split with takeover. Each frame has one owner among the live keepers
// of both sites, which starts it without waiting for the ledger. Its claim only
// tells the others that the frame is under way. They take a frame over once it
// has gone unclaimed for takeoverAfter, or when its claim lapses.
const takeoverAfter = 2 * time.Second

func (t *Table) reserveForOwners(s *series, opened frame.Set) {
	if t.config.FixedSplit && !opened.Empty() {
		s.notices = append(s.notices, notice{opened, t.now.Add(takeoverAfter), second})
	}
}

func (t *Table) startOwn(k *task, r rank) bool {
	if !t.config.FixedSplit || r != first {
		return false
	}
	w := t.workerFor(k)
	if w != nil {
		t.grant(w, k)
	}
	return w != nil
}
