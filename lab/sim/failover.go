package sim

import (
	"math/rand/v2"
	"net/http"
	"time"

	"github.com/halcyon-daq/butterfly/internal/cluster"
	"github.com/halcyon-daq/butterfly/internal/frame"
)

// Failover is BadDisks or Random with a detector that turns to standbys, and with more faults at its buffers.
func Failover(seed uint64) Setup {
	rng := rand.New(rand.NewPCG(seed, 41))
	s := pick(rng, []func(uint64) Setup{Random, Random, BadDisks})(seed)
	s.Standby, s.Buffers = true, max(s.Buffers, 2+rng.IntN(2))
	s.Streams = max(s.Streams, s.Buffers)
	s.Slots = 1 + int(float64(s.Streams)*s.Work.Seconds()*0.7)
	for range 1 + rng.IntN(3) {
		s.Faults = append(s.Faults, Fault{
			At: seconds(rng, 1, closeOf(s.Frames).Seconds()), For: seconds(rng, 0.05, pick(rng, []float64{1, 8, 30})),
			Kind: pick(rng, []Kind{Kill, PowerLoss, Pause, Isolate, Wipe, Wipe, Rollback}), Age: seconds(rng, 1, 30),
			Location: cluster.Readout, Role: cluster.Buffer, Index: []int{rng.IntN(s.Buffers)},
		})
	}
	return s
}

// assignTakers gives each stream its buffer and its standbys, as the cluster file has them.
func (w *world) assignTakers() {
	takers := w.config.Takers()
	for _, s := range w.streams {
		for _, n := range takers[s.name] {
			s.takers = append(s.takers, w.byAddr[n.Addr])
		}
	}
}

// deliver keeps a frame until two machines have it, and goes round the stream's buffers. Some frames are first sent
// as by a sender that does not say that it has another buffer, and so may be refused on record.
func (w *world) deliver(s *stream, key frame.Key, data []byte) {
	var refusedAt time.Duration
	for i, elsewhere := 0, !chance(0.3); ; elsewhere = true {
		buffer := s.takers[i%len(s.takers)]
		status := w.putUntilCopied(buffer, key, data, elsewhere)
		if status/100 == 2 && w.now() < refusedAt+lossPatience && s.lost.Has(key.N) {
			w.broken(3, "%s was called lost on its way from the buffer that refused it to %s", key, buffer.Name)
		}
		switch status {
		case http.StatusOK, http.StatusCreated:
			w.checkCopied(s, buffer, key)
			return
		case http.StatusAccepted:
			w.checkAcknowledged(s, key)
			time.Sleep(about(3 * time.Second))
			continue
		case http.StatusServiceUnavailable:
			refusedAt = w.now()
		}
		if i++; i%len(s.takers) == 0 {
			time.Sleep(about(2 * time.Second))
		}
	}
}

// putUntilCopied returns the buffer's answer, or 0 once the buffer has stopped for a second, or taken many.
// The request is then left open, so that a buffer which wakes takes the frame as well.
func (w *world) putUntilCopied(buffer *machine, key frame.Key, data []byte, elsewhere bool) (status int) {
	p, path, answer := buffer.life, key.String()+"?until=copied", make(chan int, 1)
	if p == nil {
		return 0
	}
	if elsewhere {
		path += "&elsewhere=true"
	}
	go func() {
		status, _ := p.ask(http.MethodPut, path, data, nil) // the status says it all
		answer <- status
	}()
	for range 8 {
		select {
		case status = <-answer:
			return status
		case <-time.After(time.Second):
		}
		if !p.running() {
			break
		}
	}
	return 0
}

// checkCopied is promise 2 as the detector is told that it may forget a frame: a store has had it.
func (w *world) checkCopied(s *stream, buffer *machine, key frame.Key) {
	if !s.reached[0].Has(key.N) && !s.reached[1].Has(key.N) {
		w.broken(2, "%s calls %s copied, and no store has had it", buffer.Name, key)
	}
	if s.copied = s.copied.With(key.N); buffer != s.buffer {
		w.figures.OnStandby++
	}
}
