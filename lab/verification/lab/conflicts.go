package lab

import (
	"bytes"
	"context"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/halcyon-daq/butterfly/lab/verification/api"
)

// A storedCopy is one of those in a frame's story.
type storedCopy struct {
	Node, Location string
	Size           int
	Unreachable    bool
}

// copiesAt lists the copies of a name that a site says it has.
func (s *stage) copiesAt(site string, f sample) []storedCopy {
	var story struct{ Copies []storedCopy }
	s.getJSON(s.keeper(site), f.path()+"/story", &story)
	return slices.DeleteFunc(story.Copies, func(c storedCopy) bool { return c.Location != site || c.Unreachable })
}

// storeOf finds a store of a site that has a frame, or else is nil.
func (s *stage) storeOf(check, site string, f sample) (store *node) {
	s.eventually(check, fmt.Sprintf("%s names a store that has %s", site, f.Key), func() bool {
		copies := s.copiesAt(site, f)
		for _, n := range s.at(site, "store") {
			if slices.ContainsFunc(copies, func(c storedCopy) bool { return c.Node == n.Name }) {
				store = n
			}
		}
		return store != nil
	})
	return store
}

// keepLive gives a stream four frames a second until it is told to stop, so that the stream is never still.
func (s *stage) keepLive(stream string) (stop func()) {
	ctx, cancel := context.WithCancel(s.ctx)
	run, first := s.quietURL(s.Client.Streams[stream], ""), s.quiet.next
	var detector sync.WaitGroup
	detector.Go(func() {
		for frame := first; api.Sleep(ctx, 250*time.Millisecond); frame++ {
			f := newSample(stream, frame, 100)
			s.Client.Do(ctx, http.MethodPut, run+f.path(), f.data) // these frames are not judged
		}
	})
	return func() { cancel(); detector.Wait() }
}

// reuseNames has a buffer take other bytes under saved frames' names, while one site's store that has the saved bytes is down.
// So that site has the two contents on different stores, and is then the only source from which the other can be rebuilt.
func reuseNames(s *stage, a, b string) {
	const check, savedSize, otherSize = "two-contents", 1000, 2000
	defer s.newRun()()
	s.open(check, `{"period":"1s"}`)
	saved := s.sendRows(check, 8, savedSize)
	s.awaitSaved(check, saved)
	stream, home := saved[0].Stream, s.storeOf(check, a, saved[0])
	if home == nil {
		return
	}
	saved = slices.DeleteFunc(saved, func(f sample) bool { return f.Stream != stream })

	revive := s.kill(append(s.all("keeper"), home))
	s.hold(0, s.wipe(s.all("buffer")))
	s.awaitBuffers()
	for _, f := range saved {
		s.deliver(check, s.Client.Streams[stream], newSample(stream, f.Frame, otherSize))
	}
	defer s.keepLive(stream)()
	s.hold(8, revive)

	requireBoth := func(when string) {
		s.awaitWhole("recovery", when)
		for _, site := range []string{a, b} {
			s.eventually(check, fmt.Sprintf("%s has both contents of each name, and serves the saved ones, %s", site, when), func() bool {
				return s.servesAll(site, saved) && !slices.ContainsFunc(saved, func(f sample) bool {
					sizes := map[int]bool{}
					for _, c := range s.copiesAt(site, f) {
						sizes[c.Size] = true
					}
					return !sizes[savedSize] || !sizes[otherSize]
				})
			})
			for _, f := range saved { // no slowness excuses this
				answer := s.Client.Get(s.ctx, s.quietURL(s.keeper(site), f.path()))
				s.require(check, !answer.OK() || bytes.Equal(answer.Body, f.data), "%s serves %d bytes for %s, which was saved with %d, %s", site, len(answer.Body), f.Key, savedSize, when)
			}
		}
		s.everywhere(check, "each conflict is listed, "+when, func(keeper string) bool {
			conflicts := s.stream(keeper, stream).Conflicts
			return !slices.ContainsFunc(saved, func(f sample) bool { _, listed := conflicts.Find(f.Frame); return !listed })
		})
	}
	requireBoth("once the store is back")
	s.hold(0, s.wipe(s.at(b, "store")))
	s.wait(5)
	requireBoth("once a site's stores have been emptied")
	s.hold(0, s.wipe([]*node{home}))
	s.wait(5)
	requireBoth("once the store with the saved bytes has been emptied too")
}

// sendApart has buffers with new disks take saved frames' names again, while only the site that lacks those frames is up.
// The streams never rest after that, and both sites must still come to serve the saved bytes and list the conflicts.
func sendApart(s *stage, a, b string) {
	const check = "two-contents"
	defer s.newRun()()
	s.open(check, `{"period":"1s"}`)
	killSite := func(site string) func() { return s.kill(slices.Concat(s.at(site, "store"), s.at(site, "keeper"))) }

	reviveB := killSite(b)
	first := s.send(check, 1000)
	s.eventually(check, a+" has the first bytes", func() bool { return s.servesAll(a, first) })
	reviveA := killSite(a)
	s.hold(0, s.wipe(s.all("buffer")), reviveB)
	s.awaitBuffers()
	s.quiet.next = 0
	second := s.send(check, 1000)
	s.eventually(check, b+" has the second bytes", func() bool { return s.servesAll(b, second) })
	reviveA()

	s.everywhere(check, "the first bytes are served, and the conflicts are listed", func(keeper string) bool {
		s.send(check, 1000)
		return s.servesAll(a, first) && s.servesAll(b, first) && !slices.ContainsFunc(first, func(f sample) bool {
			_, listed := s.stream(keeper, f.Stream).Conflicts.Find(f.Frame)
			return !listed
		})
	})
	s.end(check)
}
