package wire

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/halcyon-daq/butterfly/internal/base/assert"
	"github.com/halcyon-daq/butterfly/internal/config/cluster"
)

func TestAStrangersChannelIsClosedUnanswered(t *testing.T) {
	p := echoPair(t)
	config := &tls.Config{InsecureSkipVerify: true, NextProtos: []string{callsProtocol}}
	stranger := newCallingEnd(assert.Must(tls.Dial("tcp", p.store.Addr, config)))
	_, err := stranger.call(t.Context(), "store", []byte("\x04echo\xa0"), terms{limit: maxMessage})
	if err == nil || Status(err) != 0 {
		t.Errorf("the answer is %v", err)
	}
}

var hello = "\x00\x00\x00\x00\x00\x00\x00" + string(rune(len(ownVersion[0]))) + "\x00\x00\x00\x00" + ownVersion[0]

func (p *pair) dialChannel() *tls.Conn {
	config := p.identity("keeper").ClientTLS(p.store)
	config.NextProtos = []string{callsProtocol}
	return assert.Must(tls.Dial("tcp", p.store.Addr, config))
}

func TestABrokenChunkClosesOnlyItsConnection(t *testing.T) {
	p := echoPair(t)
	const longRequest = "\x00\x00\x00\x01\x00\x01\x00\x05\x00\x00\x01\x00\x04echo"
	for name, text := range map[string]string{
		"too long":        "\x00\x00\x00\x01\x00\x01\xff\xff\x00\x00\x00\x00",
		"endless":         "\x00\x00\x00\x01\x00\x01\x00\x01\xff\xff\xff\xff\x00",
		"of no kind":      "\x00\x00\x00\x01\x00\xc8\x00\x00\x00\x00\x00\x00",
		"with no method":  "\x00\x00\x00\x01\x00\x01\x00\x02\x00\x00\x00\x00\x09e",
		"of an open call": longRequest + longRequest,
	} {
		conn := p.dialChannel()
		conn.SetDeadline(time.Now().Add(serverPatience / 3))
		io.WriteString(conn, hello+text)
		if _, err := io.ReadAll(conn); errors.Is(err, os.ErrDeadlineExceeded) {
			t.Errorf("a chunk %s left its connection open", name)
		}
		conn.Close()
		assert.Must(echo.Call(t.Context(), p.client, p.store, note{}))
	}
}

func TestALongMessageHoldsUpNoOtherAndCanBeGivenUp(t *testing.T) {
	p := echoPair(t)
	conn := assert.Must(p.client.peer(p.store).callConn(t.Context()))
	queued := func(n int) {
		for has := 0; has < n; time.Sleep(time.Millisecond) {
			conn.mu.Lock()
			has = 0
			for _, m := range conn.queue {
				if m.kind == requestChunk {
					has++
				}
			}
			conn.mu.Unlock()
		}
	}
	conn.mu.Lock()
	conn.writing = true // by this test
	conn.mu.Unlock()
	ctx, giveUp := context.WithCancel(t.Context())
	call := func(text string, ended chan<- error) {
		_, err := echo.Call(ctx, p.client, p.store, note{Text: text})
		ended <- err
	}
	long, short := make(chan error), make(chan error)
	go call(strings.Repeat("x", 100*maxChunk), long)
	queued(1)
	go call("x", short)
	queued(2)
	conn.writeSome()
	conn.writeSome()
	if err := <-short; err != nil {
		t.Fatal(err)
	}
	if giveUp(); !errors.Is(<-long, context.Canceled) {
		t.Fatal("the long call was not given up")
	}
	conn.writeSome()
	assert.Must(echo.Call(t.Context(), p.client, p.store, note{}))
	if n := p.link.accepted.Load(); n != 1 {
		t.Errorf("%d connections", n)
	}
}

func TestAHandlerEndsWithItsCall(t *testing.T) {
	p := newPair(t)
	ctx, giveUp := context.WithCancel(t.Context())
	connectionClosed := make(chan bool, 1)
	echo.Serve(p.server, func(ctx context.Context, _ Peer, n note) (note, error) {
		giveUp()
		<-ctx.Done()
		connectionClosed <- ConnectionOf(ctx).Closed()
		return n, nil
	})
	p.serve()
	if _, err := echo.Call(ctx, p.client, p.store, note{}); !errors.Is(err, context.Canceled) || <-connectionClosed {
		t.Errorf("the call ended with %v, or its connection was closed", err)
	}
}

func TestAWorkersChannelIsClosedOnceItsCallsExceedItsPlaces(t *testing.T) {
	p := newPair(t)
	var held atomic.Int64
	hold := Method[bool, bool]{Name: "hold", Callers: []cluster.Role{cluster.Worker}}
	hold.Serve(p.server, func(context.Context, Peer, bool) (bool, error) {
		held.Add(1)
		<-t.Context().Done()
		return false, nil
	})
	p.serve()
	config := p.identity("worker").ClientTLS(p.store)
	config.NextProtos = []string{callsProtocol}
	for _, withheld := range []int{1, 0} { // requests that never end, and then whole ones
		c := newCallingEnd(assert.Must(tls.Dial("tcp", p.store.Addr, config)))
		for call := range uint32(storePlaces + 1) {
			c.send(&outgoing{chunk: chunk{call, requestChunk, withheld, []byte("\x04hold\xf5")}})
		}
		select {
		case <-c.life.Done():
		case <-time.After(serverPatience / 2):
			t.Fatalf("the connection is still open, with %d bytes of each request withheld", withheld)
		}
	}
	if held.Load() > storePlaces {
		t.Errorf("%d calls were held", held.Load())
	}
}

// Whatever bytes either end of a channel gets, it must not crash, and must end with its connection.
func FuzzChannel(f *testing.F) {
	f.Add([]byte("\x00\x00\x00\x01\x00\x01\x00\x06\x00\x00\x00\x00\x04echo\xa0"))
	f.Add([]byte("\x00\x00\x00\x01\x00\xc8\x00\x01\x00\x00\x00\x01\xa0"))
	for kind := range byte(pongChunk + 1) {
		long := []byte("\x00\x00\x00\x01\x00\x01\x00\x05\x00\x00\x00\x01\x04echo")
		f.Add(append(long, 0, 0, 0, 1, 0, kind, 0, 2, 0, 0, 0, 0, 0xa0, 0xa0))
	}
	p := echoPair(f)
	f.Fuzz(func(t *testing.T, text []byte) {
		conn := p.dialChannel()
		conn.SetDeadline(time.Now().Add(serverPatience / 4))
		conn.Write(append([]byte(hello), text...))
		conn.CloseWrite()
		if _, err := io.ReadAll(conn); errors.Is(err, os.ErrDeadlineExceeded) {
			t.Error("the server did not close the connection")
		}

		c := &callingEnd{channel: newChannel(t.Context(), conn, time.Hour), open: map[uint32]*openCall{}}
		c.in.Reset(strings.NewReader(string(text)))
		call := c.begin(nil, terms{limit: 100})
		if c.receive(c.take); cap(call.answer) > 200 {
			t.Errorf("an answer of at most 100 bytes takes %d", cap(call.answer))
		}
	})
}

func TestUnhurriedCallsGetTheirOwnAnswersWithoutAPing(t *testing.T) {
	p := echoPair(t)
	conn := &callingEnd{channel: newChannel(t.Context(), p.dialChannel(), time.Hour), open: map[uint32]*openCall{}}
	go conn.receive(conn.take)
	ctx, cancel := context.WithTimeout(t.Context(), serverPatience/3)
	defer cancel()
	var callers sync.WaitGroup
	for i := range 20 {
		callers.Go(func() {
			sent := assert.Must(encoding.Marshal(note{Text: strings.Repeat("x", i*1000)}))
			for range i {
				got, err := conn.call(ctx, "store", append([]byte("\x04echo"), sent...), terms{maxMessage, true})
				if string(got) != string(sent) {
					t.Errorf("%d bytes came back as %d: %v", len(sent), len(got), err)
				}
			}
		})
	}
	callers.Wait()
}
