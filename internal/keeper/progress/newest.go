package progress

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"github.com/halcyon-daq/butterfly/client"
	"github.com/halcyon-daq/butterfly/internal/keeper/catalog"
	"github.com/halcyon-daq/butterfly/internal/keeper/results"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
)

// notes says where a prompt pass has had to do without the newest calibration.
func (tr *Tracker) notes(view *catalog.Facts, p results.Pass) (notes []string) {
	if p.Name != frame.Prompt {
		return nil
	}
	rolling, owed := tr.db.Rolling(p), view.Owed(p.Run)("")
	for _, name := range slices.Sorted(maps.Keys(p.Newest)) {
		if note := p.Newest[name].Note; note != "" {
			notes = append(notes,
				fmt.Sprintf("it began with %s as its file %s, since %s", cmp.Or(p.Files[name], "nothing"), name, note))
		}
		if r, rolls := rolling[name]; rolls && !r.PassedOver().Intersect(owed).Empty() {
			notes = append(notes, fmt.Sprintf("it kept an older file %s after the frames %.200s, "+
				"since pass %s had no whole output of those in time",
				name, r.PassedOver().Intersect(owed), r.Source.Name))
		}
		if r, rolls := rolling[name]; rolls && !r.Withdrawn().Empty() {
			notes = append(notes, fmt.Sprintf("it went back to an older file %s after the frames %.200s, "+
				"since pass %s's output of those could no longer be read", name, r.Withdrawn(), r.Source.Name))
		}
	}
	for _, spare := range tr.db.Spares(p) {
		notes = append(notes, fmt.Sprintf("it went on with %s as its file %s, since files/%s could no longer be read",
			spare.Path, spare.Name, spare.Lost))
	}
	return notes
}

// whyNoRollingFile says for which frames no store that answers has a pass's file, or is empty.
func (tr *Tracker) whyNoRollingFile(view *catalog.Facts, p results.Pass) string {
	rolling := tr.db.Rolling(p)
	for _, name := range slices.Sorted(maps.Keys(rolling)) {
		r, plan := rolling[name], tr.db.PlanOf(p)
		lacking := r.Lacking(func(s frame.Series) frame.Set {
			return frame.Span(0, r.Decided).Minus(view.Unreadable(s, frame.Span(0, r.Decided)))
		})
		waits := func(group string) bool {
			done, _ := tr.db.Done(frame.Series{Run: p.Run, Pass: p.Name, Stream: group})
			inRun := lacking.Intersect(frame.Span(0, view.Longest(p.Run)))
			return !plan.Select(group, plan.Beginning(inRun)).Minus(done).Empty()
		}
		if !lacking.Empty() && slices.ContainsFunc(plan.GroupNames(view.Streams(p.Run)), waits) {
			return fmt.Sprintf("its file %s cannot be read for the frames %.200s: it is an output of pass %s",
				name, lacking, r.Source.Name)
		}
	}
	return ""
}

// toBegin is one of the cluster file's passes, while it waits with its run's prompt pass for a calibration.
func (tr *Tracker) toBegin(run client.Run, name string) (_ client.Pass, waits bool) {
	i := slices.IndexFunc(run.Passes, func(p client.Pass) bool { return p.Waiting != "" && len(p.Newest) > 0 })
	if _, listed := tr.Config.Now().Passes[name]; !listed || i < 0 {
		return client.Pass{}, false
	}
	const why = "it begins with the prompt pass, which is waiting for a calibration"
	return client.Pass{Run: run.Run, Name: name, State: client.Running, Waiting: why, Incomplete: why}, true
}
