package witness

import (
	"net/http"
	"net/http/httptest"
	"testing"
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
