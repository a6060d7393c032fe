package storage

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"strings"
	"testing"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/halcyon-daq/butterfly/internal/assert"
	"github.com/halcyon-daq/butterfly/internal/cluster"
	"github.com/halcyon-daq/butterfly/internal/disk"
	"github.com/halcyon-daq/butterfly/internal/frame"
	"github.com/halcyon-daq/butterfly/internal/inventory"
	"github.com/halcyon-daq/butterfly/internal/node"
)

// Each story is a buffer's life until its disk is set aside, a letter a step: it takes an old frame or one of today's, a keeper vouches for it, or it restarts.
func TestOnlyTodaysFramesAreCarriedOver(t *testing.T) {
	const old, today = inventory.Incarnation(7), inventory.Incarnation(8)
	for _, story := range []string{"vor", "vortt", "vortrtr", "vorovor", "vovvt", "vorvort"} {
		t.Run(story, func(t *testing.T) {
			dir := t.TempDir()
			open := func() *Host {
				return assert.Must(Open(t.Context(), &node.Node{
					Self: &cluster.Node{Role: cluster.Buffer, Dir: dir}, Config: &cluster.Config{}, Log: slog.New(slog.DiscardHandler), Metrics: prometheus.NewRegistry(),
					Env: node.Env{OpenDisk: func(dir string, opt disk.Options) (*disk.Disk, error) {
						opt.Claim = nil
						return disk.Open(dir, opt)
					}},
				}))
			}
			h := open()
			restart := func() { h.Disk.Close(); h = open() }
			defer func() { h.Disk.Close() }()
			hear := func(i inventory.Incarnation) error {
				h.hearOffer(inventory.Offer{Incarnation: i, Certain: true})
				once, cancel := context.WithCancel(t.Context())
				cancel()
				return h.keepIncarnation(once)
			}
			var want []uint32
			for n, step := range story {
				switch step {
				case 'v':
					_ = hear(old)
				case 'r':
					restart()
				case 't':
					want = append(want, uint32(n))
					fallthrough
				case 'o':
					w := assert.Must(h.Disk.Create(frame.Key{Run: 1, Stream: "s", N: uint32(n)}, 5))
					assert.Must(w.ReadFrom(strings.NewReader("frame")))
					assert.Must(w.Commit(frame.Copy{Mark: frame.Pinned}))
					w.Abort()
				}
			}
			if err := hear(today); !errors.Is(err, node.ErrRestart) {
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
