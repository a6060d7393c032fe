package buffer

import (
	"errors"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/halcyon-daq/butterfly/internal/buffer/custody"
	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/internal/node"
)

// lonelyBuffer has no disk, and hears no store.
func lonelyBuffer(capacity cluster.Size) *buffer {
	n := &node.Node{Config: cluster.NewLive(&cluster.Config{PinShare: 0.25}), Self: &cluster.Node{Capacity: capacity}}
	return &buffer{Node: n, custody: custody.New(n.Config.Now(), n.Self)}
}

// Bug 707.
func TestTinyFramesAndTheirPinsAreBoundedByNumber(t *testing.T) {
	const capacity, offered = 10_000_000, 40_000
	b, taken, pinned := lonelyBuffer(capacity), 0, 0
	for ; taken < offered; taken++ {
		u := &upload{size: 1}
		if b.admit(t.Context(), u) != nil {
			break
		}
		kept := frame.Copy{Key: frame.Key{Run: 1, Stream: "s", N: uint32(taken)}, Size: 1, Mark: b.pin(u, 1)}
		if kept.Mark == frame.Pinned {
			pinned++
		}
		b.custody.Add(time.Now(), kept)
		u.reserved = 0
		b.dismiss(u)
	}
	if taken != 32_768 || pinned == 0 || pinned > taken/4 {
		t.Errorf("%d frames were taken, and %d pinned", taken, pinned)
	}
}

// Bug 952.
func TestTooManyUploadsAreRefusedAtOnceAndInOneStretch(t *testing.T) {
	b := lonelyBuffer(1 << 30)
	var underWay []*upload
	admit := func(wait time.Duration) error {
		u := &upload{size: 1, wait: wait}
		err := b.admit(t.Context(), u)
		if err == nil {
			underWay = append(underWay, u)
		}
		return err
	}
	for range maxUploads {
		if err := admit(0); err != nil {
			t.Fatalf("upload %d: %v", len(underWay), err)
		}
	}
	if err := admit(time.Second); err != nil {
		t.Fatalf("a sender that can wait: %v", err)
	}
	for ; len(underWay) > maxUploads/2; underWay = underWay[1:] {
		b.mu.Lock() // a refusal must not need it
		err := admit(0)
		b.mu.Unlock()
		if !errors.Is(err, errNoRoom) {
			t.Fatalf("with %d under way: %v", len(underWay), err)
		}
		b.dismiss(underWay[0])
	}
	if err := admit(0); err != nil {
		t.Errorf("once half have ended: %v", err)
	}
}

func TestUploadsGetRoomInTheirOrder(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b, first := lonelyBuffer(10), &upload{size: 6}
		if err := b.admit(t.Context(), first); err != nil {
			t.Fatal(err)
		}
		var admitted atomic.Int64
		for _, size := range []int64{8, 2} {
			go func() {
				if b.admit(t.Context(), &upload{size: size, wait: time.Minute}) == nil {
					admitted.Add(size)
				}
			}()
			synctest.Wait()
		}
		if admitted.Load() != 0 {
			t.Error("the small upload has overtaken the large one")
		}
		b.dismiss(first)
		if synctest.Wait(); admitted.Load() != 10 {
			t.Errorf("%d bytes of 10 were given out", admitted.Load())
		}
	})
}

func TestASmallFrameOvertakesALargeOneOnlyAtItsLastTry(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b, began := lonelyBuffer(100), time.Now()
		b.custody.Reserve(90)
		large := make(chan error)
		go func() { large <- b.admit(t.Context(), &upload{size: 20, wait: time.Minute}) }()
		synctest.Wait()
		err := b.admit(t.Context(), &upload{size: 5, wait: time.Second})
		if err != nil || time.Since(began) != time.Second {
			t.Errorf("the small frame is answered after %v: %v", time.Since(began), err)
		}
		if err := <-large; !errors.Is(err, errNoRoom) {
			t.Errorf("the large frame: %v", err)
		}
	})
}

// Bugs 301 and 304. The buffer frees a frame of 10 bytes every 1.1 s.
func TestAFrameWaitsLongerOnlyWhileTheBufferKeepsUp(t *testing.T) {
	for _, c := range []struct {
		size, behind   int64 // its own bytes, and those that come just after it
		wait, answered time.Duration
		want           error
	}{
		{50, 0, 0, 5500 * time.Millisecond, nil},
		{50, 30, 0, custody.RoomWait, errNoRoom},
		{50, 0, custody.RoomWait, custody.RoomWait, errNoRoom},
	} {
		synctest.Test(t, func(t *testing.T) {
			b, began := lonelyBuffer(100), time.Now()
			for n := range uint32(10) {
				b.custody.Recover(began, frame.Copy{Key: frame.Key{N: n}, Size: 10})
				time.AfterFunc(time.Duration(n+1)*1100*time.Millisecond, func() {
					b.tell(func(c *custody.Custody) {
						c.Read(time.Now(), frame.Key{}, 0, nil)
						c.Discard(func(f frame.Copy) bool { return f.Key.N == n })
					})
				})
			}
			b.custody.Read(began, frame.Key{}, 0, nil)
			time.AfterFunc(time.Second, func() {
				b.tell(func(k *custody.Custody) { k.BeginWait(time.Now(), c.behind) })
			})
			err := b.admit(t.Context(), &upload{size: c.size, wait: c.wait})
			if !errors.Is(err, c.want) || time.Since(began) != c.answered {
				t.Errorf("%+v: after %v: %v", c, time.Since(began), err)
			}
		})
	}
}

// Bugs 301 and 304. The buffer is full, and a frame of 10 bytes comes each second.
func TestOnlyADrainingBufferTakesItsOwnFramesBeyondItsCapacity(t *testing.T) {
	for name, c := range map[string]struct {
		outage, elsewhere, guest bool
		free, taken              int64
	}{
		"draining":         {free: 1000, taken: 8},
		"on a small disk":  {free: 25, taken: 2},
		"in an outage":     {free: 1000, outage: true},
		"beside a standby": {free: 1000, elsewhere: true},
		"as a standby":     {free: 1000, guest: true},
	} {
		synctest.Test(t, func(t *testing.T) {
			b := lonelyBuffer(100)
			if !c.guest {
				b.Self.Streams = []string{"s"}
			}
			b.custody.Reserve(100)
			b.custody.DiskHas(c.free)
			var taken atomic.Int64
			for range 30 {
				if !c.outage {
					b.tell(func(k *custody.Custody) { k.Read(time.Now(), frame.Key{}, 0, nil) })
				}
				go func() {
					u := &upload{key: frame.Key{Stream: "s"}, size: 10, wait: custody.RoomWait, elsewhere: c.elsewhere}
					if b.admit(t.Context(), u) == nil {
						taken.Add(1)
					}
				}()
				time.Sleep(time.Second)
			}
			if time.Sleep(time.Minute); taken.Load() != c.taken {
				t.Errorf("%s, it took %d frames, and not %d", name, taken.Load(), c.taken)
			}
		})
	}
}

// Bug 3922.
func TestRoomBeyondTheCapacityIsGivenInOrder(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b, began := lonelyBuffer(100), time.Now()
		b.Self.Streams = []string{"s"}
		b.custody.Reserve(100)
		b.custody.Read(began, frame.Key{}, 0, nil)
		answers := make(chan error)
		for _, wait := range []time.Duration{30 * time.Second, custody.RoomWait} {
			go func() { answers <- b.admit(t.Context(), &upload{key: frame.Key{Stream: "s"}, size: 10, wait: wait}) }()
			synctest.Wait()
		}
		if err := errors.Join(<-answers, <-answers); err != nil || time.Since(began) != custody.RoomWait {
			t.Errorf("after %v: %v", time.Since(began), err)
		}
	})
}
