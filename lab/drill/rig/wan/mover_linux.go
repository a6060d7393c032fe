package wan

import (
	"net/netip"
	"sync"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	// The mover wakes at most once a tick. That batches its work, and adds up to
	// a tick at each end of a packet's way.
	tick = 500 * time.Microsecond
	// readBatch bounds the packets read from one location before the others get their turn.
	readBatch = 64
)

// A mover is the model's I/O: it reads and writes each location's TUN device.
type mover struct {
	tuns  []unix.PollFd // by location
	start time.Time

	mu    sync.Mutex
	model *model
	spare []*packet
}

func newMover(s Settings, firstTUN int) *mover {
	m := &mover{start: time.Now()}
	for location := range s.Links {
		m.tuns = append(m.tuns, unix.PollFd{Fd: int32(firstTUN + location), Events: unix.POLLIN})
	}
	m.model = newModel(s, m.write, m.recycle)
	return m
}

func (m *mover) obey(o order) (traffic []Traffic) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.model.advance(time.Since(m.start))
	m.model.impair(o.Impairments)
	for location := range m.tuns {
		traffic = append(traffic, m.model.traffic(location))
	}
	return traffic
}

func (m *mover) run() {
	for {
		wait, more := m.step()
		if more {
			continue
		}
		poll(nil, tick)
		if wait > tick {
			poll(m.tuns, wait-tick)
		}
	}
}

// poll waits until a device has a packet. If a signal ends it early, the next
// step merely finds less to do.
//
// The mover's system calls are raw. Told of thousands a second, Go's scheduler
// would spend more on handing this thread's work around than the packets cost.
func poll(tuns []unix.PollFd, atMost time.Duration) {
	timeout := unix.NsecToTimespec(int64(atMost))
	_, _, _ = unix.RawSyscall6(unix.SYS_PPOLL,
		uintptr(unsafe.Pointer(unsafe.SliceData(tuns))), uintptr(len(tuns)), uintptr(unsafe.Pointer(&timeout)), 0, 0, 0)
}

// transfer reads or writes one packet, and never blocks.
func (m *mover) transfer(call uintptr, location int, data []byte) (n int, ok bool) {
	moved, _, errno := unix.RawSyscall(call, uintptr(m.tuns[location].Fd), uintptr(unsafe.Pointer(&data[0])), uintptr(len(data)))
	return int(moved), errno == 0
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
		return due - time.Since(m.start), more
	}
	return time.Hour, more
}

// read offers the model one packet from a location, if there is one.
func (m *mover) read(location int) bool {
	p := m.blank()
	n, ok := m.transfer(unix.SYS_READ, location, p.data)
	if !ok {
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
	m.transfer(unix.SYS_WRITE, p.to, p.data)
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
