package lab

import "slices"

// overlapActs do ordinary things while disks are bad.
var overlapActs = []act{
	{"a key is revoked, and a run is taken and deleted, while a buffer's and two stores' disks hang", func(s *stage, a, b string) {
		const check = "bad-disks"
		worker := s.oneEach(a, "worker")[0]
		defer s.steal(worker.Name)()
		s.wait(1)
		thaw := s.hangDisks(append(s.oneEach(a, "store", "buffer"), s.oneEach(b, "store")...), 1)
		s.revoke(worker.Name, a)
		s.wait(diskFound)
		defer s.newRun()()
		s.takeRun(check)
		s.purgeWith(check, b, "?now=true&force=true") // the stores were silent when the run settled
		thaw()
		s.renew(worker)
	}},
	{"a keeper's and a worker's disks hang, and fail at the other site", func(s *stage, a, b string) {
		const check = "bad-disks"
		hung, failed := s.oneEach(a, "keeper", "worker"), s.oneEach(b, "keeper", "worker")
		thaw, restart := s.hangDisks(hung, 1), s.failDisks(failed, 1)
		s.wait(diskFound)
		frames := s.send(check, 1000)
		for _, n := range s.all("keeper") {
			struck := slices.Contains(hung, n) || slices.Contains(failed, n)
			s.eventually(check, n.Name+" has new frames' results, or has a bad disk and says that it is not ready", func() bool {
				results := s.results(n.URL(), "prompt")
				current := !slices.ContainsFunc(frames, func(f sample) bool { return results[f.Key].Status == "" })
				return current || struck && !s.Client.Get(s.ctx, n.URL()+"/readyz").OK()
			})
		}
		s.hold(0, thaw, restart)
	}},
	{"buffers without disks relay frames to the one site that is up, which then loses a store's disk", func(s *stage, a, b string) {
		heal := s.cut(a)
		s.wait(8)
		restart := s.failDisks(s.all("buffer"), 1)
		s.wait(diskFound + 2)
		s.hold(0, s.wipe(s.oneEach(b, "store")))
		s.hold(3, restart, heal)
	}},
}
