package leasing

import (
	"context"
	"maps"
	"slices"

	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/keeper/dispatch"
	"github.com/halcyon-daq/butterfly/internal/keeper/results"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/internal/model/work"
	"github.com/halcyon-daq/butterfly/internal/transport/protocol"
)

// keepToFiles leaves out the tasks whose files this site cannot read. The caller holds mu.
func (d *Dispatcher) keepToFiles(p results.Pass, f *dispatch.Facts) {
	spares := d.spares(p)
	if p.Rolls() || len(spares) > 0 {
		f.Skipped = func(n uint32) string { return d.skipped(p.Run, p.Name, n, len(spares)) }
	}
	if d.lacksFile(results.WithSpares(p, spares)) {
		f.Due, f.Coming = nil, nil
	} else if p.Rolls() {
		served := d.site.Served(p.Run, p.Name)
		f.Due, f.Coming = f.Due.Intersect(served), f.Coming.Intersect(served)
	}
}

func (d *Dispatcher) spares(p results.Pass) []results.Spare {
	if len(p.Newest) == 0 {
		return nil
	}
	return d.resultDB.Control(p.Run, frame.Prompt).SpareList()
}

// skipped is the withdrawn outputs and files that an attempt at a task does without, as its Scope has them.
func (d *Dispatcher) skipped(run uint64, pass string, n uint32, spares int) string {
	plan, skipped := d.plan(run, pass), map[string]frame.Set{results.FirstFiles: frame.Span(0, uint32(spares))}
	for name, file := range d.resultDB.Rolling(plan.Pass) {
		skipped[name] = file.Skipped(plan.First(n))
	}
	return work.FormatReplaced(skipped)
}

// lacksFile reports whether this site cannot read one of a pass's files. If so, it notes the run, to look again when the file is here. The caller holds mu.
func (d *Dispatcher) lacksFile(p results.Pass) bool {
	for name := range p.Files {
		if file := p.File(name).Series(); d.site.Readable(file).Empty() {
			d.lacking[p.Run] = true
			return true
		}
	}
	return false
}

// files says where a worker finds each file of the task that begins at a frame.
func (d *Dispatcher) files(
	ctx context.Context, p results.Pass, first uint32, scope work.Scope,
) map[string]protocol.Input {
	files := map[string]protocol.Input{}
	p = results.AsGiven(p, d.spares(p), scope)
	for name := range p.Files {
		key := p.File(name)
		sum, _ := frame.ParseSum(key.Stream)
		files[name] = protocol.Input{Key: key, Sum: sum, Holders: cluster.Names(d.site.Holders(key))}
	}
	rolling := d.resultDB.Rolling(p)
	for _, name := range slices.Sorted(maps.Keys(rolling)) {
		for _, output := range rolling[name].GivenTo(first, scope.SkippedOf(name)) {
			files[name] = d.site.Output(ctx, output)
		}
	}
	return files
}
