package e2e

import "testing"

// Bug 209.
func TestASitesOwnCopyOfAnIncompleteOutputDoesNotPassForWhole(t *testing.T) {
	const get = "get 1 s000 0 --pass sums --local --site corbel"
	u := newUser(t, leanShape())
	u.takeShortRuns(1)
	u.expect(0, "reprocess 1 sums --span 0")
	u.expect(0, "wait 1 --pass sums")
	u.eventually(0, get)

	u.send(1, "s000", 1, 1)
	u.send(1, "s001", 1, 1)
	u.eventually(0, "run end 1 --frames 2")
	u.eventually(0, "results 1 --pass sums --site corbel", "--redoes sums --streams s000")
	u.expect(exitUnfinished, get, "--redoes sums")
}
