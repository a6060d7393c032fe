package lab

import (
	"context"
	"syscall"
	"time"

	"github.com/halcyon-daq/butterfly/lab/verification/api"
	"github.com/halcyon-daq/butterfly/lab/verification/record"
)

// The rates of slow links, in kB/s. A store's and a worker's are a small fraction of their share of the load.
// A buffer's can carry the busier one's frames once, but not twice.
const trickle, fifthOfAShare, scantUplink = 20, 100, 2000

var slowActs = []act{
	{"a store has a slow link", func(s *stage, a, _ string) {
		s.keepPace(s.slowLink(s.oneEach(a, "store")[0], trickle), 300_000)
	}},
	{"a store has a link for a fifth of its share", func(s *stage, a, _ string) {
		mend := s.slowLink(s.oneEach(a, "store")[0], fifthOfAShare)
		s.wait(20) // so that frames which stayed at the store would take minutes
		s.keepPace(mend, 300_000)
	}},
	{"a worker has a slow link", func(s *stage, a, _ string) {
		s.keepPace(s.slowLink(s.oneEach(a, "worker")[0], trickle), 300_000)
	}},
	{"a buffer has a slow link", func(s *stage, _, _ string) {
		s.keepPace(s.slowLink(s.all("buffer")[0], scantUplink), 1000)
	}},
	{"a store has a slow processor", func(s *stage, a, _ string) {
		s.keepPace(s.slowProcessor(s.oneEach(a, "store")[0]), 300_000)
	}},
	{"a worker has a slow processor", func(s *stage, a, _ string) {
		s.keepPace(s.slowProcessor(s.oneEach(a, "worker")[0]), 300_000)
	}},
	{"a buffer has a slow processor", func(s *stage, a, _ string) {
		s.keepPace(s.slowProcessor(s.oneEach(a, "buffer")[0]), 1000)
	}},
}

// keepPace requires that the load's frames, and new ones of some size, reach both sites and are processed
// while a machine is slow. Only then does it mend the machine.
func (s *stage) keepPace(mend func(), size int) {
	const check = "slow-machines"
	defer mend()
	frames := s.sendRows(check, 2, size)
	s.wait(20)
	frames = append(frames, s.sendRows(check, 2, size)...)
	s.awaitSaved(check, frames)
	s.awaitAtBothSites(check, frames)
	s.requireOK(check, "prompt", frames)
	s.awaitWhole(check, "with a slow machine")
}

// excused is the nodes that a slow machine's fault names. A keeper may answer 503 for a frame on a slow store, as for
// one on a store that has just stopped. The judge excuses nothing for a slow buffer or worker.
func excused(n *node) []*node {
	if n.Role == "store" {
		return []*node{n}
	}
	return nil
}

// group is the ID by which the firewall tells a node's sockets from those of its neighbours, which share its address.
func (n *node) group() uint32 { return 10_000 + uint32(n.number) }

// slowLink drops what a node exchanges with other nodes beyond a rate, in each direction. The clients are not slowed.
// A link that has dropped nothing by its end is an error.
func (s *stage) slowLink(n *node, kBPerSecond int) func() {
	nft := "ip netns exec " + n.Location + " nft"
	slow := func() error {
		return shell(`g=%d clients=%s.1 drop='limit rate over %d kbytes/second burst 64 kbytes counter drop'
			%s "add table ip slow
			add chain ip slow out { type filter hook output priority 0; }
			add chain ip slow in { type filter hook input priority 0; }
			add rule ip slow out meta skgid $g ip daddr != $clients ct mark set $g meta mark set $g $drop
			add rule ip slow in ct mark $g meta mark != $g $drop"`, n.group(), subnet(n.Location), kBPerSecond, nft)
	}
	mend := func() error {
		return shell(`%s list table ip slow | grep 'packets [1-9]'; %[1]s delete table ip slow`, nft)
	}
	return s.play(record.Fault{Kind: "slow link of " + n.Name}, excused(n), slow, mend)
}

// slowProcessor lets a node run for a tenth of the time.
func (s *stage) slowProcessor(n *node) func() {
	const running, stopped = 40 * time.Millisecond, 360 * time.Millisecond
	ctx, cancel := context.WithCancel(s.ctx)
	ended := make(chan error)
	go func() {
		var err error
		for err == nil && api.Sleep(ctx, running) {
			if err = n.signal(syscall.SIGSTOP); err == nil {
				time.Sleep(stopped)
				err = n.signal(syscall.SIGCONT)
			}
		}
		ended <- err
	}()
	mend := func() error { cancel(); return <-ended }
	return s.play(record.Fault{Kind: "slow processor of " + n.Name}, excused(n), func() error { return nil }, mend)
}
