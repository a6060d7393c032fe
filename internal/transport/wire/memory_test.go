package wire

import (
	"bufio"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/halcyon-daq/butterfly/internal/base/assert"
	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/transport/auth"
)

// A caller is one client's connection.
type caller struct {
	*tls.Conn
	answers *bufio.Reader
}

func (p *pair) dial() caller {
	conn := assert.Must(tls.Dial("tcp", p.store.Addr, &tls.Config{InsecureSkipVerify: true}))
	p.t.Cleanup(func() { conn.NetConn().Close() })
	return caller{conn, bufio.NewReader(conn)}
}

func (c caller) send(path, token string) {
	fmt.Fprintf(c, "GET %s HTTP/1.1\r\nHost: x\r\nAuthorization: Bearer %s\r\n\r\n", path, token)
}

// status is that of the next answer, or 0 if the connection is closed.
func (c caller) status() int {
	resp, err := http.ReadResponse(c.answers, nil)
	if err != nil {
		return 0
	}
	defer resp.Body.Close()
	return resp.StatusCode
}

func (c caller) ask(path, token string) int {
	c.send(path, token)
	return c.status()
}

func (p *pair) token(name string) string { return assert.Must(auth.ReadToken(p.config, name)) }

func answerNothing(http.ResponseWriter, *http.Request) error { return nil }

func TestUnfinishedHeadersAreBoundedAndLockNobodyOut(t *testing.T) {
	for _, token := range []string{"", auth.ReaderToken} {
		t.Run("token="+token, func(t *testing.T) {
			p := newPair(t)
			p.server.Public("GET /write", auth.Write, answerNothing)
			p.server.Public("GET /read", auth.Read, answerNothing)
			ping := Method[int, int]{Name: "ping", Callers: keepers}
			ping.Serve(p.server, func(context.Context, Peer, int) (int, error) { return 0, nil })
			p.serve()
			detector := p.dial()
			detector.ask("/write", p.token(auth.DetectorToken))
			assert.Must(ping.Call(t.Context(), p.client, p.store, 0))

			const flood, most = 100, 40
			closed := make(chan struct{}, flood)
			for range flood {
				c := p.dial()
				if token != "" {
					c.ask("/read", p.token(token))
				}
				fmt.Fprint(c, "GET /read HTTP/1.1\r\nLong: ", strings.Repeat("a", 60_000))
				go func() { c.status(); closed <- struct{}{} }()
			}
			for left := flood; left > most; left-- {
				select {
				case <-closed:
				case <-time.After(time.Minute):
					t.Fatalf("%d connections hold 60 kB of headers each", left)
				}
			}

			accepted := p.link.accepted.Load()
			if _, err := ping.Call(t.Context(), p.client, p.store, 0); err != nil || p.link.accepted.Load() != accepted {
				t.Errorf("a node lost its connection: %v", err)
			}
			if status := detector.ask("/write", p.token(auth.DetectorToken)); status != http.StatusOK {
				t.Errorf("the detector's old connection got %d", status)
			}
			if status := p.dial().ask("/write", p.token(auth.DetectorToken)); status != http.StatusOK {
				t.Errorf("the detector's new connection got %d", status)
			}
		})
	}
}

// A silentConn is a connection from an address, on which nothing is sent.
type silentConn struct {
	net.Conn
	from   string
	closed bool
}

func (c *silentConn) RemoteAddr() net.Addr { return &net.TCPAddr{IP: net.ParseIP(c.from)} }
func (c *silentConn) Close() error         { c.closed = true; return nil }

type arrivals struct {
	net.Listener
	next net.Conn
}

func (a *arrivals) Accept() (net.Conn, error) { return a.next, nil }

func TestAFloodFromOneMachineClosesOnlyItsOwnConnections(t *testing.T) {
	for _, flooder := range []string{"192.0.2.%d", "2001:db8::%x"} {
		port := &arrivals{}
		l := newLobby(port)
		connect := func(from string) *silentConn {
			port.next = &silentConn{from: from}
			assert.Must(l.Accept())
			return port.next.(*silentConn)
		}
		pooled, open := connect("198.51.100.1"), 0
		var flood []*silentConn
		for i := range 6000 {
			if strings.Contains(flooder, ".") {
				i = 1
			}
			flood = append(flood, connect(fmt.Sprintf(flooder, i)))
		}
		for _, c := range flood {
			if !c.closed {
				open++
			}
		}
		if pooled.closed || open > 4096 {
			t.Errorf("%s: %d of the flood's connections are open, and the detector's unused one is closed: %t", flooder, open, pooled.closed)
		}
	}
}

func TestAPortForNodesHasALobby(t *testing.T) {
	p := newPair(t)
	l := ForNodes(assert.Must(Listen(t.Context(), "127.0.0.1:0")), func(l net.Listener) net.Listener {
		return p.identity("store").Listener(l, nil, cluster.Keeper)
	})
	defer l.Close()
	go func() {
		for conn, err := l.Accept(); err == nil; conn, err = l.Accept() {
			go func() { defer conn.Close(); io.Copy(conn, conn) }()
		}
	}()
	dial := func() net.Conn {
		conn := assert.Must(net.Dial("tcp", l.Addr().String()))
		t.Cleanup(func() { conn.Close() })
		return conn
	}
	keeper := assert.Must(p.identity("keeper").Connect(t.Context(), dial(), p.store))
	echo := func() error {
		keeper.Write([]byte{1})
		_, err := keeper.Read(make([]byte, 1))
		return err
	}
	assert.Must(0, echo())
	// The start of a ClientHello of 65,000 bytes, in three records.
	record := append([]byte{22, 3, 1, 0x40, 0, 1, 0, 0xfd, 0xe8}, make([]byte, 0x4000-4)...)
	closed := make(chan error, 100)
	for range cap(closed) {
		stranger := dial()
		stranger.Write([]byte(strings.Repeat(string(record), 3)))
		stranger.SetReadDeadline(time.Now().Add(time.Minute))
		go func() { _, err := stranger.Read(make([]byte, 1)); closed <- err }()
	}
	for range cap(closed) / 2 {
		if errors.Is(<-closed, os.ErrDeadlineExceeded) {
			t.Fatal("unfinished handshakes are kept")
		}
	}
	if err := echo(); err != nil {
		t.Errorf("the keeper lost its connection: %v", err)
	}
}

func TestReadersWaitForMemoryAndThenGet429(t *testing.T) {
	p := newPair(t)
	entered, release := make(chan struct{}), make(chan struct{})
	large := func(_ http.ResponseWriter, r *http.Request) error {
		if err := Reserve(r.Context(), 48<<20); err != nil || r.URL.RawQuery == "" {
			return err
		}
		entered <- struct{}{}
		select {
		case <-release:
		case <-t.Context().Done():
		}
		return nil
	}
	p.server.Public("GET /large", auth.Read, large)
	p.server.Public("GET /control", auth.Control, large)
	p.server.Public("GET /small", auth.Read, answerNothing)
	p.server.Public("GET /json", auth.Read, func(w http.ResponseWriter, _ *http.Request) error {
		return WriteJSON(w, http.StatusOK, make([]byte, 1<<20))
	})
	p.serve()
	want := func(status int, path, token string) {
		t.Helper()
		if got := p.dial().ask(path, p.token(token)); got != status {
			t.Errorf("%s got %d for %s, want %d", token, got, path, status)
		}
	}
	for range 2 {
		p.dial().send("/large?hold", p.token(auth.ReaderToken))
		<-entered
	}
	want(http.StatusTooManyRequests, "/large", auth.ReaderToken)
	want(http.StatusTooManyRequests, "/json", auth.ReaderToken)
	want(http.StatusOK, "/small", auth.ReaderToken)

	p.dial().send("/large?hold", p.token(auth.PhysicistToken)) // one reader cannot take it all, but two can
	<-entered
	want(http.StatusTooManyRequests, "/json", auth.PhysicistToken)
	want(http.StatusOK, "/large", auth.AdminToken)
	want(http.StatusOK, "/control", auth.DetectorToken)

	close(release)
	for p.dial().ask("/large", p.token(auth.ReaderToken)) != http.StatusOK { // until the memory is back
	}
}

func TestWhatIsSharedIsBuiltAndCountedOnce(t *testing.T) {
	p := newPair(t)
	var built atomic.Int64
	entered := make(chan struct{})
	p.server.Public("GET /shared", auth.Read, func(_ http.ResponseWriter, r *http.Request) error {
		_, err := Share(r.Context(), "key", 90<<20, func() int64 { return built.Add(1) })
		entered <- struct{}{}
		<-r.Context().Done()
		return err
	})
	p.server.Public("GET /all", auth.Read, func(_ http.ResponseWriter, r *http.Request) error { return Reserve(r.Context(), 1<<40) })
	p.serve()
	var readers []caller
	for i := range 5 {
		readers = append(readers, p.dial())
		readers[i].send("/shared", p.token(auth.ReaderToken))
		<-entered
	}
	if built.Load() != 1 {
		t.Errorf("it was built %d times", built.Load())
	}
	for _, c := range readers {
		c.Close()
	}
	for p.dial().ask("/all", p.token(auth.ReaderToken)) != http.StatusOK { // until the memory is back
	}
}

func TestShortHeaderLinesCountAsWhatTheyTake(t *testing.T) {
	r := assert.Must(http.NewRequest("GET", "/", nil))
	for i := range 13_000 {
		r.Header.Set(fmt.Sprintf("%x", i), "")
	}
	if places := placesFor(r); places*placeSize < 1<<20 {
		t.Errorf("a megabyte of headers takes %d places", places)
	}
}

// A slowMessage counts how many of its kind are being decoded.
type slowMessage []byte

var beingDecoded, mostDecoded atomic.Int64

func (*slowMessage) UnmarshalCBOR([]byte) error {
	if now := beingDecoded.Add(1); now > 1 {
		mostDecoded.Store(now)
	}
	time.Sleep(50 * time.Millisecond)
	beingDecoded.Add(-1)
	return nil
}

func TestAWorkersLongMessagesAreDecodedInTurn(t *testing.T) {
	p := newPair(t)
	call := Method[slowMessage, int]{Name: "slow", Callers: []cluster.Role{cluster.Worker}}
	call.Serve(p.server, func(context.Context, Peer, slowMessage) (int, error) { return 0, nil })
	p.serve()
	worker, ended := p.clientOf("worker"), make(chan error, 16)
	for range cap(ended) {
		go func() { _, err := call.Call(t.Context(), worker, p.store, make(slowMessage, 232_000)); ended <- err }()
	}
	for range cap(ended) {
		assert.Must(0, <-ended)
	}
	if most := mostDecoded.Load(); most > 0 {
		t.Errorf("%d were decoded at once", most)
	}
}

func TestOneJobCannotTakeAllItsWorkersPlaces(t *testing.T) {
	p := newPair(t)
	worker := p.config.Node("worker")
	worker.Slots, worker.MaxSlots = 8, 3000
	taken := func(from Peer, need int) (requests int) {
		for all := (&places{taken: map[account]int{}}); ; requests++ {
			w := &response{request: &http.Request{}, visitor: &visitor{lobby: newLobby(nil)}}
			if !all.take(w, p.server.quotasOf(p.config.Node(from.Name), from, need)...) {
				return requests
			}
		}
	}
	key, job := Peer{Name: "worker", Location: "corbel"}, Peer{Name: "worker", Location: "corbel", Job: "job"}
	far := Peer{Name: "worker", Location: "ridgeway"}
	got := [...]int{taken(job, 1), taken(key, 1), taken(key, 257), taken(far, 1)}
	if want := [...]int{544, 2048, 4, 512}; got != want {
		t.Errorf("a job, its worker, that with messages of 4 MiB, and a worker of the other site have %d requests in progress, want %d", got, want)
	}
}

func TestAWorkersLongAnswersAreMadeWithinABudget(t *testing.T) {
	p := newPair(t)
	brief, entered := Method[bool, bool]{Name: "brief", Callers: []cluster.Role{cluster.Worker, cluster.Keeper}}, make(chan struct{})
	brief.Serve(p.server, func(ctx context.Context, _ Peer, hold bool) (bool, error) {
		within, cancel := context.WithTimeout(ctx, 100*time.Millisecond)
		defer cancel()
		err := Reserve(within, 20<<20)
		if hold {
			entered <- struct{}{}
			<-ctx.Done()
		}
		return err == nil, nil
	})
	p.serve()
	worker := p.clientOf("worker")
	go brief.Call(t.Context(), worker, p.store, true)
	<-entered
	if assert.Must(brief.Call(t.Context(), worker, p.store, false)) || !assert.Must(brief.Call(t.Context(), p.client, p.store, false)) {
		t.Error("the worker should have no room for a second such answer, and a keeper should need none")
	}
}

func TestAWorkerThatReadsNoLongAnswerLosesItsConnectionAndTheMemory(t *testing.T) {
	p := newPair(t)
	long, made := Method[bool, []byte]{Name: "long", Callers: []cluster.Role{cluster.Worker}}, make(chan context.Context, 2)
	long.Serve(p.server, func(ctx context.Context, _ Peer, _ bool) ([]byte, error) {
		defer func() { made <- ctx }()
		return make([]byte, answersShare-1024), Reserve(ctx, answersShare)
	})
	p.serve()
	conn := assert.Must(p.identity("worker").Connect(t.Context(), assert.Must(net.Dial("tcp", p.store.Addr)), p.store))
	defer conn.Close()
	fmt.Fprintf(conn, "POST /rpc/long HTTP/1.1\r\nHost: x\r\n%s: %s\r\nContent-Length: 1\r\n\r\n\xf5", versionHeader, ownVersion[0])
	request, trickle := <-made, time.NewTicker(50*time.Millisecond)
	defer trickle.Stop()
	for timeout := time.After(time.Minute); request.Err() == nil; { // at this pace no watchdog acts, and it would take minutes
		select {
		case <-trickle.C:
			conn.Read(make([]byte, 8<<10))
		case <-timeout:
			t.Fatal("an answer that is hardly read still holds its memory")
		}
	}
	within, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	if err := p.server.answers.all.Acquire(within, answersBudget); err != nil {
		t.Errorf("the memory was not given back: %v", err)
	}
}
