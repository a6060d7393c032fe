package witness

import (
	"context"
	"fmt"
	"math"
	"net/http"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/halcyon-daq/butterfly/client"
	"github.com/halcyon-daq/butterfly/internal/base/clock"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/lab/drill/history"
	"github.com/halcyon-daq/butterfly/lab/drill/workload"
)

const (
	controlTimeout = 2 * time.Second // then the next keeper is asked
	controlPause   = 100 * time.Millisecond
)

type detector struct {
	*Session
	*caller
	pending   sync.WaitGroup
	senders   map[string]*client.Sender // by stream, if the scenario has `standby`
	lines     map[string]*line          // otherwise, by buffer
	connected context.Context           // ends once every frame has been answered
}

// Detect emits the frames of a share of the buffers. The first share also
// opens and ends the runs, and begins the later passes. It returns when every
// frame has been answered and all that is done, or the time to settle is over.
func (s *Session) Detect(ctx context.Context, dial Dialer, share Share) error {
	c, err := s.caller(dial)
	if err != nil {
		return err
	}
	defer c.http.CloseIdleConnections()
	d := &detector{Session: s, caller: c}
	if s.Plan.Scenario.Readout.Standby {
		finish, err := d.useSenders(ctx, dial)
		if err != nil {
			return err
		}
		defer finish()
	}
	var hangUp context.CancelFunc
	d.connected, hangUp = context.WithCancel(context.WithoutCancel(ctx))
	defer hangUp()
	d.makeLines()
	if share.Index == 0 {
		d.controlRuns(ctx)
	}
	for stream := range s.Plan.Streams {
		if share.has(stream % s.Plan.Scenario.Readout.Nodes) {
			d.pending.Go(func() { d.emit(ctx, stream) })
		}
	}
	d.pending.Wait()
	return ctx.Err()
}

func (d *detector) makeLines() {
	streams := map[string]int{}
	for _, stream := range d.Plan.Streams {
		streams[d.Cluster.Streams[stream]]++
	}
	d.lines = map[string]*line{}
	for buffer, count := range streams {
		d.lines[buffer] = newLine(d.caller, count, len(streams))
		if d.Plan.Scenario.Flood {
			d.lines[buffer].opens.SetLimit(rate.Inf)
			d.lines[buffer].spare = math.MaxInt
		}
	}
}

// emit makes each frame before it is due, so that making it delays nothing, and
// never lets one frame's answer hold up the next.
func (d *detector) emit(ctx context.Context, stream int) {
	for tick := range d.Plan.Ticks {
		f := workload.Frame{Stream: stream, Tick: tick}
		if d.Plan.Skipped(f) {
			continue
		}
		content := d.Plan.Content(f)
		put := history.Put{Key: history.Key(d.Plan.Key(f)), Sum: workload.Sum(content)}
		if !d.SleepUntil(ctx, d.Plan.Closes(tick)) {
			return
		}
		d.offer(ctx, put, content)
	}
}

// offer sends a frame in the background. Any wait for a connection counts as part of its exchange.
func (d *detector) offer(ctx context.Context, put history.Put, content []byte) {
	offered, deadline := history.Now(), time.Now().Add(d.Plan.Scenario.Readout.Buffer)
	exchange := func(send func(context.Context) history.Exchange) {
		defer d.pending.Done()
		ctx, cancel := context.WithDeadline(ctx, deadline)
		defer cancel()
		put.Exchange = send(ctx)
		put.Sent, put.Took = offered, put.Got()-offered
		put.TimedOut = put.Status == 0 && (ctx.Err() != nil || !time.Now().Before(deadline))
		d.Record(history.Event{Put: &put})
	}
	d.pending.Add(1)
	if d.Plan.Scenario.Readout.Standby {
		go exchange(func(ctx context.Context) history.Exchange { return d.send(ctx, put.Key, content) })
		return
	}
	buffer := d.Cluster.Streams[put.Key.Stream]
	d.lines[buffer].add(d.connected, func(c *caller) {
		exchange(func(ctx context.Context) history.Exchange {
			return c.do(ctx, http.MethodPut, buffer+"/v1/"+frame.Key(put.Key).String(), content, nil)
		})
	})
}

func (d *detector) controlRuns(ctx context.Context) {
	at := func(t time.Duration, c history.Control, method, path, body string) {
		d.pending.Go(func() {
			if d.SleepUntil(ctx, t) {
				d.insist(ctx, c, method, fmt.Sprintf("/v1/runs/%d%s", c.Run, path), body)
			}
		})
	}
	for _, run := range d.Plan.Runs {
		at(d.Plan.Closes(run.First-1), history.Control{Do: history.OpenRun, Run: run.Number},
			http.MethodPut, "", fmt.Sprintf(`{"period": %q}`, d.Plan.Scenario.Load.Period))
		at(d.Plan.Closes(run.First+run.Frames-1), history.Control{Do: history.EndRun, Run: run.Number},
			http.MethodPost, "/end", fmt.Sprintf(`{"frames": %d}`, run.Frames))
	}
	for _, r := range d.Plan.Reprocessings {
		at(r.At, history.Control{Do: history.BeginPass, Run: r.Run, Pass: r.Pass},
			http.MethodPut, "/passes/"+r.Pass, fmt.Sprintf(`{"program": %q}`, frame.Prompt))
	}
}

// insist asks the sites in turn until one agrees.
func (d *detector) insist(ctx context.Context, c history.Control, method, path, body string) {
	s := d.Plan.Scenario
	for try := int(c.Run % 2); d.elapsed() < s.Calm()+s.Settle; try++ {
		keepers := d.Cluster.Sites[s.Sites[try%2].Name]
		asking, cancel := context.WithTimeout(ctx, controlTimeout+4*s.WAN.Delay)
		c.Exchange = d.do(asking, method, keepers[try/2%len(keepers)]+path, []byte(body), nil)
		cancel()
		d.Record(history.Event{Control: new(c)})
		if c.OK() || !clock.Sleep(ctx, controlPause) {
			return
		}
	}
}
