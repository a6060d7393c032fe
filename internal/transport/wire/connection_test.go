package wire

import (
	"context"
	"testing"
	"time"
)

func TestAConnectionOutlivesItsCallsAndClosesWithItsClient(t *testing.T) {
	p := newPair(t)
	ctx, giveUp := context.WithCancel(t.Context())
	abandoned := make(chan *Connection)
	echo.Serve(p.server, func(ctx context.Context, _ Peer, n note) (note, error) {
		giveUp()
		<-ctx.Done()
		abandoned <- ConnectionOf(ctx)
		return n, nil
	})
	p.serve()
	_, _ = echo.Call(ctx, p.client, p.store, note{})
	connection := <-abandoned
	if connection.Closed() {
		t.Fatal("giving up a call closed the connection")
	}
	p.client.Close()
	for limit := time.Now().Add(time.Minute); !connection.Closed(); time.Sleep(time.Millisecond) {
		if time.Now().After(limit) {
			t.Fatal("the server has not noticed that its client has gone")
		}
	}
}
