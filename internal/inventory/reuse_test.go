package inventory

import (
	"testing"
)

func TestOnlyARunFromBeforeTheEmptyDisksIsAnOlderOne(t *testing.T) {
	cutOff := RunRecord{Sequence: 1, BeganEmpty: 100, Opened: 100}
	for opened, older := range map[int64]bool{0: true, 99: true, 101: false} {
		ended := RunRecord{Sequence: 1, Opened: opened, Ended: true, Frames: 30}
		for _, merged := range []RunRecord{cutOff.Merge(ended), ended.Merge(cutOff)} {
			if merged.Mixed != older || merged.Ended == older {
				t.Errorf("with an ended run that was opened at %d, the record is %+v", opened, merged)
			}
		}
	}
}
