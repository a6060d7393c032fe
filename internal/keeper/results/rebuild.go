package results

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"

	"github.com/halcyon-daq/butterfly/internal/frame"
)

// Recovered stands for the attempt, site and worker of a result whose record was lost with the ledger.
const Recovered = "recovered"

// A rebuiltPass is a pass on its way back into the ledger. Packs stay in the stores
// and get their summaries again. Every other result goes into the log.
type rebuiltPass struct {
	*passState
	rollups       map[uint32]rollup
	first, newest section // of the packs
	begun         *Pass
	control       Control
}

// A storedObject is a pack or an index that the stores have.
type storedObject struct {
	section           // without End and Through, which depend on what comes before
	index   []section // nil for a pack
}

// rebuildPass takes a pass's results from the best evidence first. As in the log, the first result for a frame stands.
func (r *rebuilder) rebuildPass(ctx context.Context, id passID, exported []exportedPass, inStores []frame.Series) ([]Op, error) {
	p := &rebuiltPass{passState: newPassState(id, Pass{}), rollups: map[uint32]rollup{}}
	objects, err := r.findObjects(ctx, id)
	if err != nil {
		return nil, err
	}
	strays, err := p.adopt(objects)
	if err != nil {
		return nil, err
	}
	r.FromPacks += p.count()

	var tables []exportedTable
	for _, e := range exported {
		tables = append(tables, e.Tables...)
	}
	slices.SortStableFunc(tables, func(a, b exportedTable) int { return cmp.Compare(a.First, b.First) })
	for _, t := range tables {
		results, err := decodeResults(id, t.Results)
		if err != nil {
			return nil, err
		}
		r.FromExports += p.offer(results)
	}
	for _, stray := range strays {
		results, _, err := r.readPack(ctx, id, stray)
		if err != nil {
			return nil, err
		}
		r.FromPacks += p.offer(results)
	}
	if err := r.addOutputs(ctx, p, inStores); err != nil {
		return nil, err
	}
	if err := r.addUnaccounted(p, exported); err != nil {
		return nil, err
	}
	if err := r.define(ctx, p, exported); err != nil {
		return nil, err
	}
	return p.ops(), nil
}

// findObjects describes a pass's packs and indexes, by number. It reads the newest
// first, and so need not read the packs that an index has already described.
func (r *rebuilder) findObjects(ctx context.Context, id passID) (map[uint32][]storedObject, error) {
	copies, err := r.stores.Copies(ctx, id.series(frame.PackStream), nil)
	if err != nil {
		return nil, err
	}
	slices.SortFunc(copies, func(a, b frame.Copy) int {
		return cmp.Or(cmp.Compare(b.Key.N, a.Key.N), slices.Compare(a.Sum[:], b.Sum[:]))
	})
	copies = slices.CompactFunc(copies, func(a, b frame.Copy) bool { return a.Key == b.Key && a.Sum == b.Sum })

	objects, described := map[uint32][]storedObject{}, map[frame.Sum]section{}
	for _, c := range copies {
		o := storedObject{section: section{Object: c.Key.N, Sum: c.Sum}}
		if summary, ok := described[c.Sum]; ok {
			o.Frames, o.Done = summary.Frames, summary.Done
		} else if err := r.describe(ctx, id, &o); err != nil {
			return nil, fmt.Errorf("reading %s: %w", c.Key, err)
		}
		for _, summary := range o.index {
			described[summary.Sum] = summary
		}
		objects[o.Object] = append(objects[o.Object], o)
	}
	return objects, nil
}

func (r *rebuilder) describe(ctx context.Context, id passID, o *storedObject) error {
	data, err := r.archive.Get(ctx, id.object(o.Object), o.Sum)
	if err != nil {
		return err
	}
	if o.index, err = decode[[]section](data); err == nil { // an index is an array, and a pack a map
		return nil
	}
	results, err := decodeResults(id, data)
	done := doneSetOf(results)
	o.index, o.Frames, o.Done = nil, done.frames(), deflate(done)
	return err
}

func (r *rebuilder) readPack(ctx context.Context, id passID, pack section) (results []*Result, begun *Pass, err error) {
	data, err := r.archive.Get(ctx, id.object(pack.Object), pack.Sum)
	if err != nil {
		return nil, nil, fmt.Errorf("reading %s: %w", id.object(pack.Object), err)
	}
	t, err := decode[table](data)
	if err != nil {
		return nil, nil, err
	}
	results, err = decodeResults(id, data)
	return results, t.Pass, err
}

// adopt takes back the objects from number 0 on, for as long as each follows from those
// before it. It returns the packs that are left: those beyond a gap, or of a ledger that was given up.
func (p *rebuiltPass) adopt(objects map[uint32][]storedObject) (strays []section, _ error) {
	for _, number := range slices.Sorted(maps.Keys(objects)) {
		for _, o := range objects[number] {
			adopt := p.adoptPack
			if o.index != nil {
				adopt = p.adoptIndex
			}
			adopted, err := adopt(o)
			if err != nil {
				return nil, err
			}
			if !adopted && o.index == nil {
				strays = append(strays, o.section)
			}
		}
	}
	p.archived = p.objects()
	return strays, nil
}

func (p *rebuiltPass) adoptPack(o storedObject) (bool, error) {
	done, err := inflate[doneSet](o.Done)
	if err != nil || o.Object != p.objects() || len(done) == 0 {
		return false, err
	}
	o.End = p.last().End
	for stream, outcomes := range done {
		if !outcomes.Done.Intersect(p.done[stream].Done).Empty() {
			return false, nil
		}
		o.End += uint64(outcomes.Done.Len())
	}
	if o.Object == 0 {
		p.first = o.section
	}
	p.newest = o.section
	p.done.add(done)
	return true, p.addPack(o.section)
}

func (p *rebuiltPass) adoptIndex(o storedObject) (bool, error) {
	same := func(a, b section) bool { return a.Object == b.Object && a.Sum == b.Sum && a.End == b.End }
	if o.Object != p.objects() || len(p.unindexed) == 0 || !slices.EqualFunc(o.index, p.unindexed, same) {
		return false, nil
	}
	number, t, err := p.nextRollup(o.Sum)
	if err != nil {
		return false, err
	}
	p.rollups[number] = t
	p.addIndex(number, t)
	return true, nil
}

// offer adds to the tail the results whose frames have none yet, and counts them.
func (p *rebuiltPass) offer(results []*Result) uint64 {
	return uint64(len(p.admit(results)))
}

// addOutputs makes a result of each output that must be the one a reader was shown, if any was.
func (r *rebuilder) addOutputs(ctx context.Context, p *rebuiltPass, inStores []frame.Series) error {
	for _, s := range inStores {
		if s.Stream == frame.PackStream {
			continue
		}
		copies, err := r.stores.Copies(ctx, s, p.done[s.Stream].Done)
		if err != nil {
			return err
		}
		byFrame := map[uint32][]frame.Copy{}
		for _, c := range copies {
			byFrame[c.Key.N] = append(byFrame[c.Key.N], c)
		}
		var results []*Result
		for _, n := range slices.Sorted(maps.Keys(byFrame)) {
			if c, ok := winnerAmong(byFrame[n], !r.trustMirrors); ok {
				result := recovered(c.Key)
				result.Sum, result.Adler, result.Size, result.Closed, result.Committed = c.Sum, c.Adler, c.Size, c.Closed, c.Closed
				results = append(results, result)
			}
		}
		r.FromOutputs += p.offer(results)
	}
	return nil
}

// winnerAmong picks among the copies of one frame's outputs. A decided one was
// named by the ledger. Stores hear of that a moment after readers can, but a winner is on
// two machines before its commit: if only one output is, no other can have been shown.
func winnerAmong(copies []frame.Copy, orUndecided bool) (winner frame.Copy, ok bool) {
	slices.SortFunc(copies, frame.Copy.Compare)
	if i := slices.IndexFunc(copies, func(c frame.Copy) bool { return c.Mark != frame.Pending }); i >= 0 {
		return copies[i], true
	}
	machines, candidates := map[frame.Sum]int{}, 0
	for _, c := range copies {
		machines[c.Sum]++
		if machines[c.Sum] == 2 {
			winner = c
			candidates++
		}
	}
	return winner, orUndecided && candidates == 1
}

func recovered(k frame.Key) *Result {
	return &Result{Key: k, Attempt: Recovered, Site: Recovered, Worker: Recovered}
}

// addUnaccounted sees to the frames that an export lists as done, and that still have
// no result. That a frame failed is all its result, but for the words. Any other is lost.
func (r *rebuilder) addUnaccounted(p *rebuiltPass, exported []exportedPass) error {
	known := doneSet{}
	for _, e := range exported {
		if err := known.addDeflated(e.Done); err != nil {
			return err
		}
	}
	for _, stream := range slices.Sorted(maps.Keys(known)) {
		var failures []*Result
		for n := range known[stream].Failed.Minus(p.done[stream].Done).All() {
			failure := recovered(p.pass.series(stream).At(n))
			failure.Failed, failure.Error = true, "the reason was lost with the ledger"
			failures = append(failures, failure)
		}
		r.FromExports += p.offer(failures)
		r.Lost += uint64(known[stream].Done.Minus(p.done[stream].Done).Len())
	}
	return nil
}

// define finds a pass's definition and Control: in the newest export, or else in its packs, or for a prompt pass in its run's record.
func (r *rebuilder) define(ctx context.Context, p *rebuiltPass, exported []exportedPass) error {
	id := p.pass
	if len(exported) > 0 {
		p.begun, p.control = exported[0].Spec, exported[0].Control
		if p.begun != nil || p.count() == 0 {
			return nil
		}
	}
	if p.objects() > 0 {
		_, begun, err := r.readPack(ctx, id, p.first)
		if err != nil {
			return err
		}
		newest, _, err := r.readPack(ctx, id, p.newest)
		if err != nil {
			return err
		}
		p.begun = begun
		for _, result := range newest { // a failure that a keeper concluded may name no build
			p.control.ProgramID = cmp.Or(result.ProgramID, p.control.ProgramID)
		}
	}
	name := fmt.Sprint(id.run, "/", id.name)
	switch {
	case id.name == frame.Prompt:
		p.begun = cmp.Or(p.begun, new(r.stores.Prompt(id.run)))
	case p.begun == nil:
		p.begun, p.control.Cancelled = &Pass{Run: id.run, Name: id.name, Program: Recovered}, true
		r.Cancelled = append(r.Cancelled, name)
	default: // somebody may have stopped it, and for a reason
		p.control.Paused = true
		r.Paused = append(r.Paused, name)
	}
	return nil
}

// ops are the pass's keys, in the order in which a mirror must meet them.
func (p *rebuiltPass) ops() (ops []Op) {
	put := func(key string, value []byte) { ops = append(ops, Op{Key: key, Value: value}) }
	if p.begun != nil {
		put(p.pass.key(kindBegun), encode(p.begun))
	}
	if p.control != (Control{}) {
		put(p.pass.key(kindControl), encode(p.control))
	}
	for _, number := range slices.Sorted(maps.Keys(p.rollups)) {
		put(p.pass.numbered(kindRollup, number), encode(p.rollups[number]))
	}
	for _, summary := range p.unindexed {
		put(p.pass.numbered(kindSummary, summary.Object), encode(summary))
	}
	if p.archived > 0 {
		put(p.pass.key(kindArchived), encode(p.archived))
	}
	for i, batch := range batches(p.tail) {
		put(p.pass.logKey(0, fmt.Sprintf("%08d", i)), encodeResults(batch))
	}
	return ops
}
