package sim

import (
	"bytes"
	"context"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"sync"
	"syscall"
	"time"

	"github.com/halcyon-daq/butterfly/internal/base/clock"
)

// The sockets' buffers are Linux's defaults.
const (
	sendBuffer    = 4 << 20
	receiveBuffer = 6 << 20
	synGap        = time.Second // between two tries to connect
)

// A conn is one end of a TCP connection. It keeps order, pushes back, and outlasts a cut; link.go moves its bytes.
type conn struct {
	*machine
	owner    *process // nil for a client beside the machine
	peer     *conn
	accepted bool // it is the server's end
	readable sync.Cond
	writable sync.Cond
	closed   bool
	refused  bool // it has answered bytes with a reset
	readBy   time.Time
	writeBy  time.Time
	alarm    *time.Timer // wakes those who wait when a deadline has come
	alarmAt  time.Time
	maxRate  float64 // between locations, in bytes a second
	pace     pace
	progress uint64

	unsent    []segment
	queued    int64         // the weight of unsent
	credit    int64         // of the link, not yet spent
	busy      bool          // it is in network.busy
	resend    time.Duration // when it next tries, if it could not get through
	arrives   time.Duration // when the last of what is on its way does
	onWay     []segment
	mendedAt  time.Duration // when a lost packet is sent again; see lose
	spellEnds time.Duration // see trouble
	batches   []int         // how many of onWay arrive together

	received []segment
	unread   int64 // the weight of received, and of what is on its way here
	ended    error // what a read gives after received
}

// A segment is bytes, or with an error the connection's end.
type segment struct {
	data   []byte
	weight int64
	end    error
}

type noLock struct{}

func (noLock) Lock()   {}
func (noLock) Unlock() {}

// DialContext makes a process a wire.Network.
func (p *process) DialContext(ctx context.Context, _, addr string) (net.Conn, error) {
	w := p.world
	to := w.byAddr[addr]
	for !w.connected(p.machine, to) {
		if !clock.Sleep(ctx, synGap) {
			return nil, ctx.Err()
		}
	}
	if !clock.Sleep(ctx, 2*delay(p.machine, to)) {
		return nil, ctx.Err()
	}
	return to.accept(p.machine, p)
}

// accept is the kernel's part, so it works while the process is paused.
func (m *machine) accept(from *machine, owner *process) (net.Conn, error) {
	if m.life == nil || m.life.listener == nil {
		return nil, syscall.ECONNREFUSED
	}
	if from.location != m.location {
		m.world.figures.Links.Opened++
	}
	rate := m.world.Connection
	if rate == 0 {
		rate = 25e6 + 55e6*rand.Float64()
	}
	client, server := &conn{machine: from, owner: owner}, &conn{machine: m, owner: m.life, accepted: true}
	client.peer, server.peer = server, client
	for _, c := range []*conn{client, server} {
		c.readable.L, c.writable.L, c.maxRate = noLock{}, noLock{}, rate
		if c.owner != nil {
			c.owner.conns[c] = true
		}
	}
	l := m.life.listener
	l.waiting = append(l.waiting, server)
	l.changed.Broadcast()
	return client, nil
}

type listener struct {
	owner   *process
	since   time.Duration
	waiting []*conn
	changed sync.Cond
}

// Listen makes a process a wire.Network.
func (p *process) Listen(context.Context, string) (net.Listener, error) {
	p.listener = &listener{owner: p, since: p.world.now(), changed: sync.Cond{L: noLock{}}}
	return p.listener, nil
}

func (l *listener) Accept() (net.Conn, error) {
	for l.owner.listener == l {
		if len(l.waiting) > 0 {
			c := l.waiting[0]
			l.waiting = l.waiting[1:]
			return c, nil
		}
		l.changed.Wait()
	}
	return nil, net.ErrClosed
}

func (l *listener) Close() error {
	l.owner.listener = nil
	l.changed.Broadcast()
	return nil
}

func (l *listener) Addr() net.Addr { return &net.TCPAddr{} }

func (c *conn) Read(p []byte) (n int, err error) {
	for len(c.received) == 0 || c.closed {
		if err := c.wait(&c.readable, c.ended, &c.readBy); err != nil {
			return 0, err
		}
	}
	for n < len(p) && len(c.received) > 0 {
		s := &c.received[0]
		count := copy(p[n:], s.data)
		n, s.data = n+count, s.data[count:]
		if len(s.data) == 0 {
			c.unread, c.received = c.unread-s.weight, c.received[1:]
		}
	}
	return n, nil
}

func (c *conn) Write(p []byte) (n int, err error) {
	for n < len(p) {
		var reset error
		if c.ended != io.EOF { //nolint:errorlint // it is never wrapped
			reset = c.ended
		}
		if c.queued >= sendBuffer || c.closed || reset != nil {
			if err := c.wait(&c.writable, reset, &c.writeBy); err != nil {
				return n, err
			}
			continue
		}
		data := bytes.Clone(p[n:min(len(p), n+int(sendBuffer/c.world.weight()))])
		c.send(segment{data: data, weight: c.world.weigh(data)})
		n += len(data)
	}
	return n, nil
}

// wait returns why the caller must give up, or else blocks until something has changed.
func (c *conn) wait(changed *sync.Cond, failure error, deadline *time.Time) error {
	switch {
	case c.closed:
		return net.ErrClosed
	case failure != nil:
		return failure
	case deadline.IsZero():
	case !time.Now().Before(*deadline):
		return os.ErrDeadlineExceeded
	case c.alarm == nil:
		c.alarm, c.alarmAt = time.AfterFunc(time.Until(*deadline), c.wakeAll), *deadline
	case !c.alarmAt.After(time.Now()) || deadline.Before(c.alarmAt):
		c.alarm.Reset(time.Until(*deadline))
		c.alarmAt = *deadline
	}
	changed.Wait()
	return nil
}

func (c *conn) wakeAll() {
	c.readable.Broadcast()
	c.writable.Broadcast()
}

func (c *conn) Close() error {
	if !c.closed {
		c.closed = true
		c.send(segment{end: io.EOF})
		c.wakeAll()
		if c.owner != nil {
			delete(c.owner.conns, c)
		}
	}
	return nil
}

func (c *conn) SetDeadline(t time.Time) error {
	c.readBy, c.writeBy = t, t
	c.wakeAll()
	return nil
}

func (c *conn) SetReadDeadline(t time.Time) error {
	c.readBy = t
	c.readable.Broadcast()
	return nil
}

func (c *conn) SetWriteDeadline(t time.Time) error {
	c.writeBy = t
	c.writable.Broadcast()
	return nil
}

// BytesMoved is what package wire would ask the kernel.
func (c *conn) BytesMoved() uint64 { return c.progress }

// AwaitSent is the same.
func (c *conn) AwaitSent() error {
	for c.queued > 0 {
		if err := c.wait(&c.writable, nil, &c.writeBy); err != nil {
			return err
		}
	}
	return nil
}

func (c *conn) LocalAddr() net.Addr  { return &net.TCPAddr{} }
func (c *conn) RemoteAddr() net.Addr { return &net.TCPAddr{} }
