package store

import (
	"bytes"
	"context"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/halcyon-daq/butterfly/internal/base/assert"
	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/flow/link"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/internal/storage/disk"
	"github.com/halcyon-daq/butterfly/internal/storage/disk/vfs"
	"github.com/halcyon-daq/butterfly/internal/transport/protocol"
	"github.com/halcyon-daq/butterfly/internal/transport/wire"
	"github.com/halcyon-daq/butterfly/lab/memfs"
)

const deviceTime = 10 * time.Millisecond

// A slowFS takes deviceTime for each read of the device, and a hundred times that for a write to a new data file.
type slowFS struct {
	vfs.FS
	slowed atomic.Bool // holds for the files that are opened from then on
	reads  atomic.Int64
}

type slowFile struct {
	vfs.File
	fs *slowFS
}

func (fs *slowFS) Open(name string, direct bool) (vfs.File, error) {
	f, err := fs.FS.Open(name, direct)
	return fs.slow(name, f), err
}

func (fs *slowFS) Create(name string, direct bool) (vfs.File, error) {
	f, err := fs.FS.Create(name, direct)
	return fs.slow(name, f), err
}

func (fs *slowFS) slow(name string, f vfs.File) vfs.File {
	if fs.slowed.Load() && strings.HasPrefix(name, "data/") {
		return slowFile{f, fs}
	}
	return f
}

func (f slowFile) ReadAt(p []byte, offset int64) (int, error) {
	time.Sleep(deviceTime)
	f.fs.reads.Add(1)
	return f.File.ReadAt(p, offset)
}

func (f slowFile) WriteAt(p []byte, offset int64) (int, error) {
	time.Sleep(100 * deviceTime)
	return f.File.WriteAt(p, offset)
}

// Bug 3064.
func TestChecksLeaveTheDiskToWorkThatIsLate(t *testing.T) {
	vouch := func(pressing bool) func(context.Context, scrubRig) {
		all := protocol.Selection{Series: scrubbed, Frames: frame.Span(0, 10)}
		return func(ctx context.Context, r scrubRig) {
			_, _ = r.vouch(ctx, wire.Peer{}, protocol.VouchRequest{Selection: all, Pressing: pressing})
		}
	}
	scrub := func(ctx context.Context, r scrubRig) { _ = r.scrubRound(ctx, r.storage.Disk.Volumes()[0], frame.Key{}) }
	for name, c := range map[string]struct {
		check   func(context.Context, scrubRig)
		writing bool
		share   float64
	}{
		"the scrubber":                    {scrub, true, 1.0 / 64},
		"a witness":                       {vouch(false), true, 1.0 / 64},
		"a witness to a pressing drop":    {vouch(true), true, 0.25},
		"the scrubber, behind a bad link": {scrub, false, 0.25},
	} {
		synctest.Test(t, func(t *testing.T) {
			const period = 20 * time.Second
			device := &slowFS{FS: memfs.New()}
			r := scrubRigOn(t, time.Nanosecond, map[string]*rottingFS{"a": {FS: device}})
			defer r.gate.watch(link.Backfill, false)()
			defer r.readScheduler.beginWork(link.BackfillClass)()
			device.slowed.Store(true)
			time.Sleep(2 * lateAfter)
			ctx, stop := context.WithTimeout(t.Context(), period)
			defer stop()
			var tasks sync.WaitGroup
			tasks.Go(func() {
				for ctx.Err() == nil {
					c.check(ctx, r)
				}
			})
			for n := uint32(10); c.writing && ctx.Err() == nil; n++ {
				writer := assert.Must(r.storage.Disk.Create(scrubbed.At(n), frame.MiB/2))
				assert.Must(writer.ReadFrom(bytes.NewReader(make([]byte, frame.MiB/2))))
				assert.Must(writer.Commit(frame.Copy{Mark: frame.Primary}))
			}
			tasks.Wait()
			share := float64(device.reads.Load()) * deviceTime.Seconds() / period.Seconds()
			if share < c.share/2 || share > c.share*2 {
				t.Errorf("%s takes %.3f of the disk's time, and not %.3f", name, share, c.share)
			}
		})
	}
}

// Bug 3062.
func TestACopyThatHasBegunStopsOnlyIfItIsNeedless(t *testing.T) {
	for cause, stops := range map[error]bool{errNeedless: true, context.Canceled: false} {
		synctest.Test(t, func(t *testing.T) {
			r := &receiver{life: t.Context()}
			in := r.begin(&cluster.Node{}, link.Late, frame.Copy{Key: scrubbed.At(0), Size: frame.MiB}, frame.KiB, nil)
			ctx, callOff := context.WithCancelCause(t.Context())
			var stopped atomic.Bool
			go func() { stopped.Store(r.receive(ctx, in, func(frame.Copy, disk.Piece) error { return nil }) != nil) }()
			callOff(cause)
			if synctest.Wait(); stopped.Load() != stops {
				t.Errorf("after %q, the copy has stopped: %t", cause, stopped.Load())
			}
		})
	}
}
