package sim

import (
	"slices"
	"time"
)

// Refusals counts refused frames. The late ones are those that the rule of ableFor calls needless.
type Refusals struct{ All, Late int }

func (r *Refusals) count(buffer *machine) {
	if r.All++; buffer.world.now()-slices.Min(buffer.ableSince[:]) > ableFor {
		r.Late++
	}
}

// What the plain sender is allowed: time to notice that a site is back, time
// for an extra copy before it lets a frame go, and a link less its outputs.
const (
	rivalStep    = 50 * time.Millisecond
	plainNotice  = 2 * time.Second
	plainRelease = 500 * time.Millisecond
	plainShare   = 1 - 1.0/outputShare
)

// A rival is the plain sender, which is given the same frames and links and touches neither. It sends one frame
// at a time over all the links that it has, from the fullest buffer. It has no pins, and loses no transfer to a dying store.
type rival struct {
	buffers []*plainBuffer
	sending *plainBuffer
	sent    float64 // of its oldest frame
}

type plainBuffer struct {
	*machine
	sizes   []int64
	used    int64
	waiting []*plainFrame    // for room, in their order
	cutOff  [2]time.Duration // when it last could not use each site
	canSend bool
}

type plainFrame struct{ size int64 }

// admit takes waiting frames in their order, for as long as they fit.
func (b *plainBuffer) admit() {
	for len(b.waiting) > 0 && b.take(b.waiting[0].size) {
		b.waiting = b.waiting[1:]
	}
}

func (b *plainBuffer) take(size int64) (fits bool) {
	if fits = b.used+size <= b.room(); fits {
		b.sizes, b.used = append(b.sizes, size), b.used+size
	}
	return fits
}

// giveUp refuses a frame that is still waiting, unless it fits now.
func (b *plainBuffer) giveUp(f *plainFrame) {
	if i := slices.Index(b.waiting, f); i >= 0 {
		if b.waiting = slices.Delete(b.waiting, i, i+1); !b.take(f.size) {
			b.world.figures.Plain.count(b.machine)
		}
		b.admit()
	}
}

func (b *plainBuffer) room() int64 { return int64(b.Capacity) * b.world.weight() }

func (b *plainBuffer) fullness() float64 { return float64(b.used) / float64(b.room()) }

func (r *rival) put(buffer *machine, size int64) {
	if w := buffer.world; r.buffers == nil {
		for _, m := range w.machines[:w.Buffers] {
			r.buffers = append(r.buffers, &plainBuffer{machine: m})
		}
		every(rivalStep, func() { r.send(w, r.linkBytes(w)) })
	}
	if buffer.full > 0 {
		return
	}
	b, f := r.buffers[buffer.index], &plainFrame{size}
	b.waiting = append(b.waiting, f)
	if b.admit(); b.world.Wait == 0 {
		b.giveUp(f)
	} else {
		time.AfterFunc(b.world.Wait, func() { b.giveUp(f) })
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
				b.cutOff[site] = w.now()
			} else if w.now()-b.cutOff[site] > plainNotice {
				b.canSend, used = true, true
			}
		}
		if used {
			bytes += w.capacity(site) * plainShare * rivalStep.Seconds()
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
		time.AfterFunc(plainRelease, func() {
			b.used -= size
			b.admit()
		})
	}
}
