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

// A markedSocket notes the memory of its latest call, and how many bytes a read was to wait for.
type markedSocket struct {
	socket
	memory *byte
	mark   int
}

func (s *markedSocket) wakeAt(bytes int) { s.mark = bytes }

func (s *markedSocket) Read(p []byte) (int, error) {
	s.memory = &p[0]
	return s.socket.Read(p)
}

func (s *markedSocket) Write(p []byte) (int, error) {
	s.memory = &p[0]
	return s.socket.Write(p)
}

func TestLargeCallsAreNotCopied(t *testing.T) {
	s, p := &markedSocket{}, make([]byte, Large)
	c := &Conn{Conn: s}
	defer c.Close()
	c.Hold()
	defer c.Flush()
	for range 8 {
		if c.Write(p); s.memory != &p[0] {
			t.Fatal("a write was copied")
		}
	}
	for _, size := range []int{Large, record, Large, record, record, Large} { // small ones between them read no batch
		s.memory = nil
		if c.Read(p[:size]); s.memory != &p[0] {
			t.Fatalf("a read of %d bytes was copied", size)
		}
	}
}

type readerFunc func([]byte) (int, error)

func (f readerFunc) Read(p []byte) (int, error) { return f(p) }

// net/http begins to wait for the next request while the body's last Read is still returning.
func TestAReadThatFollowsABodyAtOnceWaitsForOneByte(t *testing.T) {
	s := &markedSocket{}
	c := &Conn{Conn: s}
	c.Write(make([]byte, Size))
	body := readerFunc(func(p []byte) (int, error) {
		n, err := c.Read(p)
		if s.mark < Large {
			t.Errorf("the body's read would wake for %d bytes", s.mark)
		}
		c.Read([]byte{0})
		return n, err
	})
	if c.Reader(body, Size).Read(make([]byte, Size)); s.mark != 1 {
		t.Errorf("the next read would wait for %d bytes", s.mark)
	}
}
