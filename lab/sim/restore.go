package sim

import (
	"fmt"
	"math/rand/v2"
	"net/http"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/halcyon-daq/butterfly/internal/keeper/results"
)

// A restore must be refused if a keeper and a quorum of stores have restarted since the ledger last worked, and may be
// refused for good only then, or if the disks with its backups were destroyed.

// recoverLedger is the operator, who follows docs/operations.md. They try the restore until it succeeds. If it is still
// refused when every machine is back, they fetch the members' disks, which loses no result, so the play goes on.
func (w *world) recoverLedger() {
	for ; ; time.Sleep(time.Second) {
		keepers := slices.Concat(w.keepers[:]...)
		due := w.keeperHasRestarted() && w.storesProveNothing(false)
		var err error
		if k := keepers[rand.IntN(len(keepers))]; k.running() {
			_, err = k.life.ask(http.MethodPost, "ledger/restore", nil, nil)
			if w.trace(k, "restore", err); err == nil && due {
				w.broken(
					4,
					"the ledger was restored, though a keeper and a quorum of stores have restarted",
				)
			}
		}
		if _, records := w.ledger.Snapshot(); slices.ContainsFunc(records, isIdentity) {
			w.ledger.lost = false
			w.figures.Recoveries++
			return
		}
		if w.now() <= w.calmAt || !doubtsOnlyBackups.MatchString(fmt.Sprint(err)) {
			continue
		}
		late := w.now() > w.calmAt+w.Deadline
		if w.keeperRemembersNoBackup() && w.storesProveNothing(true) || late && w.ledger.lostWithDisks {
			w.figures.RefusedRestores++
			w.ledger.fetchDisks()
			return
		} else if late {
			w.broken(4, "the ledger's restore is refused without cause: %v", err)
		}
	}
}

func isIdentity(r results.Record) bool { return strings.HasPrefix(r.Key, "m/head/_") }

// doubtsOnlyBackups matches a refusal to which every machine has answered.
var doubtsOnlyBackups = regexp.MustCompile(
	`second result: (((no store has|the newest backups|the stores have \d+ outputs|the ledger was not backed up|` +
		`\S+ has seen writes) [^;]*)(; )?)+\. Mend that`)

func (w *world) keeperHasRestarted() bool {
	return slices.ContainsFunc(slices.Concat(w.keepers[:]...), func(k *machine) bool {
		return k.life != nil && k.life.started > w.ledger.lostAt
	})
}

// keeperRemembersNoBackup is also true of a keeper that started before the loss, and made none in time.
func (w *world) keeperRemembersNoBackup() bool {
	return slices.ContainsFunc(slices.Concat(w.keepers[:]...), func(k *machine) bool {
		return k.running() && k.life.db != nil && k.life.db.PrepareRestore().Stored == nil
	})
}

// storesProveNothing reports whether enough stores to hide a backup have heard from no keeper with a ledger in their
// present life. With orFewer it goes by the smaller quorum of a cluster that has been shrunk.
func (w *world) storesProveNothing(orFewer bool) bool {
	quorum, unproven := 2, 0
	if w.Stores < 3 && len(w.Changes) == 0 || orFewer && len(w.Changes) > 0 {
		quorum = 1
	}
	for _, m := range slices.Concat(w.stores[:]...) {
		if m.life != nil && !m.life.enlisted {
			unproven++
		}
	}
	return unproven >= quorum
}

// fetchDisks gives the members the disks that were lost.
func (l *ledger) fetchDisks() {
	l.swapDisks()
	l.lost, l.old = false, false
	for _, session := range l.lostSessions {
		l.expire(session)
	}
}
