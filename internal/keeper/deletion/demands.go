package deletion

import (
	"context"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"time"

	"github.com/halcyon-daq/butterfly/internal/auth"
	"github.com/halcyon-daq/butterfly/internal/clock"
	"github.com/halcyon-daq/butterfly/internal/keeper/results"
	"github.com/halcyon-daq/butterfly/internal/keeper/watch"
	"github.com/halcyon-daq/butterfly/internal/wire"
)

// CheckFilesAgree refuses if some keeper demands what this one cannot check. Nothing says whose file is the newest.
func (p *Purger) CheckFilesAgree(guardians results.Guardians) error {
	demands := p.Demands(guardians)
	for _, name := range slices.Sorted(maps.Keys(demands)) {
		if demands[name] == p.OwnArchive() {
			continue
		}
		cure := "restart every keeper with the same file"
		if p.Config.Node(name) == nil {
			cure += fmt.Sprintf(", or run `butterfly revoke %s` if that keeper has been removed", name)
		}
		return wire.Errorf(http.StatusConflict,
			"the cluster file of %s names an archive %s, and that of %s does not: %s", name, demands[name], p.Self.Name,
			cure)
	}
	return nil
}

// binding is the ledger's list with this keeper's present demands, and without the keepers that have left.
// A keeper that our own file lacks may be newer than that file, so it counts until it is revoked too.
func (p *Purger) binding(guardians results.Guardians) results.Guardians {
	binding := results.Guardians{}
	for name, g := range guardians {
		revoked := p.Identity.Revocations.Check(auth.Credential{Name: name, Serial: g.Serial}) != nil
		if p.Config.Node(name) != nil || !revoked {
			binding[name] = g
		}
	}
	binding[p.Self.Name] = p.ownGuardian()
	return binding
}

// Demands are the archives that a run must be in, by the keeper whose cluster file names each.
func (p *Purger) Demands(guardians results.Guardians) map[string]string {
	demands := map[string]string{}
	for name, g := range p.binding(guardians) {
		if g.Archive != "" {
			demands[name] = g.Archive
		}
	}
	return demands
}

// LongestGrace is the longest delete_grace in any keeper's cluster file. Nothing says whose file is the newest.
func (p *Purger) LongestGrace(guardians results.Guardians) (longest time.Duration) {
	for _, g := range p.binding(guardians) {
		longest = max(longest, g.Grace)
	}
	return longest
}

// OwnArchive is what this keeper's cluster file demands of a run before it is deleted, or is empty.
func (p *Purger) OwnArchive() string {
	switch a := p.Config.Now().Archive; {
	case a == nil:
		return ""
	case a.DiskOnly:
		return "on disk at " + a.URL
	default:
		return "on tape at " + a.URL
	}
}

// ownGuardian is what the ledger's list should say of this keeper.
func (p *Purger) ownGuardian() results.Guardian {
	serial := p.Identity.Leaf().SerialNumber.Int64()
	return results.Guardian{Archive: p.OwnArchive(), Serial: serial, Grace: p.Config.Now().DeleteGrace}
}

// Declare keeps the ledger told of what this keeper's cluster file demands of a deletion.
func (p *Purger) Declare(ctx context.Context) {
	for clock.Sleep(ctx, watch.ChoreEvery) {
		if p.db.Problem() == nil && !p.Declared() {
			attempt, cancel := context.WithTimeout(ctx, Wait)
			_ = p.db.SetGuardian(attempt, p.ownGuardian()) // a failure is tried again
			cancel()
		}
	}
}

// Declared reports whether the ledger knows what this keeper's cluster file demands of a deletion.
func (p *Purger) Declared() bool { return p.db.Guardians()[p.Self.Name] == p.ownGuardian() }
