package catalog

import (
	"testing"

	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/internal/model/inventory"
)

// Bugs 2203 and 2204.
func TestWitnessesDenyNothingUnderAMapThatMayBeOld(t *testing.T) {
	for name, set := range map[string]func(s *scene, old bool){
		"the ledger is out of reach": func(s *scene, old bool) { s.noLedger = old },
		"they have not heard that a buffer has left": func(s *scene, old bool) {
			origin := s.config.Origin()
			origin.Serial, origin.BufferLeft = 2, 2
			if s.SetMap(s.now, s.config.Under(s.config, origin, s.config.Nodes[0])); !old {
				s.maps["buffer"], s.maps["standby"] = inventory.MapInUse{Serial: 2}, inventory.MapInUse{Serial: 2}
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := withStandby(t)
			s.hear()
			s.boots["c0"] = 0
			s.has("buffer", frame.Pinned, 1)
			s.end(2)
			set(s, true)
			s.after(300, "known 2, 0 unknown, 1 buffered")
			set(s, false)
			s.after(30, "known 2, 0 lost never_received, 1 buffered")
		})
	}
}
