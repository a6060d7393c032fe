package witness

import (
	"context"
	"net/http"
	"net/http/httptrace"
	"net/textproto"
	"time"

	"github.com/halcyon-daq/butterfly/internal/clock"
	"github.com/halcyon-daq/butterfly/internal/frame"
	"github.com/halcyon-daq/butterfly/lab/drill/history"
)

const (
	// turnAfter is how long a buffer may show no progress before the detector turns to the next.
	turnAfter = time.Second
	// askAgainAfter is the pause before a frame that only its buffer has is offered again.
	askAgainAfter = 2 * time.Second
)

// deliver goes round a stream's buffers until two machines have a frame, or ctx ends.
// Its exchange lasts until a buffer first had the frame, or else until the last try.
func (d *detector) deliver(ctx context.Context, key frame.Key, content []byte) history.Exchange {
	buffers := append([]string{d.Cluster.Streams[key.Stream]}, d.Cluster.Standbys[key.Stream]...)
	outcome := history.Exchange{Sent: history.Now()}
	for failures := 0; ctx.Err() == nil; {
		url := buffers[failures%len(buffers)] + "/v1/" + key.String() + "?until=copied&progress=true"
		if failures < len(buffers) { // after one round, a full buffer may as well refuse it on record
			url += "&elsewhere=true"
		}
		// As in the shipped senders the limit grows, so that buffers which are all slow still get the frame.
		patience := max(turnAfter, history.Now().Sub(outcome.Sent))
		try := d.putWhileProgressing(ctx, url, content, patience)
		if !outcome.OK() && try.Status != http.StatusGone { // which only repeats a refusal
			outcome.Took, outcome.Status, outcome.Error = try.Got()-outcome.Sent, try.Status, try.Error
		}
		if try.OK() && try.Status != http.StatusAccepted {
			break
		}
		if try.OK() {
			clock.Sleep(ctx, askAgainAfter)
		} else if failures++; failures%len(buffers) == 0 {
			clock.Sleep(ctx, controlPause)
		}
	}
	return outcome
}

func (d *detector) putWhileProgressing(
	ctx context.Context, url string, content []byte, patience time.Duration,
) history.Exchange {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	stalled := time.AfterFunc(patience, cancel)
	defer stalled.Stop()
	ctx = httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{
		Got1xxResponse: func(int, textproto.MIMEHeader) error { stalled.Reset(patience); return nil },
	})
	return d.do(ctx, http.MethodPut, url, content, nil)
}
