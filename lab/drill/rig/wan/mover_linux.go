package wan

import (
	"net/netip"
	"sync"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	// A lane wakes at most once a tick. That batches its work, and adds up to
	// a tick at each end of a packet's way.
	tick = 500 * time.Microsecond
	// readBatch bounds the packets that a lane reads before it delivers those that are due.
	readBatch = 64
)

// A mover is the model's I/O. Nearly all of its cost is in the kernel, which runs the hosts'
// TCP inside each write. So every route has a lane of its own, which can use a core of
// its own, and the lanes take turns only at the model.
type mover struct {
	start time.Time
	lanes [][]*lane // by location, from and to
	spare sync.Pool // of packets

	mu    sync.Mutex
	model *model
}

// A lane moves the packets of one route.
type lane struct {
	*mover
	from, to int
	// entry is the TUN device that the route's packets come from, and exit is where they go.
	entry, exit int
	due         []*packet // guarded by the mover's lock
}

// newMover takes the TUN devices from consecutive descriptors: each router's in turn, by destination.
func newMover(s Settings, firstTUN int) *mover {
	m := &mover{start: time.Now(), lanes: make([][]*lane, len(s.Links))}
	m.spare.New = func() any { return &packet{data: make([]byte, s.MTU)} }
	tun := func(from, to int) int { return firstTUN + from*len(s.Links) + to }
	for from := range s.Links {
		for to := range s.Links {
			m.lanes[from] = append(m.lanes[from], &lane{mover: m, from: from, to: to, entry: tun(from, to), exit: tun(to, to)})
		}
	}
	m.model = newModel(s, func(p *packet) {
		l := m.lanes[p.from][p.to]
		l.due = append(l.due, p)
	}, m.recycle)
	return m
}

func (m *mover) recycle(p *packet) { m.spare.Put(p) }

func (m *mover) run() {
	for _, lanes := range m.lanes {
		for _, l := range lanes {
			go l.run()
		}
	}
}

func (m *mover) obey(o order) (traffic []Traffic) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.model.advance(time.Since(m.start))
	m.model.impair(o.Impairments)
	for location := range m.lanes {
		traffic = append(traffic, m.model.traffic(location))
	}
	return traffic
}

func (l *lane) run() {
	entry := []unix.PollFd{{Fd: int32(l.entry), Events: unix.POLLIN}}
	var sent, due []*packet
	for {
		var next time.Duration
		sent = l.read(sent[:0])
		due, next = l.exchange(sent, due[:0])
		for _, p := range due {
			transfer(unix.SYS_WRITE, l.exit, p.data) // one that the kernel refuses is lost, as on any network
			l.recycle(p)
		}
		if len(sent) == readBatch {
			continue
		}
		poll(nil, tick)
		if wait := next - time.Since(l.start); wait > 0 {
			poll(entry, wait)
		}
	}
}

// read appends the packets that wait at the lane's entry, up to a batch.
func (l *lane) read(sent []*packet) []*packet {
	for len(sent) < readBatch {
		p := l.spare.Get().(*packet)
		n, ok := transfer(unix.SYS_READ, l.entry, p.data[:cap(p.data)])
		if !ok {
			l.recycle(p)
			break
		}
		if p.data = p.data[:n]; len(p.data) < ipv4Header || p.data[0]>>4 != 4 {
			l.recycle(p)
			continue
		}
		p.from, p.to = l.from, l.to
		p.src, p.dst = netip.AddrFrom4([4]byte(p.data[12:])), netip.AddrFrom4([4]byte(p.data[16:]))
		sent = append(sent, p)
	}
	return sent
}

// exchange gives the model what was sent, and the empty slice to collect in.
// It returns the lane's packets that are due, and when the next may be.
func (l *lane) exchange(sent, empty []*packet) (due []*packet, next time.Duration) {
	l.mu.Lock()
	defer l.mu.Unlock()
	now := time.Since(l.start)
	for _, p := range sent {
		l.model.offer(now, p)
	}
	l.model.advance(now)
	due, l.due = l.due, empty
	next, ok := l.model.next(l.from, l.to)
	if !ok {
		next = now + time.Hour
	}
	return due, next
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
func transfer(call uintptr, tun int, data []byte) (n int, ok bool) {
	moved, _, errno := unix.RawSyscall(call, uintptr(tun), uintptr(unsafe.Pointer(&data[0])), uintptr(len(data)))
	return int(moved), errno == 0
}
