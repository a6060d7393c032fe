package sim

import (
	"testing"

	"github.com/halcyon-daq/butterfly/lab/sim/lockstep"
)

// plantedBugs are edits to the roles' real source. One that no longer fits fails the test, and says so.
var plantedBugs = []struct {
	name    string
	promise int
	seed    uint64 // where to begin looking: one that has caught it
	edits   []lockstep.Edit
}{
	{"a store acknowledges before it syncs", 1, 0, []lockstep.Edit{{
		File: "internal/store/take.go",
		Old:  "defer p.writer.Abort()\n\tp.source.Mark = req.Mark\n\treturn commit(p.writer, p.source)",
		New:  "p.source.Mark = req.Mark\n go commit(p.writer, p.source)\n return p.source, nil",
	}}},
	{"a disk does not sync its log", 1, 0, []lockstep.Edit{{
		File: "internal/disk/log.go", Old: "l.file.Sync()", New: "error(nil)",
	}}},
	{"a buffer lets go of a pinned frame that is only held", 2, 0, []lockstep.Edit{{
		File: "internal/buffer/put.go", Old: "c.Add(time.Now(), copy)", New: "copy.Mark = frame.Unpinned\n c.Add(time.Now(), copy)",
	}}},
	{"a buffer believes a store's earlier life", 2, 0, []lockstep.Edit{
		{File: "internal/buffer/buffer.go", Old: "o, taken.Boot)", New: "o, min(taken.Boot, 1))"},
		{File: "internal/buffer/buffer.go", Old: "c.StoreIs(store, boot)", New: "c.StoreIs(store, 1)"},
	}},
	{"a catalog ends at its first gap", 3, 0, []lockstep.Edit{{
		File: "internal/keeper/catalog.go",
		Old:  "c.Streams[i] = s.Catalog(names[i].Stream)",
		New:  "c.Streams[i] = client.StreamCatalog{Stream: names[i].Stream, Known: s.Saved.Prefix()}",
	}}},
	{"a keeper commits an output that is on one machine", 4, 0, []lockstep.Edit{{
		File: "internal/keeper/leasing/ledger.go", Old: "d.site.Secure(ctx, *c.Output, d.node.Config.Node(c.Store))", New: "error(nil)",
	}}},
	{"a keeper lets a frame have a second result", 4, 0, []lockstep.Edit{{
		File: "internal/keeper/results/sheet.go", Old: "if !s.done.has(result.Key) && s.inTail[result.Key] == nil {", New: "if true {",
	}}},
	{"a refusal leaves no record", 5, 0, []lockstep.Edit{{
		File: "internal/buffer/put.go", Old: "catalog.Losses(frame.SetOf(u.key.N), catalog.Throttled, clock.Now())", New: "nil",
	}}},
	{"no frame is ever held", 6, 0, []lockstep.Edit{{
		File: "internal/buffer/buffer.go", Old: "req.From = o.From.Name", New: "return",
	}}},
}

func TestPlantedBugsAreCaught(t *testing.T) {
	needs(t, full, "each bug needs a build of its own: use -full")
	t.Parallel()
	for _, bug := range plantedBugs {
		t.Run(bug.name, func(t *testing.T) {
			t.Parallel()
			planted := New(t.TempDir(), bug.edits...)
			for seed := bug.seed; seed < bug.seed+300; seed++ {
				setup := Random(seed)
				setup.RealBytes = false // which saves a second build
				outcome, err := planted.Run(setup)
				if err != nil {
					t.Fatal(err)
				}
				if v := outcome.Violation; v != nil {
					if t.Logf("seed %d: %v", seed, v); v.Promise == bug.promise {
						return
					}
				}
			}
			t.Errorf("no seed broke promise %d", bug.promise)
		})
	}
}
