// Package queueing sums up how long frames wait at one buffer or store, and for what. It works like a sampling
// profiler:
// the machine looks at its own queues a few times a second, so moving a frame costs nothing more.
// Keepers compare the machines' figures to name what limits the cluster. Nothing here steers it.
package queueing

import (
	"math"
	"time"

	"github.com/halcyon-daq/butterfly/internal/model/timing"
)

const (
	// LookEvery shares no rhythm with a frame's period, or with the 100 ms in which Linux rations a processor.
	LookEvery = 220 * time.Millisecond
	// memory is the time constant of every average.
	memory = 5 * time.Second
	// idleMemory takes its place for the delay of a machine that gets no frames. Buffers avoid a slow store for about
	// that long, and it must not pass for mended meanwhile.
	idleMemory = time.Minute
)

// A Cause is what a machine's queue waits for.
type Cause uint8

// The causes.
const (
	Nothing Cause = iota
	Disk
	Network // the machine's own
	Credit  // room in the window of the site's link
	Source  // bytes that the machine is ready for: a sender's, a buffer's or another store's
	Causes  = iota
)

// A Look is a machine's queue at one moment.
type Look struct {
	// Queue counts the copies that a store has yet to finish, or the frames that a buffer has yet to release.
	Queue    int
	WaitsFor Cause
	// Oldest is the age of a store's oldest copy from a buffer, which From names.
	// At a buffer it is that of the oldest frame which no site has.
	Oldest time.Duration
	From   string
	// Upload is the age of a buffer's oldest upload, since it got its room.
	Upload time.Duration
	// Taken is a count that rises with each frame that a buffer takes, or that it gives a store.
	Taken int64
	// DiskRate is what a store's slowest disk writes in a second of work.
	DiskRate float64
	// LinkRate is the rate that a store has last been told its site's link can carry, in bytes a second.
	LinkRate float64
	// LinkQueues says that the site's window is being kept small, because the link's queue shows as delay.
	LinkQueues bool
}

// Figures are the averages of the latest looks.
type Figures struct {
	_     struct{} `cbor:",toarray"`
	Queue int      // at the last look
	// Delay and Upload are the means of a Look's Oldest and Upload, in seconds.
	Delay, Upload float32
	// DiskDelay is the part of the Delay in which the queue waited for a disk.
	DiskDelay float32
	// From is the buffer whose copy last raised the Delay.
	From string
	// Waits is the share of the time for which each cause held the queue up.
	Waits [Causes]float32
	// Stopped is the share of the time for which the process wanted to run and could not.
	Stopped float32
	// DiskRate and LinkRate are the means of a Look's.
	DiskRate, LinkRate float32
	// LinkQueues is the share of the time for which a Look's was true.
	LinkQueues float32
}

// A Meter averages looks. The zero Meter is ready for use.
type Meter struct {
	Figures
	taken int64
}

// Add takes in a look, for which the machine asked to sleep for LookEvery, and slept for the given time.
func (m *Meter) Add(slept time.Duration, l Look) {
	// One long stop is one piece of news, and counts for no more than a second.
	follow := func(mean *float32, value float64, memory time.Duration) {
		*mean += (float32(value) - *mean) * float32(-math.Expm1(-min(slept.Seconds(), 1)/memory.Seconds()))
	}
	follow(&m.Stopped, 1-LookEvery.Seconds()/max(slept, LookEvery).Seconds(), memory)
	if slept > timing.PeerSilence {
		return // the machine was shown as silent, and the age of its queue tells only of that
	}
	follow(&m.Upload, l.Upload.Seconds(), memory)
	if l.Oldest.Seconds() > float64(m.Delay) {
		m.From = l.From
	}
	remembered := memory
	if l.Oldest == 0 && l.Taken == m.taken {
		remembered = idleMemory
	}
	follow(&m.Delay, l.Oldest.Seconds(), remembered)
	follow(&m.DiskDelay, l.Oldest.Seconds()*oneIf(l.WaitsFor == Disk), remembered)
	for cause := range m.Waits {
		follow(&m.Waits[cause], oneIf(Cause(cause) == l.WaitsFor), memory)
	}
	follow(&m.DiskRate, l.DiskRate, memory)
	follow(&m.LinkRate, l.LinkRate, memory)
	follow(&m.LinkQueues, oneIf(l.LinkQueues), memory)
	m.Queue, m.taken = l.Queue, l.Taken
}

func oneIf(holds bool) float64 {
	if holds {
		return 1
	}
	return 0
}
