package catalog

import (
	"strings"
	"testing"

	"github.com/halcyon-daq/butterfly/internal/model/frame"
)

// Bug 3008. After a cut, each machine is heard again at a moment of its own.
func TestAStreamIsListedOnlyOnTheWordOfItsBuffersOrOfBothSites(t *testing.T) {
	for silent, mayLack := range map[string]bool{
		"buffer standby": false, "c0 c1": false, "buffer c0": false, "buffer c0 c1": true, "standby c0 c1": true,
	} {
		s := withStandby(t)
		s.has("buffer", frame.Pinned, 0)
		s.hear()
		for name := range strings.FieldsSeq(silent) {
			s.boots[name] = 0
		}
		if s.hear(); s.MayLackFrames(stream) != mayLack {
			t.Errorf("with %s silent, a listing may be short: %v", silent, !mayLack)
		}
	}
}
