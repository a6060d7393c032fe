package ledger

import (
	"context"
	"errors"

	"github.com/halcyon-daq/butterfly/internal/base/clock"
)

// errNamesake stops a member whose machine has been replaced. Two of one name take each other's places at their peers.
var errNamesake = errors.New("another process answers at this member's address, so this machine has been replaced")

// awaitOwnName waits while a member answers at this one's address. That is another, since this one has no etcd yet.
func (m *member) awaitOwnName(ctx context.Context) error {
	self := m.members[m.self : m.self+1]
	for survey(ctx, m.node.Client, self, question{}, func(report) bool { return true })[0] != nil {
		m.node.Log.Warn("waiting", "reason", errNamesake)
		clock.Sleep(ctx, idleSurveyEvery)
	}
	return ctx.Err()
}
