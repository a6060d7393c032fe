package witness

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"time"

	"github.com/halcyon-daq/butterfly/internal/base/clock"
	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/config/sizing"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/lab/drill/history"
	"github.com/halcyon-daq/butterfly/lab/drill/workload"
	"github.com/halcyon-daq/butterfly/lab/scenario"
)

const (
	askTimeout = 5 * time.Second
	// steadyFor is how long a site must look finished before it is believed: a
	// keeper takes a moment to notice that a store has come back with less.
	steadyFor = 2 * time.Second
)

// An Observer is the clients at one site. Each share of a site's observers
// runs its part of the scenario's readers and audits its part of the streams;
// the first share also watches every keeper closely, to time what happens.
type Observer struct {
	*Session
	*caller
	site    string
	keepers []string
	share   Share

	catalogs *catalogs
	results  *results
	limit    time.Duration // when the time to settle is over
}

// Observer prepares the clients at a site.
func (s *Session) Observer(site string, dial Dialer, share Share) (*Observer, error) {
	if !slices.ContainsFunc(s.Plan.Scenario.Sites[:], func(s sizing.Site) bool { return s.Name == site }) {
		return nil, fmt.Errorf("the scenario has no site %q", site)
	}
	c, err := s.caller(dial)
	if err != nil {
		return nil, err
	}
	return &Observer{
		Session: s, caller: c, site: site, keepers: s.Cluster.Sites[site], share: share,
		catalogs: newCatalogs(s), results: newResults(s),
	}, nil
}

// Observe is an observer's whole part at a deployed cluster, whose faults are taken to end on time.
func (s *Session) Observe(ctx context.Context, site string, share Share, auditOneIn int) error {
	observer, err := s.Observer(site, new(net.Dialer).DialContext, share)
	if err != nil {
		return err
	}
	calm := make(chan struct{})
	defer time.AfterFunc(s.Plan.Scenario.Calm()-s.elapsed(), func() { close(calm) }).Stop()
	observer.Watch(ctx, calm)
	observer.Audit(ctx, auditOneIn)
	return ctx.Err()
}

func (o *Observer) source(keeper int) history.Source {
	return history.Source{Site: o.site, Keeper: keeper}
}

// Watch records the site's answers until it has settled, or its time is up.
// The faults are over when calm is closed.
func (o *Observer) Watch(ctx context.Context, calm <-chan struct{}) {
	ctx, cancel := context.WithCancel(ctx)
	var clients sync.WaitGroup
	defer clients.Wait()
	defer cancel()
	if !o.SleepUntil(ctx, 0) {
		return
	}
	for keeper := range o.keepers {
		clients.Go(func() { o.pollKeeper(ctx, keeper) })
		for _, run := range o.Plan.Runs {
			for _, pass := range o.Plan.Passes(run.Number) {
				if o.share.Index == 0 || keeper == o.share.Index%len(o.keepers) {
					clients.Go(func() { o.follow(ctx, keeper, run, pass) })
				}
			}
		}
	}
	for reader := range o.readers() {
		if o.share.has(reader) {
			clients.Go(func() { o.read(ctx, reader) })
		}
	}
	if o.share.Index == 0 {
		clients.Go(func() { o.sampleGauges(ctx) })
		clients.Go(func() { o.spotCheck(ctx) })
	}
	select {
	case <-calm:
		o.awaitSettled(ctx)
	case <-ctx.Done():
	}
}

// readers is this site's half of the scenario's query clients.
func (o *Observer) readers() int {
	s := o.Plan.Scenario
	if o.site == s.Sites[0].Name {
		return (s.Load.Queries.Clients + 1) / 2
	}
	return s.Load.Queries.Clients / 2
}

// read is one of the scenario's query clients: it asks any keeper about the newest run.
func (o *Observer) read(ctx context.Context, reader int) {
	every := o.Plan.Scenario.Load.Queries.Every
	random := rand.New(rand.NewPCG(uint64(o.Plan.Scenario.Seed), uint64(reader)))
	for next := time.Duration(random.Int64N(int64(every))); o.SleepUntil(ctx, next); next = max(next+every, o.elapsed()) {
		begun := o.runsBegun()
		o.askCatalog(ctx, random.IntN(len(o.keepers)), begun[len(begun)-1].Number)
	}
}

func (o *Observer) runsBegun() []workload.Run {
	tick := min(int(o.elapsed()/o.Plan.Scenario.Load.Period), o.Plan.Ticks-1)
	return o.Plan.Runs[:o.Plan.RunAt(tick).Number-o.Plan.Runs[0].Number+1]
}

// pollKeeper asks often enough to time a frame's transit. The keepers take
// turns, and the interval does not divide a second, so that no phase of a
// frame's life is favoured. A run that is finished is asked about less.
func (o *Observer) pollKeeper(ctx context.Context, keeper int) {
	every := max(70*time.Millisecond*time.Duration(len(o.keepers)), time.Duration(len(o.Plan.Streams))*time.Millisecond)
	if o.share.Index > 0 {
		every *= 10
	}
	next := every * time.Duration(keeper) / time.Duration(len(o.keepers))
	for round := 0; o.SleepUntil(ctx, next); round++ {
		for _, run := range o.runsBegun() {
			if _, finished := o.catalogs.finished(keeper, run); !finished || round%4 == 0 {
				o.askCatalog(ctx, keeper, run.Number)
			}
		}
		next += (o.elapsed()-next)/every*every + every
	}
}

func (o *Observer) awaitSettled(ctx context.Context) {
	s := o.Plan.Scenario
	o.limit = o.elapsed() + s.Settle
	var earliest time.Duration
	for _, f := range s.Faults {
		// Until the scrubber has been round, a site with a corrupt copy looks finished.
		if f.Do == scenario.Corrupt {
			earliest = f.At + s.Settle
		}
	}
	since := o.elapsed()
	for clock.Sleep(ctx, 100*time.Millisecond) && o.elapsed() < o.limit {
		if !o.finished() {
			since = o.elapsed()
		} else if o.elapsed() >= max(since+steadyFor, earliest) {
			return
		}
	}
}

// finished reports whether the site says that nothing is left to do. Keepers
// that do not answer are waited for, unless the scenario never brings them back.
func (o *Observer) finished() bool {
	mayBeGone := slices.ContainsFunc(o.Plan.Scenario.Faults, func(f scenario.Fault) bool {
		return f.For == 0 && slices.ContainsFunc(f.Targets, func(t scenario.Target) bool { return t.Covers(o.site, cluster.Keeper) })
	})
	for _, run := range o.Plan.Runs {
		answering := 0
		for keeper := range o.keepers {
			if mayBeGone && o.catalogs.silent(keeper, run.Number) {
				continue
			}
			here, finished := o.catalogs.finished(keeper, run)
			if !finished || !o.results.cover(run.Number, here) {
				return false
			}
			answering++
		}
		if answering == 0 {
			return false
		}
	}
	return true
}

// spotInterval is shorter while a disk is failed or hung, since only a frame
// that was on that very disk can show that it is still listed.
func (o *Observer) spotInterval() time.Duration {
	now := o.elapsed()
	for _, f := range o.Plan.Scenario.Faults {
		if f.Is(scenario.FailDisk, scenario.HangDisk) && now >= f.At && (f.For == 0 || now < f.At+f.For) {
			return 100 * time.Millisecond
		}
	}
	return time.Second
}

// spotCheck keeps reading back a frame and an output, of those just listed.
func (o *Observer) spotCheck(ctx context.Context) {
	random := rand.New(rand.NewPCG(uint64(o.Plan.Scenario.Seed), workload.Sum([]byte(o.site))))
	pick := func(s frame.Set) uint32 { return s.Lowest(1+random.IntN(s.Len())).End() - 1 }
	for clock.Sleep(ctx, o.spotInterval()) {
		begun := o.runsBegun()
		keeper := random.IntN(len(o.keepers))
		series := frame.Series{Run: begun[random.IntN(len(begun))].Number, Stream: o.Plan.Streams[random.IntN(len(o.Plan.Streams))]}
		o.askCatalog(ctx, keeper, series.Run)
		here := o.catalogs.here(keeper, series)
		for _, pass := range []string{"", frame.Prompt} {
			where := local
			if pass != "" {
				here, where = here.Intersect(o.results.outputs(series.InPass(pass))), anywhere
			}
			if !here.Empty() {
				read := o.readBack(ctx, keeper, series.InPass(pass).At(pick(here)), where, askTimeout)
				if ctx.Err() != nil && read.Status == 0 {
					return // the drill itself broke the read off
				}
				read.Spot = true
				o.Record(history.Event{Read: &read})
			}
		}
	}
}
