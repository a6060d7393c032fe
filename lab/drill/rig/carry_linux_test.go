package rig

import (
	"context"
	"crypto/rand"
	"errors"
	"flag"
	"io"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/halcyon-daq/butterfly/internal/base/clock"
	"github.com/halcyon-daq/butterfly/lab/drill/rig/wan"
	"github.com/halcyon-daq/butterfly/lab/scenario"
)

var (
	carry    = flag.String("carry", "", "measure whether this machine can carry the scenario in this `file`")
	carryFor = flag.Duration("carry-for", 20*time.Second, "how long each part of that measures")
)

const (
	carryWarmUp = 3 * time.Second
	carryBlock  = 1 << 20
	// carryShare is how much of the rate that the scenario asks for counts as carrying it.
	carryShare = 0.97
	// tcpHeaders is what a packet has beside its payload: IP, and TCP with timestamps.
	tcpHeaders = 52
)

// TestMachineCarriesScenario asks, with none of Butterfly, whether the rig is
// to blame if a scenario falls behind. Plain TCP fills both sites' links, first
// into nothing, and then into files that are synced after each frame, while the
// readout syncs frames at the detector's rate. The files go to $TMPDIR.
func TestMachineCarriesScenario(t *testing.T) {
	if *carry == "" {
		t.Skip("give -carry FILE, on a quiet machine")
	}
	s, err := scenario.Load(*carry)
	if err != nil || s.WAN.Link == 0 {
		t.Fatalf("it needs a scenario whose links are capped: %v", err)
	}
	t.Run("network", func(t *testing.T) { carryScenario(t, s, "") })
	t.Run("network and disk", func(t *testing.T) { carryScenario(t, s, t.TempDir()) })
}

// A lane is one location's intake.
type lane struct {
	wanted float64 // bytes a second
	bytes  atomic.Int64
}

// carryScenario writes to files in dir, unless that is empty.
func carryScenario(t *testing.T, s *scenario.Scenario, dir string) {
	r := &Rig{scenario: s}
	w, err := wan.New(r.wanSettings())
	if err != nil {
		t.Fatal(err)
	}
	defer w.Close()
	ctx, cancel := context.WithCancel(t.Context())
	var writers sync.WaitGroup
	defer writers.Wait()
	defer cancel()

	frameSize := s.Load.Rate * s.Load.Period.Seconds() / float64(s.Load.Streams)
	lanes := make([]lane, len(r.locations()))
	take := func(l *lane, from io.Reader) {
		defer writers.Done()
		if err := l.take(from, dir, max(int(frameSize/carryBlock), 1)); ctx.Err() == nil {
			t.Error(err)
		}
	}
	if dir != "" {
		lanes[0].wanted = s.Load.Rate
		writers.Add(s.Load.Streams)
		for range s.Load.Streams {
			go take(&lanes[0], &paced{ctx: ctx, rate: s.Load.Rate / float64(s.Load.Streams), due: time.Now()})
		}
	}
	for site := 1; site < len(lanes); site++ {
		lanes[site].wanted = s.WAN.Link * s.Load.Rate * float64(s.WAN.MTU-tcpHeaders) / float64(s.WAN.MTU)
		writers.Add(w.Enough(site))
		if _, err := w.Flood(ctx, 0, site, w.Enough(site), func(conn net.Conn) { take(&lanes[site], conn) }); err != nil {
			panic(err) // the writers that never began cannot be waited for
		}
	}

	time.Sleep(carryWarmUp)
	for i := range lanes {
		lanes[i].bytes.Store(0)
	}
	time.Sleep(*carryFor)
	for i, name := range r.locations() {
		rate, wanted := float64(lanes[i].bytes.Load())/carryFor.Seconds(), lanes[i].wanted
		if wanted > 0 {
			t.Logf("%-10s %6.1f of %6.1f MB/s: %.3f", name, rate/1e6, wanted/1e6, rate/wanted)
		}
		if rate < carryShare*wanted {
			t.Errorf("%s falls short", name)
		}
	}
}

// take reads until an error. With a directory, it writes direct to a file there, and syncs every so many blocks.
func (l *lane) take(from io.Reader, dir string, blocksInFrame int) error {
	block, err := unix.Mmap(-1, 0, carryBlock, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_ANON|unix.MAP_PRIVATE) // aligned
	if err != nil {
		return err
	}
	defer func() { _ = unix.Munmap(block) }()
	_, _ = rand.Read(block) // so that no layer below can skip zeros
	var file *os.File
	if dir != "" {
		if file, err = os.OpenFile(dir+"/"+rand.Text(), os.O_WRONLY|os.O_CREATE|unix.O_DIRECT, 0o600); err != nil {
			return err
		}
		defer file.Close()
	}
	for n := 1; err == nil; n++ {
		// Bytes count as they are read. A disk that is too slow stops the reading within a block.
		_, err = io.ReadFull(io.TeeReader(from, l), block)
		if err == nil && file != nil {
			_, err = file.Write(block)
			if n%blocksInFrame == 0 {
				err = errors.Join(err, file.Sync())
			}
		}
	}
	return err
}

// Write counts bytes.
func (l *lane) Write(p []byte) (int, error) {
	l.bytes.Add(int64(len(p)))
	return len(p), nil
}

// paced is a stream that has so many bytes a second ready.
type paced struct {
	ctx  context.Context
	rate float64
	due  time.Time
}

func (p *paced) Read(into []byte) (int, error) {
	n := min(len(into), int(p.rate/20)+1)
	p.due = p.due.Add(time.Duration(float64(n) / p.rate * float64(time.Second)))
	clock.Sleep(p.ctx, time.Until(p.due))
	return n, p.ctx.Err()
}
