package witness

import (
	"context"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"
)

func TestALineHoldsNoFrameBehindAnotherAndRepeatsNone(t *testing.T) {
	release := make(chan struct{})
	server := httptest.NewTLSServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch r.URL.Path {
		case "/slow":
			<-release
		case "/broken":
			panic(http.ErrAbortHandler)
		case "/refused":
			http.Error(w, `{"detail": "full"}`, http.StatusServiceUnavailable)
		}
	}))
	defer server.Close()
	defer close(release)
	l := newLine(&caller{http: server.Client()}, 1, 1)
	put := func(path string) <-chan int {
		status := make(chan int, 1)
		l.add(t.Context(), func(c *caller) {
			status <- c.do(t.Context(), http.MethodPut, server.URL+path, []byte("frame"), nil).Status
		})
		return status
	}
	put("/slow")
	for range 100 {
		for path, want := range map[string]int{"/": 200, "/broken": 0, "/refused": 503} {
			if got := <-put(path); got != want {
				t.Fatalf("%s got %d", path, got)
			}
		}
	}
}

// A lateConn returns from each write late, as on busy cores, where the answer can come first.
type lateConn struct{ net.Conn }

func (c lateConn) Write(p []byte) (int, error) {
	defer time.Sleep(200 * time.Millisecond)
	return c.Conn.Write(p)
}

// A lateContext holds net/http up between handing over an answer and closing its connection.
type lateContext struct{ context.Context }

func (lateContext) Value(any) any { return nil } // or its children would not use AfterFunc

func (c lateContext) AfterFunc(f func()) (stop func() bool) {
	stopNow := context.AfterFunc(c.Context, f)
	return func() bool {
		time.Sleep(100 * time.Millisecond)
		return stopNow()
	}
}

// Bug 5006.
func TestNoFrameIsSentOnAConnectionThatIsBeingClosed(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}))
	defer server.Close()
	conn := &connection{transport: &http.Transport{
		DialContext: func(ctx context.Context, network, addr string) (net.Conn, error) {
			c, err := new(net.Dialer).DialContext(ctx, network, addr)
			return lateConn{c}, err
		},
	}}
	defer conn.close()
	c := &caller{http: &http.Client{Transport: conn}}
	for n := range 3 {
		if e := c.do(lateContext{t.Context()}, http.MethodPut, server.URL, []byte("frame"), nil); !e.OK() {
			t.Errorf("frame %d: %s", n, e.Error)
		}
	}
}
