package progress

import (
	"fmt"

	"github.com/halcyon-daq/butterfly/client"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
)

// void is the answer to those who ask for the prompt pass of a run that has none. It is complete once the run has
// settled, so a client that waits for a run need not know whether the cluster processes it.
func (tr *Tracker) void(run client.Run) client.Pass {
	view := tr.watch.Snapshot(run.Run)
	record, _ := view.Run(run.Run)
	pass := client.Pass{
		Run: run.Run, Name: frame.Prompt, State: client.Running, Lost: run.Lost,
		PassSpec: client.PassSpec{Program: client.NoProgram, Parameters: record.Parameters},
		Notes:    []string{"the run was taken with `processing: false`, and has no prompt pass"},
	}
	overdue := 0
	for _, raw := range view.RawSeries(run.Run) {
		overdue += view.Overdue(raw).Len()
	}
	switch unsaved := run.Known - run.Saved - run.Lost; {
	case run.Queued:
		pass.Incomplete = "the ledger has yet to confirm its run's opening or end"
	case run.Settled:
		pass.State, pass.Complete = client.Complete, true
	case !run.Ended:
		pass.Incomplete = "its run has not ended"
	case unsaved > 0:
		pass.Incomplete = fmt.Sprintf("%d frames are neither saved nor lost; `butterfly gaps %d` lists them",
			unsaved, run.Run)
		if overdue >= unsaved {
			pass.Unknown = overdue
		}
	default:
		tr.noteAwaited(view, &pass)
	}
	return pass
}
