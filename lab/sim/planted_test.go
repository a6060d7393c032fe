package sim

import (
	"cmp"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/lab/sim/lockstep"
)

var corbelDark = Fault{At: 5 * time.Second, For: 50 * time.Second, Kind: Cut, Location: Sites[1]}

type plantedBug struct {
	name    string
	promise int
	edits   []lockstep.Edit
	faults  []Fault
}

// plantedBugs are edits to the roles' real source. One that no longer fits fails the test, and says so.
// Each comes with the faults that show it at once.
var plantedBugs = []plantedBug{{
	"a store acknowledges before it syncs", 1,
	[]lockstep.Edit{
		{File: "internal/store/take.go", Old: "defer p.writer.Abort()\n\tp.source.Mark = req.Mark", New: "p.source.Mark = req.Mark"},
		{
			File: "internal/store/take.go", Old: "kept, err := commit(p.writer, p.source)",
			New: "go commit(p.writer, p.source)\n kept := p.source",
		},
	},
	[]Fault{corbelDark, {At: 8 * time.Second, For: 10 * time.Second, Kind: SlowDisk, Role: cluster.Store}},
}, {
	"a disk does not sync a copy's bytes", 1,
	[]lockstep.Edit{
		{File: "internal/storage/disk/writer.go", Old: "err = s.sync()", New: "err = nil"},
		{File: "internal/storage/disk/pack.go", Old: "err := s.sync()", New: "var err error"},
	},
	[]Fault{{At: 10 * time.Second, For: time.Second, Kind: PowerLoss, Location: Sites[0]}},
}, {
	"a buffer lets go of a pinned frame that is only held", 2,
	[]lockstep.Edit{{File: "internal/buffer/put.go", Old: "c.Add(time.Now(), copy)", New: "copy.Mark = frame.Unpinned\n c.Add(time.Now(), copy)"}},
	[]Fault{corbelDark},
}, {
	"a buffer believes a store's earlier life", 2,
	[]lockstep.Edit{
		{File: "internal/buffer/orders.go", Old: "o, receipt.Boot)", New: "o, min(receipt.Boot, 1))"},
		{File: "internal/buffer/buffer.go", Old: "c.StoreIs(store, life.Boot)", New: "c.StoreIs(store, 1)"},
	},
	[]Fault{
		corbelDark,
		{At: 20 * time.Second, For: time.Second, Kind: Wipe, Location: Sites[0]},
		{At: 20 * time.Second, For: time.Minute, Kind: Kill, Location: Sites[0], Role: cluster.Keeper}, // or repair would hide it
	},
}, {
	"a catalog ends at its first gap", 3,
	[]lockstep.Edit{{
		File: "internal/keeper/httpapi/catalog.go",
		Old:  "view.Stream(name))",
		New:  "client.StreamCatalog{Stream: name.Stream, Known: view.Summary(name).Saved.Prefix()})",
	}},
	[]Fault{corbelDark},
}, {
	"a keeper commits an output that is on one machine", 4,
	[]lockstep.Edit{{
		File: "internal/keeper/leasing/commit.go",
		Old:  "d.site.CopyOutput(ctx, frame.Copy{Key: c.Key, Sum: c.Sum, Size: c.Size}, at)",
		New:  "frame.Copy{Sum: c.Sum, Size: c.Size}, func(any) error { return nil }(at)",
	}},
	nil,
}, {
	"a keeper lets a frame have a second result", 4,
	[]lockstep.Edit{{File: "internal/keeper/results/pass.go", Old: "if !s.done.has(result.Key) && s.inTail[result.Key] == nil {", New: "if true {"}},
	[]Fault{{At: 3 * time.Second, For: 40 * time.Second, Kind: Lossy}},
}, {
	"a refusal leaves no record", 5,
	[]lockstep.Edit{{File: "internal/buffer/put.go", Old: "b.recordLoss(u.key, inventory.Throttled)", New: "error(nil)"}},
	[]Fault{{At: 3 * time.Second, For: time.Minute, Kind: Cut, Location: cluster.Readout}},
}, {
	"a buffer hangs up on a frame that it has kept", 5,
	[]lockstep.Edit{{File: "internal/buffer/put.go", Old: "w.WriteHeader(status)", New: "if u.key.N == 20 { panic(http.ErrAbortHandler) }\n w.WriteHeader(status)"}},
	nil,
}, {
	"a buffer never answers a frame", 5,
	[]lockstep.Edit{{File: "internal/buffer/put.go", Old: "w.WriteHeader(status)", New: "if u.key.N == 20 { select {} }\n w.WriteHeader(status)"}},
	nil,
}, {
	"a handler panics now and then", 0,
	[]lockstep.Edit{{File: "internal/transport/wire/server.go", Old: "err := fn(w, r)",
		New: `if r.Method == "GET" && time.Now().Second() == 20 { panic("planted") }; err := fn(w, r)`}},
	nil,
}, {
	"no frame is ever held", 6,
	[]lockstep.Edit{{File: "internal/buffer/orders.go", Old: "req.From = o.From.Name", New: "return"}},
	[]Fault{corbelDark},
}}

// These need commands or a lie, and only random schedules look for them.
var operatedBugs = []plantedBug{{
	name: "a deletion takes frames that it never saw", promise: 2,
	edits: []lockstep.Edit{{File: "internal/model/inventory/deletion.go",
		Old: `(c.Key.Pass != "" || named(d.Removed, c))`, New: "true"}},
}, {
	name: "an undelete does nothing", promise: 2,
	edits: []lockstep.Edit{{File: "internal/keeper/runs/delete.go", Old: "record.Deletion.Undelete()"}},
}, {
	name: "no verdict tells of frames that are turned away", promise: 5,
	edits: []lockstep.Edit{{File: "internal/keeper/monitor/status.go", Old: "TurnedAway: s.Gauges.TurnedAway,"}},
}, {
	name: "a pause is acknowledged and forgotten", promise: 4,
	edits: []lockstep.Edit{{File: "internal/keeper/passes/control.go", Old: "return m.answerChange(w, r, t)",
		New: `defer m.changeControl(r.Context(), t, func(c *results.Control) { c.Paused = false })
		return m.answerChange(w, r, t)`}},
}, {
	name: "the rarest build wins the vote", promise: 4,
	edits: []lockstep.Edit{{File: "internal/keeper/dispatch/builds.go", Old: "Vote{Build: ranked[0],", New: "Vote{Build: ranked[len(ranked)-1],"}},
}}

// The checkers are on trial here, so a node must not notice its own bug first.
var noAssertions = lockstep.Edit{File: "internal/base/assert/assert.go", Old: "if !holds {", New: "if false {"}

// The tests that build the bugs are too slow for everyday work, which is when an edit stops fitting.
func TestPlantedBugsStillFit(t *testing.T) {
	for _, bug := range slices.Concat(plantedBugs, operatedBugs, parityBugs) {
		for _, edit := range bug.edits {
			if text, err := os.ReadFile("../../" + edit.File); err != nil || !strings.Contains(string(text), edit.Old) {
				t.Errorf("%s: %s no longer has %q", bug.name, edit.File, edit.Old)
			}
		}
	}
}

func TestPlantedBugsAreCaught(t *testing.T) {
	needs(t, full, "each bug needs a build of its own: use -full")
	t.Parallel()
	for _, bug := range plantedBugs {
		t.Run(bug.name, func(t *testing.T) {
			t.Parallel()
			planted := New(t.TempDir(), append(bug.edits, noAssertions)...)
			for seed := range uint64(10) {
				setup := Halcyon(2.5, 50*time.Second).Part(80)
				setup.Seed, setup.Buffer, setup.Faults, setup.Poll, setup.Settle = seed, 20*time.Second, bug.faults, 50*time.Millisecond, 3*time.Minute
				outcome, err := planted.Run(setup)
				if err != nil {
					t.Fatal(err)
				}
				t.Logf("seed %d: %v", seed, outcome.Violation)
				if v := outcome.Violation; v != nil && v.Promise == bug.promise {
					play(t, setup) // without the bug, the same setup breaks nothing
					return
				}
			}
			t.Errorf("no seed broke promise %d", bug.promise)
		})
	}
}

// The schedules above were written by someone who knew the bug. These know nothing of it, as with a real one.
func TestRandomSchedulesFindThePlantedBugs(t *testing.T) {
	needs(t, full, "each bug needs a build of its own: use -full")
	t.Parallel()
	for _, bug := range slices.Concat(plantedBugs, operatedBugs) {
		t.Run(bug.name, func(t *testing.T) {
			t.Parallel()
			planted := New(t.TempDir(), append(bug.edits, noAssertions)...)
			count := cmp.Or(*seeds, 400)
			// A rare bug takes a hundred schedules. Played one by one, they would keep CI waiting on one core.
			for played, batch := uint64(0), uint64(1); played < count; played, batch = played+batch, min(2*batch, 16) {
				found := make([]*Violation, min(batch, count-played))
				var plays errgroup.Group
				for i := range found {
					plays.Go(func() error {
						outcome, err := planted.Run(Any(*from + played + uint64(i)))
						if err == nil {
							found[i] = outcome.Violation
						}
						return err
					})
				}
				if err := plays.Wait(); err != nil {
					t.Fatal(err)
				}
				for i, v := range found {
					if v != nil && v.Promise == bug.promise {
						t.Logf("schedule %d of %d: %v", played+uint64(i)+1, count, v)
						play(t, Any(*from+played+uint64(i))) // without the bug, the same setup breaks nothing
						return
					}
				}
			}
			t.Errorf("%d schedules did not find it", count)
		})
	}
}
