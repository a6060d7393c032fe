package lab

import (
	"encoding/json"
	"net/http"
	"os"
	"slices"
	"strings"

	"github.com/halcyon-daq/butterfly/lab/verification/record"
)

const mapCheck = "cluster-map"

// mapActs change the cluster with `cluster apply`, as docs/operations.md says. The judge allows a change nothing.
var mapActs = []act{
	{"stores and a keeper are added while a site is dark", addInTheDark},
	{"a store is drained and removed, and the other site's stores are then destroyed", drainStore},
	{"a dead store is given up", giveUpStore},
	{"a stream is moved behind the readout's back, and old files and disks return", moveByMap},
}

// apply gives a site the cluster file as the lab now has it, and requires an exit code.
func (s *stage) apply(site string, code int, flags ...string) {
	s.try(s.writeClusterFile())
	s.try(execute(s.binary, "init", "--cluster", s.ClusterFile()))
	s.requireExit(mapCheck, append([]string{"cluster", "apply", s.ClusterFile(), "--site", site}, flags...), code)
}

// awaitMap requires that every keeper comes to have a map with some text in it.
func (s *stage) awaitMap(text string) {
	s.everywhere(mapCheck, "the map has "+text, func(keeper string) bool {
		var shown struct{ File []byte }
		answer := s.Client.Get(s.ctx, keeper+"/v1/cluster")
		return json.Unmarshal(answer.Body, &shown) == nil && strings.Contains(string(shown.File), text)
	})
}

// remove takes a node out of the lab's cluster file, and returns a function that puts it back.
func (s *stage) remove(n *node) func() {
	before := s.nodes
	s.nodes = slices.DeleteFunc(slices.Clone(before), func(other *node) bool { return other == n })
	return func() { s.nodes = before }
}

// killForGood is a kill whose undoing only ends the fault's record.
func (s *stage) killForGood(n *node) func() {
	return s.strike("kill", []*node{n}, (*node).kill, func(*node) error { return nil })
}

func addInTheDark(s *stage, a, b string) {
	old := len(s.nodes)
	s.add(a, "store", 1)
	s.add(b, "store", 1)
	s.add(b, "keeper", 1)
	added := s.nodes[old:]
	s.try(each(added, onDisks(volume.create)))
	heal := s.cut(a)
	s.apply(b, 0)
	s.try(each(added, s.start))
	s.hold(8, heal)
	s.awaitMap(added[0].Name)
	s.awaitReady()
	var frames []sample
	for _, store := range added[:2] {
		s.eventually(mapCheck, store.Name+" is given frames", func() bool {
			frames = append(frames, s.send(mapCheck, 1000)...)
			return store.volume.dataBytes() > 0
		})
	}
	s.awaitAtBothSites(mapCheck, frames)
	s.requireOK(mapCheck, "prompt", frames)
}

// drainStore leaves the drained site with the only copies, so that a frame which the drain had missed is lost.
func drainStore(s *stage, a, b string) {
	frames := s.sendRows(mapCheck, 4, 200_000)
	s.awaitSaved(mapCheck, frames)
	store := s.holder(mapCheck, a, frames[0])
	if store == nil {
		return
	}
	putBack := s.remove(store)
	s.apply(b, exitRefused)
	putBack()

	store.draining = true
	s.apply(b, 0)
	s.wait(1)
	s.hold(1, s.cutPower(append(s.oneEach(a, "keeper"), store)))
	if !s.eventually(mapCheck, store.Name+" is drained", func() bool {
		return strings.Contains(s.status(a), store.Name+" is drained, and may be removed")
	}) {
		return
	}
	s.remove(store)
	s.apply(a, 0)
	s.hold(0, s.killForGood(store))
	s.hold(0, s.wipe(s.at(b, "store")))
	s.awaitAtBothSites(mapCheck, frames)
}

func giveUpStore(s *stage, a, b string) {
	defer s.newRun()()
	s.open(mapCheck, `{"period":"1s"}`)
	frames := s.sendRows(mapCheck, 4, 200_000)
	s.awaitSaved(mapCheck, frames)
	store := s.holder(mapCheck, a, frames[0])
	if store == nil {
		return
	}
	gone := s.killForGood(store)
	s.wait(5)
	s.remove(store)
	s.apply(b, exitRefused)
	s.apply(b, 0, "--give-up", store.Name)
	gone()
	s.awaitAtBothSites(mapCheck, frames)
	s.requireTailLost(frames[0].Stream)
	s.requireOK(mapCheck, "prompt", frames)
}

// requireTailLost ends the run with one frame more than was sent, which must get its loss record.
func (s *stage) requireTailLost(stream string) {
	unsent := record.Key{Stream: stream, Frame: s.quiet.next}
	s.quiet.next++
	s.end(mapCheck)
	s.everywhere(mapCheck, unsent.String()+" is lost", func(keeper string) bool {
		return s.stream(keeper, stream).State(unsent.Frame) == "lost"
	})
}

// moveByMap has the old buffer take a frame after its stream has moved, and die before a site has heard of that frame.
func moveByMap(s *stage, a, b string) {
	const stream, lossRecordDue = "wanderer", 30
	buffers := s.all("buffer")
	defer s.keepPresentFile()()
	s.snapshot(s.all(a))
	s.visitors[stream] = buffers[0]
	s.apply(a, 0)
	s.awaitMap(stream)
	defer s.newRun()()
	s.open(mapCheck, `{"period":"1s"}`)
	var frames []sample
	send := func(buffer *node) {
		f := newSample(stream, s.quiet.next, 200_000)
		s.eventually(mapCheck, buffer.Name+" takes "+f.Key.String(), func() bool {
			return s.Client.Do(s.ctx, http.MethodPut, s.quietURL(buffer.URL(), f.path()), f.data).OK()
		})
		frames = append(frames, f)
		s.quiet.next++
	}
	send(buffers[0])

	heal := s.cut(readout)
	s.visitors[stream] = buffers[1]
	s.apply(b, 0)
	send(buffers[0])
	revive := s.kill(buffers[:1])
	s.hold(1, heal)
	send(buffers[1])
	s.throughout(mapCheck, lossRecordDue, "the old buffer's frame has no loss record", func(keeper string) bool {
		return s.stream(keeper, stream).State(1) != "lost"
	})
	revive()
	s.awaitAtBothSites(mapCheck, frames)
	s.awaitWhole(mapCheck, "with the old buffer back")

	s.hold(0, s.rollBack(s.all(a)), s.cutPower(s.all(readout, b)))
	s.awaitReady()
	s.awaitMap(stream)
	send(buffers[1])
	s.visitors[stream] = nil
	s.apply(a, exitRefused) // its run is open
	s.visitors[stream] = buffers[1]
	s.try(s.writeClusterFile())
	s.awaitAtBothSites(mapCheck, frames)
	s.requireTailLost(stream)
	s.requireOK(mapCheck, "prompt", frames)
}

// keepPresentFile has every node start with the cluster file as it is now, until the returned function is called.
func (s *stage) keepPresentFile() func() {
	old := s.ClusterFile() + ".old"
	s.try(os.Rename(s.ClusterFile(), old))
	use := func(file string) {
		for _, n := range s.nodes {
			n.cluster = file
		}
	}
	use(old)
	return func() { use("") }
}
