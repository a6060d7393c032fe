package wan

import (
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// The mover wakes at most once a tick. That batches its work, and adds up to
	// a tick at each end of a packet's way.
	tick = 250 * time.Microsecond
	// idleWait bounds how long an idle mover takes to notice that it should stop.
	idleWait = 50 * time.Millisecond
	// readBatch bounds the packets read from one location before the others get their turn.
	readBatch = 64

	ipv4Header = 20
)

// A mover is the model's I/O: it reads and writes each location's TUN device.
type mover struct {
	tuns    []unix.PollFd // by location
	start   time.Time
	stop    atomic.Bool
	stopped chan struct{}

	mu    sync.Mutex
	model *model
	spare []*packet
}

func newMover(s Settings, tuns []int) *mover {
	m := &mover{start: time.Now(), stopped: make(chan struct{})}
	for _, fd := range tuns {
		m.tuns = append(m.tuns, unix.PollFd{Fd: int32(fd), Events: unix.POLLIN})
	}
	m.model = newModel(s, m.write, m.recycle)
	return m
}

// run needs a thread of its own.
func (m *mover) run() {
	defer close(m.stopped)
	// A real network does not wait for its hosts' CPUs. Without the right to
	// this priority, rates stay exact and delays grow with the machine's load.
	_ = unix.Setpriority(unix.PRIO_PROCESS, unix.Gettid(), -20)
	for !m.stop.Load() {
		wait, more := m.step()
		if more {
			continue
		}
		// If a signal ends either wait early, the next step merely finds less to do.
		pause := unix.NsecToTimespec(int64(tick))
		_ = unix.Nanosleep(&pause, nil)
		if wait > tick {
			pause = unix.NsecToTimespec(int64(wait - tick))
			_, _ = unix.Ppoll(m.tuns, &pause, nil)
		}
	}
}

// step moves what it can. It returns how long nothing will be due, and whether
// it left packets unread.
func (m *mover) step() (wait time.Duration, more bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.model.advance(time.Since(m.start))
	for location := range m.tuns {
		n := 0
		for n < readBatch && m.read(location) {
			n++
		}
		more = more || n == readBatch
	}
	if due, ok := m.model.next(); ok {
		return min(due-time.Since(m.start), idleWait), more
	}
	return idleWait, more
}

// read offers the model one packet from a location, if there is one.
func (m *mover) read(location int) bool {
	p := m.blank()
	n, err := unix.Read(int(m.tuns[location].Fd), p.data)
	if err != nil {
		m.recycle(p)
		return false
	}
	p.data, p.from = p.data[:n], location
	if p.address(len(m.tuns)) {
		m.model.offer(time.Since(m.start), p)
	} else {
		m.recycle(p)
	}
	return true
}

// address reads the packet's addresses, and reports whether it goes to one of the locations.
func (p *packet) address(locations int) bool {
	if len(p.data) < ipv4Header || p.data[0]>>4 != 4 {
		return false
	}
	p.src, p.dst = netip.AddrFrom4([4]byte(p.data[12:])), netip.AddrFrom4([4]byte(p.data[16:]))
	p.to = locationOf(p.dst)
	return 0 <= p.to && p.to < locations
}

func (m *mover) write(p *packet) {
	// A packet that the kernel refuses is lost, as on any network.
	_, _ = unix.Write(int(m.tuns[p.to].Fd), p.data)
	m.recycle(p)
}

func (m *mover) recycle(p *packet) { m.spare = append(m.spare, p) }

func (m *mover) blank() *packet {
	if len(m.spare) == 0 {
		return &packet{data: make([]byte, m.model.settings.MTU)}
	}
	p := m.spare[len(m.spare)-1]
	m.spare = m.spare[:len(m.spare)-1]
	p.data = p.data[:cap(p.data)]
	return p
}
