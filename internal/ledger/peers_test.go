package ledger

import (
	"errors"
	"net"
	"os"
	"testing"
	"testing/synctest"
	"time"
)

func TestConnectionsTimeOutOnLackOfProgressOnly(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		near, far := net.Pipe()
		conn := &impatientConn{Conn: near, reads: true}
		go func() {
			for range 5 {
				time.Sleep(streamTimeout * 5 / 6)
				_, _ = far.Read(make([]byte, 1))
			}
		}()
		if n, err := conn.Write([]byte("slow!")); n != 5 || err != nil {
			t.Errorf("a slow write: %d, %v", n, err)
		}
		if _, err := conn.Read(make([]byte, 1)); !errors.Is(err, os.ErrDeadlineExceeded) {
			t.Errorf("a read from a silent peer: %v", err)
		}
		if _, err := conn.Write([]byte("stuck")); !errors.Is(err, os.ErrDeadlineExceeded) {
			t.Errorf("a write to a silent peer: %v", err)
		}
	})
}
