package lineage

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"math"
	"slices"

	"github.com/halcyon-daq/butterfly/client"
	"github.com/halcyon-daq/butterfly/internal/keeper/results"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/internal/model/inventory"
)

// A Doubt is a reason why results may be wrong, which no redo can settle. It passes to all that is made of them,
// through inputs and files, until it meets a pass for which a person has accepted it.
type Doubt struct {
	// ID stands for the cause, so that an acceptance covers none that turns up later.
	ID  results.DoubtID
	why string
	// conflict says that the cause is two contents under one name.
	conflict bool
	// acceptAt is the uppermost pass that has the doubt, and whose run is not purged.
	acceptAt frame.Series
}

// newDoubt makes a Doubt. The cause is stored with an acceptance, as its ID, so its form must never change.
func newDoubt(cause string, conflict bool, why string) Doubt {
	return Doubt{ID: results.DoubtID(frame.SumOf([]byte(cause)).String()[:16]), conflict: conflict, why: why}
}

// String says what is in doubt, and what to do.
func (d Doubt) String() string {
	return fmt.Sprintf("%s. If they will do, run `butterfly pass accept-doubt %d %s`",
		d.why, d.acceptAt.Run, d.acceptAt.Pass)
}

// Doubts lists those that any of a pass's results has.
func (q *Inquiry) Doubts(ctx context.Context, pass string) ([]Doubt, error) {
	plan, frames := q.planNow(pass), frame.Range{To: math.MaxUint32}
	if !plan.Frames.Empty() {
		frames.From, frames.To = plan.Frames[0].From, plan.Spans(plan.TasksOf(plan.Frames)).End()
	}
	return q.doubts(ctx, pass, q.readsConflict(plan) || q.calibratedByConflict(plan, frames))
}

// doubts lists those of some of a pass's results, given whether a frame with two contents has gone into them.
func (q *Inquiry) doubts(ctx context.Context, pass string, conflict bool) (all []Doubt, err error) {
	first := FirstOf(pass, q.passes)
	if input := q.planNow(first).Input; input == "" {
		all = q.doubtsOfFrames(first, conflict)
	} else if all, err = q.doubts(ctx, input, conflict); err != nil {
		return nil, err
	}
	for _, p := range q.family(first) {
		for _, given := range q.db.AsEverGiven(p) {
			ofFiles, err := q.doubtsOfFiles(ctx, given)
			if err != nil {
				return nil, err
			}
			all = append(all, ofFiles...)
		}
	}
	for _, p := range q.family(first) {
		all = slices.DeleteFunc(all, func(d Doubt) bool { return q.db.Control(q.run, p.Name).Accepts(d.ID) })
	}
	for i := range all {
		if !q.purged() {
			all[i].acceptAt = cmp.Or(all[i].acceptAt, frame.Series{Run: q.run, Pass: first})
		}
	}
	slices.SortStableFunc(all, func(a, b Doubt) int { return cmp.Compare(a.ID, b.ID) })
	return slices.CompactFunc(all, func(a, b Doubt) bool { return a.ID == b.ID }), nil
}

// doubtsOfFrames is those of a pass that reads the raw frames.
func (q *Inquiry) doubtsOfFrames(pass string, conflict bool) (all []Doubt) {
	if conflict {
		all = append(all, newDoubt(fmt.Sprint("conflicts ", q.run, q.conflicts()), true, fmt.Sprintf(
			"they rest on a frame of run %d under whose name different bytes were sent, and may be made of either",
			q.run)))
	}
	if q.record().Stall == inventory.NumberUsedAgain && !q.db.Control(q.run, pass).AcceptConflict {
		all = append(all, newDoubt(fmt.Sprint("number ", q.run), false,
			fmt.Sprintf("they rest on run %d, whose number was used twice", q.run)))
	}
	return all
}

// doubtsOfFiles leaves out a file that a redo has replaced. What was made with that is incomplete until it is redone.
func (q *Inquiry) doubtsOfFiles(ctx context.Context, p results.Pass) (all []Doubt, _ error) {
	for _, name := range slices.Sorted(maps.Keys(p.Files)) {
		file := FileSource{p.Files[name], p.FileChecksums[name]}
		switch v, err := q.VerdictOn(ctx, file); {
		case err != nil:
			return nil, err
		case (v.Gone || !v.Sound) && q.replacer(p, name) != nil:
		case v.Gone:
			all = append(all, newDoubt("gone "+file.Path+" "+file.Checksum, false,
				fmt.Sprintf("they rest on %s, whose result is gone, so nothing shows that it was whole", file.Path)))
		default:
			all = append(all, v.doubts...)
		}
	}
	return all, nil
}

// doubtedAlike stands for those of a pass's results that have the same doubts.
type doubtedAlike struct {
	pass     string
	conflict bool
}

// noteDoubts gives a result its doubt, from those that its pass is judged by. Its own Conflict is set already.
func (q *Inquiry) noteDoubts(ctx context.Context, key frame.Key, result *client.Result) (err error) {
	alike := doubtedAlike{key.Pass, q.touchedByConflict(key)}
	doubts, known := q.doubted[alike]
	if !known {
		if doubts, err = q.doubts(ctx, key.Pass, alike.conflict); err != nil {
			return err
		}
		q.doubted[alike] = doubts
	}
	for _, d := range doubts {
		result.Doubt, result.Conflict = cmp.Or(result.Doubt, d.String()), result.Conflict || d.conflict
	}
	return nil
}

// UnknownFiles lists the outputs that the inquiry has met as files, and whose results are no longer known.
func (q *Inquiry) UnknownFiles() (paths []string) {
	for file, v := range q.Files {
		if v.Gone {
			paths = append(paths, file.Path)
		}
	}
	slices.Sort(paths)
	return paths
}
