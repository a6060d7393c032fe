package archiving

import (
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/halcyon-daq/butterfly/internal/bundle"
)

// Bug 2329.
func TestAnUnansweredRequestIsNamedAndHoldsUpNoOtherRun(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		j := &job{cancel: func() {}}
		s := &Service{jobs: map[chore]*job{{copying, 1}: j}}
		answered := bundle.Await(j.waits.Watch(t.Context()), "HEAD 1/b.tar", 0)
		expect := func(stuck bool) {
			t.Helper()
			problem, _ := s.problems()
			named := strings.Contains(problem, "copying run 1: the archive has left HEAD 1/b.tar")
			if s.busy(copying) == stuck || named != stuck {
				t.Errorf("the loop is busy: %t; the problem is %q", s.busy(copying), problem)
			}
		}
		expect(false)
		time.Sleep(time.Minute)
		expect(true)
		answered()
		expect(false)
	})
}
