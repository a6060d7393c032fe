package task

import (
	"slices"
	"testing"
)

// Bug 3022.
func TestANegatedPatternLeavesItsStreamsOut(t *testing.T) {
	for _, pattern := range []string{"s00[!2]", "s00[^2]", "s[!1-9][!1-9][!2-9]"} {
		got, err := MatchStreams([]string{pattern}, []string{"s000", "s001", "s002"})
		if err != nil || !slices.Equal(got, []string{"s000", "s001"}) {
			t.Errorf("%s matches %v: %v", pattern, got, err)
		}
	}
}
