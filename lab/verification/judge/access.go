package judge

import (
	"slices"

	"github.com/halcyon-daq/butterfly/lab/verification/record"
)

// revokedKey: a key that opened a door opens it no more once it is revoked, even after a restart or with an old disk.
// A location that was cut off at the time is excused until it is back.
func revokedKey(h *history, v *Verdict) {
	for _, revocation := range h.faults {
		if revocation.Fault.Kind != record.Revoke {
			continue
		}
		opened := map[record.Node]bool{}
		for _, e := range h.knocks {
			door := e.Knock.Door
			if e.To.Before(revocation.From) {
				opened[door] = opened[door] || e.Knock.Admitted
				continue
			}
			told := revocation.To
			if i := slices.IndexFunc(h.faults, func(cut record.Event) bool {
				return cut.Fault.Kind == record.Cut && cut.Fault.Location == door.Location && cut.Overlaps(revocation.Span)
			}); i >= 0 {
				told = h.faults[i].To
			}
			if e.From.After(told.Add(revoking)) {
				v.require(opened[door], e.To, "%s never admitted the key, so its refusal shows nothing", door.Name)
				v.require(!e.Knock.Admitted, e.To, "%s admits a key that was revoked at %s", door.Name, clock(revocation.To))
			}
		}
	}
}
