package lab

import (
	"context"
	"log/slog"
	"math/rand/v2"
	"regexp"
	"slices"
	"time"

	"github.com/halcyon-daq/butterfly/verification/api"
	"github.com/halcyon-daq/butterfly/verification/record"
)

// An act is faults that overlap. Each destroys disks in one location at most, so no saved frame may be lost.
// The seed decides the acts' order, which site is a and which b, and the nodes that are drawn.
type act struct {
	name string
	play func(s *stage, a, b string)
}

var roles = []string{"buffer", "store", "keeper", "ledger", "worker"}

var acts = []act{
	{"a node of each role is killed, and then one of each is paused", func(s *stage, a, b string) {
		s.hold(3, s.kill(s.oneEach(a, roles...)))
		s.wait(2)
		s.hold(7, s.pause(s.oneEach(b, roles...)))
	}},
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
	{"a store stays away beyond its grace, and a program fails on every worker and then on all but one", func(s *stage, a, _ string) {
		s.outlastGrace(a, s.breakProgram)
	}},
	{"workers are preempted again and again, with notice and without", func(s *stage, _, _ string) { s.preemptAgainAndAgain() }},
	{"a sound frame's worker is killed, six times running", func(s *stage, _, _ string) { s.hound() }},
	{"a site's keepers restart under running attempts", func(s *stage, _, _ string) { s.orphanLeases() }},
	{"a frame crashes a resident program, and a shared one", func(s *stage, _, _ string) { s.crashProgram() }},
	{"a frame kills every worker that takes it", func(s *stage, _, _ string) { s.sendKiller() }},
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

// Break plays the acts whose names match. Between them it waits until every node is ready, and until whole says that
// the sites have all frames up to the given ones. If that does not come about, it records so and stops.
func (l *Lab) Break(ctx context.Context, seed uint64, only *regexp.Regexp, whole func(context.Context, func(record.Stream) int) bool) error {
	s := &stage{Lab: l, ctx: ctx, rng: rand.New(rand.NewPCG(seed, 0))}
	var order []act
	for _, i := range s.rng.Perm(len(acts)) {
		order = append(order, acts[i])
	}
	s.wait(10)
	for _, act := range append(order, rot) {
		a, b := ridgeway, corbel
		if s.rng.IntN(2) == 0 {
			a, b = b, a
		}
		if !only.MatchString(act.name) {
			continue
		}
		slog.Info(act.name, "a", a, "b", b)
		act.play(s, a, b)
		if s.err != nil || !s.recover(act.name, whole) {
			break
		}
	}
	return s.err
}

func (s *stage) recover(act string, whole func(context.Context, func(record.Stream) int) bool) bool {
	from := time.Now()
	s.wait(2)
	// The goal is what the best informed keeper knows now, so that it does not recede.
	goal := map[string]int{}
	for !whole(s.ctx, func(c record.Stream) int { goal[c.Stream] = max(goal[c.Stream], c.Known); return 0 }) && s.patient(from) {
		s.wait(1)
	}
	for ; s.patient(from); s.wait(1) {
		if s.unready(s.ctx) == "" && whole(s.ctx, func(c record.Stream) int { return goal[c.Stream] }) {
			s.probe(from, "recovery", true, "whole again %.0f s after: %s", time.Since(from).Seconds(), act)
			return true
		}
	}
	s.probe(from, "recovery", false, "not whole %v after: %s (%s)", recoveryLimit, act, s.unready(s.ctx))
	return false
}

func (s *stage) patient(from time.Time) bool {
	return s.ctx.Err() == nil && time.Since(from) < recoveryLimit
}
