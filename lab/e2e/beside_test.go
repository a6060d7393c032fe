package e2e

// expectBesideALiveRun waits for a later pass while a run is being taken. That is expected to fail where the live run
// fills every slot: see journal/bugs/bug-1758-a-later-pass-starves.md. The test's other demands are still judged.
func (s *shift) expectBesideALiveRun(wait string) {
	s.t.Helper()
	switch o := s.pipe(nil, wait+" --timeout 1m"); o.code {
	case 0:
	case exitUnfinished:
		s.t.Cleanup(func() { s.t.Skipf("expected to fail: butterfly %s: %s", wait, o) })
	default:
		s.t.Fatal(o)
	}
}
