package httpapi

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"strings"

	"github.com/halcyon-daq/butterfly/client"
	"github.com/halcyon-daq/butterfly/internal/keeper/lineage"
	"github.com/halcyon-daq/butterfly/internal/keeper/request"
	"github.com/halcyon-daq/butterfly/internal/keeper/results"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/internal/model/task"
	"github.com/halcyon-daq/butterfly/internal/transport/wire"
)

// A path always gives the same bytes, and a pass's directory must have an output for each task that succeeded. So
// where the output of task N has been replaced, the tree lists N.REDO in its place, which leads to the redo's.

// A standIn is the result of a redo that the tree shows for a task, and the name that it has there.
type standIn struct {
	name string
	results.Result
}

// cutRedo takes the redo's name, if there is one, off the task in a request's path.
func cutRedo(r *http.Request) string {
	n, redo, _ := strings.Cut(r.PathValue("frame"), ".")
	if r.PathValue("pass") == "" || frame.CheckName(redo) != nil {
		return ""
	}
	r.SetPathValue("frame", n)
	return redo
}

// inRedo answers for the same task in a redo of its pass.
func (a *API) inRedo(redo string, answer request.Handler) request.Handler {
	if redo == "" {
		return answer
	}
	return func(w http.ResponseWriter, r *http.Request, t request.Target) error {
		if _, err := a.Progress.Pass(r.Context(), t.InPass(redo)); err != nil {
			return err
		}
		if !slices.Contains(a.kinOf(t.Series()), redo) {
			return wire.Errorf(http.StatusNotFound, "pass %s of run %d does not redo pass %s", redo, t.Run, t.Pass)
		}
		return answer(w, r, t.InPass(redo))
	}
}

// kinOf names the other passes that do the same tasks as an output's own.
func (a *API) kinOf(outputs frame.Series) (kin []string) {
	passes := a.db.Passes(outputs.Run)
	first := lineage.FirstOf(outputs.Pass, passes)
	for _, p := range passes {
		if p.Name != outputs.Pass && lineage.FirstOf(p.Name, passes) == first {
			kin = append(kin, p.Name)
		}
	}
	return kin
}

// redone is the tasks that have a result both in their own pass and in another.
func (a *API) redone(outputs frame.Series) (again frame.Set) {
	for _, pass := range a.kinOf(outputs) {
		done, _ := a.db.Done(outputs.InPass(pass))
		again = again.Union(done)
	}
	done, _ := a.db.Done(outputs)
	return again.Intersect(done).Minus(a.beyondEnd(outputs))
}

// standIns gives the tasks whose own objects the tree does not show, and what it shows for those that succeeded.
func (a *API) standIns(ctx context.Context, outputs frame.Series) (shown []standIn, replaced frame.Set, _ error) {
	redone, inquiry := a.redone(outputs), a.Lineage.Inquire(outputs.Run)
	if err := wire.Reserve(ctx, int64(redone.Len())*entryMemory); err != nil {
		return nil, nil, err
	}
	var tasks []frame.Range
	for n := range redone.All() {
		s, err := a.standInFor(ctx, inquiry, outputs.At(n))
		if err != nil {
			return nil, nil, err
		}
		if len(inquiry.Judged) > task.MaxInputs {
			inquiry.Forget()
		}
		if s.name == "" {
			continue
		}
		if tasks = append(tasks, frame.Range{From: n, To: n + 1}); !s.Failed {
			shown = append(shown, s)
		}
	}
	return shown, frame.Join(tasks), nil
}

// standInFor has no name if the task has not been replaced.
func (a *API) standInFor(ctx context.Context, inquiry *lineage.Inquiry, key frame.Key) (none standIn, _ error) {
	own, _, err := a.db.Lookup(ctx, key)
	if err != nil {
		return none, unreadable(key, err)
	}
	verdict, err := inquiry.Public(ctx, own)
	if err != nil || verdict.ReplacedIn == "" {
		return none, err
	}
	if verdict.Provisional {
		return none, wire.Errorf(http.StatusServiceUnavailable, "the listing would be short: no store that answers "+
			"has %s, and its replacement in pass %s is provisional", a.db.PublicKey(key), verdict.ReplacedIn)
	}
	name := fmt.Sprint(verdict.Frame) // which serves a replacement that differs only in its log
	if verdict.Incomplete || verdict.Status != client.OK || inquiry.Serving(ctx, own).Key == own.Key {
		name += "." + verdict.ReplacedIn
	}
	replacement, _, err := a.db.Lookup(ctx, key.InPass(verdict.ReplacedIn))
	return standIn{name, replacement}, unreadable(key, err)
}
