package lab

import "slices"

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
