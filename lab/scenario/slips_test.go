package scenario

import (
	"strings"
	"testing"
)

func TestASlipIsRefusedWithItsLineAndCause(t *testing.T) {
	for tail, want := range map[string]string{
		"---\nfaults:\n- {at: 1s, do: kill, target: corbel}":           "line 11: a second document",
		"expect:\n  throttled:":                                        "line 12: expect.throttled: has no value",
		"faults:\n- {at: 1s, do: kill, target: corbel, for: }":         "line 12: faults[0].for: has no value",
		"faults:\n- {at: 1s, do: cut, target: corbel, from: }":         "line 12: faults[0].from: has no value",
		"faults:\n- {at: 1s, do: slow_disk, target: corbel, to: 50/s}": "is not a rate",
		"expect:\n\tthrottled: true":                                   "line 12 has a tab",
		"```":                                                          "line 11 is a Markdown fence",
	} {
		if _, err := Parse([]byte(small + tail)); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%q: got %v, want %q", tail, err, want)
		}
	}
}

func TestAListWhoseItemsAreCommentedOutIsEmpty(t *testing.T) {
	s, err := Parse([]byte(small + "faults:\n# - {at: 1s, do: kill, target: corbel}\nexpect:\n"))
	if err != nil || len(s.Faults) != 0 {
		t.Errorf("got %+v, %v", s, err)
	}
}
