package wire

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"maps"
	"net"
	"net/http"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// Anybody can open a connection, and it holds memory before it has shown who is calling. So a connection is in its
// port's lobby for as long as nothing else accounts for it: until it shows a credential, and for a reader or a worker
// also between its requests. A full lobby never turns a newcomer away, who may be the detector. It closes another.
const (
	lobbySize = 64 << 20
	// A closed connection can cost the detector a frame. So the machines from which frames have come may keep
	// this share for connections that are ready for their first request.
	sendersShare = lobbySize * 3 / 4
	// Until its headers are parsed, a frame's bytes count as the worst headers. Only maxParsing connections are in that
	// state at once, or the first frames of a hundred streams would fill the lobby.
	maxParsing = 8

	// What a connection may cost: until its handshake is answered, from then on, and for each byte beyond a usual
	// handshake and request. The worst bytes are very short header lines.
	// Those after the longest handshake and headers are not kept.
	silentCost  = 16 << 10
	talkingCost = 64 << 10
	usualBytes  = 4 << 10
	byteCost    = 32
	keptBytes   = 2 * maxHeader

	// readAhead is how much of the next request may have been read when one ends.
	readAhead = 32 << 10
)

// A lobby is a listener that bounds the memory of the connections which nothing else accounts for.
type lobby struct {
	net.Listener
	handshakes handshakes
	serverName string // which nodes ask for, and other callers do not
	parsing    chan struct{}

	mu       sync.Mutex
	waiting  map[*visitor]struct{}
	bySource map[string]int
	cost     int
	senders  map[string]bool // the addresses from which frames have come
}

func newLobby(l net.Listener) *lobby {
	return &lobby{
		Listener: l, parsing: make(chan struct{}, maxParsing),
		waiting: map[*visitor]struct{}{}, bySource: map[string]int{}, senders: map[string]bool{},
	}
}

// A visitor is a connection that came through a lobby. It lies beneath TLS.
type visitor struct {
	net.Conn
	lobby    *lobby
	accepted time.Time   // before its handshake
	gone     atomic.Bool // for good: it is closed, or its caller is trusted

	answered atomic.Bool // something has been written to it
	greeted  bool        // something has been read. TLS makes one read at a time
	records  records
	parsing  atomic.Bool // it has one of the lobby's turns
	routed   atomic.Bool // it has made a request

	// The rest is guarded by lobby.mu.
	source   string // its address, or else its reader or worker
	since    time.Time
	read     int64   // bytes that may belong to a request that has not been accounted for
	headers  int     // what those of its request take, once they are parsed
	cost     int     // 0 unless it is in the lobby
	held     float64 // scratch for evict
	requests int     // in progress, and accounted for
	cancel   context.CancelFunc
}

func (l *lobby) Accept() (net.Conn, error) {
	l.handshakes.makeRoom()
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	v := &visitor{Conn: conn, lobby: l, source: sourceOf(conn.RemoteAddr()), since: time.Now(), cancel: func() {}}
	v.accepted = v.since
	v.change(func() {})
	return v, nil
}

// sourceOf names a caller's machine, which may have all of a /64 in IPv6.
func sourceOf(addr net.Addr) string {
	from, _ := netip.ParseAddrPort(addr.String())
	if ip := from.Addr().Unmap(); !ip.Is6() {
		return ip.String()
	}
	return netip.PrefixFrom(from.Addr(), 64).Masked().String()
}

// visitorUnder finds the visitor beneath a TLS connection.
func visitorUnder(conn net.Conn) *visitor {
	for {
		if v, ok := conn.(*visitor); ok {
			return v
		}
		conn = conn.(interface{ NetConn() net.Conn }).NetConn()
	}
}

// change alters a visitor, and then closes connections until the lobby is within its size.
func (v *visitor) change(alter func()) {
	if v.gone.Load() {
		return
	}
	l := v.lobby
	l.mu.Lock()
	l.remove(v)
	alter()
	if !v.gone.Load() && v.requests == 0 {
		l.add(v)
	}
	var closing []*visitor
	if l.cost > lobbySize {
		closing = l.evict()
	}
	l.mu.Unlock()
	for _, worst := range closing {
		worst.Close()
	}
}

func (l *lobby) add(v *visitor) {
	v.cost = silentCost
	if v.answered.Load() {
		v.cost = talkingCost
	}
	if v.headers > 0 {
		v.cost += max(v.headers-usualBytes, 0)
	} else {
		v.cost += byteCost * int(min(max(v.read-usualBytes, 0), keptBytes))
	}
	l.waiting[v] = struct{}{}
	l.cost += v.cost
	l.bySource[v.source] += v.cost
}

func (l *lobby) remove(v *visitor) {
	delete(l.waiting, v)
	l.cost -= v.cost
	if l.bySource[v.source] -= v.cost; l.bySource[v.source] == 0 {
		delete(l.bySource, v.source)
	}
	v.cost = 0
}

// evict takes out the connections that have held the most for the longest. While one source has more than a quarter
// of the lobby, they are the greediest source's, so that a flood closes only its own.
// It frees a little more than it must, or a flood would have it go through the whole lobby for each newcomer.
func (l *lobby) evict() (evicted []*visitor) {
	now := time.Now()
	for v := range l.waiting {
		v.held = float64(v.cost) * float64(now.Sub(v.since))
	}
	worstFirst := slices.SortedFunc(maps.Keys(l.waiting), func(a, b *visitor) int {
		return cmp.Compare(b.held, a.held)
	})
	spared, sparedCost := l.spare(worstFirst)
	for l.cost+sparedCost > lobbySize-lobbySize/16 {
		greedy := l.greedy()
		worst := worstFirst[slices.IndexFunc(worstFirst, func(v *visitor) bool {
			return v.cost > 0 && (greedy == "" || v.source == greedy)
		})]
		l.remove(worst)
		worst.gone.Store(true)
		evicted = append(evicted, worst)
	}
	for _, v := range spared {
		l.add(v)
	}
	return evicted
}

// spare takes the senders' newest unused connections out of the lobby, for the length of an eviction.
func (l *lobby) spare(worstFirst []*visitor) (spared []*visitor, cost int) {
	for _, v := range slices.Backward(worstFirst) {
		ready := v.cost == talkingCost || v.parsing.Load()
		if l.senders[v.source] && ready && cost+v.cost <= sendersShare {
			cost += v.cost
			l.remove(v)
			spared = append(spared, v)
		}
	}
	return spared, cost
}

// greedy is the source that has the most of the lobby, if that is more than a quarter.
func (l *lobby) greedy() (greedy string) {
	most := lobbySize / 4
	for source, cost := range l.bySource {
		if cost > most {
			greedy, most = source, cost
		}
	}
	return greedy
}

func (v *visitor) Read(p []byte) (int, error) {
	v.endParsing()
	n, err := v.Conn.Read(p)
	if n == 0 || v.gone.Load() {
		return n, err
	}
	if !v.greeted && !v.awaitTurn(p[:n]) {
		v.Close()
		return 0, errTooManyHandshakes
	}
	if whole := v.records.complete(p[:n]); whole > 0 {
		v.beginParsing()
		v.change(func() { v.read += int64(whole) })
	}
	return n, err
}

// beginParsing waits for a turn, if a first request is long. A turn ends before anything that waits for the caller.
func (v *visitor) beginParsing() {
	if v.records.total <= usualBytes || v.routed.Load() {
		return
	}
	select {
	case v.lobby.parsing <- struct{}{}:
	case <-time.After(leastWait): // the turns only spare the lobby, so none is worth a hang
		return
	}
	if v.parsing.Store(true); v.gone.Load() || v.routed.Load() {
		v.endParsing()
	}
}

func (v *visitor) endParsing() {
	if v.parsing.CompareAndSwap(true, false) {
		<-v.lobby.parsing
	}
}

// parsed has a request's headers count in the place of the bytes that were read, which may be mostly its body.
func (v *visitor) parsed(r *http.Request) (end func()) {
	v.routed.Store(true)
	defer v.endParsing()
	if r.ProtoMajor != 1 || v.gone.Load() { // a channel goes on parsing other requests
		return func() {}
	}
	size := headerSize(r, lineSize)
	v.change(func() { v.headers = size })
	return func() { v.change(func() { v.headers = 0 }) }
}

// awaitTurn reports whether the handshake that begins with some bytes may go on. Nodes have a line of their
// own, in case they share a machine with a flood. Whoever poses as one gains only a place in that line.
func (v *visitor) awaitTurn(hello []byte) bool {
	v.greeted = true
	line := sourceOf(v.RemoteAddr())
	if bytes.Contains(hello, []byte(v.lobby.serverName)) {
		line += " node"
	}
	defer v.change(func() { v.since = time.Now() }) // the wait was not its fault
	return <-v.lobby.handshakes.join(line)
}

var errTooManyHandshakes = errors.New("too many connections are waiting for their handshakes")

func (v *visitor) Write(p []byte) (int, error) {
	v.endParsing()
	if !v.answered.Swap(true) {
		v.change(func() {})
	}
	return v.Conn.Write(p)
}

// leave takes a connection out of the lobby for good.
func (v *visitor) leave() {
	v.change(func() { v.gone.Store(true) })
	v.endParsing()
}

// vouch says that a connection has the right to send frames, which speaks for the others of its machine.
func (v *visitor) vouch() { v.change(func() { v.lobby.senders[sourceOf(v.RemoteAddr())] = true }) }

// attend takes a connection out of the lobby while a request of some size has places. From then on it counts as their
// holder's.
func (v *visitor) attend(holder string, size int64) (end func()) {
	v.change(func() { v.requests++ })
	return func() {
		v.change(func() {
			v.requests--
			v.source, v.since, v.read = holder, time.Now(), min(max(v.read-size, 0), readAhead)
		})
	}
}

// context ends when the connection is closed, so that its requests then let go of their memory.
func (v *visitor) context(ctx context.Context) context.Context {
	ctx, cancel := context.WithCancel(ctx)
	v.lobby.mu.Lock()
	defer v.lobby.mu.Unlock()
	v.cancel = cancel
	return ctx
}

func (v *visitor) Close() error {
	v.leave()
	v.lobby.mu.Lock()
	cancel := v.cancel
	v.lobby.mu.Unlock()
	defer cancel()
	return v.Conn.Close()
}

// NetConn is the connection beneath.
func (v *visitor) NetConn() net.Conn { return v.Conn }

// ForNodes gives a lobby to a port that no Server answers. secure must add TLS, and let only trusted nodes through.
func ForNodes(l net.Listener, secure func(net.Listener) net.Listener) net.Listener {
	return nodeListener{secure(newLobby(l))}
}

type nodeListener struct{ net.Listener }

func (l nodeListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return nodeConn{conn, visitorUnder(conn)}, nil
}

// A nodeConn leaves the lobby once its handshake is over. Showing a certificate is not enough, since those are public.
type nodeConn struct {
	net.Conn
	visitor *visitor
}

func (c nodeConn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	if n > 0 {
		c.visitor.leave()
	}
	return n, err
}
