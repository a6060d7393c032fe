package wire

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/halcyon-daq/butterfly/internal/assert"
)

func TestAStrangersChannelIsClosedUnanswered(t *testing.T) {
	p := echoPair(t)
	config := &tls.Config{InsecureSkipVerify: true, NextProtos: []string{callsProtocol}}
	stranger := newCallingEnd(assert.Must(tls.Dial("tcp", p.store.Addr, config)))
	_, err := stranger.call(t.Context(), "store", []byte("\x04echo\xa0"), maxMessage)
	if err == nil || Status(err) != 0 {
		t.Errorf("the answer is %v", err)
	}
}

func (p *pair) dialChannel() *tls.Conn {
	config := p.identity("keeper").ClientTLS(p.store)
	config.NextProtos = []string{callsProtocol}
	return assert.Must(tls.Dial("tcp", p.store.Addr, config))
}

func TestABrokenChunkClosesOnlyItsConnection(t *testing.T) {
	p := echoPair(t)
	const longRequest = "\x00\x00\x00\x01\x00\x01\x00\x05\x00\x00\x01\x00\x04echo"
	hello := "\x00\x00\x00\x00\x00\x00\x00" + string(rune(len(ownVersion[0]))) + "\x00\x00\x00\x00" + ownVersion[0]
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
