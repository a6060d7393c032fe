package sim

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"math"
	"math/rand/v2"
	"net/http"
	"slices"
	"time"

	"github.com/halcyon-daq/butterfly/internal/base/clock"
	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/flow/pacing"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/program"
)

const (
	// firstClose leaves the cluster time to start.
	firstClose = 2 * time.Second
	// sigma is the spread of frames' sizes and work times, which are log-normal.
	sigma       = 0.3
	outputShare = 20 // an output is a twentieth of its frame
	// quickWork is the work on a frame in any pass but the prompt pass of the detector's run.
	quickWork = 300 * time.Millisecond

	// A frame or an output is a head that no other has, and then filler.
	filler   = 0xf5
	headSize = 6
)

// A stream is one of the detector's, and the truth about its frames.
type stream struct {
	name     string
	index    int
	meanSize float64
	buffer   *machine
	takers   []*machine // that buffer, and then its standbys
	paces    pacing.Table
	history
}

func (s *stream) raw() frame.Series     { return frame.Series{Run: run, Stream: s.name} }
func (s *stream) outputs() frame.Series { return s.raw().InPass(frame.Prompt) }

func (w *world) makeStreams() {
	w.byName, w.rate = map[string]*stream{}, float64(w.FrameSize)*float64(w.Streams)/period.Seconds()
	var total float64
	for i := range w.Streams {
		s := &stream{name: fmt.Sprintf("s%03d", i), index: i, meanSize: math.Pow(float64(i+1), -w.Skew), history: newHistory()}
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

// spread is a log-normal factor with a mean of 1, drawn by a number.
func spread(draw uint64) float64 {
	const steps = 1024
	return math.Exp(sigma*math.Sqrt2*math.Erfinv((2*float64(draw%steps)+1)/steps-1) - sigma*sigma/2)
}

// size is what a frame or an output weighs on a link.
func (w *world) size(key frame.Key) int64 {
	if w.OutputSize > 0 && key.Run == run && key.Pass != "" {
		return int64(w.OutputSize * float64(w.size(key.InPass(""))))
	}
	if !ofDetector(key) {
		return 8 * w.weight()
	}
	s := w.byName[key.Stream]
	size := int64(s.meanSize * spread(rand.NewPCG(w.Seed+uint64(s.index)*0x9e3779b97f4a7c15, uint64(key.N)).Uint64()))
	if key.Pass != "" {
		return size / outputShare
	}
	return size
}

// content makes the bytes of a frame, or of one attempt's output.
func (w *world) content(key frame.Key) []byte {
	data := bytes.Repeat([]byte{filler}, headSize+int(w.size(key)/w.weight()))
	binary.BigEndian.PutUint32(data[copy(data, "\xb7F"):], uint32(len(w.heads)))
	w.heads[w.attributesOf(key).Mix(key.SumOf(data))] = bytes.Clone(data[:headSize])
	return data
}

// detect opens the run, closes a frame of every stream once a period, and ends the run.
func (w *world) detect() {
	go w.tellKeepers(http.MethodPut, "", fmt.Sprintf(`{"period": %q}`, period), func(m *machine) bool {
		return m.disks.records().Run(run).Expected().Opened != 0
	})
	for n := range w.Frames {
		time.Sleep(closeOf(n) - w.now())
		for _, s := range w.streams {
			go w.emit(s, s.raw().At(n))
		}
	}
	time.Sleep(period)
	w.tellKeepers(http.MethodPost, "/end", fmt.Sprintf(`{"frames": %d}`, w.Frames), func(m *machine) bool {
		return m.disks.records().Run(run).Expected().Ended
	})
}

// emit sends a frame only once, like the real detector, unless the setup says otherwise.
func (w *world) emit(s *stream, key frame.Key) {
	data := w.content(key)
	s.sums[key] = w.attributesOf(key).Mix(frame.SumOf(data))
	stray := chance(w.Strays)
	if stray {
		time.Sleep(time.Second + rand.N(24*time.Second))
	}
	time.Sleep(about(20 * time.Millisecond))
	if w.Standby {
		w.deliver(s, key, data)
		return
	}
	w.offer(s, key, data)
	if !stray && chance(w.Repeats) {
		time.Sleep(3*time.Second + rand.N(22*time.Second))
		w.offer(s, key, data)
	}
}

func (w *world) offer(s *stream, key frame.Key, data []byte) {
	p := s.buffer.life
	if p == nil {
		return
	}
	if w.Rival {
		w.rival.put(s.buffer, w.size(key))
	}
	status, err := p.put(key, data)
	switch {
	case status == http.StatusCreated || status == http.StatusOK:
		w.checkAcknowledged(s, key)
		p.checkRemembered(key, data)
	case status == http.StatusServiceUnavailable:
		w.refused(s, key)
	case status == http.StatusNotFound && w.followMove(s, p):
	case status != 0 && s.buffer.hampered < closeOf(key.N):
		w.broken(6, "%s answers %s with %v", p.Name, key, err)
	}
}

// checkRemembered is the checks of Setup.ReadsBack and Setup.Echoes.
func (p *process) checkRemembered(key frame.Key, data []byte) {
	w := p.world
	for _, m := range w.machines {
		if w.ReadsBack && m.Role == cluster.Keeper && m.running() {
			go m.life.checkNotDenied(key.String())
		}
	}
	if w.Echoes {
		if status, _ := p.put(key, data); status != http.StatusOK {
			w.broken(1, "%s answers %d to a repeat of %s, so it would have taken other bytes", p.Name, status, key)
		}
	}
}

// put sends a frame to a buffer. The status is 0 only if the buffer was still starting, or died or was paused meanwhile.
func (p *process) put(key frame.Key, data []byte) (status int, err error) {
	w, path, sent := p.world, key.String(), p.world.now()
	if w.Wait > 0 {
		path += "?wait=" + w.Wait.String()
	}
	w.unanswered = append(w.unanswered, key)
	status, err = p.ask(http.MethodPut, path, data, nil)
	i := slices.Index(w.unanswered, key)
	w.unanswered = slices.Delete(w.unanswered, i, i+1)
	if status == 0 && p.mustAnswer(sent) {
		w.broken(5, "%s gives no answer to %s: %v", p.Name, key, err)
	}
	if status != 0 && status/100 != 2 {
		go p.checkSeen(key, status)
	}
	return status, err
}

// tellKeepers repeats a change to the run, at any keeper, until two locations have it on a disk.
func (w *world) tellKeepers(method, path, body string, has func(*machine) bool) {
	for locations := map[int]bool{}; len(locations) < 2; {
		if p := w.keepers[rand.IntN(2)][rand.IntN(w.Keepers)].life; p != nil {
			go p.ask(method, fmt.Sprint("runs/", run, path), []byte(body), nil) //nolint:errcheck // the disks will tell
		}
		time.Sleep(period)
		for _, m := range w.machines {
			if has(m) {
				locations[m.location] = true
			}
		}
	}
}

// runProgram is the processing program. Every attempt makes another output.
func (m *machine) runProgram(ctx context.Context, _ string, f program.Frame) (output []byte, err error) {
	w, key := m.world, frame.Key{Run: f.Run, Stream: f.Stream, N: f.N}
	if len(f.Inputs) > 0 {
		w.given[f.Attempt] = w.checkInputs(f)
	} else if !w.isFrame(key, sumOfGiven(f.Data, f.Attributes)) {
		w.broken(4, "the program is given other bytes than %s", key)
	}
	key, work := key.InPass(f.Pass), w.Work
	if w.figures.Attempts++; !ofDetector(key) {
		work = quickWork
	}
	w.worked[f.Attempt] = time.Duration(float64(work) * spread(rand.Uint64()))
	if !clock.Sleep(ctx, w.worked[f.Attempt]) {
		return nil, ctx.Err()
	}
	if fails(f) {
		err = errProgram
	} else {
		output = w.content(key)
	}
	m.noteAttempt(f.Attempt, key, f.Parameters, output)
	return output, err
}
