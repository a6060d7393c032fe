package link

import (
	"fmt"
	"testing"
	"time"

	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
)

// These are the ways in which the window has starved itself. See journal/bugs/bug-303-the-window-starves-itself.md.

func TestBusyMachinesAreNotTakenForAFullLink(t *testing.T) {
	m := newModel(16*megabyte, 80*megabyte, 4)
	m.owe(megabyte / 2)
	m.run(3 * time.Second)
	if use := m.run(2 * time.Second); use < 0.95 {
		t.Fatalf("with prompt machines, %.2f of the link is used", use)
	}
	var use float64
	for turn := range time.Duration(50) {
		m.late = 45 * time.Millisecond * (1 + turn%3) / 3
		if used := m.run(200 * time.Millisecond); turn >= 25 {
			use += used / 25
		}
	}
	if use < 0.9 {
		t.Errorf("with late answers, %.2f of the link is used", use)
	}
}

// backlog has each of so many buffers order its part of more frames than a test can fetch.
func (m *model) backlog(buffers int, size int64) (sources []*cluster.Node) {
	for i := range buffers {
		sources = append(sources, &cluster.Node{Name: fmt.Sprint("buffer ", i), Location: cluster.Readout})
	}
	for i := range int(50*m.capacity) / int(size) {
		m.add(i%len(m.stores), sources[i%buffers], First, uint32(i), size)
	}
	return sources
}

func TestBusyStoresDoNotTakeSlowConnectionsForQuick(t *testing.T) {
	t.Parallel()
	m := newModel(20*megabyte, 200_000, 4)
	m.stalled = 150 * time.Millisecond
	m.backlog(40, 4*megabyte)
	m.run(10 * time.Second)
	depth := m.connection * (2*m.roundTrip + slack).Seconds()
	if times := float64(m.allocator.quickest[cluster.Readout]) / depth; times > 1.1*hope {
		t.Errorf("connections are taken for %.1f times as quick as they are", times)
	}
}

func TestConnectionsThatTurnSlowStillFillTheLink(t *testing.T) {
	t.Parallel()
	m := newModel(20*megabyte, 4*megabyte, 4)
	m.backlog(40, 4*megabyte)
	m.run(4 * time.Second)
	m.connection = 200_000
	m.run(5 * time.Second)
	if use := m.run(35 * time.Second); use < 0.8 {
		t.Errorf("%.2f of the link is used", use)
	}
}

func TestOneQuickSourceAmongSlowOnesDoesNotEmptyTheLink(t *testing.T) {
	t.Parallel()
	m := newModel(20*megabyte, 8*megabyte, 4)
	for _, slow := range m.backlog(40, 4*megabyte)[1:] {
		m.speeds[slow] = 2 * megabyte
	}
	m.run(5 * time.Second)
	if use := m.run(35 * time.Second); use < 0.8 {
		t.Errorf("%.2f of the link is used", use)
	}
}

// On the testbed some worker's read was always under way, and each store fetched one copy at a time for good.
func TestAStoreWhoseNetworkSeemsFullStillTriesAnotherCopy(t *testing.T) {
	const size = 50 * megabyte
	now := time.Unix(1000, 0)
	q := &Queue[int]{Disks: []Disk{{Rate: 1000 * megabyte}}, Network: Network{Nearby: 90 * megabyte}}
	q.Grant(now, Grant{Window: 500 * megabyte})
	for n := range uint32(10) {
		q.Add(now, 0, buffer, First, frame.Key{N: n}, 0, size)
	}
	q.byNode[buffer].rate, q.intake = 1000*megabyte, size/horizon.Seconds()
	if wants := q.wants(); len(wants) < 2 {
		t.Errorf("it wants only %v", wants)
	}
}

// At 12 GB/s the machines were the limit. Each time that a stretch ended, the rate fell to half for some seconds.
func TestTheRateDoesNotCollapseWhenAStretchHasLastedItsTime(t *testing.T) {
	t.Parallel()
	const sources, speed = 20, megabyte
	m := newModel(2*sources*speed, 2*megabyte, 4)
	for _, slow := range m.backlog(sources, 1200_000) {
		m.speeds[slow] = speed
	}
	m.run(15 * time.Second)
	least := 1.0
	for range 30 {
		least = min(least, 2*m.run(2*time.Second))
	}
	if least < 0.8 {
		t.Errorf("for two seconds, the sources sent %.2f of what they can", least)
	}
}

// Bug 3301. While the other site catches up, this one's link is full on its way out, which lengthens every round trip.
func TestOthersUnsteadyQueueDoesNotCloseTheWindow(t *testing.T) {
	t.Parallel()
	m := newModel(16*megabyte, 80*megabyte, 4)
	m.backlog(8, megabyte)
	m.run(5 * time.Second)
	m.late = 45 * time.Millisecond
	route, use := m.roundTrip, 0.0
	for turn := range time.Duration(75) {
		m.roundTrip = route + 15*time.Millisecond*(1+turn%3)
		m.wayOut = m.roundTrip - route + m.late
		use += m.run(200*time.Millisecond) / 75
	}
	if use < 0.7 {
		t.Errorf("%.2f of the link is used", use)
	}
}

// Bug 6300.
func TestALinkWithALongRoundTripIsFilled(t *testing.T) {
	t.Parallel()
	for _, rerouted := range []bool{false, true} {
		m := newModel(16*megabyte, 80*megabyte, 3)
		if m.backlog(4, megabyte); rerouted {
			m.run(3 * time.Second)
		}
		m.roundTrip = 800 * time.Millisecond
		m.run(15 * time.Second)
		if use := m.run(10 * time.Second); use < 0.9 {
			t.Errorf("%.2f of the link is used; rerouted: %t", use, rerouted)
		}
	}
}
