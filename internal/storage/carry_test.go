package storage

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/halcyon-daq/butterfly/internal/assert"
	"github.com/halcyon-daq/butterfly/internal/cluster"
	"github.com/halcyon-daq/butterfly/internal/disk"
	"github.com/halcyon-daq/butterfly/internal/frame"
	"github.com/halcyon-daq/butterfly/internal/inventory"
	"github.com/halcyon-daq/butterfly/internal/node"
	"github.com/halcyon-daq/butterfly/internal/timing"
)

// The disk takes so long to open that the buffer starts without it. Frames reach it before anything else looks at it.
func TestFramesOnAnOldDiskThatOpenedLateAreCarriedOver(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		dir := t.TempDir()
		h := openBuffer(t, dir, 0)
		_ = hearVouch(t, h, oldIncarnation)
		takeFrame(h, 0)
		h.Disk.Close()

		h = openBuffer(t, dir, 2*timing.DiskHang)
		_ = hearVouch(t, h, newIncarnation)
		time.Sleep(2 * timing.DiskHang)
		takeFrame(h, 1)
		if err := hearVouch(t, h, newIncarnation); !errors.Is(err, node.ErrRestart) {
			t.Error("the disk was not set aside:", err)
		}
		h.Disk.Close()

		h = openBuffer(t, dir, 0)
		defer h.Disk.Close()
		var got []uint32
		if err := h.CarryOver(t.Context(), func(c frame.Copy) { got = append(got, c.Key.N) }); err != nil || !slices.Equal(got, []uint32{1}) {
			t.Errorf("frames %v were carried over, and today's is 1: %v", got, err)
		}
	})
}

const oldIncarnation, newIncarnation = inventory.Incarnation(7), inventory.Incarnation(8)

func openBuffer(t *testing.T, dir string, delay time.Duration) *Host {
	return assert.Must(Open(t.Context(), &node.Node{
		Self: &cluster.Node{Role: cluster.Buffer, Dir: dir}, Config: cluster.NewLive(&cluster.Config{}),
		Log: slog.New(slog.DiscardHandler), Metrics: prometheus.NewRegistry(),
		Env: node.Env{OpenDisk: func(dir string, opt disk.Options) (*disk.Disk, error) {
			time.Sleep(delay)
			opt.Claim = nil
			return disk.Open(dir, opt)
		}},
	}))
}

func hearVouch(t *testing.T, h *Host, i inventory.Incarnation) error {
	h.hearOffer(inventory.Offer{Incarnation: i, Certain: true})
	once, cancel := context.WithCancel(t.Context())
	cancel()
	return h.keepIncarnation(once)
}

func takeFrame(h *Host, n uint32) {
	w := assert.Must(h.Create(frame.Key{Run: 1, Stream: "s", N: n}, 5))
	defer w.Abort()
	assert.Must(w.ReadFrom(strings.NewReader("frame")))
	assert.Must(w.Commit(frame.Copy{Mark: frame.Pinned}))
}

// Each story is a buffer's life until its disk is set aside, a letter a step: it takes an old frame or one of today's, a keeper vouches for it, or it restarts.
func TestOnlyTodaysFramesAreCarriedOver(t *testing.T) {
	for _, story := range []string{"vor", "vortt", "vortrtr", "vorovor", "vovvt", "vorvort"} {
		t.Run(story, func(t *testing.T) {
			dir := t.TempDir()
			h := openBuffer(t, dir, 0)
			restart := func() { h.Disk.Close(); h = openBuffer(t, dir, 0) }
			defer func() { h.Disk.Close() }()
			var want []uint32
			for n, step := range story {
				switch step {
				case 'v':
					_ = hearVouch(t, h, oldIncarnation)
				case 'r':
					restart()
				case 't':
					want = append(want, uint32(n))
					fallthrough
				case 'o':
					takeFrame(h, uint32(n))
				}
			}
			if err := hearVouch(t, h, newIncarnation); !errors.Is(err, node.ErrRestart) {
				t.Fatal("the disk was not set aside:", err)
			}
			var got []uint32
			for range 2 {
				restart()
				if err := h.CarryOver(t.Context(), func(c frame.Copy) { got = append(got, c.Key.N) }); err != nil {
					t.Fatal(err)
				}
			}
			kept := slices.Collect(h.Disk.Holdings()[frame.Series{Run: 1, Stream: "s"}].Marked[frame.Pinned].All())
			if !slices.Equal(got, want) || !slices.Equal(kept, want) {
				t.Errorf("frames %v were carried over and %v are on the disk, and today's are %v", got, kept, want)
			}
		})
	}
}
