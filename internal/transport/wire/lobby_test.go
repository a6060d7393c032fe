package wire

import (
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/halcyon-daq/butterfly/internal/base/assert"
	"github.com/halcyon-daq/butterfly/internal/transport/auth"
)

func newFrameTaker(t *testing.T) *pair {
	p := newPair(t)
	p.server.Public("/write", auth.Write, func(_ http.ResponseWriter, r *http.Request) error {
		_, err := io.Copy(io.Discard, r.Body)
		return err
	})
	p.serve()
	return p
}

// A haltingConn can hold back the last byte of what is written, as a full congestion window does.
type haltingConn struct {
	net.Conn
	halts bool
	rest  []byte
}

func (c *haltingConn) Write(p []byte) (int, error) {
	if !c.halts {
		return c.Conn.Write(p)
	}
	c.rest = []byte{p[len(p)-1]}
	_, err := c.Conn.Write(p[:len(p)-1])
	return len(p), err
}

// Bug 3781.
func TestTheFirstFramesOfManyStreamsCloseNoConnection(t *testing.T) {
	const streams, size = 400, 15_000
	p := newFrameTaker(t)
	request := fmt.Sprintf("PUT /write HTTP/1.1\r\nHost: x\r\nAuthorization: Bearer %s\r\nContent-Length: %d\r\n\r\n%s",
		p.token(auth.DetectorToken), size, strings.Repeat("f", size))
	var conns []*tls.Conn
	for range streams {
		raw := &haltingConn{Conn: assert.Must(net.Dial("tcp", p.store.Addr))}
		defer raw.Close()
		conn := tls.Client(raw, &tls.Config{InsecureSkipVerify: true, DynamicRecordSizingDisabled: true})
		if err := conn.Handshake(); err != nil {
			t.Fatal(err)
		}
		raw.halts, conns = true, append(conns, conn)
		io.WriteString(conn, request)
	}
	unanswered := 0
	for _, conn := range conns {
		raw, answer := conn.NetConn().(*haltingConn), make([]byte, len("HTTP/1.1 200"))
		raw.Conn.Write(raw.rest)
		if io.ReadFull(conn, answer); string(answer) != "HTTP/1.1 200" {
			unanswered++
		}
	}
	if unanswered > 0 {
		t.Errorf("%d of %d frames got no answer", unanswered, streams)
	}
}

// Bug 401. The stranger is on the detector's own machine.
func TestAFloodSparesASendersUnusedConnection(t *testing.T) {
	p := newFrameTaker(t)
	used := p.dial()
	used.ask("/write", p.token(auth.DetectorToken))
	unused, closed := p.dial(), make(chan struct{}, 1000)
	time.Sleep(time.Second) // the oldest are closed first
	for range cap(closed) {
		c := p.dial()
		fmt.Fprint(c, "GET /write HTTP/1.1\r\nLong: ", strings.Repeat("a", usualBytes))
		go func() { c.status(); closed <- struct{}{} }()
	}
	for range cap(closed) / 4 {
		<-closed
	}
	if status := unused.ask("/write", p.token(auth.DetectorToken)); status != http.StatusOK {
		t.Errorf("the detector's unused connection got %d", status)
	}
	if status := used.ask("/write", p.token(auth.DetectorToken)); status != http.StatusOK {
		t.Errorf("its used connection got %d", status)
	}
}

func TestRecordsCountOnceTheyAreWhole(t *testing.T) {
	stream := "\x17\x03\x03\x01\x00" + strings.Repeat("a", 256) + "\x17\x03\x03\x00\x00" + "\x17\x03\x03\x00\x09half"
	for step := 1; step <= len(stream); step++ {
		var r records
		whole := 0
		for i := 0; i < len(stream); i += step {
			whole += r.complete([]byte(stream[i:min(i+step, len(stream))]))
		}
		if whole != 5+256+5 {
			t.Errorf("in reads of %d, %d bytes were whole", step, whole)
		}
	}
}

// Bug 3923. Left to itself, net/http answers this request, and the connection then keeps its turn at parsing.
func TestNoRequestGoesRoundTheLobby(t *testing.T) {
	c := newFrameTaker(t).dial()
	fmt.Fprint(c, "OPTIONS * HTTP/1.1\r\nHost: x\r\n\r\n")
	if status := c.status(); status == http.StatusOK || status == 0 {
		t.Errorf("it got %d", status)
	}
}
