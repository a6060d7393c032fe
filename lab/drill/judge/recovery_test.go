package judge

import (
	"slices"
	"strings"
	"testing"
)

func TestAnOverloadMustEndWithItsCause(t *testing.T) {
	for name, test := range map[string]struct {
		heldUntil int // the first frame that reaches Corbel live again
		outlasts  bool
	}{"it ends": {20, false}, "it lasts": {65, true}} {
		long := strings.Replace(stage, "duration: 40s", "duration: 65s", 1)
		w := worldOf(t, long+"faults: [{at: 1s, for: 2s, do: cut, target: corbel}]")
		w.play(nil)
		w.each(0, test.heldUntil, func(l *life) { l.onlyHeld(69 * sec) })
		v := w.verdict(t)
		says := func(v Violation) bool { return strings.Contains(v.Detail, "outlasts its cause") }
		if slices.ContainsFunc(v.Violations, says) != test.outlasts {
			t.Errorf("%s: %+v", name, v.Violations)
		}
	}
}
