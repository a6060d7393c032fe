package passes

import (
	"net/http"
	"testing"

	"github.com/halcyon-daq/butterfly/client"
	"github.com/halcyon-daq/butterfly/internal/model/inventory"
	"github.com/halcyon-daq/butterfly/internal/transport/wire"
)

func TestTheRunBeforeIsTheLedgersOrNone(t *testing.T) {
	// Each run's clock is behind that of the one before it.
	run := func(id uint64, place int64, sequence uint64, changes ...func(*placedRun)) placedRun {
		r := placedRun{inventory.RunRecord{Opened: 1000 - place, Sequence: sequence}, id, place}
		for _, change := range changes {
			change(&r)
		}
		return r
	}
	restored := func(r *placedRun) { r.Parameters = map[string]string{client.RestoredFrom: "7"} }
	deleted := func(r *placedRun) { r.Deletion.InGrace = true }
	unconfirmed := func(r *placedRun) { r.Unconfirmed = true }
	unopened := func(r *placedRun) { r.Opened = 0 }
	next := placedRun{id: 99}
	for name, c := range map[string]struct {
		own    placedRun
		others []placedRun
		apart  bool
		want   uint64
		status int
	}{
		"clocks and numbers do not count": {
			own: next, others: []placedRun{run(9, 10, 1), run(8, 20, 2)}, want: 8,
		},
		"the other site is dark": {
			own: next, others: []placedRun{run(1, 10, 1), run(2, 20, 2)}, apart: true, want: 2,
		},
		"two openings follow closely": {
			own: next, others: []placedRun{run(1, 20, 1), run(2, 10, 1)}, want: 1,
		},
		"an old run is reprocessed": {own: run(2, 20, 2), others: []placedRun{
			run(1, 10, 1), run(3, 30, 3), run(4, 40, 4, unconfirmed),
		}, want: 1},
		"a run was restored": {
			own: next, others: []placedRun{run(1, 10, 1), run(9007, 20, 2, restored)}, want: 1,
		},
		"a run was deleted": {
			own: next, others: []placedRun{run(1, 10, 1), run(2, 0, 2, deleted)}, status: http.StatusConflict,
		},
		"the last run is in its grace": {
			own: next, others: []placedRun{run(1, 10, 1), run(2, 20, 2, deleted)}, status: http.StatusConflict,
		},
		"an older run was deleted": {
			own: next, others: []placedRun{run(1, 0, 1, deleted), run(2, 20, 2)}, want: 2,
		},
		"a later run was deleted": {
			own: run(2, 20, 2), others: []placedRun{run(1, 10, 1), run(3, 0, 3, deleted)}, want: 1,
		},
		"a stray frame's run was deleted": {own: next, others: []placedRun{
			run(1, 10, 1), run(2, 0, 2, deleted, unopened),
		}, want: 1},
		"a stray frame began a run": {
			own: next, others: []placedRun{run(1, 10, 1), run(2, 20, 2, unopened)}, want: 1,
		},
		"an outage is long over": {
			own: next, others: []placedRun{run(1, 10, 1, unconfirmed), run(2, 20, 2)}, want: 2,
		},
		"it is the first": {
			own: run(1, 10, 1), others: []placedRun{run(2, 20, 2)}, status: http.StatusNotFound,
		},
		"it was itself restored": {
			own: run(9007, 20, 2, restored), others: []placedRun{run(1, 10, 1)}, status: http.StatusConflict,
		},
		"the ledger has yet to hear of one": {
			own: next, others: []placedRun{run(1, 10, 1), run(2, 0, 2, unconfirmed)}, status: http.StatusConflict,
		},
		"both sites opened runs while apart": {own: next, others: []placedRun{
			run(4, 10, 1), run(2, 20, 1, unconfirmed), run(3, 30, 2, unconfirmed),
		}, status: http.StatusConflict},
		"the ledger heard of one too late": {
			own: run(3, 20, 2), others: []placedRun{run(1, 10, 1), run(2, 30, 2, unconfirmed)},
			status: http.StatusConflict,
		},
		"one began long before it was opened": {
			own: next, others: []placedRun{run(2, 10, 3), run(1, 20, 2)}, status: http.StatusConflict,
		},
		"a cut-off site may have opened a run": {
			own: next, others: []placedRun{run(1, 10, 1), run(2, 20, 2, unopened)}, apart: true,
			status: http.StatusConflict,
		},
	} {
		if got, err := runBefore(c.own, c.others, c.apart); got != c.want || wire.Status(err) != c.status {
			t.Errorf("%s: got run %d and %v, not run %d and the status %d", name, got, err, c.want, c.status)
		}
	}
}
