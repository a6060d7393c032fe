package ledger

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"

	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/transport/wire"
)

// The guard assumes that at most one location has old disks. If most members restart, all of those may have them, and
// the ledger may then lack commits with no sign of that. So a member starts unchecked. It is checked once a keeper has
// compared the ledger with the backups in the stores, or once it has started beside a majority of checked members.
// That is kept in memory alone, so every commit is on one of any majority of checked members.

// mostlyChecked reports whether most members are checked.
func mostlyChecked(reports []*report) bool {
	checked := 0
	for _, r := range reports {
		if r != nil && r.Checked {
			checked++
		}
	}
	return checked > len(reports)/2
}

// Unchecked returns nil if most members have run ever since the ledger was last known to be whole. Otherwise the keeper
// must find out whether it is, and then call vouch, which tells the members that have not restarted again meanwhile.
func Unchecked(ctx context.Context, c *wire.Client, members []*cluster.Node) (vouch func(context.Context) error) {
	reports := surveyChecked(ctx, c, members, question{})
	if mostlyChecked(reports) {
		return nil
	}
	var q question
	for _, r := range reports {
		if r != nil {
			q.Checked = append(q.Checked, r.Life)
		}
	}
	return func(ctx context.Context) error {
		if !mostlyChecked(surveyChecked(ctx, c, members, q)) {
			return errors.New("most of the ledger's members are not yet current, or have restarted again. " +
				"If the members were changed, restart the keepers with the new cluster file")
		}
		return nil
	}
}

// surveyChecked is a survey that waits only a moment more once most members have proved checked.
func surveyChecked(ctx context.Context, c *wire.Client, members []*cluster.Node, q question) []*report {
	var passed atomic.Int64
	return survey(ctx, c, members, q, func(r report) bool { return r.Checked && int(passed.Add(1)) > len(members)/2 })
}

// hearChecked takes a keeper's word that the ledger was whole during some members' lives.
func (m *member) hearChecked(lives []uint64) {
	if slices.Contains(lives, m.life) {
		m.checked.Store(true)
	}
}
