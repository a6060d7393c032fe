package e2e

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"sync"
	"testing"
	"time"

	"github.com/halcyon-daq/butterfly/internal/base/clock"
)

func TestASenderThatTricklesIsNamedAndNotItsBuffer(t *testing.T) {
	shape := leanShape()
	shape.Buffers = 2
	o := newUser(t, shape).outsider()
	var senders sync.WaitGroup
	ctx, stop := context.WithCancel(t.Context())
	defer senders.Wait()
	defer stop()

	body, trickle := io.Pipe()
	defer body.Close()
	url := func(stream string, n int) string {
		return fmt.Sprintf("%s/v1/runs/1/streams/%s/frames/%d", o.Info().Streams[stream], stream, n)
	}
	req := must(http.NewRequestWithContext(ctx, http.MethodPut, url("s001", 0), body))
	req.ContentLength, req.Header = frameSize, http.Header{"Authorization": {"Bearer " + o.bearer}}
	senders.Go(func() {
		if resp, err := o.http.Transport.RoundTrip(req); err == nil {
			resp.Body.Close()
		}
	})
	senders.Go(func() {
		for n := 0; clock.Sleep(ctx, 200*time.Millisecond); n++ {
			_, _ = trickle.Write([]byte("a few bytes")) // the status shows whether they came
			o.ask(http.MethodPut, url("s000", n), []byte("a whole frame"))
		}
	})
	o.eventually(0, "status", "A sender to readout-buffer-1 is slow: frames wait")
}
