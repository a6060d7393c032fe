package lab

import (
	"regexp"
	"slices"
)

const parityCheck = "parity"

var parityActs = []act{
	{"a site that is alone holds frames by parity, and loses one store after another", loseStoresInTurn},
}

var madeParities = regexp.MustCompile(`(?m)^butterfly_\w*parity_bytes_total\S* [1-9]`)

// loseStoresInTurn first cuts the power, so that only the disks can tell of the parities.
func loseStoresInTurn(s *stage, a, b string) {
	heal := s.cut(a)
	for _, n := range s.all("buffer") {
		s.eventually(parityCheck, n.Name+" has run out of pins, and makes parities", func() bool {
			return madeParities.Match(s.Client.Get(s.ctx, n.URL()+"/metrics").Body)
		})
	}
	frames := append(s.sendRows(parityCheck, 4, 200_000), s.sendRows(parityCheck, 2, 200_000, labelMark)...)
	awaitHeld := func() {
		s.eventually(parityCheck, b+" holds the frames, and serves them", func() bool {
			exposed := func(f sample) bool {
				return !slices.Contains([]string{"held", "saved"}, s.stream(s.keeper(b), f.Stream).State(f.Frame))
			}
			return s.servesAll(b, frames) && !slices.ContainsFunc(frames, exposed)
		})
	}
	awaitHeld()
	s.hold(1, s.cutPower(slices.Concat(s.at(b, "store"), s.at(b, "keeper"))))
	stores := s.at(b, "store")
	for _, i := range s.rng.Perm(len(stores))[:3] {
		awaitHeld()
		s.hold(1, s.wipe(stores[i:i+1]))
		s.wait(20) // the load's frames must be rebuilt too
	}
	awaitHeld()
	heal()
	s.awaitAtBothSites(parityCheck, frames)
	s.requireAttributes(a, frames)
	s.requireAttributes(b, frames)
}
