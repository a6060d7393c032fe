package volume

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/halcyon-daq/butterfly/lab/drill/rig/namespace"
)

func check(t testing.TB, err error) {
	t.Helper()
	if errors.Is(err, fs.ErrPermission) || errors.Is(err, exec.ErrNotFound) {
		t.Skipf("this machine cannot make volumes: %v", err)
	}
	if err != nil {
		t.Fatal(err)
	}
}

// mount returns a new volume, and the directory through which a test reaches it.
func mount(t testing.TB, snapshots bool) (*Volume, string) {
	images, at := t.TempDir(), t.TempDir()
	mounts, err := namespace.NewMounts()
	check(t, err)
	t.Cleanup(mounts.Close)
	pool := NewPool(mounts, images)
	if snapshots {
		pool, err = NewSnapshotPool(mounts, images, 64<<30)
		check(t, err)
	}
	v, err := pool.Mount(at, 16<<30)
	check(t, err)
	t.Cleanup(func() { check(t, v.Close()) })
	return v, mounts.Path(at)
}

// block is aligned, for direct writes.
func block(t testing.TB, size int) []byte {
	b, err := unix.Mmap(-1, 0, size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_ANON|unix.MAP_PRIVATE)
	check(t, err)
	t.Cleanup(func() { _ = unix.Munmap(b) })
	copy(b, bytes.Repeat([]byte("x"), size))
	return b
}

func write(path string, flags int, data []byte, sync bool) error {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|flags, 0o644)
	if err != nil {
		return err
	}
	if _, err = file.Write(data); err == nil && sync {
		err = file.Sync()
	}
	return errors.Join(err, file.Close())
}

func holds(path string, data []byte) bool {
	stored, _ := os.ReadFile(path)
	return bytes.Equal(stored, data)
}

var modes = map[string]int{"buffered": 0, "direct": unix.O_DIRECT}

func TestPowerCutLosesExactlyWhatWasNotSynced(t *testing.T) {
	for name, flags := range modes {
		t.Run(name, func(t *testing.T) {
			v, dir := mount(t, false)
			data := block(t, 1<<20)
			check(t, write(dir+"/synced", flags, data, true))
			check(t, write(dir+"/synced", flags|os.O_APPEND, data, false))
			check(t, write(dir+"/unsynced", flags, data, false))
			check(t, os.Rename(dir+"/synced", dir+"/renamed"))
			check(t, v.CutPower())
			if entries, _ := os.ReadDir(dir); len(entries) != 1 || !holds(dir+"/synced", data) {
				t.Errorf("want only the synced megabyte, under its old name; the disk has %v", entries)
			}
		})
	}
}

func TestFullDiskStaysFullWhateverIsFreed(t *testing.T) {
	v, dir := mount(t, false)
	data := block(t, 1<<20)
	check(t, write(dir+"/freed", 0, data, true))
	check(t, write(dir+"/kept", 0, data, true))
	check(t, v.Set(Condition{Full: true}))
	check(t, os.Remove(dir+"/freed"))
	check(t, write(dir+"/kept", 0, data, true)) // an overwrite needs no room
	for range 2 {
		for name, flags := range modes {
			if err := write(dir+"/"+name, flags, data[:sector], true); !errors.Is(err, unix.ENOSPC) {
				t.Errorf("a %s write got %v", name, err)
			}
		}
		check(t, v.CutPower())
	}
	check(t, v.Set(Condition{}))
	check(t, write(dir+"/after", 0, data, true))
}

func TestFailedDiskGivesErrorsAndComesBackWithWhatWasSynced(t *testing.T) {
	v, dir := mount(t, false)
	data := block(t, 1<<20)
	check(t, write(dir+"/synced", 0, data, true))
	check(t, write(dir+"/unsynced", 0, data, false))
	open, err := os.OpenFile(dir+"/synced", os.O_RDWR|unix.O_DIRECT, 0)
	check(t, err)
	check(t, v.Set(Condition{Failed: true}))
	_, readErr := open.ReadAt(block(t, sector), 0)
	_, writeErr := open.WriteAt(data, 0)
	for what, err := range map[string]error{"read": readErr, "write": writeErr, "sync": open.Sync(), "create": write(dir+"/new", 0, data, true)} {
		if !errors.Is(err, unix.EIO) {
			t.Errorf("a %s got %v", what, err)
		}
	}
	check(t, errors.Join(open.Close(), v.CutPower()))
	if holds(dir+"/synced", data) {
		t.Error("a power cut repaired the disk")
	}
	check(t, v.Set(Condition{}))
	if !holds(dir+"/synced", data) || holds(dir+"/unsynced", data) {
		t.Error("the repaired disk should have the synced file, and only that")
	}
}

func TestHungWritesWaitUntilTheDiskRecoversOrFails(t *testing.T) {
	for next, want := range map[Condition]error{{}: nil, {Hung: true, Failed: true}: unix.EIO} {
		v, dir := mount(t, false)
		data := block(t, 1<<20)
		check(t, v.Set(Condition{Hung: true}))
		check(t, v.Wipe()) // the hang must follow the volume to its next device
		done := make(chan error, len(modes))
		for name, flags := range modes {
			go func() { done <- write(dir+"/"+name, flags, data, true) }()
		}
		select {
		case err := <-done:
			t.Fatalf("a write to a hung disk returned %v", err)
		case <-time.After(500 * time.Millisecond):
		}
		check(t, v.freeze.guard.Process.Kill()) // the volume does not depend on it
		check(t, v.Set(next))
		for range modes {
			if err := <-done; !errors.Is(err, want) {
				t.Errorf("with the disk %+v, a waiting write got %v", next, err)
			}
		}
	}
}

func TestThrottleBites(t *testing.T) {
	if err := CanThrottle(); err != nil {
		t.Skip(err)
	}
	const size, rate = 1 << 20, 500_000
	timed := func(t *testing.T, do func(path string) error) {
		t.Parallel()
		v, dir := mount(t, false)
		check(t, v.Set(Condition{Rate: rate}))
		check(t, v.CutPower()) // the limit must follow the volume to its next device
		start := time.Now()
		check(t, do(dir+"/file"))
		// The kernel lets a tenth of a second's worth pass at once.
		if took := time.Since(start); took < size*time.Second/rate*9/10 {
			t.Errorf("%d bytes at %d a second took %s", size, rate, took)
		}
	}
	for name, flags := range modes {
		t.Run(name, func(t *testing.T) {
			timed(t, func(path string) error { return write(path, flags, block(t, size), true) })
		})
	}
	t.Run("written back by the kernel", func(t *testing.T) {
		timed(t, func(path string) error {
			file, err := os.Create(path)
			check(t, err)
			_, err = file.Write(block(t, size))
			return errors.Join(err, unix.Syncfs(int(file.Fd())), file.Close())
		})
	})
}

func TestSnapshotOfABusyVolumeIsOneInstant(t *testing.T) {
	v, dir := mount(t, true)
	data := block(t, 64<<10)
	path := func(n int64) string { return filepath.Join(dir, strconv.FormatInt(n, 10)) }
	var synced, stopAt atomic.Int64
	stopAt.Store(1 << 30)
	done := make(chan error, 1)
	go func() {
		var err error
		for n := int64(0); err == nil && n < stopAt.Load(); n++ {
			err = write(path(n), unix.O_DIRECT, data, true)
			synced.Store(n + 1)
		}
		done <- err
	}()
	for synced.Load() < 20 && len(done) == 0 {
		time.Sleep(time.Millisecond)
	}
	least := synced.Load()
	snapshot, err := v.Snapshot()
	most := synced.Load() + 1
	stopAt.Store(most + 20)
	check(t, errors.Join(err, <-done))
	defer snapshot.Close()

	check(t, os.Remove(path(0)))
	check(t, v.Restore(snapshot))
	kept := int64(0)
	for holds(path(kept), data) {
		kept++
	}
	if entries, _ := os.ReadDir(dir); kept < least || kept > most || int64(len(entries)) > kept+1 {
		t.Errorf("%d whole files in a row, %d in all; want %d to %d", kept, len(entries), least, most)
	}
}

func TestWipeLastsThroughAPowerCut(t *testing.T) {
	v, dir := mount(t, false)
	check(t, write(dir+"/file", 0, []byte("x"), true))
	check(t, errors.Join(v.Wipe(), v.CutPower()))
	if entries, err := os.ReadDir(dir); err != nil || len(entries) > 0 {
		t.Errorf("got %v, %v", entries, err)
	}
}

func TestFreedSpaceGoesBackToTheHost(t *testing.T) {
	v, dir := mount(t, false)
	check(t, write(dir+"/big", unix.O_DIRECT, block(t, 64<<20), true))
	check(t, errors.Join(os.Remove(dir+"/big"), write(dir+"/small", 0, []byte("x"), true)))
	for start := time.Now(); ; time.Sleep(50 * time.Millisecond) {
		var stat unix.Stat_t
		check(t, unix.Fstat(int(v.image.Fd()), &stat))
		if stat.Blocks*512 < 16<<20 {
			return
		}
		if time.Since(start) > time.Minute {
			t.Fatalf("the image still takes %d bytes", stat.Blocks*512)
		}
	}
}

// BenchmarkSyncedMegabyte says what a volume costs its node, and how long a snapshot then stalls it.
func BenchmarkSyncedMegabyte(b *testing.B) {
	data := block(b, 1<<20)
	fill := func(b *testing.B, dir string) {
		for n := 0; b.Loop(); n++ {
			check(b, write(fmt.Sprint(dir, "/", n), unix.O_DIRECT, data, true))
		}
	}
	b.Run("host", func(b *testing.B) { fill(b, b.TempDir()) })
	b.Run("volume", func(b *testing.B) {
		_, dir := mount(b, false)
		fill(b, dir)
	})
	b.Run("volume-with-snapshots", func(b *testing.B) {
		v, dir := mount(b, true)
		fill(b, dir)
		start := time.Now()
		snapshot, err := v.Snapshot()
		check(b, err)
		b.ReportMetric(time.Since(start).Seconds()*1e3, "ms/snapshot")
		check(b, snapshot.Close())
	})
}
