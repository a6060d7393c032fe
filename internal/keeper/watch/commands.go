package watch

import (
	"sync"
	"time"

	"github.com/halcyon-daq/butterfly/internal/frame"
	"github.com/halcyon-daq/butterfly/internal/inventory"
)

// A Subject is something that commands change, and whose version counts them.
type Subject struct {
	run      uint64
	pass     string
	deletion bool
}

// EndOf is the subject of a run's ends and reopenings.
func EndOf(run uint64) Subject { return Subject{run: run} }

// DeletionOf is the subject of a run's deletions and undeletions.
func DeletionOf(run uint64) Subject { return Subject{run: run, deletion: true} }

// ControlOf is the subject of a pass's pauses, resumptions and the like.
func ControlOf(run uint64, pass string) Subject { return Subject{run: run, pass: pass} }

// commands has each subject's latest version, and when this keeper first heard of it.
type commands struct {
	mu     sync.Mutex
	latest map[Subject]heardVersion
}

type heardVersion struct {
	ledger  int // versions may fall when that is restored
	version uint64
	at      time.Time
}

func (c *commands) hear(subject Subject, ledger int, version uint64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if was := c.latest[subject]; ledger > was.ledger || ledger == was.ledger && version > was.version {
		c.latest[subject] = heardVersion{ledger, version, time.Now()}
	}
}

func (c *commands) hearRun(run uint64, record inventory.RunRecord) {
	c.hear(EndOf(run), record.Version.Ledger, record.EndVersion)
	c.hear(DeletionOf(run), record.Version.Ledger, uint64(record.Deletion.Step))
}

// hearCommands notes the versions of a run or a pass that has changed in the mirror.
func (w *Watcher) hearCommands(name frame.Series) {
	if name.Stream != "" {
		return
	}
	record := w.db.StoredRun(name.Run).RunRecord
	if w.commands.hearRun(name.Run, record); name.Pass != "" {
		control := w.db.Control(name.Run, name.Pass)
		w.commands.hear(ControlOf(name.Run, name.Pass), record.Version.Ledger, control.Commands)
	}
}

// VersionAt is a subject's latest version if this keeper had heard of it by a time, and otherwise an earlier one.
func (w *Watcher) VersionAt(subject Subject, then time.Time) uint64 {
	w.commands.mu.Lock()
	defer w.commands.mu.Unlock()
	if heard := w.commands.latest[subject]; !heard.at.After(then) {
		return heard.version
	}
	return 0
}
