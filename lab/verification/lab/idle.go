package lab

import (
	"net/http"
	"time"

	"github.com/halcyon-daq/butterfly/lab/verification/load"
	"github.com/halcyon-daq/butterfly/lab/verification/record"
)

// sharePasses begins a pass behind another's backlog. It counts results, so the workers must have nothing else to do.
func sharePasses(s *stage, _, _ string) {
	const check, rounds = "sharing", 30
	frames := s.sendRows(check, rounds, 1000, load.SlowMark)
	s.awaitResults(check, "prompt", frames)
	done := func(pass string) int { return len(s.results(s.Client.Keepers()[0], pass)) }
	s.beginPass(check, "older", "prompt", nil, frames)
	s.eventually(check, "the older pass has a result", func() bool { return done("older") > 0 })
	s.beginPass(check, "newer", "prompt", nil, frames)
	before := done("older")
	s.eventually(check, "a pass is two thirds done", func() bool { return max(done("older"), done("newer")) >= len(frames)*2/3 })
	older, newer := done("older")-before, done("newer")
	// The older pass had every slot when the newer began, and keeps those attempts.
	s.require(check, newer >= older/3 && older >= newer/3, "side by side, the older pass got %d results and the newer %d", older, newer)
	s.requireOK(check, "older", frames)
	s.requireOK(check, "newer", frames)
}

// An offer is a frame, with its buffer's answer and how long that took.
type offer struct {
	sample
	status int
	took   time.Duration
}

// offer sends the first stream's next frame, and gives the answer later.
func (s *stage) offer(size int, query string) <-chan offer {
	f := sample{record.Key{Stream: s.Client.StreamNames()[0], Frame: s.quiet.next}, make([]byte, size)}
	s.quiet.next++
	answer := make(chan offer, 1)
	go func() {
		from := time.Now()
		a := s.Client.Do(s.ctx, http.MethodPut, s.quietURL(s.Client.Streams[f.Stream], f.path()+query), f.data)
		answer <- offer{f, a.Status, time.Since(from)}
	}()
	return answer
}

// fillBuffer tries how long a full buffer keeps a frame before it refuses. No other client may take the room that comes free.
func fillBuffer(s *stage, _, _ string) {
	const check, small, large = "full-buffer", 200_000, 3_900_000
	var taken []sample
	isTaken := func(o offer) bool {
		if o.status == http.StatusCreated {
			taken = append(taken, o.sample)
		}
		return o.status == http.StatusCreated
	}
	requireKept := func(o offer, wait time.Duration, why string) {
		s.require(check, o.status == http.StatusServiceUnavailable && o.took >= wait, "%s got %d after %v, %s", o.Key, o.status, o.took, why)
	}

	heal := s.cut(readout)
	for range 2 * Capacity / small {
		if !isTaken(<-s.offer(small, "")) {
			break
		}
	}
	requireKept(<-s.offer(small, "?wait=3s"), 3*time.Second, "having asked to wait 3 s")
	waiting := s.offer(small, "?wait=1m")
	s.hold(1, heal)
	mend := s.impair("sag", "iifname "+readout+" limit rate over 1 mbytes/second")
	o := <-waiting
	s.require(check, isTaken(o), "%s waited for room, and got %d after %v", o.Key, o.status, o.took)

	// So the buffer has just let a frame go. These are more than it can hold.
	var answers []<-chan offer
	for range 2*Capacity/large + 2 {
		answers = append(answers, s.offer(large, ""))
	}
	refused := 0
	for _, answer := range answers {
		if o := <-answer; !isTaken(o) {
			refused++
			requireKept(o, 4*time.Second, "from a buffer that was draining")
		}
	}
	s.require(check, refused > 0, "%d of %d large frames were refused", refused, len(answers))
	mend()
	s.awaitSaved(check, taken)
	s.requireOK(check, "prompt", taken)
}
