package monitor

import (
	"context"
	"log/slog"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/halcyon-daq/butterfly/client"
	"github.com/halcyon-daq/butterfly/internal/base/clock"
	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/flow/queueing"
	"github.com/halcyon-daq/butterfly/internal/keeper/catalog"
	"github.com/halcyon-daq/butterfly/internal/keeper/credit"
	"github.com/halcyon-daq/butterfly/internal/keeper/health"
	"github.com/halcyon-daq/butterfly/internal/keeper/watch"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
)

const (
	// latestResults is how many results the waits are taken from: a second's worth at full scale.
	latestResults = 256
)

// A healthState is the keeper's latest judgement of the cluster.
type healthState struct {
	mu        sync.Mutex
	monitor   *health.Monitor
	at        time.Time
	status    client.Status // with its Health
	upheavals uint64        // the view's, when it was judged
	lossLog   rate.Sometimes
	backlogs  []*backlog
	changed   *watch.Queue // the runs since the last sample
}

// checkHealth keeps the history going while nobody asks.
func (mo *Monitor) checkHealth(ctx context.Context) {
	for clock.Tick(ctx, watch.Tick) {
		if mo.watch.UpToDate(ctx, watch.Heard(watch.OnFrames)) == nil {
			mo.steerDrain(mo.judged())
			mo.dateBacklogs(ctx)
		}
	}
}

// judged is the status as it was last judged, at most a second ago, and since a machine last came or went. The view
// must be current.
func (mo *Monitor) judged() client.Status {
	c := &mo.healthState
	c.mu.Lock()
	defer c.mu.Unlock()
	upheavals := watch.Read(mo.watch, (*catalog.View).Upheavals)
	if time.Since(c.at) >= health.Every || upheavals != c.upheavals {
		sample := mo.sample()
		if c.at.IsZero() {
			sample.LossAges, c.backlogs = mo.lossAges(sample.Runs), backlogsOf(sample.Streams)
		}
		c.applyBacklogs(sample.Streams)
		c.at, c.upheavals = time.Now(), upheavals
		c.monitor.SetMap(mo.Config.Now())
		sample.Status.Health = c.monitor.Observe(c.at, sample)
		mo.logNews(c.status, sample.Status)
		c.status = sample.Status
	}
	return c.status
}

// Verdicts is the keeper's judgement. The view must be current.
func (mo *Monitor) Verdicts() []client.Verdict { return mo.judged().Health.Verdicts }

func (mo *Monitor) sample() health.Sample {
	found, changed := mo.survey(), mo.progress.SummariesOf(mo.healthState.changed.Take())
	s := health.Sample{Status: mo.statusOf(found), Debt: found.debt, Runs: changed}
	s.Revoked, s.Strains = mo.Gossip.ShutOut(), map[string]queueing.Figures{}
	mo.watch.Inspect(func(view *catalog.View) { s.OnStandby, s.NoBuffer = view.OnStandby(), view.NoBuffer() })
	sources := mo.watch.Sources()
	s.Pressed = slices.ContainsFunc(sources, credit.Presses)
	for _, source := range sources {
		if source.Up {
			s.Strains[source.Name] = source.Gauges.Strain
			s.RoomWait = max(s.RoomWait, source.Gauges.RoomWait)
		}
		if source.Up && source.Gauges.DiskFull {
			s.FullDisks = append(s.FullDisks, source.Name)
		}
	}
	for i, run := range s.Status.Runs {
		// With a store away, every run that it has a part of is in the status, for its debt alone.
		if i < recentRuns || !run.Settled ||
			slices.ContainsFunc(run.Passes, func(p client.Pass) bool { return p.Name == frame.Prompt && !p.Over() }) {
			s.Streams = append(s.Streams, mo.sampleRun(run.Run, s.OnStandby)...)
		}
		if len(s.Waits) == 0 {
			for _, r := range mo.db.Latest(run.Run, frame.Prompt, latestResults) {
				if r.Closed != 0 {
					s.Waits = append(s.Waits, time.Duration(max(r.Committed-r.Closed, 0))*time.Millisecond)
				}
			}
		}
	}
	return s
}

func (mo *Monitor) sampleRun(run uint64, onStandby map[string]string) (streams []health.Stream) {
	view := mo.watch.Snapshot(run)
	opening, _ := view.Run(run)
	awaited := mo.db.Loaded() && mo.tasks.ExpectsResults(run, opening)
	silentBuffers := slices.DeleteFunc(mo.watch.Sources(), func(s *catalog.Source) bool {
		return s.Up || s.Role != cluster.Buffer
	})
	for _, name := range view.Series(run, "") {
		summary, record := view.Summary(name), view.Record(name)
		s := health.Stream{
			Series: name, Known: summary.Known, Period: opening.Period,
			Unsaved:   summary.Expected().Minus(summary.Saved).Minus(summary.Lost),
			Throttled: record.Refused().Len(),
		}
		s.Ahead = summary.Known - view.InStep(name)
		s.Finished = view.Owed(run)(name.Stream).End() <= summary.Known
		s.Unheard = onStandby[name.Stream] == "" && slices.ContainsFunc(silentBuffers, func(b *catalog.Source) bool {
			return slices.Contains(b.Now().Streams, name.Stream)
		})
		s.Exposed = s.Unsaved.Minus(summary.Held).Minus(summary.KeptHere().Intersect(summary.KeptThere()))
		s.Unknown, s.Held = s.Exposed.Minus(summary.Buffered), summary.Held
		s.Skipped = summary.Lost.Minus(record.Offered())
		if opening.Opened != 0 {
			s.Age = clock.Now().Sub(time.UnixMilli(opening.Opened))
		}
		if awaited {
			s.Unprocessed = mo.tasks.Unprocessed(name, record.Seen.Minus(summary.Lost).Minus(summary.BeyondEnd))
		}
		streams = append(streams, s)
	}
	return streams
}

// logNews logs what an operator would want to have seen change. Going by
// samples, it says little of a node or a verdict that flaps.
func (mo *Monitor) logNews(before, now client.Status) {
	was := map[string]client.NodeStatus{}
	for _, n := range before.Nodes {
		was[n.Name] = n
	}
	for _, n := range now.Nodes {
		last, known := was[n.Name]
		switch wasUp := !known || last.Up; {
		case wasUp && !n.Up:
			mo.Log.Warn("a node went silent", "peer", n.Name)
		case !wasUp && n.Up:
			mo.Log.Info("a node came back", "peer", n.Name, "silent_s", int(last.SilentSeconds))
		}
	}
	levels := map[string]slog.Level{
		client.Fine: slog.LevelInfo, client.Warning: slog.LevelWarn, client.Alarm: slog.LevelError,
	}
	for i, v := range now.Health.Verdicts {
		if before.Nodes == nil && v.Level != client.Fine ||
			before.Nodes != nil && before.Health.Verdicts[i].Headline != v.Headline {
			mo.Log.Log(mo.watch.Life, levels[v.Level], "a verdict changed", "topic", v.Topic, "verdict", v.Headline,
				"details", strings.Join(v.Details, " "))
		}
	}
	if runs := mo.healthState.monitor.NewLosses(); len(runs) > 0 {
		mo.healthState.lossLog.Do(func() {
			mo.Log.Error("a loss was recorded", "run", runs[0].Run, "lost_frames", runs[0].Lost+runs[0].LostBeyondEnd)
		})
	}
}
