package dispatch

import "slices"

// A resident or shared program may take minutes to load. Workers load it for the live run as soon as that is opened, or
// as they start. A frame that went to one meanwhile would only wait there, so it does so only if none has loaded.

// hasLoadedWorker reports whether one of this keeper's workers has loaded for a pass, and may have its frames.
func (t *Table) hasLoadedWorker(p *pass) bool {
	return p.prompt() && p.id.Run == t.self.Load &&
		slices.ContainsFunc(t.roster, func(w *worker) bool { return w.loaded == p.id.Run && w.suits(p) })
}

// reviewLoading notes whether any keeper has a worker that has loaded for a pass.
func (t *Table) reviewLoading(p *pass) {
	isLoaded := func(r Report) bool { return r.Loaded == p.id.Run && !slices.Contains(r.Unfit, p.id) }
	p.hasLoaded = p.prompt() && p.id.Run == t.self.Load &&
		(t.hasLoadedWorker(p) || slices.ContainsFunc(t.self.Reports, isLoaded))
}

// loadedRun is for this keeper's Report.
func (t *Table) loadedRun() uint64 {
	if slices.ContainsFunc(t.passes, t.hasLoadedWorker) {
		return t.self.Load
	}
	return 0
}

// isLoading reports whether a worker is still loading for a pass that has other workers.
func (w *worker) isLoading(p *pass) bool { return p.hasLoaded && w.loaded != p.id.Run }
