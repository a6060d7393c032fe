package farm

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/halcyon-daq/butterfly/client"
	"github.com/halcyon-daq/butterfly/internal/base/clock"
	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/keeper/dispatch"
	"github.com/halcyon-daq/butterfly/internal/keeper/watch"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/internal/transport/wire"
)

const (
	// censusWait is how long a keeper has to answer for its workers to be counted.
	censusWait = 2 * time.Second
	// maxStalled bounds the reasons in one answer, apart from those of prompt passes, which page someone.
	maxStalled = 32
)

// census asks a keeper about its workers.
var census = wire.Method[struct{}, Farm]{Name: "census", Callers: []cluster.Role{cluster.Keeper}}

// A Farm is the workers of one keeper, or of all that have answered.
type Farm struct {
	Workers map[string]client.Workers // by site
	Stalled map[string]string         // why a pass cannot go on, by stallKey
	Census  dispatch.Census
	Builds  map[string]dispatch.BuildHistory // by program
	Conduct dispatch.Conduct
	Report  dispatch.Report // of one keeper only
	watch.Reach
	Silences map[string]time.Duration // of one keeper only: see SilentFor

	votes          map[string]dispatch.Vote // by program
	quick, sitting []string                 // see Conduct.Named
	silentSince    map[string]time.Time     // of the keepers that did not answer

	sourcesSilentSince map[string]time.Time // of buffers and stores, as this site's keepers tell it
}

// Suspects names the workers whose conduct stands out: see dispatch.Conduct.Named.
func (f *Farm) Suspects() (quick, sitting []string) { return f.quick, f.sitting }

func stallKey(run uint64, pass string) string { return fmt.Sprint(run, "/", pass) }

func (c *Counter) ownFarm() Farm {
	own := Farm{
		Workers: map[string]client.Workers{c.Self.Location: c.tasks.Dispatcher.Workers()}, Stalled: map[string]string{},
		Census: c.tasks.Dispatcher.Census(),
	}
	own.Conduct, own.Report, own.Builds = c.tasks.Dispatcher.Conduct(), c.ownReport(), c.latest.Load().Builds
	own.Reach, own.Silences = c.watch.OwnReach(), c.silences()
	stalled := c.tasks.Dispatcher.AllStalled()
	for _, pass := range slices.SortedFunc(maps.Keys(stalled), newestFirst) {
		if len(own.Stalled) < maxStalled || pass.Name == frame.Prompt {
			own.Stalled[stallKey(pass.Run, pass.Name)] = stalled[pass]
		}
	}
	return own
}

func newestFirst(a, b dispatch.PassID) int {
	return cmp.Or(cmp.Compare(b.Run, a.Run), cmp.Compare(a.Name, b.Name))
}

// noFarm is a farm without workers.
func (c *Counter) noFarm() *Farm {
	sites := map[string]client.Workers{c.Config.Sites[0]: {}, c.Config.Sites[1]: {}}
	return &Farm{
		Workers: sites, Stalled: map[string]string{},
		Builds: map[string]dispatch.BuildHistory{}, votes: map[string]dispatch.Vote{},
	}
}

func (f *Farm) add(other Farm) {
	for site, w := range other.Workers {
		sum := f.Workers[site]
		sum.Workers += w.Workers
		sum.Quarantined += w.Quarantined
		sum.Slots += w.Slots
		sum.Busy += w.Busy
		f.Workers[site] = sum
	}
	for pass, why := range other.Stalled {
		f.Stalled[pass] = max(f.Stalled[pass], why)
	}
	for program, history := range other.Builds {
		f.Builds[program] = f.Builds[program].Merge(history)
	}
	f.Census.Merge(other.Census)
	f.Conduct.Merge(other.Conduct)
}

// Run keeps the sum of all keepers' farms up to date.
func (c *Counter) Run(ctx context.Context) {
	isSelf := func(n *cluster.Node) bool { return n == c.Self }
	for clock.Tick(ctx, watch.ChoreEvery) {
		others := slices.DeleteFunc(c.Config.Select("", cluster.Keeper), isSelf) // a new map may have other keepers
		last, all := c.latest.Load(), c.noFarm()
		asking, cancel := context.WithTimeout(ctx, censusWait)
		answers, silent := watch.AskAll(asking, c.Client, census, others, struct{}{})
		all.noteSilent(silent, last)
		var reaches []watch.Reach
		withOwn := append(slices.Clip(answers), watch.Answer[Farm]{Node: c.Self, Value: c.ownFarm()})
		all.noteSilences(c.Self.Location, withOwn)
		for _, answer := range withOwn {
			reaches = append(reaches, answer.Value.Reach)
			all.add(answer.Value)
		}
		cancel()
		c.tasks.SetReports(append(c.reportsOf(answers), unheard(c.Config.Now(), silent, c.db.Live)...))
		if c.db.Loaded() { // the ledger knows which builds have been replaced
			all.add(Farm{Builds: c.recordedBuilds()})
			c.vote(all, last)
		}
		all.quick, all.sitting = all.Conduct.Named()
		c.latest.Store(all)
		c.tasks.SetVotes(all.votes)
		c.watch.CompareReaches(reaches)
	}
}

// vote finds the commonest build of each program.
func (c *Counter) vote(all, last *Farm) {
	workers := cluster.Names(c.Config.Select("", cluster.Worker))
	for program := range c.Config.Now().Programs {
		v := last.votes[program]
		v.History = all.Builds[program]
		v = all.Census.Vote(time.Now(), program, v, workers)
		all.votes[program], all.Builds[program] = v, v.History
	}
}

// recalledReport has the strikes from before this keeper's start, until their frames have had time for a result.
func (c *Counter) recalledReport() dispatch.Report {
	r := dispatch.Report{Site: c.Config.Now().SiteNumber(c.Self.Location)}
	if time.Since(c.started) < c.Config.Now().Deadline {
		r.Referrals = c.recalled.Referrals
	}
	return r
}

func (c *Counter) ownReport() dispatch.Report {
	r := c.tasks.Dispatcher.Report()
	recalled := c.recalledReport()
	r.Site, r.Referrals = recalled.Site, append(r.Referrals, recalled.Referrals...)
	return r
}

// reportsOf is all that the dispatcher does not know by itself.
func (c *Counter) reportsOf(others []watch.Answer[Farm]) []dispatch.Report {
	reports := []dispatch.Report{c.recalledReport()}
	for _, answer := range others {
		reports = append(reports, answer.Value.Report)
	}
	return reports
}

// unheard stands in for those silent keepers that still reach the ledger. They are cut off, and their workers go on.
func unheard(config *cluster.Config, silent []*cluster.Node, live func(keeper string) bool) (all []dispatch.Report) {
	for _, n := range silent {
		if live(n.Name) {
			all = append(all, dispatch.Report{Site: config.SiteNumber(n.Location), Unheard: true})
		}
	}
	return all
}

// Stalled is some keeper's reason why a pass cannot go on, or empty.
func (c *Counter) Stalled(run uint64, pass string) string {
	if !c.db.Loaded() {
		return "this keeper has not read the ledger, and so cannot count its results"
	}
	return c.latest.Load().Stalled[stallKey(run, pass)]
}

// ProgramBuilds counts all workers by their build of a program.
func (c *Counter) ProgramBuilds(program string) map[string]int {
	builds := map[string]int{}
	for build, workers := range c.latest.Load().Census.Builds[program] {
		builds[build] = workers.Len()
	}
	return builds
}

// OddWorkers lists the workers that offer another build of a program than most do.
func (c *Counter) OddWorkers() (odd []client.OddWorkers) {
	all, listed := c.latest.Load().Census, c.Config.Select("", cluster.Worker)
	for _, program := range slices.Sorted(maps.Keys(all.Builds)) {
		ranked := all.Ranked(program)
		for _, build := range ranked[1:] {
			group := client.OddWorkers{Program: program, ProgramID: build, Commonest: ranked[0]}
			for place, n := range listed {
				if all.Builds[program][build].Has(uint32(place)) {
					group.Workers = append(group.Workers, n.Name)
				}
			}
			odd = append(odd, group)
		}
	}
	return odd
}
