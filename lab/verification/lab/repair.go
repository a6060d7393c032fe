package lab

import (
	"fmt"
	"slices"
)

var repairActs = []act{
	{"a site is owed frames while six of its eight stores are dead", func(s *stage, a, b string) {
		revive := s.kill(s.byUse(a)[2:])
		s.owe(a, b)
		revive()
	}},
	{"a site is owed frames while five of its eight stores are full", func(s *stage, a, b string) {
		free := s.fill(s.byUse(a)[3:])
		s.owe(a, b)
		s.awaitWhole("repair", "with full stores")
		free()
	}},
	{"a stream moves to another buffer while the old one still has frames", moveStream},
	{"a site is emptied, and the others stay out of its reach for long", func(s *stage, a, _ string) {
		heal := s.cut(a)
		s.hold(0, s.wipe(s.all(a)))
		s.hold(25, heal)
	}},
}

// byUse lists a site's stores, beginning with those that the first stream's frames are least sent to.
func (s *stage) byUse(site string) []*node {
	uses := map[string]int{}
	for _, f := range s.sendRows("repair", 16, 1000) {
		if f.Stream != s.Client.StreamNames()[0] {
			continue
		}
		if store := s.holder("repair", site, f); store != nil {
			uses[store.Name]++
		}
	}
	stores := s.at(site, "store")
	slices.SortStableFunc(stores, func(x, y *node) int { return uses[x.Name] - uses[y.Name] })
	return stores
}

// owe makes frames that a site can get only from the other, and requires that it gets them.
func (s *stage) owe(site, other string) {
	const check = "repair"
	heal := s.cut(site)
	frames := append(s.sendRows(check, 8, 200_000), s.send(check, 8_000_000)...)
	s.eventually(check, other+" has the frames", func() bool { return s.servesAll(other, frames) })
	s.hold(0, s.wipe(s.all("buffer")), heal)
	s.awaitAtBothSites(check, frames)
}

// moveStream leaves the old buffer with frames that one site has, and with frames that neither has.
// In the end the stream leaves the cluster file, and its run must still account for its missing tail.
func moveStream(s *stage, a, _ string) {
	const check, stream = "moved-stream", "visitor"
	buffers := s.all("buffer")
	s.assign(stream, buffers[0])
	s.awaitReady()
	defer s.newRun()()
	s.open(check, `{"period":"1s"}`)
	var frames []sample
	send := func(buffer *node) {
		s.awaitBuffers()
		for range 3 {
			frames = append(frames, newSample(stream, len(frames), 2_000_000))
			s.deliver(check, buffer.URL(), frames[len(frames)-1])
		}
	}
	heal := s.cut(a)
	send(buffers[0])
	s.hold(2, heal)
	heal = s.cut(readout)
	send(buffers[0])
	s.assign(stream, buffers[1])
	send(buffers[1])
	heal()
	s.awaitSaved(check, frames)
	s.awaitAtBothSites(check, frames)

	s.assign(stream, nil)
	s.quiet.next = len(frames) + 1
	s.end(check)
	s.everywhere(check, fmt.Sprintf("frame %d of a stream that has left the file is lost", len(frames)), func(keeper string) bool {
		return s.stream(keeper, stream).State(len(frames)) == "lost"
	})
	s.requireOK(check, "prompt", frames)
	s.awaitState(check, "prompt", "complete")
}

// assign gives a stream to a buffer, or to none, and restarts the nodes that need to know.
func (s *stage) assign(stream string, buffer *node) {
	s.visitors[stream] = buffer
	s.try(s.writeClusterFile())
	s.hold(0, s.kill(s.all("buffer", "keeper")))
}
