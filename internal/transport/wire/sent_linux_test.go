package wire

import (
	"crypto/tls"
	"errors"
	"io"
	"os"
	"testing"
	"time"

	"github.com/halcyon-daq/butterfly/internal/base/assert"
)

func TestBytesThatFitASocketsBufferAreNotYetSent(t *testing.T) {
	dialled, accepted := socketPair(t)
	assert.Must(0, errors.Join(accepted.SetReadBuffer(64<<10), dialled.SetWriteBuffer(200<<10)))
	for range 2 { // the wait must leave the socket as it was
		written := 0
		for written == 0 { // on a busy machine, the deadline may come before the write
			assert.Must(0, dialled.SetWriteDeadline(time.Now().Add(100*time.Millisecond)))
			written, _ = dialled.Write(make([]byte, 4<<20))
		}
		assert.Must(0, dialled.SetWriteDeadline(time.Now().Add(100*time.Millisecond)))
		if err := awaitSent(tls.Client(dialled, nil)); !errors.Is(err, os.ErrDeadlineExceeded) {
			t.Fatalf("with %d bytes that nobody reads, the wait gives %v", written, err)
		}
		time.AfterFunc(20*time.Millisecond, func() { _, _ = io.CopyN(io.Discard, accepted, int64(written)) })
		assert.Must(0, dialled.SetWriteDeadline(time.Now().Add(time.Minute)))
		if err := awaitSent(dialled); err != nil {
			t.Fatalf("all is read, and the wait gives %v", err)
		}
	}
}
