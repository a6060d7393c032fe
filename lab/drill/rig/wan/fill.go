package wan

import (
	"cmp"
	"context"
	"crypto/rand"
	"math"
	"net"
	"sync/atomic"
	"time"
)

const (
	leastConnections = 8
	// usualWindow is what a connection can be relied on to have in flight, with Linux's 4 MB for a socket.
	usualWindow = 2_000_000
)

// Enough is how many connections carry a rate twice over, so that their windows
// are not what limits them. A window of 0 is Linux's own.
func Enough(rate float64, roundTrip time.Duration, window int) int {
	window = min(cmp.Or(window, usualWindow), usualWindow)
	return max(int(math.Ceil(2*rate*roundTrip.Seconds()/float64(window))), leastConnections)
}

// Fill sends as fast as it can, with BBR where the kernel has it, until ctx ends or the connection breaks.
func Fill(ctx context.Context, conn *net.TCPConn) { FillCounting(ctx, conn, new(atomic.Int64)) }

// FillCounting is Fill, and adds up the bytes that the kernel has taken.
func FillCounting(ctx context.Context, conn *net.TCPConn, sent *atomic.Int64) {
	context.AfterFunc(ctx, func() { _ = conn.Close() })
	_ = conn.SetLinger(0) // unsent bytes would keep the link, or a namespace, for minutes
	preferBBR(conn)
	chunk := make([]byte, 256<<10)
	_, _ = rand.Read(chunk) // as incompressible as a frame, should the receiver store it
	for {
		if _, err := conn.Write(chunk); err != nil {
			return
		}
		sent.Add(int64(len(chunk)))
	}
}
