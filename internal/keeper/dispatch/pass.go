package dispatch

import (
	"cmp"
	"fmt"
	"iter"
	"slices"
	"time"

	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/internal/model/work"
)

// stallAfter is how long a pass may go without a result before a keeper says that it is stalled.
const stallAfter = 5 * time.Second

// A pass is what a keeper knows of a pass while there is work in it.
type pass struct {
	id         PassID
	program    string
	held       bool         // its program is among Config.Held
	width      int          // the slots that each attempt takes
	needs      work.Amounts // and all else that it takes
	hasLoaded  bool         // see loading.go
	build      string       // the only one that it takes, or empty until that is chosen
	fixedBuild string       // see Facts.ProgramID
	streams    []string     // today's, and any other in which it has had work
	priority   priority
	calibrates bool // see Config.Calibrates
	owner      *owner
	began      time.Time // when this keeper first had work in it
	touched    time.Time // when its facts last changed
	moved      time.Time // when it last got an output here, or a result at any keeper
	produced   time.Time // when it last got an output here, even one that is unlikely to be copied

	backlog    []*series // those with frames that nobody has taken up
	passedOver passedOver
	queue      queueTimer
	// newestOwes is how many old frames are to be claimed before the next new one, and newestTurn whose that is.
	newestOwes, newestTurn int
	items                  int
	waiting                []*item // those that need something of this keeper

	headroom int       // tasks; see reviewHeadroom
	slots    int       // those that its attempts fill
	claiming int       // the attempts that wait for its claims to come back, in this Step
	queued   int       // and the frames that wait for a slot
	promised int       // the slots that those need now
	claimed  time.Time // when it last had its share
	granted  time.Time // and when its last attempt began
	saving   *worker   // see saveUp
	relieved bool      // it may have the slots of more urgent passes too; see relief.go

	running     []*attempt // in order of start; some have ended
	overdue     []*attempt
	adopted     []*attempt // see adopted.go
	took        workTimes
	usual       pace // of the attempts that have been timed; see pace.go
	timed       int
	turnover    turnover
	longestOf   map[shape]time.Duration
	returned    returns
	uncommitted int // its outputs that wait for their commit
	// flukeAt is when a frame last succeeded in spite of a strike.
	flukeAt time.Time
	// hung says that attempts are overdue, and that no keeper has had a result since long before.
	hung bool
	// yields says that it is hung, and that another pass could use the slots.
	yields bool
	// cutShort counts the times that its attempts were stopped before any had ever finished.
	cutShort int

	probations []*probation
	onTrust    bool      // its failures need no proof; see accept.go
	trusted    []failure // those of them that may yet turn out to be preemption
	// proven and unprovable are kept up to date only while workers die in it; see outbreak.go.
	proven      bool // it has a good frame to try workers on
	unprovable  bool // it has none, and deaths count all the same
	canaries    uint64
	soundStream string    // that of its last success here, unless a canary has since failed on it
	starved     time.Time // since when frames have wanted a slot, if they do
	// canaryWanted is since when no worker has suited it, and it has had no canary; see evictForCanary.
	canaryWanted time.Time
	stalled      string
	// retries is Facts.Retries.
	retries string
	// staffedThere says that the other site has workers for it.
	staffedThere bool
	suspicion
	breakdown
	outbreak
}

func (p *pass) prompt() bool { return p.id.Name == frame.Prompt }

func (p *pass) series(stream string) frame.Series {
	return frame.Series{Run: p.id.Run, Pass: p.id.Name, Stream: stream}
}

// busy reports whether the pass has frames without a result that this keeper might process.
func (p *pass) busy() bool { return p.items > 0 || len(p.backlog) > 0 || len(p.deferred) > 0 }

// takes reports whether the pass would take a result from a build of its program.
func (p *pass) takes(build string) bool { return !p.held && p.build != "" && p.build == build }

// restrained reports whether a hung pass must start no more attempts. It may have just one that
// is not overdue, which is enough to show when the program works again.
func (p *pass) restrained() bool { return p.yields && p.slots > p.width*len(p.overdue) }

func comparePass(p *pass, id PassID) int {
	return cmp.Or(cmp.Compare(p.id.Run, id.Run), cmp.Compare(p.id.Name, id.Name))
}

// pass finds a series' pass, or starts keeping track of it.
func (t *Table) pass(s *series) *pass {
	id := PassID{s.id.Run, s.id.Pass}
	i, found := slices.BinarySearchFunc(t.passes, id, comparePass)
	if !found {
		p := &pass{id: id, program: s.facts.Program, streams: slices.Clip(t.config.Streams), began: t.now, touched: t.now, moved: t.now, canaryWanted: t.now}
		p.build, p.fixedBuild = s.facts.ProgramID, s.facts.ProgramID
		p.retries, p.owner = s.facts.Retries, t.ownerNamed(s.facts.Owner)
		p.calibrates = t.config.Calibrates != nil && t.config.Calibrates(id)
		p.held, p.needs = slices.Contains(t.config.Held, p.program), t.config.Needs[p.program]
		p.width, p.longestOf = max(t.config.Widths[p.program], 1), map[shape]time.Duration{}
		t.passes = slices.Insert(t.passes, i, p)
	}
	p := t.passes[i]
	inPlace := s.stream < len(p.streams) && p.streams[s.stream] == s.id.Stream
	if !inPlace && !slices.Contains(p.streams, s.id.Stream) {
		p.streams = append(p.streams, s.id.Stream)
	}
	return p
}

func (t *Table) findPass(id PassID) *pass {
	if i, found := slices.BinarySearchFunc(t.passes, id, comparePass); found {
		return t.passes[i]
	}
	return nil
}

// updatePass applies to a pass what the new facts of one of its series say of all of it.
func (t *Table) updatePass(p *pass, s *series, before Facts) {
	p.touched = t.now
	if before.Program != "" && s.facts.Done.Len() > before.Done.Len() {
		p.moved, p.hung, p.returned = t.now, false, returns{}
		if p.priority == background {
			p.owner.returned = returns{}
		}
	}
	if before.Program != "" && s.facts.Done.Len()-s.facts.Failed.Len() > before.Done.Len()-before.Failed.Len() {
		p.outbreak = outbreak{clearedAt: t.now}
	}
	if !s.facts.active() {
		t.startAfresh(p)
	}
	p.fixedBuild = s.facts.ProgramID
	t.updateDeferred(p, s)
}

// startAfresh forgets what is known against a pass's program, which has been stopped or replaced.
func (t *Table) startAfresh(p *pass) {
	t.endProbations(p)
	if p.check != nil && p.check.running() {
		t.revoke(p.check)
	}
	p.onTrust, p.hung, p.moved = false, false, t.now
	p.outwaitedTo, p.suspectFrom, p.outbreak = 0, t.now, outbreak{clearedAt: t.now}
	t.endBreakdown(p)
}

// A priority says which passes get a free slot first, and whose attempts they may stop to get one.
type priority uint8

const (
	// urgent is the prompt passes of the runs that Urgent picks. The older goes first, because its frames are due first.
	urgent priority = iota
	// calibrating is the passes that make those runs' calibrations, for which the next frames wait.
	calibrating
	// older is the prompt passes of older runs, the oldest first.
	older
	// background is later passes, and prompt passes that hang. They share what is left; see shares.go.
	background
)

// A Progress is how far a run's prompt pass has got, in the time that the detector took to make the frames.
type Progress struct {
	Run           uint64
	Ended         bool
	Done, Backlog time.Duration
}

// Urgent picks the runs whose prompt passes go before all else: the live one, and those that have only
// just ended and can still be on time. They hold the live run up by no more than a deadline's worth of frames.
// It needs no clock and no memory, so a keeper that has just started picks the same as the others.
func Urgent(newestFirst iter.Seq[Progress], deadline time.Duration) (runs []uint64) {
	var doneSince, ahead time.Duration
	newest := true
	for p := range newestFirst {
		if live := newest && !p.Ended; !live {
			ahead += p.Backlog
		}
		if doneSince >= deadline || ahead > deadline {
			break
		}
		runs = append(runs, p.Run)
		doneSince, newest = doneSince+p.Done, false
	}
	return runs
}

// prioritize puts the passes in the order in which they get slots.
func (t *Table) prioritize() {
	working := slices.ContainsFunc(t.passes, func(p *pass) bool { return !p.hung })
	for _, p := range t.passes {
		p.yields = p.hung && working
		switch {
		case p.calibrates && !p.hung && slices.Contains(t.self.Urgent, p.id.Run):
			p.priority = calibrating
		case !p.prompt() || p.hung:
			p.priority = background
		case slices.Contains(t.self.Urgent, p.id.Run):
			p.priority = urgent
		default:
			p.priority = older
		}
	}
	t.weighOwners()
	t.order = append(t.order[:0], t.passes...)
	slices.SortStableFunc(t.order, func(a, b *pass) int {
		if a.priority == background && b.priority == background {
			return compareGrants(a, b)
		}
		return cmp.Compare(a.priority, b.priority)
	})
}

func (p *pass) noteOutput(now time.Time, by *worker) {
	p.produced, p.hung = now, false
	if !by.uncopied {
		p.moved = now
	}
}

// whyStalled says why a pass that has frames to process cannot go on, or is empty.
func (t *Table) whyStalled(p *pass) string {
	if !p.busy() {
		p.moved, p.hung = t.now, false
	}
	switch quiet, handedBack := t.since(p.moved), t.whyHandedBack(p); {
	case t.counts.Workers == 0:
		return "" // this keeper cannot tell
	case p.contained:
		return fmt.Sprintf("workers keep dying on program %q, and none succeeds, so it is tried only now and then%s", p.program, t.cureWithoutProof(p))
	case len(p.deferred) > 0 || p.foreseen:
		return fmt.Sprintf("program %q fails on most frames; mend it, pause the pass, or run `butterfly pass accept-failures`; "+
			"for at most %s, its failures are deferred; the last was: %s", p.program, t.longestDeferral(), p.lastFailure)
	case p.hung:
		return fmt.Sprintf("program %q hangs, or is very slow: it has finished no frame in over %s", p.program, t.hungAfter(p).Round(time.Second))
	case handedBack != "":
		return handedBack
	case quiet < stallAfter || slices.ContainsFunc(t.roster, func(w *worker) bool { return w.suits(p) && !w.uncopied }):
		return ""
	}
	if i := slices.IndexFunc(p.probations, func(d *probation) bool { return d.quarantined() && d.worker.runs(p) }); i >= 0 {
		d := p.probations[i]
		return fmt.Sprintf("program %q fails on every worker%s; on %s: %s", p.program, t.cureWithoutProof(p), d.worker.id.Name(), d.lastErr)
	}
	if t.claimedElsewhere(p) || slices.ContainsFunc(t.roster, func(w *worker) bool { return w.suits(p) }) {
		return "" // some keeper has a worker for it
	}
	if p.held {
		return fmt.Sprintf("program %q is held after the upgrade: declare its files, and run `butterfly cluster apply`",
			p.program)
	}
	if v := t.self.Votes[p.program]; p.build == "" && v.Build != "" {
		return t.whyUndecided(p, v)
	}
	if i := slices.IndexFunc(t.roster, func(w *worker) bool { return w.runs(p) && !p.fitsAnySlot() }); i >= 0 {
		return t.whyTooLarge(p, t.roster[i])
	}
	for _, w := range t.roster {
		if build, installed := w.programs[p.program]; installed && w.slots > 0 {
			return fmt.Sprintf("the pass keeps to build %s of program %q, which no worker has; %s has build %s", p.build, p.program, w.id.Name(), build)
		}
	}
	return fmt.Sprintf("no worker has program %q", p.program)
}

func (t *Table) cureWithoutProof(p *pass) string {
	if t.hasGoodFrame(p) {
		return ""
	}
	return ", and has succeeded on no frame that is here, so mend it or, if the frames are bad, run `butterfly pass accept-failures`"
}

func (t *Table) claimedElsewhere(p *pass) bool {
	for id, s := range t.series {
		if (PassID{id.Run, id.Pass}) == p.id && !s.facts.Others.Minus(s.facts.Done).Empty() {
			return true
		}
	}
	return false
}
