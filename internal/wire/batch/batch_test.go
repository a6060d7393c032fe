package batch

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"testing"
)

const record = 16<<10 + 22

// A socket hands back what was written to it, and counts its calls.
type socket struct {
	net.Conn
	data          bytes.Buffer
	reads, writes int
	broken        error
}

func (s *socket) Read(p []byte) (int, error) {
	s.reads++
	return s.data.Read(p)
}

func (s *socket) Close() error { return nil }

func (s *socket) Write(p []byte) (int, error) {
	if s.writes++; s.broken != nil {
		return 0, s.broken
	}
	return s.data.Write(p)
}

func TestBytesKeepTheirOrder(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	want := make([]byte, 20<<20)
	rand.NewChaCha8([32]byte{}).Read(want)
	c := &Conn{Conn: &socket{}}
	defer c.Flush()
	var got []byte
	for rest := want; len(got) < len(want); {
		length := 1 + random.IntN(1<<random.IntN(20))
		switch step := random.IntN(10); {
		case step == 0:
			c.Hold()
		case step == 1:
			c.Flush()
		case step < 6:
			n, _ := c.Write(rest[:min(length, len(rest))])
			rest = rest[n:]
		default:
			p := make([]byte, length)
			n, _ := c.Read(p)
			got = append(got, p[:n]...)
		}
	}
	if !bytes.Equal(got, want) {
		t.Error("other bytes were read than written")
	}
}

func TestRecordsShareCallsAndMemoryGoesBack(t *testing.T) {
	s := &socket{}
	c := &Conn{Conn: s}
	c.Hold()
	for range 64 {
		c.Write(make([]byte, record))
	}
	c.Flush()
	for range 64 {
		if _, err := io.ReadFull(c, make([]byte, record)); err != nil {
			t.Fatal(err)
		}
	}
	if s.writes > 5 || s.reads > 8 {
		t.Errorf("64 records took %d writes and %d reads", s.writes, s.reads)
	}
	if c.ahead != nil || c.behind != nil || c.filled > 0 {
		t.Error("an idle connection keeps memory, or would wait with it")
	}
}

func TestNothingFollowsALostBatch(t *testing.T) {
	s := &socket{broken: errors.New("timed out")}
	c := &Conn{Conn: s}
	c.Hold()
	c.Write([]byte("lost"))
	if c.Flush() == nil {
		t.Error("the loss was not reported")
	}
	s.broken = nil
	if _, err := c.Write([]byte("later")); err == nil || s.data.Len() > 0 {
		t.Error("later bytes were sent in its place")
	}
}

func TestMemoryIsBoundedAndOutlivesNoConnection(t *testing.T) {
	var conns []*Conn
	for range 2 * maxLent {
		c := &Conn{Conn: &socket{}}
		c.Write(append(make([]byte, Large), "bc"...))
		half, next := make([]byte, Large/2), []byte{0}
		c.Read(half)
		c.Read(half)
		if c.Read(next); next[0] != 'b' {
			t.Fatalf("read %q", next)
		}
		c.Hold()
		c.Write([]byte("d"))
		conns = append(conns, c)
	}
	if lent.Load() != maxLent {
		t.Errorf("%d buffers are lent", lent.Load())
	}
	for _, c := range conns {
		c.Close()
		c.Flush()
	}
	if lent.Load() != 0 {
		t.Errorf("%d buffers never came back", lent.Load())
	}
}
