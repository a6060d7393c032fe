package lab

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"syscall"
	"time"

	"github.com/halcyon-daq/butterfly/lab/verification/api"
	"github.com/halcyon-daq/butterfly/lab/verification/record"
)

// A stage plays faults. Each of its faults returns the function that undoes it.
type stage struct {
	*Lab
	ctx     context.Context
	rng     *rand.Rand
	err     error
	clients Clients
}

func (l *Lab) stage(ctx context.Context, seed uint64) *stage {
	return &stage{Lab: l, ctx: ctx, rng: rand.New(rand.NewPCG(seed, 0))}
}

func (s *stage) try(err error) { s.err = errors.Join(s.err, err) }

func (s *stage) wait(seconds int) { api.Sleep(s.ctx, time.Duration(seconds)*time.Second) }

// hold undoes faults after a while.
func (s *stage) hold(seconds int, undos ...func()) {
	s.wait(seconds)
	for _, undo := range undos {
		undo()
	}
}

// all lists the nodes that have any of these locations and roles.
func (s *stage) all(words ...string) []*node {
	return slices.DeleteFunc(slices.Clone(s.nodes), func(n *node) bool {
		return !slices.Contains(words, n.Location) && !slices.Contains(words, n.Role)
	})
}

// at lists a location's nodes of a role.
func (s *stage) at(location, role string) []*node {
	return slices.DeleteFunc(s.all(role), func(n *node) bool { return n.Location != location })
}

// oneEach draws a node of each role, from the readout's buffers and one site's nodes.
func (s *stage) oneEach(site string, roles ...string) []*node {
	var drawn []*node
	for _, role := range roles {
		nodes := slices.DeleteFunc(s.all(role), func(n *node) bool { return role != "buffer" && n.Location != site })
		drawn = append(drawn, nodes[s.rng.IntN(len(nodes))])
	}
	return drawn
}

func (s *stage) play(fault record.Fault, nodes []*node, do, undo func() error) func() {
	for _, n := range nodes {
		fault.Nodes = append(fault.Nodes, n.Node)
	}
	from := time.Now()
	s.try(do())
	applied := time.Now()
	return func() {
		fault.Firm = record.Since(applied)
		s.try(undo())
		s.record.Add(record.Event{Span: record.Since(from), Fault: &fault})
	}
}

func (s *stage) strike(kind string, nodes []*node, do, undo func(*node) error) func() {
	return s.play(record.Fault{Kind: kind}, nodes, func() error { return each(nodes, do) }, func() error { return each(nodes, undo) })
}

func (s *stage) killThen(kind string, nodes []*node, then func(volume) error) func() {
	return s.strike(kind, nodes, func(n *node) error { return errors.Join(n.kill(), onDisks(then)(n)) }, s.start)
}

func (s *stage) kill(nodes []*node) func()     { return s.strike("kill", nodes, (*node).kill, s.start) }
func (s *stage) cutPower(nodes []*node) func() { return s.killThen("power", nodes, volume.cutPower) }
func (s *stage) wipe(nodes []*node) func()     { return s.killThen(record.Wipe, nodes, volume.wipe) }
func (s *stage) rollBack(nodes []*node) func() {
	return s.killThen(record.OldDisk, nodes, volume.rollBack)
}

func (s *stage) preempt(nodes []*node) func() {
	return s.strike("preempt", nodes, func(n *node) error { return n.end(syscall.SIGTERM) }, s.start)
}

func (s *stage) pause(nodes []*node) func() {
	return s.strike("pause", nodes,
		func(n *node) error { return n.signal(syscall.SIGSTOP) },
		func(n *node) error { return n.signal(syscall.SIGCONT) })
}

// snapshot keeps the nodes' disks as they are, for rollBack.
func (s *stage) snapshot(nodes []*node) {
	resume := s.pause(nodes)
	s.wait(1) // a write that was under way when the signal came still has to finish
	s.try(each(nodes, onDisks(volume.snapshot)))
	resume()
}

func (s *stage) fill(nodes []*node) func() {
	return s.strike(record.Full, nodes, onDisks(volume.fill), onDisks(volume.unfill))
}

func (s *stage) corrupt(nodes []*node) {
	flip := func() error { return nodes[0].volume.flipBits(s.rng, 60) }
	s.play(record.Fault{Kind: record.Corrupt}, nodes, flip, func() error { return nil })()
}

func (s *stage) cut(location string) func() {
	do := func() error { return dropPackets("iifname "+location, "oifname "+location) }
	return s.play(record.Fault{Kind: record.Cut, Location: location}, nil, do, passPackets)
}

// impair drops some packets, but leaves no location wholly cut off.
func (s *stage) impair(kind string, matches ...string) func() {
	return s.play(record.Fault{Kind: kind}, nil, func() error { return dropPackets(matches...) }, passPackets)
}
