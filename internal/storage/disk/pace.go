package disk

import (
	"math"
	"sync"
	"time"

	"github.com/halcyon-daq/butterfly/internal/model/frame"
)

const (
	// A disk is taken to write at usualRate, that of a spinning one, until it has shown otherwise. That guess weighs as much as one chunk.
	usualRate = 150 * frame.MiB
	// paceMemory is about how long a disk's rate is remembered. A slow disk that is no longer chosen is thus tried again within minutes.
	paceMemory = 10 * time.Second
)

// A pace is how quickly a disk writes large copies: their bytes, over the time for which it had any to write.
type pace struct {
	mu          sync.Mutex
	at          time.Time
	writing     int
	bytes, busy float64
}

// time measures one write, from its call to the call of what it returns.
func (p *pace) time(bytes int64) func() {
	p.count(1, 0)
	return func() { p.count(-1, bytes) }
}

// count notes that writes have begun or ended, and returns the rate in bytes a second.
func (p *pace) count(begun int, written int64) float64 {
	p.mu.Lock()
	defer p.mu.Unlock()
	now := time.Now()
	passed := now.Sub(p.at).Seconds()
	kept := math.Exp(-passed / paceMemory.Seconds())
	p.at, p.bytes, p.busy = now, p.bytes*kept+float64(written), p.busy*kept
	if p.writing > 0 {
		p.busy += passed
	}
	p.writing += begun
	return (p.bytes + chunkSize) / (p.busy + chunkSize/float64(usualRate))
}

// timeFor is how long the disk would take to write so many bytes.
func (p *pace) timeFor(bytes int64) time.Duration {
	return time.Duration(float64(bytes) / p.count(0, 0) * float64(time.Second))
}
