package health

import (
	"github.com/halcyon-daq/butterfly/client"
	"github.com/halcyon-daq/butterfly/internal/transport/auth"
)

// concernsShift reports whether a pass is data taking's or the admin's. Any other's troubles are for its owner.
func concernsShift(p client.Pass) bool {
	return p.Owner == "" || p.Owner == auth.TokenPrefix+auth.AdminToken
}
