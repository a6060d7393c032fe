package namespace

import (
	"errors"
	"io/fs"
	"sync"
	"testing"
)

// An HTTP client's dial outlives a request that has timed out, so it may meet the end of a drill.
func TestDialMayMeetClose(t *testing.T) {
	for range 20 {
		n, err := NewNet()
		if errors.Is(err, fs.ErrPermission) {
			t.Skip(err)
		} else if err != nil {
			t.Fatal(err)
		}
		var dialing sync.WaitGroup
		dialing.Go(func() {
			if _, err := n.Dial(t.Context(), "tcp", "192.0.2.1:1"); err == nil {
				t.Error("connected from a namespace with no interface")
			}
		})
		if err := n.Close(); err != nil {
			t.Error(err)
		}
		dialing.Wait()
	}
}
