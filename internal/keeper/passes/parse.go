package passes

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strings"

	"github.com/halcyon-daq/butterfly/client"
	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/keeper/lineage"
	"github.com/halcyon-daq/butterfly/internal/keeper/request"
	"github.com/halcyon-daq/butterfly/internal/keeper/results"
	"github.com/halcyon-daq/butterfly/internal/keeper/tasks"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/internal/model/task"
	"github.com/halcyon-daq/butterfly/internal/transport/wire"
)

const (
	// maxWorkerName is the length of NODE/JOB at its longest.
	maxWorkerName = 64 + 1 + 64
)

func checkParameters(parameters map[string]string) error {
	if err := cluster.CheckParameters(parameters); err != nil {
		return wire.Errorf(http.StatusBadRequest, "%w", err)
	}
	return nil
}

// checkAgainstRun refuses a pass that cannot be what was meant, given its run.
func (m *Manager) checkAgainstRun(p results.Pass) error {
	record := m.watch.RunRecord(p.Run)
	if slices.Contains([]string{p.Name, p.Input, p.Redoes}, frame.Prompt) && !m.tasks.HasPrompt(p.Run, record) {
		return wire.Errorf(http.StatusConflict, "run %d was taken with `processing: false`, and has no prompt pass: "+
			"process its frames under another name", p.Run)
	}
	if opened := m.tasks.PromptOf(p.Run, record); p.Name == frame.Prompt && record.Opened != 0 &&
		!tasks.SameSpec(p, opened) {
		return wire.Errorf(http.StatusConflict, "run %d was opened with %s for its prompt pass: choose a new name",
			p.Run, tasks.Describe(opened))
	}
	if _, begun := m.db.Pass(p.Run, p.Name); begun || p.Frames.Empty() {
		return nil
	}
	frames := m.lineage.OwedTo(p.Run)("")
	if record.Ended && p.Frames[0].From >= frames.End() {
		return wire.Errorf(http.StatusBadRequest, "run %d has %d frames a stream, and so none of %.80s", p.Run,
			frames.End(), p.Frames)
	}
	if err := m.db.PlanOf(p).CheckUndivided(frames); err != nil {
		return Refusal(err)
	}
	return nil
}

// ParsePass checks a definition, and completes it from its run, which has or is to have the given streams.
func (m *Manager) ParsePass(t request.Target, spec client.PassSpec, streams []string) (results.Pass, error) {
	if err := checkKeys(&spec); err != nil {
		return results.Pass{}, err
	}
	p := results.Pass{Run: t.Run, Name: t.Pass, PassSpec: spec}
	p.Program = cmp.Or(spec.Program, frame.Prompt)
	if t.Pass == frame.Prompt && len(spec.Streams)+len(spec.Frames)+len(spec.Only) > 0 {
		return p, wire.Errorf(http.StatusBadRequest,
			"the prompt pass covers the whole run: give a pass over a part of it another name")
	}
	if spec.Distrusts != "" && (spec.Redoes == "" || len(spec.Distrusts) > maxWorkerName) {
		return p, wire.Errorf(http.StatusBadRequest,
			"only a redo can distrust a worker, whose name has at most %d bytes", maxWorkerName)
	}
	if spec.Redoes != "" {
		var err error
		if p, err = m.parseRedo(t, spec); err != nil {
			return p, err
		}
	} else if err := m.resolve(&p, streams); err != nil {
		return p, Refusal(err)
	}
	if err := m.spellOutStreams(&p); err != nil {
		return p, err
	}
	if err := m.checkNames(t, p, spec); err != nil {
		return p, err
	}
	if p.Redoes != "" {
		if err := m.db.Plan(p.Run, p.Redoes).Narrow(&p.PassSpec); err != nil {
			return p, Refusal(err)
		}
	}
	if err := m.db.PlanOf(p).CheckCost(m.tasks.StreamCount(m.watch.RunRecord(t.Run))); err != nil {
		return p, Refusal(err)
	}
	return p, nil
}

// parseRedo makes a redo of the pass that spec names, over the tasks that spec selects.
func (m *Manager) parseRedo(t request.Target, spec client.PassSpec) (p results.Pass, _ error) {
	first, begun := m.db.Pass(t.Run, spec.Redoes)
	if !begun || t.Pass == frame.Prompt || spec.Program != "" || len(spec.Parameters) > 0 ||
		spec.Gathers() {
		return p, wire.Errorf(http.StatusBadRequest,
			"a redo names a pass of its run that has begun, and gives no program, parameters, groups, "+
				"span or input of its own")
	}
	if err := m.tasks.SetAside(m.db.PlanOf(first), m.watch.RunRecord(t.Run)); err != nil {
		return p, Refusal(err)
	}
	p = lineage.RedoOf(first, t.Pass)
	p.Streams, p.Frames, p.Only, p.Distrusts = spec.Streams, spec.Frames, spec.Only, spec.Distrusts
	if len(spec.Files) > 0 { // takeReplacements checks them
		p.Files = map[string]string{}
		maps.Copy(p.Files, first.Files)
		maps.Copy(p.Files, spec.Files)
	}
	return p, nil
}

// checkNames checks that the program and the streams of a pass exist. spec is what the request said.
func (m *Manager) checkNames(t request.Target, p results.Pass, spec client.PassSpec) error {
	// A cluster with no prompt program can still take runs.
	bare := t.Pass == frame.Prompt && spec.Program == ""
	marks := spec.Distrusts != "" // which it must do even if its program has been retired
	if _, known := m.Config.Now().Programs[p.Program]; !known && !bare && !marks {
		return wire.Errorf(http.StatusBadRequest, "%.80q is not one of the cluster's programs: %v", p.Program,
			slices.Sorted(maps.Keys(m.Config.Now().Programs)))
	}
	streams := m.allGroups(p)
	for _, stream := range slices.Concat(p.Streams, slices.Collect(maps.Keys(spec.Only))) {
		if !slices.Contains(streams, stream) {
			return wire.Errorf(http.StatusBadRequest, "run %d has no stream %.80q, or the pass has no such group",
				t.Run, stream)
		}
	}
	return nil
}

// checkKeys checks what can be checked of a definition by itself, and puts its lists in order.
func checkKeys(spec *client.PassSpec) (err error) {
	if err := task.CheckBytes(*spec); err != nil {
		return Refusal(err)
	}
	for _, source := range spec.Files {
		if strings.HasPrefix(source, client.NewestPrefix) {
			return wire.Errorf(http.StatusBadRequest, "only a prompt pass can have a file of the form newest:PASS")
		}
	}
	spec.Streams = slices.Compact(slices.Sorted(slices.Values(spec.Streams)))
	if spec.Frames, err = parseRanges(spec.Frames); err != nil {
		return err
	}
	count := 0
	for stream, ranges := range spec.Only {
		if count += len(ranges); len(ranges) == 0 || count > client.MaxRanges {
			return wire.Errorf(http.StatusBadRequest, "only: each stream needs a range, and all together may have %d",
				client.MaxRanges)
		}
		if spec.Only[stream], err = parseRanges(ranges); err != nil {
			return err
		}
	}
	return checkParameters(spec.Parameters)
}

// resolve checks a pass's groups, span and input against its run, and fixes each group's streams.
func (m *Manager) resolve(p *results.Pass, streams []string) error {
	record := m.watch.RunRecord(p.Run)
	switch _, begun := m.db.Pass(p.Run, p.Input); {
	case p.Input == "":
	case p.Name == frame.Prompt:
		return errors.New("the prompt pass reads the raw frames, and takes no input")
	case p.Input == p.Name:
		return fmt.Errorf("the inputs form a circle: %s reads %[1]s", p.Name)
	case !begun: // so no longer circle can form
		return fmt.Errorf("the input %.80q is not a pass of run %d that has begun", p.Input, p.Run)
	}
	plan := m.db.PlanOf(*p)
	if p.Input != "" || p.Name == frame.Prompt { // what it builds on may be an earlier build's
		if err := m.tasks.SetAside(m.db.Plan(p.Run, cmp.Or(p.Input, p.Name)), record); err != nil {
			return err
		}
	}
	err := plan.Resolve(streams)
	p.Members, p.LeftOut = plan.Members, plan.LeftOut
	switch {
	case err == nil && p.Name == frame.Prompt && p.Parameters[client.RestoredFrom] != "":
		// A restored run's prompt pass may be older than the cluster file. The run gets only those of the file's passes
		// that fit it.
	case err == nil && p.Name == frame.Prompt:
		_, err = m.Config.Now().Chain(p.Run, p.PassSpec, streams)
	case err == nil && record.Ended:
		err = plan.TooLarge(streams, m.lineage.OwedTo(p.Run))
	}
	return err
}

// parseRanges makes a set of ranges that may overlap, and be in any order.
func parseRanges(ranges []client.Range) (frame.Set, error) {
	for _, r := range ranges {
		if r.From >= r.To {
			return nil, wire.Errorf(http.StatusBadRequest, "the range from %d to %d has no frame", r.From, r.To)
		}
	}
	slices.SortFunc(ranges, func(a, b frame.Range) int { return cmp.Compare(a.From, b.From) })
	return frame.Join(ranges), nil
}
