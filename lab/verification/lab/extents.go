package lab

import (
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/halcyon-daq/butterfly/lab/verification/record"
)

// An extentCase is a stream's extent, the frames that it sends, and what must be listed once its run has ended at 3.
type extentCase struct {
	extent string
	sent   []int
	lost   []int
	known  int
}

var extentCases = []extentCase{
	{`{"from":1000,"to":1006}`, []int{1001, 1003}, []int{1000, 1002, 1004, 1005}, 1006},
	{`{"to":2}`, []int{0, 1, 4}, []int{2, 3}, 5},          // widened at its end
	{`{"from":5,"to":7}`, []int{2, 5}, []int{3, 4, 6}, 7}, // widened at its beginning
	{`{"from":7}`, nil, []int{7}, 8},                      // the run ends before it begins
	{`{"to":1}`, []int{0}, nil, 1},
	{"", []int{0, 2}, []int{1}, 3},
}

// mismatch describes how a catalog differs from the case, or is empty.
func (c extentCase) mismatch(stream record.Stream) string {
	if stream.Known != c.known {
		return fmt.Sprintf("%d frames are known, not %d", stream.Known, c.known)
	}
	for n := range c.known {
		want := "not_in_run"
		if slices.Contains(c.sent, n) {
			want = "saved"
		} else if slices.Contains(c.lost, n) {
			want = "lost"
		}
		if got := stream.State(n); got != want {
			return fmt.Sprintf("frame %d is %s, not %s", n, got, want)
		}
	}
	return ""
}

// giveExtents states extents and oversteps them while a site is dark. That site later gets its old disks back.
func giveExtents(s *stage, a, b string) {
	const check = "extents"
	defer s.newRun()()
	s.open(check, `{"period":"1s"}`)
	s.snapshot(s.all(a))
	heal := s.cut(a)
	var frames []sample
	streams := s.Client.StreamNames()
	for i, c := range extentCases {
		if c.extent != "" {
			s.expect(check, s.keeper(b), http.MethodPut, "/streams/"+streams[i]+"/extent", c.extent, http.StatusOK)
		}
		for _, n := range c.sent {
			frames = append(frames, newSample(streams[i], n, 1000))
			s.deliver(check, s.Client.Streams[streams[i]], frames[len(frames)-1])
		}
	}
	s.expect(check, s.keeper(b), http.MethodPost, "/end", `{"frames":3,"force":true}`, http.StatusOK)
	s.hold(3, heal)
	s.requireExtents(check, frames)
	s.recover("a site was dark")
	s.hold(0, s.rollBack(s.all(a)), s.kill(s.at(b, "keeper")))
	s.requireExtents(check, frames)
}

// requireExtents requires that every keeper lists each case's gaps, and has results of just the frames that were sent.
func (s *stage) requireExtents(check string, frames []sample) {
	for _, keeper := range s.Client.Keepers() {
		var wrong []string
		if !s.eventually(check, keeper+" lists every stream's frames and gaps", func() bool {
			wrong = nil
			for i, name := range s.Client.StreamNames() {
				if how := extentCases[i].mismatch(s.stream(keeper, name)); how != "" {
					wrong = append(wrong, "in "+name+", "+how)
				}
			}
			return wrong == nil
		}) {
			s.probeInTime(time.Now(), check, false, "at %s %s", keeper, strings.Join(wrong, "; "))
			return
		}
	}
	s.requireOK(check, "prompt", frames)
	s.awaitState(check, "prompt", "complete")
	results := s.awaitResults(check, "prompt", frames)
	s.require(check, len(results) == len(frames),
		"%d frames have results for %v", len(frames), slices.Collect(maps.Keys(results)))
}
