package dispatch

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/internal/model/timing"
)

// A pass's build is the one that was named, or else the one that most workers offer. Each name in the
// cluster file counts once, however many processes and slots it has and whichever keepers they talk to.

// A Census is what workers offer. Each is given by its place among the cluster file's workers.
type Census struct {
	Present frame.Set
	Builds  map[string]map[string]frame.Set // by program and build
	// Slots breaks ties, which one stale job in each batch pool is enough to make. Its keys are "program build".
	Slots map[string]int
	// Map is the serial of the oldest map by which a keeper has counted offers.
	Map int64
}

// Add counts workers that have a build of a program, and their slots.
func (c *Census) Add(program, build string, workers frame.Set, slots int) {
	if c.Builds == nil {
		c.Builds, c.Slots = map[string]map[string]frame.Set{}, map[string]int{}
	}
	if c.Builds[program] == nil {
		c.Builds[program] = map[string]frame.Set{}
	}
	c.Builds[program][build] = c.Builds[program][build].Union(workers)
	c.Slots[program+" "+build] += slots
}

// Merge counts another keeper's workers too.
func (c *Census) Merge(other Census) {
	c.Present = c.Present.Union(other.Present)
	if len(other.Builds) > 0 && (len(c.Builds) == 0 || other.Map < c.Map) {
		c.Map = other.Map
	}
	for program, builds := range other.Builds {
		for build, workers := range builds {
			c.Add(program, build, workers, other.Slots[program+" "+build])
		}
	}
}

// Ranked lists a program's builds, the commonest first.
func (c Census) Ranked(program string) []string {
	builds := c.Builds[program]
	return slices.SortedFunc(maps.Keys(builds), func(a, b string) int {
		return cmp.Or(builds[b].Len()-builds[a].Len(), c.Slots[program+" "+b]-c.Slots[program+" "+a], cmp.Compare(a, b))
	})
}

// A Vote is the commonest build of a program.
type Vote struct {
	Build string
	// Firm says that it did not merely come first, and so a pass may take it at once.
	Firm bool
	// Replaced says that most workers have once moved on from it and it has not been rolled back to, and so
	// no pass takes it unless it is named.
	Replaced bool
	since    time.Time
	asOf     int64 // see Census.Map
	History  BuildHistory
}

// A BuildHistory is the builds of a program that could not be outvoted. It tells a stale build from a new one, when
// most workers are down. Keepers keep it in the ledger and on their disks, and learn it from each other.
type BuildHistory struct {
	// Wins counts the times that the winner has changed.
	Wins    uint64
	Winners []string // the last few, the latest last
	Backers []string // the workers that have had the latest, in order
}

const winnersKept = 16

// Merge returns the later of two histories, or else what both know.
func (h BuildHistory) Merge(other BuildHistory) BuildHistory {
	switch order := cmp.Or(cmp.Compare(h.Wins, other.Wins), slices.Compare(h.Winners, other.Winners)); {
	case order < 0:
		return other
	case order == 0:
		h.Backers = sortedOnce(slices.Concat(h.Backers, other.Backers))
	}
	return h
}

// with adds a win.
func (h BuildHistory) with(build string, backers []string) BuildHistory {
	if len(h.Winners) == 0 || h.Winners[len(h.Winners)-1] != build {
		winners := append(without(slices.Clone(h.Winners), build), build)
		h = BuildHistory{Wins: h.Wins + 1, Winners: winners[max(0, len(winners)-winnersKept):]}
	}
	h.Backers = sortedOnce(slices.Concat(h.Backers, backers))
	return h
}

// unrivalled reports whether the last winner is the only build on offer.
func (h BuildHistory) unrivalled(offered []string) bool {
	return slices.Equal(offered, h.Winners[max(len(h.Winners)-1, 0):])
}

func (h BuildHistory) backedBy(worker string) bool {
	_, found := slices.BinarySearch(h.Backers, worker)
	return found
}

// namesAt names the workers at some places of a list.
func namesAt(places frame.Set, workers []string) (names []string) {
	for place := range places.Intersect(frame.Span(0, uint32(len(workers)))).All() {
		names = append(names, workers[place])
	}
	return names
}

// Vote counts the offers of a program, given the last count and the workers that the cluster file lists.
func (c Census) Vote(now time.Time, program string, last Vote, workers []string) Vote {
	ranked, listed := c.Ranked(program), len(workers)
	if len(ranked) == 0 {
		return Vote{History: last.History}
	}
	v := Vote{Build: ranked[0], since: last.since, asOf: c.Map, History: last.History}
	if v.Build != last.Build {
		v.since = now
	}
	var voters frame.Set
	for _, places := range c.Builds[program] {
		voters = voters.Union(places)
	}
	backers := namesAt(c.Builds[program][v.Build], workers)
	votes, rival := len(backers), 0
	if len(ranked) > 1 {
		rival = c.Builds[program][ranked[1]].Len()
	}
	// A worker that was up to date at the last win is not stale, whatever it has been given since.
	current := slices.ContainsFunc(backers, v.History.backedBy)
	if v.Replaced = v.History.keepsOut(v.Build, current, ranked); v.Replaced {
		return v
	}
	// A worker that lacks the program may be installing it, and so may yet vote, like one that is absent.
	if unbeatable := votes > rival+listed-voters.Len(); unbeatable {
		v.Firm, v.History = true, v.History.with(v.Build, backers)
		return v
	}
	enough := current || 2*voters.Len() >= listed
	// A site may stay dark for days, and a cluster file may have just one name for each.
	// But those that are there without the program must be too few to turn the vote.
	// The last winner needs no second voice while it has no rival.
	reigns := current && v.History.unrivalled(ranked)
	seconded := votes > rival && (votes >= min(2, (listed+1)/2) || reigns) &&
		votes >= rival+c.Present.Minus(voters).Len()
	v.Firm = enough && seconded && now.Sub(v.since) >= timing.BuildLead
	return v
}

// keepsOut reports whether a build is an earlier winner, which never comes back by its numbers. It takes a rollback:
// a worker that was current at the last win has it, and none of the offered builds is the last winner.
func (h BuildHistory) keepsOut(build string, current bool, offered []string) bool {
	i, last := slices.Index(h.Winners, build), len(h.Winners)-1
	return i >= 0 && i < last && (!current || slices.Contains(offered, h.Winners[last]))
}

// dropOldOffers forgets those of programs that have been redefined since the worker read them.
func (t *Table) dropOldOffers(w *worker) {
	for program, serial := range t.config.Redefined {
		if w.offersAsOf < serial {
			w.programs = maps.Clone(w.programs) // they are its heartbeat's
			delete(w.programs, program)
		}
	}
}

// voteOn is empty while the last count is of a program's earlier definition.
func (t *Table) voteOn(program string) Vote {
	if v := t.self.Votes[program]; v.asOf >= t.config.Redefined[program] {
		return v
	}
	return Vote{}
}

// Census counts this keeper's workers.
func (t *Table) Census() (c Census) {
	c.Map = t.config.Map
	for _, w := range t.roster {
		if w.slots == 0 {
			continue
		}
		place := t.places[w.id.Node]
		c.Present = c.Present.With(place)
		for _, program := range t.config.Programs {
			if build, installed := w.programs[program]; installed {
				c.Add(program, build, frame.SetOf(place), w.slots)
			}
		}
	}
	return c
}

// whyUndecided says why a pass has yet to take the commonest build.
func (t *Table) whyUndecided(p *pass, v Vote) string {
	if v.Replaced {
		return fmt.Sprintf("most workers that are up have build %s of program %q, which has been replaced before; "+
			"give all of them one build, name one in programs.%[2]s.id, or run `butterfly pass switch-build`",
			v.Build, p.program)
	}
	return fmt.Sprintf("too few workers agree on a build of program %q, so it will wait up to %s for more, "+
		"or for `butterfly pass switch-build`; the commonest is %s",
		p.program, timing.OpenWait(t.config.Deadline), v.Build)
}

// chooseBuild decides which build a pass takes, and forgets all that was done with another. A vote that is
// not firm counts in the end, because results are due even if only one worker is left. That wait is for
// the other workers, so it runs only while the build leads: a pass may be older than all of them.
func (t *Table) chooseBuild(p *pass) {
	build, v := cmp.Or(p.fixedBuild, t.config.Builds[p.program]), t.voteOn(p.program)
	waited := min(t.since(p.began), t.since(v.since)) >= timing.OpenWait(t.config.Deadline)
	if build == "" && (v.Firm || waited && !v.Replaced) {
		build = v.Build
	}
	if build == "" || build == p.build || p.held { // to declare its files may give a held program another build
		return
	}
	if p.build != "" {
		t.startAfresh(p)
		for _, stream := range p.streams {
			if s := t.series[p.series(stream)]; s != nil {
				for n := range s.taken.All() {
					t.giveBack(s.items[n])
					t.abandon(s.items[n])
				}
			}
		}
	}
	p.build = build
}
