package sim

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/halcyon-daq/butterfly/client"
	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/internal/transport/auth"
)

const physicist = auth.TokenPrefix + auth.PhysicistToken

// Owned is Random with a physicist, whose quota is too small for one pass. They try to discard any pass.
func Owned(seed uint64) Setup {
	s, rng := Random(seed), rand.New(rand.NewPCG(seed, 45))
	s.FrameSize, s.RealBytes, s.OutputSize, s.Link, s.Slots = 1e5, true, 0.1, 2.5, s.Slots+2
	s.Limits = map[string]cluster.Limit{physicist: {Weight: 1 + rng.IntN(3), OutputBytes: 1e5}}
	add := func(at time.Duration, verb Verb, pass string) {
		byAdmin := verb == BeginPass && pass == "production"
		c := Command{At: at, Verb: verb, Site: rng.IntN(2), Run: run, Pass: pass, Fails: "never", Physicist: !byAdmin}
		s.Commands = append(s.Commands, c)
	}
	last := closeOf(s.Frames).Seconds()
	add(3*time.Second, BeginPass, "kept") // which the quota will hold until calm
	for _, pass := range []string{"production", "first", "second"} {
		add(seconds(rng, 3, 12), BeginPass, pass)
	}
	for _, pass := range []string{"production", frame.Prompt, "first", "first", "second"} {
		add(seconds(rng, 10, last), DiscardPass, pass)
	}
	slices.SortStableFunc(s.Commands, func(a, b Command) int { return cmp.Compare(a.At, b.At) })
	return s
}

func (w *world) tokenFor(c Command) string {
	if c.Physicist {
		return value(auth.ReadToken(w.config, auth.PhysicistToken))
	}
	return w.token
}

// ownersServed: just the passes that were rightly discarded have lost their outputs, and a quota holds only its owner's
// passes, and only once it is reached. That owner then gives the pass up. passFinished sees to all other outputs.
func (w *world) ownersServed(k *process, r *runHistory, passes []client.Pass) (v *Violation) {
	discards := 0
	for _, pass := range passes {
		if v = cmp.Or(v, w.discardStands(k, r, pass)); pass.Discarded {
			discards++
		}
		if !strings.Contains(pass.Stalled, "quota") {
			continue
		}
		if used := w.bytesOwned(r, passes); pass.Owner != physicist || used < int64(w.Limits[physicist].OutputBytes) {
			return w.inCalm(4, "%s holds %+v, and the physicist has %d bytes", k.Name, pass, used)
		}
		w.figures.QuotaStalls++
		w.call(r, k, Command{At: w.now(), Verb: DiscardPass, Run: r.number, Pass: pass.Name, Physicist: true})
	}
	w.figures.Discards = max(w.figures.Discards, discards)
	return v
}

func (w *world) discardStands(k *process, r *runHistory, pass client.Pass) *Violation {
	discards := func(c *call) bool { return c.Verb == DiscardPass && c.Pass == pass.Name }
	confirmed := slices.ContainsFunc(r.calls, func(c *call) bool { return discards(c) && c.succeeded() })
	allowed := slices.ContainsFunc(r.calls, func(c *call) bool {
		return discards(c) && c.mayHaveWorked() && (!c.Physicist || pass.Owner == physicist)
	})
	if confirmed && !pass.Discarded || pass.Discarded && !allowed {
		return w.inCalm(4, "%s shows %+v; a discard was confirmed: %t, allowed: %t", k.Name, pass, confirmed, allowed)
	}
	for _, s := range w.streams {
		outputs := frame.Series{Run: r.number, Pass: pass.Name, Stream: s.name}
		if pass.Discarded && !w.storedAnywhere(outputs).Empty() {
			return w.inCalm(4, "the discarded outputs %s of %s take up room", w.storedAnywhere(outputs), outputs)
		}
	}
	return nil
}

func (w *world) storedAnywhere(name frame.Series) frame.Set {
	return w.stored(0, name).Union(w.stored(1, name))
}

// bytesOwned is the size of the physicist's outputs that are on a disk.
func (w *world) bytesOwned(r *runHistory, passes []client.Pass) (sum int64) {
	counted := map[frame.Key]bool{}
	for _, a := range w.attempts {
		owned := func(p client.Pass) bool { return p.Owner == physicist && p.Name == a.key.Pass }
		if a.key.Run == r.number && !counted[a.key] && slices.ContainsFunc(passes, owned) &&
			w.storedAnywhere(a.key.Series()).Has(a.key.N) {
			sum, counted[a.key] = sum+a.output.Size, true
		}
	}
	return sum
}
