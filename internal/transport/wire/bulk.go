package wire

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptrace"
	"net/textproto"
	"sync"
	"time"

	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/internal/transport/wire/batch"
)

// clientPatience is how long a transfer may wait on its peer with no byte moving.
const clientPatience = 5 * time.Second

// A body that is larger than eagerBody is sent only once its receiver reads it, which may have more urgent work.
const eagerBody = 256 * frame.KiB

// ErrStalled ends a transfer whose peer stopped taking or giving bytes.
var ErrStalled = errors.New("the transfer stalled")

// Bulk sends a request with a body of the given size (-1 if unknown), or none,
// and returns an answer that was 2xx. The caller closes the answer's body;
// Bulk does not close the request's. Both the request and reads of the answer
// fail with ErrStalled after about five seconds without progress. Time that the
// caller spends making or using the bytes does not count.
func (c *Client) Bulk(ctx context.Context, to *cluster.Node, method, pathAndQuery string, body io.Reader, size int64) (*http.Response, error) {
	resp, err := c.peer(to).transfer(ctx, method, pathAndQuery, body, size)
	if err == nil {
		err = checkAnswer(to.Name, resp)
	}
	if err != nil {
		return nil, fmt.Errorf("%s at %s: %w", method, to.Name, err)
	}
	return resp, nil
}

func (p *peer) transfer(ctx context.Context, method, pathAndQuery string, body io.Reader, size int64) (*http.Response, error) {
	ctx, cancel := context.WithCancelCause(ctx)
	dog := watch(clientPatience, func() {
		// Whatever stalled this connection may have killed the idle ones too,
		// and finding that out one by one would cost the same wait each time.
		p.bulk.CloseIdleConnections()
		cancel(ErrStalled)
	})
	finish := func() { dog.stop(); cancel(nil) }
	var conn net.Conn
	ctx = httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{
		GotConn:        func(info httptrace.GotConnInfo) { conn = info.Conn; dog.follow(conn) },
		Got1xxResponse: func(int, textproto.MIMEHeader) error { dog.add(0); return nil }, // see StillWorking
	})
	done := make(chan struct{})
	defer close(done)
	ctx = context.WithValue(ctx, answered{}, done)

	req, err := http.NewRequestWithContext(ctx, method, "https://"+p.addr+pathAndQuery, nil)
	if err != nil {
		finish()
		return nil, err
	}
	req.Header[versionHeader] = ownVersion
	if body != nil && size != 0 {
		req.Body, req.ContentLength = io.NopCloser(upload{body, dog}), size
	}
	if size > eagerBody {
		req.Header.Set("Expect", "100-continue")
	}
	dog.add(1)
	resp, err := p.bulk.RoundTrip(req)
	dog.add(-1)
	if err != nil {
		finish()
		return nil, err
	}
	resp.Body = download{watchBody(resp.Body, resp.ContentLength, batch.Under(conn), dog), finish}
	return resp, nil
}

// StillWorking runs work for the handler of a Bulk request. Whenever it is not the client that work waits for, the client
// is told so each second, and does not take a slow disk for a stall. The work may read the request, and must leave w alone.
func StillWorking(w http.ResponseWriter, work func() error) error {
	return ReportProgress(w, clientPatience/looks, func() bool { return !w.(*response).dog.waits() }, work)
}

// ReportProgress runs work, and meanwhile sends the status 102 at each interval at which advancing is true.
// The work may read the request through Body, and must leave w alone.
func ReportProgress(w http.ResponseWriter, every time.Duration, advancing func() bool, work func() error) error {
	done, stopped := make(chan struct{}), make(chan struct{})
	timer := time.AfterFunc(every, func() {
		defer close(stopped)
		for {
			if advancing() {
				w.(*response).inform(http.StatusProcessing)
			}
			select {
			case <-done:
				return
			case <-time.After(every):
			}
		}
	})
	defer func() {
		if close(done); !timer.Stop() {
			<-stopped
		}
	}()
	return work()
}

// Arrived counts the bytes that the kernel has received on a request's connection, or is 0 if it does not say.
// A large body's reader hears of them only in batches.
func Arrived(w http.ResponseWriter) int64 { return bytesReceived(w.(*response).socket()) }

// inform sends a status that is not yet the answer. Several goroutines may.
func (r *response) inform(status int) {
	r.informing.Lock()
	defer r.informing.Unlock()
	r.WriteHeader(status)
}

// Body is a request's body, for the work of StillWorking. A client that waits to be asked for it is asked at the
// first Read. net/http would do that too, but perhaps in the middle of a word from StillWorking.
func Body(w http.ResponseWriter, r *http.Request) io.Reader {
	if r.Header.Get("Expect") == "" {
		return r.Body
	}
	return askedBody{r.Body, sync.OnceFunc(func() { w.(*response).inform(http.StatusContinue) })}
}

type askedBody struct {
	body io.Reader
	ask  func()
}

func (b askedBody) Read(p []byte) (int, error) {
	b.ask()
	return b.body.Read(p)
}

// An upload suspends the wait on the peer while the caller makes bytes.
type upload struct {
	source io.Reader
	dog    *watchdog
}

func (u upload) Read(p []byte) (int, error) {
	u.dog.add(-1)
	defer u.dog.add(1)
	return u.source.Read(p)
}

type download struct {
	watchedBody
	finish func()
}

func (d download) Close() error {
	defer d.finish()
	return d.watchedBody.Close()
}
