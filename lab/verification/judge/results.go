package judge

import (
	"net/http"
	"slices"
	"time"

	"github.com/halcyon-daq/butterfly/lab/verification/record"
)

// oneResult: whoever is asked, and whenever, a frame has the same result in a pass.
func oneResult(h *history, v *Verdict) {
	for _, e := range h.listings {
		for _, r := range e.Listing.Results {
			first := h.frame(r.Key).results[e.Listing.Pass].Result
			sameTime := r.Committed.Equal(first.Committed)
			same := r
			same.OutputLost, same.ReplacedIn, same.Committed = first.OutputLost, first.ReplacedIn, first.Committed
			v.require(same == first && sameTime, e.To, "%s lists %+v in pass %s, which was %+v", e.Listing.Keeper, r, e.Listing.Pass, first)
		}
	}
}

// listings: a listing repeats nothing, and leaves out nothing that its keeper has shown. A follower, even
// one that takes its cursor from keeper to keeper, gets each result exactly once.
func listings(h *history, v *Verdict) {
	type view struct{ who, pass string }
	shown, followed := map[view]map[record.Key]time.Time{}, map[view]map[record.Key]bool{}
	for _, e := range h.listings {
		l := e.Listing
		keeper, follower, got := view{l.Keeper, l.Pass}, view{l.Follower, l.Pass}, map[record.Key]bool{}
		if shown[keeper] == nil {
			shown[keeper] = map[record.Key]time.Time{}
		}
		if l.Follower != "" {
			if followed[follower] == nil {
				followed[follower] = got
			}
			got = followed[follower]
		}
		for _, r := range l.Results {
			v.require(!got[r.Key], e.To, "%s repeats %s in pass %s (follower %q)", l.Keeper, r.Key, l.Pass, l.Follower)
			if got[r.Key] = true; shown[keeper][r.Key].IsZero() {
				shown[keeper][r.Key] = e.To
			}
		}
		if l.Follower == "" {
			for key, at := range shown[keeper] {
				v.require(got[key] || at.After(e.From), e.To, "%s no longer lists %s in pass %s", l.Keeper, key, l.Pass)
			}
		}
	}
	for follower, got := range followed {
		for _, f := range h.frames {
			if r, ok := f.results[follower.pass]; ok {
				v.require(got[f.Key], r.seen, "follower %s never got %s in pass %s", follower.who, f.Key, follower.pass)
			}
		}
	}
}

// everyFrame: each frame that survives has a result at every keeper, in time. Poisoned ones fail, and no others.
func everyFrame(h *history, v *Verdict) {
	type place struct {
		keeper, pass string
		key          record.Key
	}
	final := map[place]bool{}
	for _, e := range h.listings {
		for _, r := range e.Listing.Results {
			if e.Listing.Final {
				final[place{e.Listing.Keeper, e.Listing.Pass, r.Key}] = true
			}
		}
	}
	for _, f := range h.frames {
		for _, pass := range h.Passes {
			r, done := f.results[pass]
			if done || h.survived(f) {
				lacking := slices.DeleteFunc(slices.Clone(h.keepers), func(keeper string) bool { return final[place{keeper, pass, f.Key}] })
				v.require(len(lacking) == 0, h.end.To, "%s has no result in pass %s at %v", f.Key, pass, lacking)
			}
			if !done {
				continue
			}
			put, sent := f.first(mayHaveBeenTaken)
			v.require(sent && put.Put.Poison == (r.Status == "failed"), r.seen, "%s (sent: %v) is %s in pass %s", f.Key, sent, r.Status, pass)
			v.require(pass != "prompt" || r.seen.Sub(put.From) <= deadline, r.seen, "%s waited %v for its result", f.Key, r.seen.Sub(put.From))
		}
	}
}

// outputs: an output is the committed attempt's, made from the frame's bytes, and in the end both sites serve it.
// It is lost only with a site, and its result then says so.
func outputs(h *history, v *Verdict) {
	type output struct {
		pass string
		key  record.Key
	}
	sums, audited := map[output]string{}, map[output]map[string]int{}
	for _, e := range h.reads {
		r, id := e.Read, output{e.Read.Pass, e.Read.Key}
		if r.Pass != "" && r.Final {
			if audited[id] == nil {
				audited[id] = map[string]int{}
			}
			audited[id][h.Keepers[r.Keeper]] = r.Status
		}
		if r.Pass == "" || r.Status != http.StatusOK {
			continue
		}
		if sums[id] == "" {
			sums[id] = r.Sum
		}
		f, o := h.frame(r.Key), r.Output
		right := o != nil && o.Key == r.Key && o.Pass == r.Pass && o.Attempt == f.results[r.Pass].Attempt && f.offered(o.Input)
		v.require(right && r.Sum == sums[id], e.To, "%s gave %+v as the output of %+v", r.Keeper, o, f.results[r.Pass].Result)
	}
	for _, e := range h.listings {
		for _, r := range e.Listing.Results {
			if !e.Listing.Final || r.Status != "ok" {
				continue
			}
			want, seen := http.StatusOK, h.frame(r.Key).results[e.Listing.Pass].seen
			if r.OutputLost {
				want = http.StatusGone
				// Its commit may have come to light only once the site was back.
				written := record.Span{From: seen.Add(-failover), To: seen}
				v.require(h.exposed(written, h.destroysSite), seen, "the output of %s in pass %s is lost, though no site was", r.Key, e.Listing.Pass)
			}
			got := audited[output{e.Listing.Pass, r.Key}][h.Keepers[e.Listing.Keeper]]
			v.require(got == want, seen, "the output of %s in pass %s reads %d at %s, not %d", r.Key, e.Listing.Pass, got, h.Keepers[e.Listing.Keeper], want)
		}
	}
}

// replaced: in the end, a lost output whose frame survives has a replacement at each site, made from that frame in its own pass's name.
// The program never writes the same bytes twice, so none can have been restored instead.
func replaced(h *history, v *Verdict) {
	for _, e := range h.listings {
		for _, r := range e.Listing.Results {
			f := h.frame(r.Key)
			if !e.Listing.Final || !r.OutputLost || !h.survived(f) {
				continue
			}
			served := slices.ContainsFunc(h.replacements, func(read record.Event) bool {
				o, sameSite := read.Read.Output, h.Keepers[read.Read.Keeper] == h.Keepers[e.Listing.Keeper]
				return sameSite && read.Read.Redo == r.ReplacedIn && read.Read.Key == r.Key &&
					o != nil && o.Key == r.Key && o.Pass == e.Listing.Pass && f.offered(o.Input)
			})
			v.require(served, e.To, "the output of %s in pass %s is lost, and the site of %s serves no replacement from pass %q", r.Key, e.Listing.Pass, e.Listing.Keeper, r.ReplacedIn)
		}
	}
}

// commitsGoOn: with one site dark and nothing else wrong, frames that were sent since get their results at the other.
func commitsGoOn(h *history, v *Verdict) {
	for _, cut := range h.cuts() {
		span := h.until(cut.Firm, func(f record.Fault) bool { return f.Kind != record.Cut || f.Location != cut.Location })
		if cut.Location == readout {
			continue
		}
		for _, f := range h.frames {
			if put, ok := f.first(acknowledged); ok && span.Contains(put.Widen(0, failover)) {
				r, done := f.results["prompt"]
				v.requireInTime(done && r.seen.Before(span.To), put.To, "%s had no result when %s had been dark for %v", f.Key, cut.Location, span.To.Sub(span.From))
			}
		}
	}
}

// oneBuild: every result names its program's build, and a pass has only one.
func oneBuild(h *history, v *Verdict) {
	builds := map[string]string{}
	for _, f := range h.frames {
		for pass, r := range f.results {
			if builds[pass] == "" {
				builds[pass] = r.ProgramID
			}
			v.require(r.ProgramID != "" && r.ProgramID == builds[pass], r.seen, "%s has the build %q in pass %s, which keeps to %q", f.Key, r.ProgramID, pass, builds[pass])
		}
	}
}

// paused: from the answer to a pause until the next request to resume, a pass commits nothing.
// A request to resume that got no clear answer may land late, so the pause after it proves nothing.
func paused(h *history, v *Verdict) {
	inDoubt := false
	for i, e := range h.controls {
		switch ok := e.Control.Status/100 == 2; {
		case e.Control.Verb == "resume":
			inDoubt = inDoubt || !ok
		case ok && inDoubt:
			inDoubt = false
		case ok && i+1 < len(h.controls):
			still := record.Span{From: e.To.Add(clocksAgree), To: h.controls[i+1].From}
			for _, f := range h.frames {
				if r, done := f.results[e.Control.Pass]; done && r.seen.After(still.From) && r.seen.Before(still.To) {
					v.require(r.Committed.Before(still.From), r.seen, "%s was committed at %s in a pass that was paused at %s", f.Key, clock(r.Committed), clock(e.To))
				}
			}
			v.Cases++ // a pause in which nothing was listed has held too
		}
	}
}
