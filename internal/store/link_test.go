package store

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/halcyon-daq/butterfly/internal/clock"
	"github.com/halcyon-daq/butterfly/internal/cluster"
	"github.com/halcyon-daq/butterfly/internal/disk"
	"github.com/halcyon-daq/butterfly/internal/frame"
	"github.com/halcyon-daq/butterfly/internal/link"
)

// A piece that is cut short leaves a gap that no other fills. The copy once waited for it for ever, with its key's turn and its pieces' memory.
func TestACopyFailsIfItsSourceChangesItsSize(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := &receiver{life: t.Context()}
		whole := frame.Copy{Key: frame.Key{Run: 1, Stream: "s"}, Sum: frame.Sum{1}, Size: frame.MiB}
		diskIsReady := make(chan struct{})
		in := r.begin(&cluster.Node{}, link.Backfill, whole, 0, func(frame.Copy, disk.Piece) error {
			<-diskIsReady
			return nil
		})
		r.queue.Grant(time.Now(), link.Grant{Credit: frame.MiB, Window: frame.MiB})
		asked := r.queue.Next(time.Now())
		r.queue.Grant(time.Now(), link.Grant{}) // so that the receiver opens no connection

		short := whole
		short.Size = asked[1].Offset + 1
		for i, source := range []frame.Copy{whole, short, whole} {
			go r.arrived(asked[i].On, source, disk.NewPiece(min(asked[i].Length, source.Size-asked[i].Offset)), nil)
			synctest.Wait()
		}
		close(diskIsReady)
		if synctest.Wait(); !clock.Signalled(in.ended) || in.err == nil {
			t.Fatalf("the copy has not failed, and waits for byte %d", in.next)
		}
	})
}
