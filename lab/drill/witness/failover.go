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

// turnAfter is how long a buffer may show no progress before the detector turns to the next.
const turnAfter = time.Second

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
		try := d.putWhileProgressing(ctx, url, content)
		if !outcome.OK() && try.Status != http.StatusGone { // which only repeats a refusal
			outcome.Took, outcome.Status, outcome.Error = try.Got()-outcome.Sent, try.Status, try.Error
		}
		if try.OK() && try.Status != http.StatusAccepted {
			break
		}
		if !try.OK() {
			failures++
		}
		if try.OK() || failures%len(buffers) == 0 {
			clock.Sleep(ctx, turnAfter)
		}
	}
	return outcome
}

func (d *detector) putWhileProgressing(ctx context.Context, url string, content []byte) history.Exchange {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	stalled := time.AfterFunc(turnAfter, cancel)
	defer stalled.Stop()
	ctx = httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{
		Got1xxResponse: func(int, textproto.MIMEHeader) error { stalled.Reset(turnAfter); return nil },
	})
	return d.do(ctx, http.MethodPut, url, content, nil)
}
