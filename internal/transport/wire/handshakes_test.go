package wire

import (
	"net"
	"testing"
	"testing/synctest"
	"time"
)

// A greeter is a listener whose every connection has the first bytes of a handshake to read.
type greeter struct {
	net.Listener
	closed int
}

type greeting struct {
	net.Conn
	from *greeter
}

func (g *greeter) Accept() (net.Conn, error) { return greeting{from: g}, nil }

func (greeting) RemoteAddr() net.Addr       { return &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)} }
func (greeting) Read(p []byte) (int, error) { return len(p), nil }

func (g greeting) Close() error {
	g.from.closed++
	return nil
}

// Bug 952. A sender with a connection for each waiting frame begins handshakes faster than a busy buffer ends them.
// Each one that is closed is a frame with neither an answer nor a loss record.
func TestASendersHandshakesAreNotClosedHalfWay(t *testing.T) {
	const connections = 2000 // half of the uploads that a buffer lets wait
	sender := &greeter{}
	port := newLobby(sender)
	for range connections {
		conn, err := port.Accept()
		if err == nil {
			_, err = conn.Read(make([]byte, 1500))
		}
		if err != nil {
			t.Fatal(err)
		}
	}
	if sender.closed > 0 {
		t.Fatalf("%d were closed", sender.closed)
	}
}

func TestAFloodOfHandshakesHoldsUpOnlyItsOwnOldest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := handshakes{burst: handshakeBurst} // and the processors have no time to give turns
		other := h.join("another machine")
		var flood []<-chan bool
		for range maxWaiting - 1 {
			flood = append(flood, h.join("flood"))
		}
		began := time.Now()
		h.makeRoom()
		if waited := time.Since(began); waited != leastWait || <-flood[0] || len(other) > 0 {
			t.Fatalf("after %v, the flood's oldest alone should have been closed", waited)
		}
		if h.giveBatch(1); !<-other {
			t.Fatal("the other machine was not first")
		}
		if h.giveBatch(1); !<-flood[len(flood)-1] {
			t.Fatal("the flood's newest was not next")
		}
		h.giveTurns()
		for _, verdict := range append(flood[1:len(flood)-1], h.join("flood")) {
			if !<-verdict {
				t.Fatal("a handshake was closed although the processors had time")
			}
		}
	})
}
