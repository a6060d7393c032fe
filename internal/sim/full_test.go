package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/halcyon-daq/butterfly/internal/cluster"
)

// TestFullBuffersOnShortLinks aims at promise 6 where it is weakest: a buffer of a dozen large frames is full,
// and one link of 1.2 must drain it. Any sender then refuses a few frames late, so the measure is a plain
// sender in the same schedules. See journal/full-buffers.md.
func TestFullBuffersOnShortLinks(t *testing.T) {
	if testing.Short() || raceDetector {
		t.Skip("it takes minutes of CPU")
	}
	rivals := make([]rival, 450)
	t.Run("schedule", func(t *testing.T) {
		for i := range rivals {
			t.Run(fmt.Sprint(i), func(t *testing.T) {
				t.Parallel()
				s := fullBuffers(uint64(i))
				s.refusalsByAmount, s.onPut, s.onRefusal = true, rivals[i].put, rivals[i].refused
				if _, violation := Run(s); violation != nil {
					t.Error(violation)
				}
			})
		}
	})

	var ours, plain refusals
	for _, r := range rivals {
		ours.add(r.ours)
		plain.add(r.plain)
	}
	t.Logf("refused %+v; a plain sender, %+v", ours, plain)
	if ours.all > plain.all {
		t.Error("more frames are refused than by a plain sender")
	}
	if ours.late > plain.late {
		t.Error("more frames are refused late than by a plain sender")
	}
	for _, seed := range []uint64{613, 739} {
		s := fullBuffers(seed)
		s.refusalsByAmount = true
		if _, violation := Run(s); violation != nil {
			t.Errorf("schedule %d: %v", seed, violation)
		}
	}
}

func fullBuffers(seed uint64) Setup {
	s := Random(seed)
	s.FrameSize, s.Link, s.Frames, s.News = 50e6, 1.2, 70, 200*time.Millisecond
	s.Faults = append(s.Faults[:min(2, len(s.Faults))], Fault{At: 5 * time.Second, For: s.Buffer, Kind: Cut, Location: cluster.Readout})
	if kind := []Kind{Cut, Sag, ""}[seed%3]; kind != "" {
		s.Faults = append(s.Faults, Fault{At: 8 * time.Second, For: time.Minute, Kind: kind, To: 0.1, Location: Sites[0]})
	}
	return s
}

// refusals counts refused frames. The late ones are those that the rule of ableFor calls needless.
type refusals struct{ all, late int }

func (r *refusals) add(o refusals) { r.all, r.late = r.all+o.all, r.late+o.late }

func (r *refusals) count(buffer *machine) {
	if r.all++; buffer.world.t-slices.Min(buffer.ableSince[:]) > ableFor {
		r.late++
	}
}

// What the plain sender is allowed: time to notice that a site is back, time
// for an extra copy before it lets a frame go, and a link less its outputs.
const (
	plainNotice  = 2 * time.Second
	plainRelease = 500 * time.Millisecond
	plainShare   = 1 - 1.0/outputShare
)

// A rival is the plain sender, which is given the same frames and links and touches neither. It sends one frame
// at a time over all the links that it has, from the fullest buffer. It has no pins, and loses no transfer to a dying store.
type rival struct {
	ours, plain refusals
	buffers     []*plainBuffer
	sending     *plainBuffer
	sent        float64 // of its oldest frame
}

type plainBuffer struct {
	*machine
	sizes   []int64
	used    int64
	cutOff  [2]time.Duration // when it last could not use each site
	canSend bool
}

func (b *plainBuffer) fullness() float64 { return float64(b.used) / float64(b.Capacity) }

func (r *rival) refused(buffer *machine) {
	if buffer.full == 0 {
		r.ours.count(buffer)
	}
}

func (r *rival) put(buffer *machine, size int64) {
	if w := buffer.world; r.buffers == nil {
		for _, m := range w.machines[:w.Buffers] {
			r.buffers = append(r.buffers, &plainBuffer{machine: m})
		}
		w.every(w.Step, func() { r.send(w, r.linkBytes(w)) })
	}
	if buffer.full > 0 {
		return
	}
	if b := r.buffers[buffer.index]; b.used+size > int64(b.Capacity) {
		r.plain.count(buffer)
	} else {
		b.sizes, b.used = append(b.sizes, size), b.used+size
	}
}

// linkBytes notes which buffers can send in this step, and returns how much the links take.
func (r *rival) linkBytes(w *world) (bytes float64) {
	for _, b := range r.buffers {
		b.canSend = false
	}
	for site := range Sites {
		stores, used := 0, false
		for _, m := range w.stores[site] {
			if m.running() && m.isolated+m.full == 0 {
				stores++
			}
		}
		for _, b := range r.buffers {
			if stores < 2 || w.cut[readout][site] > 0 || !b.running() || b.isolated > 0 {
				b.cutOff[site] = w.t
			} else if w.t-b.cutOff[site] > plainNotice {
				b.canSend, used = true, true
			}
		}
		if used {
			bytes += w.capacity(site) * plainShare * w.Step.Seconds()
		}
	}
	return bytes
}

func (r *rival) send(w *world, bytes float64) {
	for {
		if r.sending == nil || !r.sending.canSend {
			r.sending, r.sent = nil, 0
			for _, b := range r.buffers {
				if b.canSend && len(b.sizes) > 0 && (r.sending == nil || b.fullness() > r.sending.fullness()) {
					r.sending = b
				}
			}
		}
		b := r.sending
		if b == nil {
			return
		}
		size := b.sizes[0]
		if r.sent += bytes; r.sent < float64(size) {
			return
		}
		bytes, b.sizes, r.sending = r.sent-float64(size), b.sizes[1:], nil
		w.after(plainRelease, func() { b.used -= size })
	}
}
