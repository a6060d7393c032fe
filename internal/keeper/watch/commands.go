package watch

import (
	"context"
	"errors"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/internal/model/inventory"
	"github.com/halcyon-daq/butterfly/internal/model/timing"
	"github.com/halcyon-daq/butterfly/internal/transport/protocol"
	"github.com/halcyon-daq/butterfly/internal/transport/wire"
)

// A Subject is something that commands change, and whose version counts them.
type Subject struct {
	Run                 uint64
	Pass                string
	Deletion, Pin, Tags bool
}

// EndOf is the subject of a run's ends and reopenings.
func EndOf(run uint64) Subject { return Subject{Run: run} }

// DeletionOf is the subject of a run's deletions and undeletions.
func DeletionOf(run uint64) Subject { return Subject{Run: run, Deletion: true} }

// PinOf is the subject of pinning a run, and unpinning it.
func PinOf(run uint64) Subject { return Subject{Run: run, Pin: true} }

// TagsOf is the subject of tagging a run, and untagging it.
func TagsOf(run uint64) Subject { return Subject{Run: run, Tags: true} }

// ControlOf is the subject of a pass's pauses, resumptions and the like.
func ControlOf(run uint64, pass string) Subject { return Subject{Run: run, Pass: pass} }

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
	c.hear(PinOf(run), record.Version.Ledger, record.Retention.PinVersion)
	c.hear(TagsOf(run), record.Version.Ledger, record.Tags.Version)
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

// A commandNews tells another keeper a subject's version.
type commandNews struct {
	Subject Subject
	Ledger  int
	Version uint64
}

var commanded = wire.Method[commandNews, protocol.Done]{Name: "commanded", Callers: []cluster.Role{cluster.Keeper}}

func (w *Watcher) commanded(_ context.Context, _ wire.Peer, news commandNews) (protocol.Done, error) {
	w.commands.hear(news.Subject, news.Ledger, news.Version)
	return protocol.Done{}, nil
}

// AnnounceCommand is called before a command is answered. Otherwise its client's next one could reach another keeper
// ahead of the ledger's news, and pass for the older of the two.
func (w *Watcher) AnnounceCommand(ctx context.Context, subject Subject) {
	ctx, cancel := context.WithTimeout(ctx, Promptly)
	defer cancel()
	w.commands.mu.Lock()
	latest := w.commands.latest[subject]
	w.commands.mu.Unlock()
	others := slices.DeleteFunc(w.Config.Select("", cluster.Keeper), func(n *cluster.Node) bool {
		return n == w.Self || len(w.UpStores(w.Config.Select(n.Location, cluster.Store))) == 0
	})
	AskAll(ctx, w.Client, commanded, others, commandNews{subject, latest.ledger, latest.version})
}

// AmendRun is DecideRun for a client's command that cannot be queued. It succeeds only once buffers or stores have the
// record too, from which a restored ledger takes it up. A backup would not do, since full stores take none.
func (w *Watcher) AmendRun(ctx context.Context, run uint64, change func(*inventory.RunRecord) error) error {
	soon, cancel := context.WithTimeout(ctx, timing.OpenConfirm)
	defer cancel()
	err := w.DecideRun(soon, run, func(record inventory.RunRecord) (inventory.RunRecord, error) {
		record = w.Begin(record)
		err := change(&record)
		return record, err
	})
	if errors.Is(err, ErrUndecided) {
		return wire.Errorf(http.StatusServiceUnavailable, "%w", err)
	}
	if err == nil {
		_, err = w.SpreadRun(ctx, run)
	}
	return err
}
