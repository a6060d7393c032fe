package inventory

import "testing"

func TestARestoredLedgerGetsBackTheExtentsThatItLost(t *testing.T) {
	before := RunRecord{Version: RunVersion{1, 5}}.WithBounds("s", Bounds{From: new(uint32(7)), To: new(uint32(9))})
	restored := RunRecord{Version: RunVersion{2, 1}}.WithBounds("s", Bounds{From: new(uint32(6))})
	taken := restored.TakeUp(before)
	if got := taken.Extent("s", nil); got.From != 6 || got.To != 9 {
		t.Errorf("the extent is %+v", got)
	}
	if queued := taken.Merge(before).Queued; len(queued) > 0 {
		t.Errorf("%+v is still queued", queued)
	}
}
