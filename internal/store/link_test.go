package store

import (
	"errors"
	"fmt"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/flow/link"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/internal/model/timing"
	"github.com/halcyon-daq/butterfly/internal/node"
	"github.com/halcyon-daq/butterfly/internal/storage/disk"
)

// A piece that is cut short leaves a gap that no other fills. The copy once waited for it for ever, with its key's turn and its pieces' memory.
func TestACopyFailsIfItsSourceChangesItsSize(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := &receiver{life: t.Context()}
		whole := frame.Copy{Key: frame.Key{Run: 1, Stream: "s"}, Sum: frame.Sum{1}, Size: frame.MiB}
		diskIsReady := make(chan struct{})
		in := r.begin(&cluster.Node{}, link.Late, whole, 0, nil)
		var err error
		go func() {
			err = r.receive(t.Context(), in, func(frame.Copy, disk.Piece) error {
				<-diskIsReady
				return nil
			})
		}()
		synctest.Wait()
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
		if synctest.Wait(); err == nil {
			t.Fatalf("the copy has not failed, and waits for byte %d", in.next)
		}
	})
}

// One connection carries the pieces of copies for several disks. It once wrote them itself, and so went at the pace of the slowest.
func TestACopyThatWaitsForItsDiskHoldsUpNoOther(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, from := &receiver{life: t.Context()}, &cluster.Node{}
		slowDisk, written := make(chan struct{}), map[uint32]bool{}
		var copies []frame.Copy
		for n := range uint32(2) {
			c := frame.Copy{Key: frame.Key{Run: 1, Stream: "s", N: n}, Sum: frame.Sum{1}, Size: frame.KiB}
			in := r.begin(from, link.Late, c, 0, nil)
			copies = append(copies, c)
			go func() {
				_ = r.receive(t.Context(), in, func(frame.Copy, disk.Piece) error {
					if n == 0 {
						<-slowDisk
					}
					written[n] = true
					return nil
				})
			}()
			synctest.Wait()
		}
		r.queue.Grant(time.Now(), link.Grant{Credit: frame.MiB, Window: frame.MiB})
		asked := r.queue.Next(time.Now())
		go func() {
			for i, p := range asked {
				r.arrived(p.On, copies[i], disk.NewPiece(frame.KiB), nil)
			}
		}()
		if synctest.Wait(); asked[0].On != asked[1].On || !written[1] {
			t.Error("the second copy on the connection was not written while the first waited for its disk")
		}
		close(slowDisk)
	})
}

// Six waits outlast a failed call, so there was once always a keeper to wait for, and every grant took 4.5 s.
func TestKeepersThatGiveNoTimelyCreditAreWaitedForOnlyOnce(t *testing.T) {
	for _, outcome := range []error{errors.New("silence"), nil} {
		synctest.Test(t, func(t *testing.T) {
			var mended atomic.Bool
			var config cluster.Config
			for i := range 6 {
				config.Nodes = append(config.Nodes, &cluster.Node{Name: fmt.Sprint("keeper-", i), Role: cluster.Keeper})
			}
			self := &node.Node{Self: &cluster.Node{Name: "store"}, Config: cluster.NewLive(&config)}
			r := &receiver{Node: self, life: t.Context()}
			r.credit = func(*cluster.Node, link.Report) (link.Grant, error) {
				if mended.Load() {
					return link.Grant{Credit: 12345}, nil
				}
				time.Sleep(timing.PeerSilence)
				return link.Grant{}, outcome
			}
			report := func(times int) (last link.Grant, waited time.Duration) {
				for range times {
					began := time.Now()
					last = r.ask(link.Report{})
					waited += time.Since(began)
					time.Sleep(100 * time.Millisecond)
				}
				return last, waited
			}
			if _, waited := report(200); waited > 6*creditWait {
				t.Errorf("with calls that end in %v, the store waited for %s", outcome, waited)
			}
			mended.Store(true)
			if grant, _ := report(100); grant.Credit != 12345 {
				t.Error("the store takes no credit from a keeper that is back")
			}
		})
	}
}
