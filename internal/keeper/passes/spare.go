package passes

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"time"

	"github.com/halcyon-daq/butterfly/client"
	"github.com/halcyon-daq/butterfly/internal/base/clock"
	"github.com/halcyon-daq/butterfly/internal/keeper/results"
	"github.com/halcyon-daq/butterfly/internal/keeper/watch"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/internal/model/timing"
)

// An awaitedFile is a chosen calibration that an unfinished pass cannot read.
type awaitedFile struct {
	run        uint64
	pass, name string
	file       frame.Key
}

// ChooseSpares chooses again for passes that wait in vain for the calibration with which they began, until ctx ends.
// They wait as they do for a rolling one: a prompt pass for as long as it would for a frame, and a redo until the file
// is lost. So do all while the sites are apart, since the other may be using it.
func (m *Manager) ChooseSpares(ctx context.Context) {
	calibrated := m.progress.SelectPasses(func(p client.Pass) bool { return len(p.Newest) > 0 && !p.Over() })
	for since := (map[awaitedFile]time.Time{}); clock.Sleep(ctx, watch.ChoreEvery); {
		before := since
		since = map[awaitedFile]time.Time{}
		for _, w := range m.awaitedFiles(m.ifHeard(calibrated)) {
			if w.pass == frame.Prompt && !m.watch.Apart() {
				since[w] = cmp.Or(before[w], time.Now())
			}
			overdue := !since[w].IsZero() && time.Since(since[w]) >= timing.UnknownWait(m.Config.Now().Deadline)
			if !overdue && !m.watch.OutputLost(w.file) {
				continue
			}
			if err := m.chooseSpare(ctx, w); err != nil {
				m.Log.Warn("cannot replace a calibration yet", "run", w.run, "file", w.name, "error", err)
			}
		}
	}
}

func (m *Manager) awaitedFiles(passes []client.Pass) (files []awaitedFile) {
	if m.db.Problem() != nil {
		return nil
	}
	for _, pass := range passes {
		p := m.db.AsLeased(m.db.Plan(pass.Run, pass.Name).Pass)
		for _, name := range slices.Sorted(maps.Keys(p.Newest)) {
			if p.Files[name] != "" && m.locator.Reachable(p.File(name)) != nil {
				files = append(files, awaitedFile{p.Run, p.Name, name, p.File(name)})
			}
		}
	}
	return files
}

// chooseSpare has the ledger take the newest calibration that is within reach. Every keeper tries, and the first wins.
// If that has the very same bytes, they only become a file again.
func (m *Manager) chooseSpare(ctx context.Context, w awaitedFile) error {
	if err := m.checkNotBehind(ctx, watch.AllConfirmed(watch.OnResults)); err != nil {
		return err
	}
	p, _ := m.db.Pass(w.run, w.pass)
	spares := m.db.Spares(p)
	if p = results.WithSpares(p, spares); p.File(w.name) != w.file {
		return nil
	}
	lost := p.FileChecksums[w.name]
	path, _, err := m.findNewest(ctx, m.runsToLearnFrom(w.run), w.name, p.Newest[w.name].Pass, choice{notSum: lost})
	if err != nil || path == "" { // the pass says what it waits for
		return err
	}
	file, err := m.secureNewest(ctx, w.run, path)
	if err != nil || file.Checksum == lost {
		return err
	}
	m.Log.Warn("replacing a calibration that cannot be read", "run", w.run, "file", w.name, "spare", path)
	ctx, cancel := context.WithTimeout(ctx, controlWithin)
	defer cancel()
	return m.db.ChangeControl(ctx, w.run, frame.Prompt, func(c *results.Control) {
		c.AddSpare(len(spares), results.Spare{Name: w.name, Lost: lost, Path: file.Path, Checksum: file.Checksum})
	})
}
