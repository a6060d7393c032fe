package wire

import (
	"crypto/tls"
	"errors"
	"io"
	"os"
	"testing"
	"time"

	"github.com/halcyon-daq/butterfly/internal/assert"
)

func TestBytesThatFitASocketsBufferAreNotYetSent(t *testing.T) {
	dialled, accepted := socketPair(t)
	for range 2 { // the wait must leave the socket as it was
		assert.Must(0, dialled.SetWriteDeadline(time.Now().Add(100*time.Millisecond)))
		written, _ := dialled.Write(make([]byte, 64<<20))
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
