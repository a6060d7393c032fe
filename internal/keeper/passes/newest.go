package passes

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"time"

	"github.com/halcyon-daq/butterfly/client"
	"github.com/halcyon-daq/butterfly/internal/base/clock"
	"github.com/halcyon-daq/butterfly/internal/keeper/lineage"
	"github.com/halcyon-daq/butterfly/internal/keeper/locate"
	"github.com/halcyon-daq/butterfly/internal/keeper/request"
	"github.com/halcyon-daq/butterfly/internal/keeper/results"
	"github.com/halcyon-daq/butterfly/internal/keeper/watch"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/internal/model/inventory"
	"github.com/halcyon-daq/butterfly/internal/model/task"
	"github.com/halcyon-daq/butterfly/internal/model/timing"
	"github.com/halcyon-daq/butterfly/internal/transport/protocol"
)

// A prompt pass with a file of the form newest:PASS does not begin as its run is opened, since that must never wait.
// It begins once the file has been chosen. Every keeper tries, and the ledger takes the first choice.

var (
	errUnfinished = errors.New("the last run's calibration is unfinished")
	errFarAway    = errors.New("it has yet to come from the other site")
)

// BeginCalibrated begins such passes, until ctx ends. Each keeper counts the wait on its own clock.
func (m *Manager) BeginCalibrated(ctx context.Context) {
	type wait struct{ run, opening uint64 } // see results.Control
	queue := m.watch.NewQueue()
	for since := (map[wait]time.Time{}); clock.Sleep(ctx, watch.ChoreEvery); {
		before := since
		since = map[wait]time.Time{}
		for _, run := range slices.Backward(m.newestFirst(queue.Take())) {
			if run.place != 0 || run.Deleted() {
				continue
			}
			queue.Again(run.id)
			w := wait{run: run.id}
			if run.Opened == 0 {
				w.opening = m.db.Control(run.id, frame.Prompt).Opening
			}
			since[w] = cmp.Or(before[w], time.Now())
			waited, config := time.Since(since[w]), m.Config.Now()
			if run.Opened != 0 || waited >= timing.OpenWait(config.Deadline) {
				m.BeginIfCalibrated(ctx, run.id, waited < config.WaitForCalibration())
			}
		}
	}
}

// BeginIfCalibrated makes one attempt to begin a run's prompt pass, if that is waiting for its files to be chosen.
func (m *Manager) BeginIfCalibrated(ctx context.Context, run uint64, mayWait bool) {
	prompt := m.tasks.PromptOf(run, m.watch.RunRecord(run))
	if _, begun := m.db.Pass(run, frame.Prompt); begun || len(prompt.Newest) == 0 || m.db.Problem() != nil {
		return
	}
	if m.watch.RunCopy(run).Awaits(inventory.Open) {
		return // the ledger has yet to give the run its place
	}
	err := m.chooseNewest(ctx, &prompt, mayWait) // with no time limit, since another try would have the same work
	if err == nil {
		ctx, cancel := context.WithTimeout(ctx, controlWithin)
		defer cancel()
		_, _, err = m.beginChain(ctx, prompt, m.watch.StreamsOf(run))
	}
	if err != nil && !errors.Is(err, errUnfinished) {
		m.Log.Warn("cannot begin the prompt pass yet", "run", run, "error", err)
	}
}

// chooseNewest fills in the files of a prompt pass that is about to begin.
func (m *Manager) chooseNewest(ctx context.Context, p *results.Pass, mayWait bool) error {
	if _, begun := m.db.Pass(p.Run, p.Name); begun || len(p.Newest) == 0 {
		return nil
	}
	if err := m.checkNotBehind(ctx, watch.AllConfirmed(watch.OnResults)); err != nil {
		return err
	}
	chain, _ := m.Config.Now().Chain(p.Run, p.PassSpec, m.watch.StreamsOf(p.Run)) // as beginChain will find it
	earlier, newest := m.runsToLearnFrom(p.Run), maps.Clone(p.Newest)
	files, sums := map[string]string{}, map[string]string{}
	for _, name := range slices.Sorted(maps.Keys(newest)) {
		source := task.PlanIn(chain, newest[name].Pass)
		path, note, err := m.findNewest(ctx, earlier, name, newest[name].Pass, choice{mayWait: mayWait})
		var file lineage.FileSource
		if err == nil {
			file, err = m.secureNewest(ctx, p.Run, path)
		}
		if errors.Is(err, errFarAway) && !mayWait {
			note = path + " was slow to come from the other site"
			if path, _, err = m.findNewest(ctx, earlier, name, newest[name].Pass, choice{onlyHere: true}); err == nil {
				file, err = m.secureNewest(ctx, p.Run, path)
			}
		}
		if err != nil {
			return fmt.Errorf("file %s: %w", name, err)
		}
		if path != "" {
			files[name], sums[name] = file.Path, file.Checksum
		}
		_, inChain := source.OnlyOutputs()
		newest[name] = client.Newest{Pass: newest[name].Pass, Rolling: inChain && !source.OverWholeRun(), Note: note}
	}
	maps.Copy(files, p.Files)
	maps.Copy(sums, p.FileChecksums)
	p.Files, p.FileChecksums, p.Newest = files, sums, newest
	return nil
}

// secureNewest makes a file of a run's calibration, if it has one. While the link is slow, only the site that has the
// file can use it, so the choice is left to a keeper whose site is getting the run's frames.
func (m *Manager) secureNewest(ctx context.Context, run uint64, path string) (none lineage.FileSource, _ error) {
	if path == "" {
		return none, nil
	}
	own, _ := http.NewRequestWithContext(ctx, http.MethodGet, "/", nil) // the keeper is its own reader here
	source, err := m.findFile(own, path)
	if err != nil {
		return none, err
	}
	sum := source.Served().Sum
	err = m.locator.SecureSoon(ctx, source, protocol.Put)
	switch slow := errors.Is(err, locate.ErrStillCopying) && ctx.Err() == nil || m.locator.Crawls(sum); {
	case slow && !m.keepsUpWith(run):
		return none, errUnfinished
	case slow && source.Store.Location != m.Self.Location:
		return none, errFarAway
	case err != nil:
		return none, err
	}
	return lineage.FileSource{Path: path, Checksum: sum.String()}, nil
}

// keepsUpWith reports whether this site has at least half of the frames that the sites have of a run.
func (m *Manager) keepsUpWith(run uint64) bool {
	view := m.watch.Snapshot(run)
	here, lacking := 0, 0
	for _, s := range view.RawSeries(run) {
		summary := view.Summary(s)
		here, lacking = here+summary.Here.Len(), lacking+summary.There.Minus(summary.Here).Len()
	}
	return here > 0 && here >= lacking
}

// newestFirst lists those of some runs that have begun, by their Sequence.
func (m *Manager) newestFirst(ids []uint64) (runs []placedRun) {
	for _, id := range ids {
		if run := m.placed(id); run.Sequence != 0 {
			runs = append(runs, run)
		}
	}
	slices.SortFunc(runs, func(a, b placedRun) int {
		return cmp.Or(cmp.Compare(b.Sequence, a.Sequence), cmp.Compare(b.id, a.id))
	})
	return runs
}

// runsToLearnFrom lists the runs before one whose calibrations may serve it, the newest first. It leaves out restored
// runs, stray frames that nobody has opened or ended, and runs that left out one of its streams. No frames are known
// to be strays while the other site cannot be heard, since their run may have been opened there.
func (m *Manager) runsToLearnFrom(run uint64) []placedRun {
	apart := m.otherSiteIsSilent() // first, since its answer brings the openings
	runs, streams := m.newestFirst(m.watch.Runs()), m.watch.RunRecord(run).Streams
	runs = runs[slices.IndexFunc(runs, func(r placedRun) bool { return r.id == run })+1:]
	return slices.DeleteFunc(runs, func(r placedRun) bool {
		leftOut := func(stream string) bool { return !slices.Contains(r.Streams, stream) }
		partial := len(r.Patterns) > 0 && !slices.Contains(r.Patterns, inventory.EveryStream)
		return r.restored() || !r.placed() && !apart || partial && slices.ContainsFunc(streams, leftOut)
	})
}

// A choice says how a calibration is to be chosen.
type choice struct {
	mayWait  bool   // for the last run's, if that is unfinished
	onlyHere bool   // the other site's outputs would be too slow to come
	notSum   string // of a file that is out of reach
}

func (m *Manager) inReach(output frame.Key, c choice) bool {
	if c.onlyHere {
		return len(m.watch.Holders(output, m.Self.Location)) > 0
	}
	return m.locator.Reachable(output) == nil
}

// findNewest gives the path of a pass's newest whole output, and says what it has passed over. Failing that, it gives
// the file that the last prompt pass had under that name, which may be an upload, or have outlived its run.
func (m *Manager) findNewest(
	ctx context.Context, earlier []placedRun, name, pass string, c choice,
) (path, note string, err error) {
	kept, err := m.lastUsed(ctx, earlier, name, c)
	if err != nil {
		return "", "", err
	}
	for i, run := range earlier {
		c.mayWait = c.mayWait && i == 0
		path, why, err := m.newestIn(ctx, run, pass, c)
		if origin, _ := frame.ParsePath(kept); path == "" && origin.Run == run.id && origin.Pass != "" {
			path = kept
		}
		if why != "" && note == "" {
			note = fmt.Sprintf("pass %s of run %d was not ready: %.200s", pass, run.id, why)
		}
		if err != nil || path != "" {
			return path, note, err
		}
	}
	return kept, cmp.Or(note, "no earlier run has a pass "+pass), nil
}

// lastUsed is the path of the newest file that a prompt pass has had under a name, and that still stands, or is empty.
func (m *Manager) lastUsed(ctx context.Context, earlier []placedRun, name string, c choice) (string, error) {
	for _, run := range earlier {
		prompt, _ := m.db.Pass(run.id, frame.Prompt)
		prompt = m.db.AsLeased(prompt)
		file := lineage.FileSource{Path: prompt.Files[name], Checksum: prompt.FileChecksums[name]}
		if file.Path == "" || m.watch.OutputLost(prompt.File(name)) || file.Checksum == c.notSum {
			continue
		}
		if stands, err := m.lineage.Inquire(run.id).Stands(ctx, file); err != nil || stands {
			return file.Path, err
		}
	}
	return "", nil
}

// newestIn gives the path of the last whole output of one run's pass, if it has one, and says what the pass lacks.
func (m *Manager) newestIn(ctx context.Context, run placedRun, name string, c choice) (path, why string, _ error) {
	plan := m.db.Plan(run.id, name)
	if _, begun := m.db.Pass(run.id, name); !begun && run.place != 0 || plan.Owner != "" { // anybody may own one
		return "", "", nil
	}
	if run.Deleted() {
		return "", "the run was deleted", nil
	}
	if !run.placed() && c.mayWait {
		return "", "", errUnfinished
	} else if !run.placed() {
		return "", "the run may have been opened at the other site, which did not answer", nil
	}
	pass := client.Pass{Incomplete: "it has not begun"}
	if run.place != 0 {
		var err error
		if pass, err = m.progress.Pass(ctx, request.Target{Run: run.id, Pass: name}); err != nil {
			return "", "", err
		}
	}
	if !doneForNow(pass) && c.mayWait {
		return "", "", errUnfinished
	}
	if !pass.Complete && (plan.OverWholeRun() || pass.State != client.Running) {
		return "", pass.Incomplete, nil
	}
	path, why, err := m.lastWhole(ctx, plan, run.RunRecord, c)
	return path, cmp.Or(pass.Incomplete, why), err
}

// lastWhole gives the path of a pass's last output that is whole and can be read, and says why a later one is not.
func (m *Manager) lastWhole(
	ctx context.Context, plan task.Plan, run inventory.RunRecord, c choice,
) (path, why string, _ error) {
	q := m.lineage.Inquire(plan.Run)
	if doubts, err := q.Doubts(ctx, plan.Name); err != nil || len(doubts) > 0 {
		return "", "it is in doubt", err
	}
	outputs, _ := plan.OnlyOutputs()
	done, _ := m.db.Done(outputs)
	inRun := plan.TasksOf(m.lineage.OwedTo(plan.Run)(""))
	for _, n := range slices.Backward(slices.Collect(done.Intersect(inRun).All())) {
		output, whole, err := q.Calibration(ctx, outputs.At(n))
		if err != nil || whole && m.inReach(output, c) {
			return m.db.PublicKey(output).String(), why, err
		}
		why = "its last result is a failure, is incomplete, or cannot be read"
	}
	return "", cmp.Or(why, "it has no result"), nil
}
