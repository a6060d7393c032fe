package store

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/flow/link"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
)

func TestOutputsBypassWaitingFramesOnlyWithinTheirShare(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := &receiver{life: t.Context()}
		if r.bypassed(link.Prompt, frame.MiB); !r.welcomes(link.PromptClass) {
			t.Error("an output is not welcome, although nothing waits")
		}
		r.begin(&cluster.Node{}, link.Live, frame.Copy{Size: frame.MiB}, 0, nil)
		const frames, size = 10_000, 10 * frame.KiB
		brought := 0
		for range frames {
			time.Sleep(time.Millisecond)
			r.shares.moved(time.Now(), link.FrameClass, size, size)
			if r.welcomes(link.PromptClass) {
				r.bypassed(link.Prompt, size)
				brought++
			}
		}
		if brought < frames/6 || brought > frames/4 {
			t.Errorf("%d outputs were brought beside %d frames of their size", brought, frames)
		}
	})
}
