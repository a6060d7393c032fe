package disk

import (
	"errors"
	"io"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/internal/model/timing"
)

// The device goes on finishing other writes all the while.
func TestOneStuckOperationIsAHang(t *testing.T) {
	for _, stuck := range []struct{ step, name string }{
		{"write", newLogName}, {"sync", newLogName}, {"allocate", newLogName}, // the name that the log was created under
		{"write", dataName(2)}, {"sync", dataName(2)},
	} {
		synctest.Test(t, func(t *testing.T) {
			m, freed := newMachine(t, "a"), make(chan struct{})
			var met atomic.Bool
			m.volumes[0].disk.log.allocated = 0
			m.drives["a"].Before = func(step, name string) error {
				if step == stuck.step && name == stuck.name && !met.Swap(true) {
					<-freed
				}
				return nil
			}
			var writers sync.WaitGroup
			for n := range uint32(8) {
				writers.Go(func() { _ = m.put(newCopy(raw.At(n), n, 2*chunkSize, frame.Pinned)) })
				time.Sleep(time.Second)
			}
			for range 20 {
				if !errors.Is(m.Problem(), ErrOutOfService) {
					t.Errorf("with a stuck %s of %s, the disk is in service", stuck.step, stuck.name)
					break
				}
				time.Sleep(watchTick)
			}
			close(freed)
			writers.Wait()
			time.Sleep(2 * time.Second)
			must(t, m.Problem())
		})
	}
}

// Each write waits 20 s for those before it, but the oldest is never the same for long.
func TestLongQueueIsNoHang(t *testing.T) {
	m, dog := newLagMeter(), watchdog{}
	var queue []uint64
	for range 200 {
		if queue = append(queue, m.begin(deviceWrite, time.Time{})); len(queue) > 80 {
			m.end(queue[0], time.Time{})
			queue = queue[1:]
			if dog.tick(true, m.look()); dog.hangs() {
				t.Fatal("it counts as hung")
			}
		}
	}
}

// A sync goes through a slow disk's queue several times, so it stays the oldest call while writes that came later finish.
func TestSyncOnASlowDiskIsNoHang(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const queue = 3 * time.Second
		m, mended := newMachine(t, "a"), time.Now().Add(20*time.Second)
		m.drives["a"].Before = func(step, _ string) error {
			switch {
			case time.Now().After(mended):
			case step == "write":
				time.Sleep(queue)
			case step == "sync":
				time.Sleep(5 * queue)
			}
			return nil
		}
		var writers sync.WaitGroup
		for n := range uint32(40) {
			writers.Go(func() { must(t, m.put(newCopy(raw.At(n), n, 2*chunkSize, frame.Pinned))) })
			time.Sleep(time.Second)
		}
		writers.Wait()
	})
}

// Only the opening of a copy once gave up, so a download waited for as long as its disk.
func TestAReaderGivesUpOnAHungDisk(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d, c := newDrive(), newCopy(raw.At(0), 0, 4*chunkSize, frame.Primary)
		d.Unreadable = func(name string, _ int64) bool { return d.Before("read", name) != nil } // so that reads hang too
		m := &machine{t: t, drives: map[string]*drive{"a": d}}
		must(t, m.start())
		must(t, m.put(c))
		time.Sleep(time.Minute) // it leaves memory
		r, err := m.Read(c.Key, c.Sum)
		must(t, err)
		_, err = r.Read(make([]byte, 1))
		must(t, err)

		d.hung.Store(true)
		ended := make(chan error, 1)
		go func() {
			_, err := io.Copy(io.Discard, r)
			ended <- errors.Join(err, r.Close())
		}()
		select {
		case err := <-ended:
			if !errors.Is(err, ErrOutOfService) {
				t.Errorf("the read ended with %v", err)
			}
		case <-time.After(2 * timing.DiskHang):
			t.Error("the reader still waits")
		}

		d.hung.Store(false)
		time.Sleep(2 * time.Second)
		r, err = m.Read(c.Key, c.Sum)
		must(t, err)
		_, err = io.Copy(io.Discard, r)
		must(t, errors.Join(err, r.Close()))
	})
}

// A buffer waits longer for a frame that a site has read to its end, so the store must answer.
func TestAWriterGivesUpOnAHungDisk(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m, began := newMachine(t, "a"), time.Now()
		m.drives["a"].hung.Store(true)
		err := m.put(newCopy(raw.At(0), 0, 100, frame.Primary))
		took := time.Since(began)
		if t.Log(took); !errors.Is(err, ErrOutOfService) || took > timing.DiskHang+2*time.Second {
			t.Errorf("the write gave %v after %v", err, took)
		}
		m.drives["a"].hung.Store(false)
		time.Sleep(2 * time.Second)
	})
}
