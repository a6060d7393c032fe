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

// Bug 3536. The merge chose all the frames that the run had, and the last output that it read was cut short.
func TestALaterEndAddsNoFrameThroughAnInput(t *testing.T) {
	s := newOperator(t, leanShape())
	s.take(1, 1)
	s.send(1, "s000", 1, 5)
	s.send(1, "s001", 2, 3)
	s.eventually(0, "run end 1 --frames 6 --force")
	s.expect(0, "reprocess 1 fours --span 4")
	s.expect(0, "reprocess 1 merge --input fours --span 0 --frames 0-5")
	s.expect(0, "reprocess 1 outputs --input fours --span 0 --frames 0,4")
	s.eventually(0, "wait 1 --pass merge")
	s.eventually(0, "wait 1 --pass outputs")
	s.send(1, "s000", 6, 2)
	s.send(1, "s001", 6, 2)
	s.eventually(0, "run end 1 --frames 8 --force")
	s.atBothSites(exitUnfinished, "wait 1 --pass outputs", "--redoes fours")
	s.atBothSites(0, "wait 1 --pass merge")

	// A redo for a late frame's sake still reads the short output.
	s.send(1, "s001", 1, 1)
	s.atBothSites(exitUnfinished, "wait 1 --pass merge", "--redoes fours")
	s.expect(0, "reprocess 1 fours-2 --redoes fours")
	s.atBothSites(0, "wait 1 --pass fours")
	s.expect(0, "reprocess 1 merge-2 --redoes merge")
	s.atBothSites(0, "wait 1 --pass merge")

	// No output can now have this late frame without the unchosen ones.
	s.send(1, "s001", 5, 1)
	s.atBothSites(exitUnfinished, "wait 1 --pass merge", "--redoes")
	s.expect(exitRefused, "reprocess 1 merge-3 --redoes merge", "begin a new pass")
}

// Bug 3539.
func TestOneRedoMendsARowOfTasks(t *testing.T) {
	s := newOperator(t, leanShape())
	s.take(1, 1)
	s.send(1, "s000", 1, 5)
	s.send(1, "s001", 5, 1)
	s.eventually(0, "run end 1 --frames 6 --force")
	s.expect(0, "reprocess 1 slices --group all=*")
	s.eventually(0, "wait 1 --pass slices")
	s.send(1, "s001", 1, 4)
	s.atBothSites(exitUnfinished, "get 1 all 2 --pass slices", "--redoes slices --streams all --frames 1-4")
}
