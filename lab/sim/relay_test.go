package sim

import (
	"testing"
	"time"

	"github.com/halcyon-daq/butterfly/internal/config/cluster"
)

func withBadBuffer(faults ...Fault) Setup {
	setup := Halcyon(2.5, 30*time.Second).Part(10)
	setup.Buffers, setup.Streams, setup.Settle = 1, 2, 10*time.Minute
	for _, f := range faults {
		if f.Location == "" {
			f.Location, f.Role = cluster.Readout, cluster.Buffer
		}
		setup.Faults = append(setup.Faults, f)
	}
	return setup
}

func TestABufferRelaysWhateverAilsItsDisk(t *testing.T) {
	t.Parallel()
	restart := Fault{At: 6500 * time.Millisecond, For: 100 * time.Millisecond, Kind: Kill}
	for name, story := range map[string]struct {
		faults []Fault
		away   int // for how many frames of a stream the buffer may be starting
	}{
		"full":                 {[]Fault{{At: 4500 * time.Millisecond, For: time.Minute, Kind: FillDisk}}, 0},
		"full, and restarted":  {[]Fault{{At: 4500 * time.Millisecond, For: time.Minute, Kind: FillDisk}, restart}, 1},
		"dead, and restarted":  {[]Fault{{At: 4500 * time.Millisecond, For: time.Minute, Kind: FailDisk}, restart}, 1},
		"hangs, and restarted": {[]Fault{{At: 6400 * time.Millisecond, For: time.Minute, Kind: HangDisk}, restart}, 8},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			setup := withBadBuffer(story.faults...)
			if f := measure(t, setup); f.Refused > 0 || f.Taken < setup.Streams*(int(setup.Frames)-story.away) {
				t.Errorf("of %d frames, %d were taken and %d refused", setup.Streams*int(setup.Frames), f.Taken, f.Refused)
			}
		})
	}
}

func TestAFullDiskRefusesOnRecordWhileNoSiteAnswers(t *testing.T) {
	t.Parallel()
	setup := withBadBuffer(Fault{At: 4500 * time.Millisecond, For: time.Minute, Kind: FillDisk}, Fault{At: 4500 * time.Millisecond, For: time.Minute, Kind: Isolate})
	if f := measure(t, setup); f.Refused < setup.Streams*(int(setup.Frames)-3) {
		t.Errorf("%d frames were refused, and %d taken", f.Refused, f.Taken)
	}
}

// Bug 819. The keepers hear of a frame only after the buffer has let it go.
func TestARelayedFrameIsNotForgottenAfterItsAcknowledgement(t *testing.T) {
	t.Parallel()
	for name, echoes := range map[string]bool{"it is read": false, "it is sent again": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			setup := withBadBuffer(Fault{At: 4500 * time.Millisecond, For: time.Minute, Kind: FillDisk})
			setup.Frames, setup.Lag, setup.ReadsBack, setup.Echoes = 60, 450*time.Millisecond, !echoes, echoes
			measure(t, setup)
		})
	}
}
