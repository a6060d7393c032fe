// Package load takes one run from a made-up detector, watches it at every keeper, audits it, and records all of that.
// It needs only a connection file, and knows nothing of the faults.
package load

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"os"
	"runtime"
	"sync"
	"time"

	"github.com/halcyon-daq/butterfly/lab/verification/api"
	"github.com/halcyon-daq/butterfly/lab/verification/record"
)

const (
	secondPass      = "second"
	secondPassAfter = 20 * time.Second
)

// A Load is the clients of one run.
type Load struct {
	Client   *api.Client
	Record   *record.Writer
	Run      int64
	Seed     uint64
	Heavy    bool          // over 20 MB/s with some frames of 50 MB, in place of 2 MB/s
	Tasks    bool          // the run also gets the passes of tasks.go, and its bundles are fetched
	Events   bool          // the log of events is followed too, and must not be so long that it drops its oldest
	Capacity int           // of each buffer, for the judge
	Settle   time.Duration // the longest wait for the ended run to be whole and processed

	gathers   []record.Gather
	firstSent sync.Map // of each record.Key, the time.Time at which its first offer began
}

var passes = []string{"prompt", secondPass}

// Play emits frames until stop is closed, ends the run, and audits it. It calls settled before the audit.
func (l *Load) Play(ctx context.Context, stop <-chan struct{}, settled func()) error {
	if err := l.control(ctx, http.MethodPut, "", fmt.Sprintf(`{"period":%q}`, period)); err != nil {
		return err
	}
	if l.Tasks {
		if err := l.beginGathers(ctx); err != nil {
			return err
		}
	}
	l.recordPlan()
	ctx, cancel := context.WithCancel(ctx)
	var observers sync.WaitGroup
	defer observers.Wait()
	defer cancel()
	audited := make(chan struct{})
	l.observe(ctx, &observers, audited)

	begun := make(chan error, 1)
	go func() {
		api.Sleep(ctx, secondPassAfter)
		begun <- l.steerSecondPass(ctx, stop)
	}()
	frames := l.detect(ctx, stop)
	if err := <-begun; err != nil {
		return err
	}
	from := time.Now()
	if err := l.control(ctx, http.MethodPost, "/end", fmt.Sprintf(`{"frames":%d}`, frames)); err != nil {
		return err
	}
	l.Record.Add(record.Event{Span: record.Since(from), End: &record.End{Frames: frames}})

	l.awaitSettled(ctx, frames)
	slog.Info("auditing", "frames", frames*len(l.Client.Streams), "settling_took", time.Since(from).Round(time.Second))
	settled()
	l.audit(ctx, frames)
	if l.Tasks {
		l.fetchBundles(ctx)
	}
	close(audited)
	observers.Wait()
	return ctx.Err()
}

// steerSecondPass begins the pass, and then pauses it now and then, whatever faults are in force.
func (l *Load) steerSecondPass(ctx context.Context, stop <-chan struct{}) error {
	if err := l.control(ctx, http.MethodPut, "/passes/"+secondPass, `{"program":"prompt"}`); err != nil {
		return err
	}
	keepers, turn := l.Client.Keepers(), 0
	ask := func(verb string) bool {
		turn++
		from := time.Now()
		keeper := keepers[turn/3%len(keepers)]
		a := l.Client.Command(ctx, http.MethodPost, l.url(keeper, "/passes/"+secondPass+"/"+verb), nil)
		l.Record.Add(record.Event{Span: record.Since(from), Control: &record.Control{Pass: secondPass, Verb: verb, Status: a.Status}})
		return a.OK()
	}
	for last, paused := false, false; !last; {
		var pauseDue <-chan time.Time
		if !l.Tasks || !paused { // CI plays that load, which has just one pause
			pauseDue = time.After(9 * time.Second)
		}
		select {
		case <-stop:
			last = true
		case <-pauseDue:
			paused = ask("pause")
			api.Sleep(ctx, 3*time.Second)
		}
		for from := time.Now(); !ask("resume"); {
			if !api.Sleep(ctx, 500*time.Millisecond) || time.Since(from) > l.Settle {
				return errors.New("the second pass could not be resumed")
			}
		}
	}
	return nil
}

func (l *Load) recordPlan() {
	plan := record.Plan{Run: l.Run, Seed: l.Seed, Streams: l.Client.Streams, Keepers: map[string]string{}, Passes: passes, Gathers: l.gathers, Capacity: l.Capacity, Cores: runtime.NumCPU()}
	for site, keepers := range l.Client.Sites {
		for _, keeper := range keepers {
			plan.Keepers[keeper] = site
		}
	}
	l.Record.Add(record.Event{Span: record.Since(time.Now()), Plan: &plan})
}

func (l *Load) url(node, path string) string {
	return fmt.Sprintf("%s/v1/runs/%d%s", node, l.Run, path)
}

func framePath(k record.Key) string { return fmt.Sprintf("/streams/%s/frames/%d", k.Stream, k.Frame) }

// control asks the keepers in turn until one agrees.
func (l *Load) control(ctx context.Context, method, path, body string) error {
	keepers := l.Client.Keepers()
	var a api.Answer
	for i, start := 0, time.Now(); time.Since(start) < l.Settle && ctx.Err() == nil; i++ {
		if a = l.Client.Do(ctx, method, l.url(keepers[i%len(keepers)], path), []byte(body)); a.OK() {
			return nil
		}
		api.Sleep(ctx, 500*time.Millisecond)
	}
	return fmt.Errorf("%s run %d%s: %v", method, l.Run, path, a)
}

func (l *Load) recordLoadAverage() {
	data, _ := os.ReadFile("/proc/loadavg") // where there is none, the report does without
	var average float64
	if _, err := fmt.Sscan(string(data), &average); err == nil && average > 0 {
		l.Record.Add(record.Event{Span: record.Since(time.Now()), Load: average})
	}
}
