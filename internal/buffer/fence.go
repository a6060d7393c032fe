package buffer

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/halcyon-daq/butterfly/internal/base/clock"
	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/model/timing"
	"github.com/halcyon-daq/butterfly/internal/transport/auth"
	"github.com/halcyon-daq/butterfly/internal/transport/protocol"
	"github.com/halcyon-daq/butterfly/internal/transport/wire"
)

// A fence keeps a buffer from standing in unless some other buffer or store has had notice of that. So if it falls
// silent, the others can prove that it has taken nothing. See journal/a-fence-for-standbys.md.
// The door's lock guards it.
type fence struct {
	opening   chan struct{} // while notice is being given
	openUntil time.Time     // each frame that passes puts it off
}

func (f *fence) closed() bool { return f.opening == nil && !time.Now().Before(f.openUntil) }

// passFence lets an upload go on, or words why it cannot. The upload has entered the door, so keepers hear of it as
// arriving even if the fence closes before it ends.
func (b *buffer) passFence(ctx context.Context, u *upload) error {
	if b.owns(u.key.Stream) || !b.Config.Now().FencesStandbys() {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, timing.PeerSilence)
	defer cancel()
	var passed bool
	if u.await(func() { passed = b.door.openFence(ctx, b.giveNotice) }); passed {
		return nil
	}
	err := fmt.Errorf("a standby must first reach another buffer or a store, and %w", auth.ErrUnheard)
	if u.hasChoice() {
		return wire.Errorf(http.StatusInsufficientStorage, "send %s to another buffer: %v", u.key, err)
	}
	return wire.Errorf(http.StatusServiceUnavailable, "send %s again: %w", u.key, err)
}

// openFence reports whether the fence is open, or could be opened. One request gives notice for all that wait.
func (d *door) openFence(ctx context.Context, giveNotice func(context.Context) bool) bool {
	d.mu.Lock()
	for other := d.fence.opening; other != nil; other = d.fence.opening {
		d.mu.Unlock()
		if !clock.Await(ctx, other) {
			return false
		}
		d.mu.Lock()
	}
	defer d.mu.Unlock()
	if d.fence.closed() {
		d.fence.opening = make(chan struct{})
		d.mu.Unlock()
		given := giveNotice(ctx)
		d.mu.Lock()
		close(d.fence.opening)
		if d.fence.opening = nil; !given {
			return false
		}
	}
	d.fence.openUntil = time.Now().Add(timing.StreamSilence)
	return true
}

// giveNotice tries all the other buffers and stores, and reports whether one has taken it.
func (b *buffer) giveNotice(ctx context.Context) bool {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var given atomic.Bool
	var calls sync.WaitGroup
	for _, n := range slices.Concat(b.Config.Select("", cluster.Buffer), b.Config.Select("", cluster.Store)) {
		if n.Name == b.Self.Name {
			continue
		}
		calls.Go(func() {
			if _, err := protocol.Notice.Call(ctx, b.Client, n, protocol.Done{}); err == nil {
				given.Store(true)
				cancel()
			}
		})
	}
	calls.Wait()
	return given.Load()
}
