package lab

import (
	"context"
	"log/slog"
	"regexp"
	"slices"
	"time"

	"github.com/halcyon-daq/butterfly/lab/verification/api"
	"github.com/halcyon-daq/butterfly/lab/verification/record"
)

// An act is faults that overlap. Each destroys disks in one location at most, so no saved frame may be lost.
// The seed decides the acts' order, which site is a and which b, and the nodes that are drawn.
type act struct {
	name string
	play func(s *stage, a, b string)
}

var roles = []string{"buffer", "store", "keeper", "ledger", "worker"}

var nodeActs = []act{
	{"a node of each role is killed, and then one of each is paused", func(s *stage, a, b string) {
		s.hold(3, s.kill(s.oneEach(a, roles...)))
		s.wait(2)
		s.hold(7, s.pause(s.oneEach(b, roles...)))
	}},
	{"a buffer is destroyed with frames that no site has, and their sender turns to the standby", failOver},
	{"everything loses power", func(s *stage, _, _ string) {
		s.hold(1, s.cutPower(s.nodes))
	}},
	{"a site is dark until the pins run out, and the other loses a store's disk", func(s *stage, a, b string) {
		heal := s.cut(a)
		s.wait(20)
		s.hold(2, s.wipe(s.oneEach(b, "store")))
		s.hold(3, heal)
	}},
	{"a site is dark, the readout loses power, and the other site is destroyed", func(s *stage, a, b string) {
		heal := s.cut(a)
		s.wait(11)
		s.hold(1, s.cutPower(s.all(readout)))
		s.wait(3)
		s.hold(2, s.wipe(s.all(b)), heal)
	}},
	{"a site is dark, and the readout is destroyed", func(s *stage, a, _ string) {
		heal := s.cut(a)
		s.wait(6)
		s.hold(1, s.wipe(s.all(readout)))
		s.hold(3, heal)
	}},
	{"the readout is cut off until it refuses frames, and then loses power", func(s *stage, _, _ string) {
		heal := s.cut(readout)
		s.wait(30)
		s.hold(1, s.cutPower(s.all("buffer")))
		s.hold(2, heal)
	}},
	{"every keeper and ledger member is down for longer than a buffer lasts, and the buffers lose their disks", func(s *stage, _, _ string) {
		revive := s.kill(s.all("keeper", "ledger"))
		s.hold(0, s.wipe(s.all("buffer")))
		s.hold(25, revive)
	}},
}

var linkActs = []act{
	{"the sites lose each other, and then one can send but not receive", func(s *stage, a, b string) {
		s.hold(8, s.impair("split", "iifname "+a+" oifname "+b, "iifname "+b+" oifname "+a))
		s.hold(7, s.impair("one-way", "oifname "+a))
	}},
	{"a site returns with old disks, while the other is paused", func(s *stage, a, b string) {
		s.snapshot(s.all(a))
		s.wait(6)
		resume := s.pause(s.all(b))
		s.wait(6)
		s.hold(1, s.rollBack(s.all(a)))
		s.hold(2, resume)
	}},
	{"the readout returns with old disks", func(s *stage, _, _ string) {
		s.snapshot(s.all(readout))
		s.wait(6)
		s.hold(1, s.rollBack(s.all(readout)))
	}},
	{"a link sags, a store and a ledger member have full disks, and every worker is killed", func(s *stage, a, b string) {
		mend := s.impair("sag", "oifname "+a+" limit rate over 700 kbytes/second")
		free := s.fill(s.oneEach(b, "store", "ledger"))
		s.hold(4, s.kill(s.all("worker")))
		s.hold(6, free, mend)
	}},
	{"a buffer has a full disk, and is killed", func(s *stage, a, _ string) {
		buffer := s.oneEach(a, "buffer")
		free := s.fill(buffer)
		s.wait(6)
		s.hold(0, s.kill(buffer))
		s.hold(4, free)
	}},
	{"a site's ledger members return with damaged files", func(s *stage, a, _ string) {
		members := s.at(a, "ledger")
		revive := s.kill(members)
		for _, n := range members {
			s.try(n.volume.damage(s.rng))
		}
		revive()
	}},
	{"keepers start with all but one of their stores silent, and nobody else who remembers", newKeepers},
}

var workerActs = []act{
	{"a store stays away beyond its grace, and a program fails on every worker and then on all but one", func(s *stage, a, _ string) {
		s.outlastGrace(a, s.breakProgram)
	}},
	{"workers are preempted again and again, with notice and without", func(s *stage, _, _ string) { s.preemptAgainAndAgain() }},
	{"a sound frame's worker is killed, six times running", func(s *stage, _, _ string) { s.hound() }},
	{"a site's keepers restart under running attempts", func(s *stage, _, _ string) { s.orphanLeases() }},
	{"a frame crashes a resident program, and a shared one", func(s *stage, _, _ string) { s.crashProgram() }},
}

// newKeepers tempts a site to withdraw what it called saved. Nothing outside tells which stores keep the records, so each has its turn to be up.
func newKeepers(s *stage, a, b string) {
	defer s.kill(s.at(b, "keeper"))()
	defer s.kill(s.all("buffer"))()
	keepers, stores := s.at(a, "keeper"), s.at(a, "store")
	restart := s.kill(keepers)
	for i := range stores {
		revive := s.kill(slices.Delete(slices.Clone(stores), i, i+1))
		s.hold(0, s.wipe(s.at(b, "store")), restart)
		s.wait(5 + 6) // a new keeper waits 5 s for silent nodes, and only then is tempted
		restart = s.kill(keepers)
		revive()
	}
	restart()
}

// rot comes last, and lasts a scrub period. Until then a store need not know of it, and another loss would be a second failure.
var rot = act{"bits flip on a site's disks", func(s *stage, a, _ string) {
	scrubbed := s.rotUnread(a)
	s.corrupt(s.oneEach(a, "store"))
	api.Sleep(s.ctx, scrubPeriod)
	scrubbed()
}}

// recoveryLimit is no promise of Butterfly's. It ends a run that has stopped making progress.
const recoveryLimit = 2 * time.Minute

// Clients are the load, as far as the acts need it.
type Clients interface {
	// Whole says whether the sites have all frames up to the given ones, but for unknown ones that were sent before strandedAt.
	Whole(ctx context.Context, upTo func(record.Stream) int, strandedAt time.Time) bool
	// Sweep reads frames that the sites list as present.
	Sweep(context.Context)
}

// Break plays those of the part's acts whose names match. Between them it waits until every node is ready and the sites
// have every frame. If that does not come about, it records so and stops.
func (l *Lab) Break(ctx context.Context, seed uint64, only *regexp.Regexp, clients Clients) error {
	s := l.stage(ctx, seed)
	s.clients = clients
	var order []act
	for _, i := range s.rng.Perm(len(l.acts)) {
		order = append(order, l.acts[i])
	}
	s.wait(10)
	for _, act := range append(order, l.last...) {
		if s.perform(act, only) && (s.err != nil || !s.recover(act.name)) {
			break
		}
	}
	return s.err
}

// Finish plays the acts that need an idle cluster, or that destroy what the audit reads.
func (l *Lab) Finish(ctx context.Context, seed uint64, only *regexp.Regexp) error {
	s := l.stage(ctx, seed)
	for _, act := range l.idle {
		s.perform(act, only)
	}
	return s.err
}

// perform plays an act, and says whether it was among those chosen.
func (s *stage) perform(act act, only *regexp.Regexp) bool {
	a, b := ridgeway, corbel
	if s.rng.IntN(2) == 0 {
		a, b = b, a
	}
	if !only.MatchString(act.name) {
		return false
	}
	slog.Info(act.name, "part", s.Name, "a", a, "b", b)
	act.play(s, a, b)
	return true
}

func (s *stage) recover(act string) bool {
	s.wait(2)
	whole := s.whole(noneStranded)
	return s.eventually("recovery", "the cluster is ready and whole after: "+act, func() bool { return whole() && s.unready(s.ctx) == "" })
}

func (s *stage) awaitReady() {
	s.eventually("recovery", "every node is ready", func() bool { return s.unready(s.ctx) == "" })
}

func (s *stage) awaitWhole(check, when string) {
	s.eventually(check, "both sites have every frame, "+when, s.whole(noneStranded))
}

// noneStranded is a time before which no frame was sent.
var noneStranded time.Time

// whole returns a test of whether both sites have the load's frames, but for unknown ones that were sent before strandedAt.
// The goal is what the best informed keeper knows at first, so that it does not recede.
func (s *stage) whole(strandedAt time.Time) func() bool {
	goal, fixed := map[string]int{}, false
	raise := func(c record.Stream) int { goal[c.Stream] = max(goal[c.Stream], c.Known); return 0 }
	return func() bool {
		fixed = fixed || s.clients.Whole(s.ctx, raise, strandedAt)
		return fixed && s.clients.Whole(s.ctx, func(c record.Stream) int { return goal[c.Stream] }, strandedAt)
	}
}

func (s *stage) patient(from time.Time) bool {
	return s.ctx.Err() == nil && time.Since(from) < recoveryLimit
}
