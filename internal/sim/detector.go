package sim

import (
	"encoding/binary"
	"fmt"
	"math"
	"math/rand/v2"
	"time"

	"github.com/halcyon-daq/butterfly/internal/frame"
	"github.com/halcyon-daq/butterfly/internal/keeper/catalog"
)

const (
	// firstClose leaves the cluster time to start.
	firstClose = 2 * time.Second
	// sigma is the spread of frames' sizes and work times, which are log-normal.
	sigma       = 0.3
	outputShare = 20 // an output is a twentieth of its frame
)

// A stream is one of the detector's, and the truth about its frames.
type stream struct {
	name     string
	index    int
	meanSize float64
	buffer   *machine
	history
}

func (s *stream) raw() frame.Series     { return frame.Series{Run: run, Stream: s.name} }
func (s *stream) outputs() frame.Series { return s.raw().InPass(frame.Prompt) }

func (w *world) makeStreams() {
	w.byName, w.rate = map[string]*stream{}, float64(w.FrameSize)*float64(w.Streams)/period.Seconds()
	var total float64
	for i := range w.Streams {
		s := &stream{name: fmt.Sprintf("s%03d", i), index: i, meanSize: math.Pow(float64(i+1), -w.Skew)}
		s.late = map[uint32]time.Duration{}
		w.streams, w.byName[s.name] = append(w.streams, s), s
		total += s.meanSize
	}
	for _, s := range w.streams {
		s.meanSize *= w.rate * period.Seconds() / total
	}
}

func closeOf(n uint32) time.Duration { return firstClose + time.Duration(n)*period }

// closedBy counts the frames that each stream has closed by a time.
func (w *world) closedBy(t time.Duration) uint32 {
	return min(w.Frames, uint32(max(0, t-firstClose+period)/period))
}

// spread is a table of log-normal factors with a mean of 1.
var spread = func() (table [1024]float64) {
	for i := range table {
		table[i] = math.Exp(sigma*math.Sqrt2*math.Erfinv((2*float64(i)+1)/float64(len(table))-1) - sigma*sigma/2)
	}
	return table
}()

// size follows from a key, so that disks need keep only sets of numbers.
func (w *world) size(key frame.Key) int64 {
	s := w.byName[key.Stream]
	var draw rand.PCG
	draw.Seed(w.Seed+uint64(s.index)*0x9e3779b97f4a7c15, uint64(key.N))
	size := int64(s.meanSize * spread[draw.Uint64()%uint64(len(spread))])
	if key.Pass != "" {
		return size / outputShare
	}
	return size
}

// A sum stands for bytes: 1 for any raw frame, and for an output the number of its attempt.
func sumOf(id uint64) (sum frame.Sum) {
	binary.BigEndian.PutUint64(sum[:], id)
	return sum
}

// detect closes frame n of every stream at once. Like the real detector, it sends each only once, unless the setup says otherwise.
func (w *world) detect(n uint32) {
	w.after(closeOf(n)-w.t, func() {
		if n == w.Frames {
			w.endRun()
			return
		}
		for _, s := range w.streams {
			if w.chance(w.strays) {
				w.after(seconds(w.rng, 1, 25), func() { w.offer(s, n) })
				continue
			}
			if w.offer(s, n); w.chance(w.repeats) {
				w.after(seconds(w.rng, 3, 25), func() { w.repeat(s, n) })
			}
		}
		w.detect(n + 1)
	})
}

func (w *world) offer(s *stream, n uint32) {
	if p := s.buffer.life; p != nil {
		p.after(w.about(20*time.Millisecond), func() { p.buffer.put(s.raw().At(n)) })
	}
}

// repeat sends a frame again. Only one that was destroyed is taken: a real buffer asks the keepers.
func (w *world) repeat(s *stream, n uint32) {
	if s.doomed.Has(n) && !w.exists(s.raw().At(n)) {
		w.offer(s, n)
	}
}

func (w *world) chance(p float64) bool { return p > 0 && w.rng.Float64() < p }

// endRun tells a keeper the run's length, and others in turn until two locations have it.
func (w *world) endRun() {
	record := catalog.RunRecord{Ended: true, Frames: w.Frames}
	for _, s := range w.streams {
		record.Streams = append(record.Streams, s.name)
	}
	var locations [3]bool
	w.every(period, func() {
		k := pick(w.rng, w.keepers[w.rng.IntN(2)])
		if k.running() && !(locations[0] && locations[1] || locations[readout] && (locations[0] || locations[1])) {
			k.life.keeper.recordRun(record, func(at *machine) { locations[at.location] = true })
		}
	})
}

func pick[T any](rng *rand.Rand, from []T) T { return from[rng.IntN(len(from))] }
