package store

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/halcyon-daq/butterfly/internal/base/clock"
	"github.com/halcyon-daq/butterfly/internal/flow/link"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
)

// besideFrames offers a copy with each of 1,000 frames of 50 MiB, which leave the disk no time.
// It returns how many of the copies began at once, and how many began at all.
func besideFrames(t *testing.T, rank link.Rank, size int64) (atOnce, begun int) {
	synctest.Test(t, func(t *testing.T) {
		r := &receiver{life: t.Context()}
		r.backlogs = func(tell func(string, int64, float64)) { tell("disk", 1000*frame.MiB, 200*frame.MiB) }
		var waiting []*incoming
		for n := range uint32(1000) {
			time.Sleep(time.Second / 4)
			r.change(func() { r.shares.moved(time.Now(), link.FrameClass, 50*frame.MiB, 50*frame.MiB) })
			if in := r.beginNearby(rank, frame.Key{N: n}, size); clock.Signalled(in.changed) {
				atOnce++
			} else {
				waiting = append(waiting, in)
			}
		}
		for _, in := range waiting {
			if clock.Signalled(in.changed) {
				begun++
			}
		}
	})
	return atOnce, atOnce + begun
}

func TestSmallPromptOutputsDoNotWaitForFrames(t *testing.T) {
	if atOnce, _ := besideFrames(t, link.Prompt, 5*frame.MiB); atOnce != 1000 {
		t.Errorf("%d of 1000 outputs began at once", atOnce)
	}
}

func TestLargeCopiesGetTheirShareBesideFramesAndNoMore(t *testing.T) {
	for rank, share := range map[link.Rank]int{link.Prompt: 200, link.Backfill: 16, link.Background: 16} {
		if _, begun := besideFrames(t, rank, 50*frame.MiB); begun < share-2 || begun > share+2 {
			t.Errorf("%d copies of rank %d began beside 1000 frames, want %d", begun, rank, share)
		}
	}
}
