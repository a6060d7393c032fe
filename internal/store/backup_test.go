package store

import (
	"bytes"
	"context"
	"crypto/rand"
	"flag"
	"log/slog"
	"sync"
	"testing"
	"time"

	"github.com/halcyon-daq/butterfly/internal/base/assert"
	"github.com/halcyon-daq/butterfly/internal/base/clock"
	"github.com/halcyon-daq/butterfly/internal/command/local"
	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/internal/node"
	"github.com/halcyon-daq/butterfly/internal/transport/protocol"
)

// A bed is a real store, and a keeper's means to call it.
type bed struct {
	*testing.T
	config *cluster.Config
	keeper *node.Node
}

func newBed(t *testing.T) bed {
	c := assert.Must(local.Prepare(t.TempDir(), local.DefaultShape(), "unused"))
	t.Cleanup(c.Stop)
	b := bed{T: t, config: c.Config}
	b.keeper = b.open(cluster.Keeper)
	return b
}

func (b bed) open(role cluster.Role) *node.Node {
	n := assert.Must(node.New(node.System, b.config, b.config.Select("", role)[0].Name, slog.New(slog.DiscardHandler)))
	b.Cleanup(n.Client.Close)
	return n
}

// withStore runs the store until a call to it succeeds.
func (b bed) withStore(call func(context.Context, *cluster.Node) error) {
	b.Helper()
	var running sync.WaitGroup
	defer running.Wait()
	ctx, stop := context.WithTimeout(b.Context(), 2*time.Minute)
	defer stop()
	n := b.open(cluster.Store)
	running.Go(func() {
		if err := Run(ctx, n); err != nil {
			b.Error(err)
		}
	})
	for err := call(ctx, n.Self); err != nil; err = call(ctx, n.Self) {
		if !clock.Sleep(ctx, protocol.Redial) {
			b.Fatal(err)
		}
	}
}

// keeps gives the store a full backup, and demands that it has no other after a restart.
func (b bed) keeps(size int) {
	b.Helper()
	data := make([]byte, size)
	rand.Read(data)
	b.withStore(func(ctx context.Context, store *cluster.Node) error {
		if err := protocol.PutBackup(ctx, b.keeper.Client, store, 0, data, nil); err != nil {
			return err
		}
		unfinished := protocol.BackupPart{Parts: 2, Data: []byte("the first half of the next")}
		_, err := protocol.BackUp.Call(ctx, b.keeper.Client, store, unfinished)
		return err
	})
	var kept [][]byte
	b.withStore(func(ctx context.Context, store *cluster.Node) (err error) {
		kept, _, err = protocol.GetBackups(ctx, b.keeper.Client, store)
		return err
	})
	if len(kept) != 1 || !bytes.Equal(kept[0], data) {
		b.Errorf("the store has %d backups, and should have just the one of %d bytes", len(kept), size)
	}
}

// Messages end at 64 MiB. A full backup is as large as the ledger, and no result is shown without it.
func TestABackupThatIsLargerThanOtherMessagesOutlastsARestart(t *testing.T) {
	b := newBed(t)
	for _, size := range []int{100, 65 * frame.MiB, 17 * frame.MiB, 100} {
		b.keeps(size)
	}
}

// -large tries a backup of over 1 GiB on a real store; there is no gain to measure. It is off because it needs
// several gigabytes of memory. Turn it on after a change to how backups are sent or kept.
// See journal/bugs/bug-702-a-ledger-too-large-to-back-up.md.
var large = flag.Bool("large", false, "run the tests that need several gigabytes of memory")

// Bug 702.
func TestABackupOfOverAGibibyte(t *testing.T) {
	if !*large {
		t.Skip("it needs several gigabytes of memory: use -large")
	}
	newBed(t).keeps(1025 * frame.MiB)
}

// Only two stores of a site have its backups. When those were lost with the ledger, a new one was begun unasked, and gave second results.
func TestAnOutputShowsThatThereHasBeenALedgerAndAFileDoesNot(t *testing.T) {
	b, data := newBed(t), []byte("some bytes")
	file, output := frame.Describe(frame.FileKey(frame.Sum{}), data), frame.Describe(frame.Key{Run: 1, Pass: frame.Prompt, Stream: "s000"}, data)
	file.Key, file.Mark, output.Mark = frame.FileKey(file.Sum), frame.Primary, frame.Pending
	for _, c := range []frame.Copy{file, output} {
		var notes [][]byte
		b.withStore(func(ctx context.Context, store *cluster.Node) (err error) {
			if err = protocol.Put(ctx, b.keeper.Client, store, c, bytes.NewReader(data)); err == nil {
				notes, err = protocol.Shown.Call(ctx, b.keeper.Client, store, protocol.Done{})
			}
			return err
		})
		if (len(notes) > 0) != (c == output) {
			t.Errorf("with %s, the store gives %d signs of a ledger", c.Key, len(notes))
		}
	}
}
