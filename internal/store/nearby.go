package store

import (
	"math"
	"sync"
	"time"

	"github.com/halcyon-daq/butterfly/internal/flow/link"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
)

// A nearbyMeter measures the frames that move between a store and its own site: the prompt pass's reads, and extra
// copies. They take whatever the link leaves of the store's network, and so show how much that is.
type nearbyMeter struct {
	mu       sync.Mutex
	underWay int
	// These are as of at, and fade in nearbyMemory. The seconds are those in which any was under way.
	bytes, seconds float64
	at             time.Time
	lastSpeed      float64 // when a transfer last ended
}

const nearbyMemory = 2 * time.Second

// count notes that transfers have begun (1) or ended (-1), or have moved some bytes.
func (m *nearbyMeter) count(transfers, bytes int) {
	m.mu.Lock()
	defer m.mu.Unlock()
	now := time.Now()
	kept := math.Exp(-now.Sub(m.at).Seconds() / nearbyMemory.Seconds())
	if m.seconds *= kept; m.underWay > 0 {
		m.seconds += (1 - kept) * nearbyMemory.Seconds()
	}
	m.underWay, m.bytes, m.at = m.underWay+transfers, m.bytes*kept+float64(bytes), now
	if transfers < 0 && m.bytes >= leastStep && m.seconds > 0 {
		m.lastSpeed = m.bytes / m.seconds
	}
}

// shownSpare is read's Spare without the guess: a network that is not used stays as quick as it last was.
func (m *nearbyMeter) shownSpare() float64 {
	m.count(0, 0)
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.lastSpeed * (1 - m.seconds/nearbyMemory.Seconds())
}

// read takes a network that has not lately been used for a quick one. That guess weighs less than a small frame.
func (m *nearbyMeter) read() link.Network {
	const guess = 1000 * frame.MiB
	m.count(0, 0)
	m.mu.Lock()
	defer m.mu.Unlock()
	speed := (m.bytes + leastStep) / (m.seconds + float64(leastStep)/guess)
	use := m.seconds / nearbyMemory.Seconds()
	return link.Network{Nearby: speed * use, Spare: speed * (1 - use)}
}
