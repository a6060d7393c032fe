//go:build linux

package main

import (
	"encoding/binary"
	"encoding/json"
	"io"
	"math"
	"math/rand/v2"
	"os"
	"slices"
	"sync"
	"time"
)

// The load is the scenarios': stream i's share goes with 1/(i+1), and sizes are log-normal.
const (
	streams   = 12
	rate      = 12e6
	sizeSigma = 0.3

	connections = 16 // each carries one frame at a time

	warmUp   = 4 * time.Second
	measured = 12 * time.Second // long enough for BBR to stop once and probe its round trip
	grace    = 4 * time.Second  // for the last frames to arrive
)

var ends = map[string]func(Trial) error{"send": send, "receive": receive}

type header struct{ Closed, Size int64 } // Closed is since the trial's start

// A Result is what the receiver saw.
type Result struct {
	AllBytes, MeasuredBytes int64
	Transits                []time.Duration // of the frames that closed in the measured span, sorted
}

func send(t Trial) error {
	frames := make(chan header, 1000)
	payload := make([]byte, 256<<10)
	for range connections {
		conn, err := transports[t.Transport].dial(t.Receiver)
		if err != nil {
			return err
		}
		go func() {
			for h := range frames {
				_ = binary.Write(conn, binary.BigEndian, h) // the receiver's count shows any failure
				for left := h.Size; left > 0; left -= int64(len(payload)) {
					_, _ = conn.Write(payload[:min(left, int64(len(payload)))])
				}
			}
		}()
	}
	go t.emit(frames)
	time.Sleep(time.Until(t.Start.Add(warmUp + measured + grace)))
	return nil
}

func (t Trial) emit(frames chan<- header) {
	random := rand.New(rand.NewPCG(t.Seed, 0))
	shares := 0.0
	for i := range streams {
		shares += 1 / float64(i+1)
	}
	time.Sleep(time.Until(t.Start))
	for closed := time.Duration(0); !t.Paced || closed < warmUp+measured; closed += time.Second {
		if t.Paced {
			time.Sleep(time.Until(t.Start.Add(closed)))
		}
		for i := range streams {
			size := rate / shares / float64(i+1) * math.Exp(sizeSigma*random.NormFloat64()-sizeSigma*sizeSigma/2)
			frames <- header{int64(closed), int64(size)}
		}
	}
}

type receiver struct {
	Trial
	mu     sync.Mutex
	result Result
}

func receive(t Trial) error {
	r := &receiver{Trial: t}
	if err := transports[t.Transport].listen(t.Receiver, r.serve); err != nil {
		return err
	}
	output := json.NewEncoder(os.Stdout)
	if err := output.Encode(Result{}); err != nil {
		return err
	}
	time.Sleep(time.Until(t.Start.Add(warmUp + measured + grace)))
	r.mu.Lock()
	defer r.mu.Unlock()
	slices.Sort(r.result.Transits)
	return output.Encode(r.result)
}

func (r *receiver) serve(conn io.Reader) {
	buffer := make([]byte, 256<<10)
	for {
		var h header
		if binary.Read(conn, binary.BigEndian, &h) != nil {
			return
		}
		if n, _ := io.CopyBuffer(r, io.LimitReader(conn, h.Size), buffer); n < h.Size {
			return
		}
		if closed := time.Duration(h.Closed); r.Paced && closed >= warmUp {
			r.mu.Lock()
			r.result.Transits = append(r.result.Transits, time.Since(r.Start)-closed)
			r.mu.Unlock()
		}
	}
}

func (r *receiver) Write(p []byte) (int, error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.result.AllBytes += int64(len(p))
	if now := time.Since(r.Start); warmUp <= now && now < warmUp+measured {
		r.result.MeasuredBytes += int64(len(p))
	}
	return len(p), nil
}
