package store

import (
	"bytes"
	"context"
	"log/slog"
	"maps"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/halcyon-daq/butterfly/internal/base/assert"
	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/internal/node"
	"github.com/halcyon-daq/butterfly/internal/storage"
	"github.com/halcyon-daq/butterfly/internal/storage/disk"
	"github.com/halcyon-daq/butterfly/lab/memfs"
)

var scrubbed = frame.Series{Run: 1, Stream: "s"}

// A scrubRig is a store with the same ten small frames on each of its disks.
type scrubRig struct {
	*store
	devices map[string]*rottingFS
}

func newScrubRig(t *testing.T, period time.Duration, disks ...string) scrubRig {
	devices := map[string]*rottingFS{}
	for _, dir := range disks {
		devices[dir] = &rottingFS{FS: memfs.New()}
	}
	return scrubRigOn(t, period, devices)
}

func scrubRigOn(t *testing.T, period time.Duration, devices map[string]*rottingFS) scrubRig {
	disks := slices.Sorted(maps.Keys(devices))
	n := &node.Node{
		Self:   &cluster.Node{Role: cluster.Store, Disks: disks},
		Config: cluster.NewLive(&cluster.Config{ScrubPeriod: period}),
		Log:    slog.New(slog.DiscardHandler), Metrics: prometheus.NewRegistry(),
		Env: node.Env{OpenDisk: func(dir string, opt disk.Options) (*disk.Disk, error) {
			opt.FS = devices[dir]
			return disk.Open(dir, opt)
		}},
	}
	host := assert.Must(storage.Open(t.Context(), n))
	t.Cleanup(host.Disk.Close)
	s := &store{Node: n, life: t.Context(), storage: host, gate: newGate(len(disks))}
	s.readScheduler = newReadScheduler(host.Disk.Volumes())
	gauge := prometheus.NewGaugeVec(prometheus.GaugeOpts{Name: "scrub"}, []string{"disk"})
	s.metrics = &metrics{scrubBegan: gauge, scrubProgress: gauge}
	for _, v := range host.Disk.Volumes() {
		for n := range uint32(10) {
			here := func(o *disk.Volume) bool { return o == v }
			writer := assert.Must(host.Disk.CreateWhere(scrubbed.At(n), 2000, here))
			assert.Must(writer.ReadFrom(bytes.NewReader(bytes.Repeat([]byte{1}, 2000))))
			assert.Must(writer.Commit(frame.Copy{Mark: frame.Primary}))
			writer.Abort()
		}
	}
	return scrubRig{s, devices}
}

func (r scrubRig) scrubFor(d time.Duration) {
	ctx, stop := context.WithTimeout(r.life, d)
	defer stop()
	r.scrub(ctx, r.storage.Disk.Volumes()[0])
}

func (r scrubRig) copiesOn(disk int) int {
	return r.storage.Disk.Volumes()[disk].Holdings()[scrubbed].Good().Len()
}

// Bug 2004.
func TestTheScrubberFindsRotBeneathThePageCacheAndKeepsTheSoundTwin(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newScrubRig(t, 10*time.Second, "a", "b")
		r.devices["a"].rotten.Store(true)
		if r.scrubFor(10 * time.Second); r.copiesOn(0) != 0 || r.copiesOn(1) != 10 {
			t.Errorf("the store keeps %d rotten copies and %d sound ones", r.copiesOn(0), r.copiesOn(1))
		}
	})
}

// Bug 2021.
func TestAShorterScrubPeriodHoldsAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newScrubRig(t, 720*time.Hour, "a")
		time.AfterFunc(5*time.Second, func() {
			r.devices["a"].rotten.Store(true)
			r.Config.Set(&cluster.Config{ScrubPeriod: 5 * time.Second})
		})
		if r.scrubFor(10 * time.Second); r.copiesOn(0) != 0 {
			t.Errorf("%d rotten copies are left after the new period", r.copiesOn(0))
		}
	})
}

// Bug 3141. Each life is shorter than the pause between two copies.
func TestAStoreThatRestartsOftenScrubsEveryCopy(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newScrubRig(t, 10*time.Minute, "a")
		for range 9 {
			r.scrubFor(20 * time.Second)
		}
		r.devices["a"].rotten.Store(true)
		if r.scrubFor(20 * time.Second); r.storage.Disk.Holdings()[scrubbed].Has(9) {
			t.Error("ten lives have not reached the tenth copy")
		}
	})
}
