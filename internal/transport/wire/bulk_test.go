package wire

import (
	"bytes"
	"errors"
	"io"
	"net/http"
	"strconv"
	"strings"
	"sync"
	"testing"
	"testing/iotest"
	"time"

	"github.com/halcyon-daq/butterfly/internal/base/assert"
)

// bulkPair serves GET /bulk/N with N bytes, and answers a PUT with its length.
func bulkPair(t *testing.T) *pair {
	t.Parallel()
	p := newPair(t)
	p.server.Bulk("GET /bulk/{n}", keepers, func(w http.ResponseWriter, r *http.Request, _ Peer) error {
		_, err := w.Write(make([]byte, assert.Must(strconv.Atoi(r.PathValue("n")))))
		if r.URL.Query().Has("corrupt") {
			return errors.New("a bad block")
		}
		return err
	})
	p.server.Bulk("PUT /bulk", keepers, func(w http.ResponseWriter, r *http.Request, _ Peer) error {
		n, err := io.Copy(io.Discard, r.Body)
		if err != nil {
			return err
		}
		return WriteJSON(w, http.StatusCreated, n)
	})
	p.serve()
	return p
}

func (p *pair) get(path string) io.ReadCloser {
	return assert.Must(p.client.Bulk(p.t.Context(), p.store, "GET", path, nil, 0)).Body
}

func drain(body io.ReadCloser) (int64, error) {
	defer body.Close()
	return io.Copy(io.Discard, body)
}

func (p *pair) put(body io.Reader, size int64) (int64, error) {
	resp, err := p.client.Bulk(p.t.Context(), p.store, "PUT", "/bulk", body, size)
	if err != nil {
		return 0, err
	}
	defer resp.Body.Close()
	return strconv.ParseInt(strings.TrimSpace(string(assert.Must(io.ReadAll(resp.Body)))), 10, 64)
}

func TestBulkReusesItsConnection(t *testing.T) {
	p := bulkPair(t)
	for _, size := range []int64{0, 1, 3 << 20} {
		if n, err := drain(p.get("/bulk/" + strconv.FormatInt(size, 10))); n != size || err != nil {
			t.Errorf("got %d of %d bytes: %v", n, size, err)
		}
	}
	if n := p.link.accepted.Load(); n != 1 {
		t.Errorf("%d connections", n)
	}
}

func TestABurstOpensConnectionsAFewAtATime(t *testing.T) {
	p := bulkPair(t)
	p.link.dead.Store(maxHandshakes) // their handshakes hang until they time out
	began := time.Now()
	var burst sync.WaitGroup
	for range 10 * maxHandshakes {
		burst.Go(func() {
			if resp, err := p.client.Bulk(t.Context(), p.store, "GET", "/bulk/1", nil, 0); err == nil {
				resp.Body.Close()
			}
		})
	}
	time.Sleep(handshakeTimeout / 4)
	if n := p.link.accepted.Load(); n > maxHandshakes && time.Since(began) < handshakeTimeout/2 {
		t.Errorf("%d handshakes at once", n)
	}
	burst.Wait()
}

func TestAPartCannotPassForTheWhole(t *testing.T) {
	p := bulkPair(t)
	if _, err := drain(p.get("/bulk/1000000?corrupt")); err == nil {
		t.Error("an answer whose handler failed ended cleanly")
	}
	if _, err := p.put(io.MultiReader(strings.NewReader("half"), iotest.ErrReader(io.ErrClosedPipe)), -1); err == nil {
		t.Error("an upload whose source failed was taken")
	}
}

func TestADownloadStalls(t *testing.T) {
	p := bulkPair(t)
	body := p.get("/bulk/100000000")
	p.link.cut()
	if _, err := drain(body); !errors.Is(err, ErrStalled) || Status(err) != 0 {
		t.Error(err)
	}
}

func TestAnUploadStalls(t *testing.T) {
	p := bulkPair(t)
	assert.Must(drain(p.get("/bulk/1")))
	p.link.cut()
	if _, err := p.put(bytes.NewReader(make([]byte, 32<<20)), 32<<20); !errors.Is(err, ErrStalled) || Status(err) != 0 {
		t.Error(err)
	}
}

func TestOneStallClearsADeadPool(t *testing.T) {
	p := bulkPair(t)
	var bodies []io.ReadCloser
	for range 8 {
		bodies = append(bodies, p.get("/bulk/100000"))
	}
	for _, body := range bodies {
		assert.Must(drain(body))
	}
	p.link.cut()
	if _, err := p.put(nil, 0); !errors.Is(err, ErrStalled) {
		t.Fatal(err)
	}
	if _, err := p.put(nil, 0); err != nil {
		t.Error(err)
	}
}

func TestASlowLinkIsNotAStall(t *testing.T) {
	p := bulkPair(t)
	p.link.slow.Store(true)
	size := int64(slowRate * 2 * clientPatience / time.Second)
	if n, err := drain(p.get("/bulk/" + strconv.FormatInt(size, 10))); n != size || err != nil {
		t.Errorf("got %d of %d bytes: %v", n, size, err)
	}
}

func TestASlowCallerIsNotAStall(t *testing.T) {
	p := bulkPair(t)
	const pause = clientPatience * 3 / 2
	var both sync.WaitGroup
	defer both.Wait()
	both.Go(func() {
		body := p.get("/bulk/30000000")
		time.Sleep(pause)
		if _, err := drain(body); err != nil {
			t.Errorf("a slow reader: %v", err)
		}
	})
	source, sink := io.Pipe()
	time.AfterFunc(pause, func() { sink.Close() })
	if _, err := p.put(source, -1); err != nil {
		t.Errorf("a slow source: %v", err)
	}
}

// A store whose sync took five seconds was once given up, and the worker's output with it.
func TestASlowServerIsNotAStall(t *testing.T) {
	t.Parallel()
	p := newPair(t)
	p.server.Bulk("PUT /bulk", keepers, func(w http.ResponseWriter, r *http.Request, _ Peer) error {
		var n int64
		err := StillWorking(w, func() (err error) {
			n, err = io.Copy(io.Discard, r.Body)
			time.Sleep(clientPatience * 3 / 2)
			return err
		})
		return errors.Join(err, WriteJSON(w, http.StatusCreated, n))
	})
	p.serve()
	if n, err := p.put(strings.NewReader("output"), 6); n != 6 || err != nil {
		t.Errorf("%d bytes were taken: %v", n, err)
	}
}
