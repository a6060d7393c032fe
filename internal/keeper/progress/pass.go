package progress

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"slices"

	"github.com/halcyon-daq/butterfly/client"
	"github.com/halcyon-daq/butterfly/internal/keeper/catalog"
	"github.com/halcyon-daq/butterfly/internal/keeper/lineage"
	"github.com/halcyon-daq/butterfly/internal/keeper/request"
	"github.com/halcyon-daq/butterfly/internal/keeper/results"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/internal/model/inventory"
	"github.com/halcyon-daq/butterfly/internal/model/task"
	"github.com/halcyon-daq/butterfly/internal/model/timing"
	"github.com/halcyon-daq/butterfly/internal/transport/wire"
)

// Count counts a pass's results against the catalog.
func (tr *Tracker) Count(p results.Pass) client.Pass {
	return tr.count(tr.watch.SnapshotWithResults(p.Run), p)
}

func (tr *Tracker) count(view *catalog.Facts, p results.Pass) client.Pass {
	record, _ := view.Run(p.Run)
	control, waiting := tr.db.Control(p.Run, p.Name), ""
	if _, begun := tr.db.Pass(p.Run, p.Name); !begun {
		p = tr.tasks.PromptOf(p.Run, record)
		waiting = tr.whyNotBegun(p, record)
	}
	pass := client.Pass{
		Run: p.Run, Name: p.Name, ProgramID: control.ProgramID, AcceptFailures: control.AcceptFailures,
		Discarded: control.Discarded, Owner: p.Owner,
		PassSpec: p.PassSpec, Notes: tr.notes(view, p),
	}
	pass.Only = nil // see getPass
	used := tr.db.Used(p.Run, p.Name)
	pass.CPUSeconds, pass.PeakMemory = used.CPUSeconds(), used.PeakBytes()

	if err := tr.tasks.SetAside(tr.db.PlanOf(p), record); err != nil {
		return setAsideAs(pass, control, err)
	}

	plan := tr.db.PlanOf(p).WithStreams(view.Streams(p.Run))
	cure := tr.countResults(view, &pass, plan, record)
	if control.Discarded { // nobody is to be alarmed, and nothing is to be made again
		pass.OutputsLost, pass.OutputsUnreadable = 0, 0
	}
	unaccounted := 0
	if p.ListsInputs() { // its tasks do without frames, so it may have all results before each frame is accounted for
		for _, raw := range view.RawSeries(p.Run) {
			summary := view.Summary(raw)
			lost, _ := plan.Reads(raw.Stream, summary.Lost.Minus(summary.BeyondEnd))
			unknown, _ := plan.Reads(
				raw.Stream,
				summary.Expected().Minus(summary.Lost).Minus(lineage.TurnedUp(summary)),
			)
			pass.Lost, unaccounted = pass.Lost+plan.Count(lost), unaccounted+plan.Count(unknown)
		}
	}
	pass.Distrusted = tr.lineage.AnyDistrust(p)
	pass.Stalled = tr.tasks.Conflict(p.Run, p.Name, record)
	pass.Conflict = pass.Stalled != "" && !control.Cancelled
	pass.Stalled = cmp.Or(pass.Stalled, tr.conflictAbove(p, record))
	pass.Incomplete = whyIncomplete(pass, control, record, unaccounted)
	tr.noteUnknown(view, &pass, plan, record)
	tr.noteAwaited(view, &pass)
	switch {
	case pass.Incomplete == "":
		pass.State, pass.Complete = client.Complete, true
	case control.Cancelled:
		pass.State, pass.Stalled = client.Cancelled, ""
	case pass.Stalled != "":
		pass.State = client.Stalled
	case control.Paused:
		pass.State, pass.Waiting = client.Paused, waiting
	case cure != "":
		pass.State = client.Stalled
		pass.Stalled = "outputs cannot be read, and their redo failed or was cancelled; to try again: `" + cure + "`"
	case tr.tasks.TooLarge(view, plan, record) != nil:
		pass.State, pass.Stalled = client.Stalled, tr.tasks.TooLarge(view, plan, record).Error()
	case tr.whyNoInput(view, plan, record) != "":
		pass.State, pass.Stalled = client.Stalled, tr.whyNoInput(view, plan, record)
	default:
		pass.State, pass.Waiting = client.Running, waiting
	}
	return pass
}

// noteUnknown says so if a pass has done all that it can without the frames of a silent buffer.
func (tr *Tracker) noteUnknown(view *catalog.Facts, pass *client.Pass, plan task.Plan, record inventory.RunRecord) {
	if !record.Ended || pass.Stalled != "" || tr.db.Control(pass.Run, pass.Name).Cancelled {
		return
	}
	unknown := 0
	for _, raw := range view.RawSeries(pass.Run) {
		read, _ := plan.Reads(raw.Stream, view.Overdue(raw))
		unknown += plan.Count(read)
	}
	if unknown > 0 && pass.OutputsUnreadable == 0 && pass.Done+tr.tasks.Stranded(view, plan) >= pass.Due {
		pass.Unknown = unknown
		pass.Incomplete = fmt.Sprintf("%d frames are neither stored nor recorded as lost, since a buffer is silent. "+
			"The pass has gone on without them, and takes them up by itself if they come; `butterfly gaps %d` "+
			"lists them", unknown, pass.Run)
	}
}

// noteAwaited keeps a pass from being complete while a machine may have frames that would add to its run.
func (tr *Tracker) noteAwaited(view *catalog.Facts, pass *client.Pass) {
	machine, overdue := view.Awaited(pass.Run)
	if machine == "" || pass.Incomplete != "" {
		return
	}
	pass.Incomplete = fmt.Sprintf("%s has yet to say if it has frames of a stream that the run left out, or outside "+
		"a stream's extent. If it is down, start it, or give it up with `butterfly cluster apply FILE --give-up %[1]s`",
		machine)
	if overdue {
		pass.Awaited = machine
	}
}

// countResults fills in a pass's counts. It returns the command that redoes outputs whose redo was given up, if any.
func (tr *Tracker) countResults(
	view *catalog.Facts,
	pass *client.Pass,
	plan task.Plan,
	record inventory.RunRecord,
) (cure string) {
	p, unheardOf := plan.Pass, 0
	redos := lineage.RedosOf(p.Name, tr.db.Passes(p.Run))
	known := func(stream string) uint32 {
		return view.Summary(frame.Series{Run: p.Run, Stream: stream}).Known
	}
	owed := task.Owed(view.Owed(p.Run))
	if !record.Ended {
		owed = plan.InWholeSpans(owed, known)
	}
	for _, group := range plan.GroupNames(view.Streams(p.Run)) {
		outputs := frame.Series{Run: p.Run, Pass: p.Name, Stream: group}
		selected := plan.Tasks(group, owed)
		done, failed := tr.db.Done(outputs)
		if record.Ended { // a forced end leaves results beyond it, which are no part of the pass
			done, failed = done.Intersect(selected), failed.Intersect(selected)
		}
		lost := selected.Intersect(tr.lineage.FramesLost(view, outputs)).Minus(done)
		unreadable := tr.lineage.Unreplaced(view, outputs)
		pass.Due += selected.Minus(lost).Union(done).Len()
		pass.Done += done.Len()
		suspects := tr.db.Suspects(outputs)
		pass.Failed += failed.Minus(suspects.Open).Minus(suspects.Recovered).Len()
		pass.Failed += done.Intersect(tr.lineage.Overturned(outputs)).Len()
		pass.Suspect += failed.Intersect(suspects.Open).Len()
		pass.Recovered += failed.Intersect(suspects.Recovered).Len()
		pass.Lost += lost.Len()
		pass.OutputsLost += view.Summary(outputs).Lost.Minus(failed).Len() // a failure has only a log
		pass.OutputsUnreadable += unreadable.Len()
		unheardOf += unreadable.Intersect(view.JustCommitted(outputs)).Len()
		if unreadable.Empty() {
			continue
		}
		for _, redo := range redos {
			if givenUp := tr.lineage.GivenUp(view, redo, group, unreadable); !givenUp.Empty() {
				cure = lineage.RedoCommand(p.Run, p.Name, group, plan.Spans(givenUp[:1]))
			}
		}
	}
	if !record.Ended || pass.Done < pass.Due { // otherwise they must keep the pass from being complete
		pass.OutputsUnreadable -= unheardOf
	}
	return cure
}

// setAsideAs is the progress of a pass that the keeper does no work on. Its results are not counted, and its long keys
// are left out.
func setAsideAs(pass client.Pass, control results.Control, why error) client.Pass {
	pass.Frames, pass.Groups, pass.Files = nil, nil, nil
	pass.State, pass.Incomplete = client.Cancelled, "it was cancelled"
	if !control.Cancelled {
		pass.State, pass.Stalled = client.Stalled, why.Error()+"; cancel it, and begin another"
		pass.Incomplete = pass.Stalled
	}
	return pass
}

// conflictAbove says which pass further up a chain has a conflict, or is empty.
func (tr *Tracker) conflictAbove(p results.Pass, run inventory.RunRecord) string {
	for p.Input != "" {
		if why := tr.tasks.Conflict(p.Run, p.Input, run); why != "" {
			return fmt.Sprintf("it depends on pass %s, whose results are in doubt: %s", p.Input, why)
		}
		p, _ = tr.db.Pass(p.Run, p.Input)
	}
	return ""
}

// whyNoInput says which pass further up a chain will get no more results, or is empty.
func (tr *Tracker) whyNoInput(view *catalog.Facts, p task.Plan, run inventory.RunRecord) string {
	if p.Input == "" {
		return tr.whyNoRollingFile(view, p.Pass)
	}
	switch input := p.InputPlan(); {
	case tr.db.Control(p.Run, p.Input).Cancelled:
		return fmt.Sprintf(
			"it depends on pass %s, which was cancelled, so only tasks that have their inputs will get a result",
			p.Input)
	case tr.tasks.TooLarge(view, input, run) != nil:
		return fmt.Sprintf("it depends on pass %s, in which %v", p.Input, tr.tasks.TooLarge(view, input, run))
	default:
		return tr.whyNoInput(view, input, run)
	}
}

// whyIncomplete says why a pass is not whole, or is empty. Nothing else decides that:
// the commands, the client and the dashboard all go by the State that follows from it.
// The unaccounted frames are those of its tasks that have neither turned up nor been lost. A result that lacks one is
// not yet marked.
func whyIncomplete(pass client.Pass, control results.Control, run inventory.RunRecord, unaccounted int) string {
	switch {
	case control.Discarded:
		return "its outputs were discarded"
	case control.Cancelled:
		return fmt.Sprintf("it was cancelled, with %d of %d results", pass.Done, pass.Due)
	case pass.Stalled != "": // by a conflict, even if it has all its results, since they may all be wrong
		return pass.Stalled
	case !run.Ended:
		return fmt.Sprintf("its run has not ended; it has %d of %d results so far", pass.Done, pass.Due)
	case run.Awaits(inventory.Open), run.Awaits(inventory.End):
		return "the ledger has yet to confirm its run's opening or end"
	case run.MayBeLonger():
		return fmt.Sprintf("its run has %d frames a stream, but was also ended with %d: end it again with the right "+
			"length", run.Frames, slices.Max(run.Overruled))
	case pass.Done < pass.Due:
		return fmt.Sprintf("it has %d of %d results", pass.Done, pass.Due)
	case unaccounted > 0:
		return fmt.Sprintf(
			"%d frames are neither stored nor recorded as lost, and its results may lack them; `butterfly "+
				"gaps %d` lists them", unaccounted, pass.Run)
	case pass.OutputsUnreadable > 0:
		return fmt.Sprintf("%d outputs cannot be read, and have not yet been made again", pass.OutputsUnreadable)
	}
	return ""
}

func (tr *Tracker) whyNotBegun(p results.Pass, record inventory.RunRecord) string {
	if record.Opened != 0 && len(p.Newest) > 0 && !record.Awaits(inventory.Open) {
		return fmt.Sprintf("it waits up to %s for the last run's calibration, and then takes the one before",
			tr.Config.Now().WaitForCalibration())
	}
	if record.Opened != 0 {
		return "the ledger has not confirmed its program and parameters"
	}
	return fmt.Sprintf("nobody has opened the run, so it will begin without parameters %s after the first frame, "+
		"unless `butterfly run start` or `butterfly reprocess RUN prompt` begins it sooner",
		timing.OpenWait(tr.Config.Now().Deadline))
}

// WithWorkers adds to a pass's progress what keepers have said of their workers, and whether its files can be read.
func (tr *Tracker) WithWorkers(pass client.Pass) client.Pass {
	if !pass.Over() || pass.Suspect > 0 {
		pass.Builds = tr.farm.ProgramBuilds(pass.Program)
	}
	if pass.State != client.Running {
		return pass
	}
	if tr.WhyNotBack != nil && pass.Input == "" && !pass.Complete {
		if why := tr.WhyNotBack(pass.Run); why != "" {
			pass.Incomplete += "; " + why
		}
	}
	quota := tr.tasks.HeldByQuota(pass.Run, pass.Name)
	leased := tr.db.AsLeased(results.Pass{Run: pass.Run, PassSpec: pass.PassSpec})
	if why := cmp.Or(quota, tr.locator.WhyNoFile(leased.PassSpec), tr.farm.Stalled(pass.Run, pass.Name)); why != "" {
		pass.State, pass.Stalled = client.Stalled, why
	}
	return pass
}

// Pass is a pass's progress. One that this keeper does not know may have just begun at another.
func (tr *Tracker) Pass(ctx context.Context, t request.Target) (client.Pass, error) {
	if _, begun := tr.db.Pass(t.Run, t.Pass); !begun && t.Pass != frame.Prompt {
		if err := tr.db.CatchUp(ctx); err != nil {
			return client.Pass{}, wire.Errorf(http.StatusServiceUnavailable,
				"cannot tell whether run %d has a pass %s: %v", t.Run, t.Pass, err)
		}
	}
	run, err := tr.Summary(t.Run)
	if err != nil {
		return client.Pass{}, err
	}
	i := slices.IndexFunc(run.Passes, func(p client.Pass) bool { return p.Name == t.Pass })
	if i < 0 && t.Pass == frame.Prompt && run.Deleted.IsZero() {
		return tr.void(run), nil
	}
	if i < 0 {
		if pass, waits := tr.toBegin(run, t.Pass); waits {
			return pass, nil
		}
		return client.Pass{}, wire.Errorf(http.StatusNotFound, "run %d has no pass %s", t.Run, t.Pass)
	}
	return run.Passes[i], nil
}
