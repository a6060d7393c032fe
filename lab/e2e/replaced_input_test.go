package e2e

import (
	"testing"
)

// Bugs 3032 and 3255.
func TestPassesAfterACorrectedEndReadWhatWasMeant(t *testing.T) {
	s := newOperator(t, leanShape())
	s.takeAndEnd(1, 3)
	s.expect(0, "reprocess 1 sum --span 0")
	s.expect(0, "reprocess 1 chosen --span 0 --frames 0-2")
	s.eventually(0, "wait 1 --pass sum")
	s.eventually(0, "wait 1 --pass chosen")
	s.send(1, "s000", 3, 2)
	s.send(1, "s001", 3, 2)
	s.eventually(0, "run end 1 --frames 5 --force")
	s.atBothSites(exitUnfinished, "wait 1 --pass sum", "--redoes sum")
	s.atBothSites(0, "wait 1 --pass chosen")

	s.expect(0, "reprocess 1 again --redoes sum")
	s.atBothSites(0, "wait 1 --pass sum")
	s.expect(0, "reprocess 1 merged --input sum --group all=*")
	s.eventually(0, "wait 1 --pass merged")
}
