package sim

import (
	"cmp"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/http"
	"slices"
	"time"

	"github.com/halcyon-daq/butterfly/client"
	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
)

// Retained is Operated with archives. The sites evict all that they may, and people recall and pin it.
// One more run is simply taken and ended, early, so that it is evicted and recalled while the faults last.
func Retained(seed uint64) Setup {
	s, rng := Operated(seed), rand.New(rand.NewPCG(seed, 21))
	s.Archives = pick(rng, []int{1, 2, 2})
	const plain = run + 3
	s.Commands = append(s.Commands, Command{At: 2 * time.Second, Verb: OpenRun, Run: plain},
		Command{At: 3 * time.Second, Verb: Send, Run: plain, Frames: 5},
		Command{At: 9 * time.Second, Verb: EndRun, Run: plain})
	for at := 12 * time.Second; at < closeOf(s.Frames); at += seconds(rng, 0, 10) {
		verb, number := pick(rng, []Verb{RecallRun, RecallRun, PinRun, UnpinRun}), min(run+1+rng.Uint64N(4), plain)
		s.Commands = append(s.Commands, Command{At: at, Verb: verb, Run: number, Site: rng.IntN(2)})
	}
	slices.SortStableFunc(s.Commands, func(a, b Command) int { return cmp.Compare(a.At, b.At) })
	return s
}

func (w *world) nameArchives(c *cluster.Config) {
	if w.Archives == 0 {
		return
	}
	w.openArchives()
	c.BundleSize = cluster.Size(3 * w.FrameSize / w.weight())
	c.Retention = cluster.Retention{KeepRecalled: 8 * time.Second, Archives: map[string]*cluster.Archive{}}
	c.Retention.Outputs, c.ScrubPeriod = []string{frame.Prompt}, scrubPeriod
	for _, site := range Sites[:w.Archives] {
		c.Retention.Archives[site] = &cluster.Archive{URL: "https://" + site + "-archive.test", DiskOnly: true}
	}
}

// checkEvicted is told of each primary copy that goes, and that no deletion covers: its own site must still have it.
func (w *world) checkEvicted(m *machine, f *sentFrame) {
	rotten := slices.ContainsFunc(m.disks, func(v *volume) bool { return v.rotten[f.key] })
	if w.Archives == 0 || rotten {
		return
	}
	if w.now() < w.calmAt {
		w.figures.Evicted++
	}
	if w.copiesOf(f)[m.location] == 0 {
		w.broken(2, "%s has evicted %s, which its site's archive lacks", m.Name, f.key)
	}
}

// roundTrip: in calm, all of a run is evicted once it is unpinned, and all of it comes back when it is recalled.
func (w *world) roundTrip(r *runHistory) *Violation {
	k, verb := w.keepers[0][0].life, UnpinRun
	if r.wasEvicted {
		verb = RecallRun
	}
	for _, f := range r.frames {
		conflict := slices.ContainsFunc(r.frames, func(o *sentFrame) bool { return o.key == f.key && o.sum != f.sum })
		if !f.owed() || w.mayBeDeleted(r, f) || conflict && !r.wasEvicted {
			continue
		}
		for site := range w.Archives {
			if stored := w.onDisks(f)[site] > 0; stored != r.wasEvicted && !r.cameBack {
				w.call(r, k, Command{At: w.now(), Verb: verb, Run: r.number})
				return w.inCalm(2, "%s is on the disks %v, despite a %s", f.key, w.onDisks(f), verb)
			}
		}
	}
	if !r.wasEvicted {
		r.wasEvicted = true
		return w.inCalm(2, "run %d has yet to be recalled", r.number)
	}
	r.cameBack = true
	return w.outputsArchived(k, r)
}

// outputsArchived: each archive has every prompt output that can be used as it is, unless the pass has no bundles.
func (w *world) outputsArchived(k *process, r *runHistory) *Violation {
	var bundles []client.Bundle
	status, err := k.get(fmt.Sprintf("runs/%d/passes/prompt/bundles", r.number), &bundles)
	if r.number == run || status == http.StatusConflict {
		return nil
	}
	listed, unlisted := w.listPass(k, r, frame.Prompt)
	if err := cmp.Or(err, unlisted); err != nil {
		return w.inCalm(4, "%s does not list the outputs of run %d: %v", k.Name, r.number, err)
	}
	for _, key := range slices.SortedFunc(maps.Keys(listed), frame.Key.Compare) {
		result := listed[key]
		if result.Status != client.OK || result.OutputLost || result.Incomplete || result.ReplacedIn != "" {
			continue
		}
		w.figures.OutputsArchived++
		for site, a := range w.archives[:w.Archives] {
			if !a.hasBytes(value(frame.ParseSum(result.Checksum))) {
				return w.inCalm(4, "the archive of %s lacks %s", Sites[site], key)
			}
		}
	}
	return nil
}
