package sim

import (
	"cmp"
	"errors"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/halcyon-daq/butterfly/client"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/program"
)

// honestBuild is what a worker calls a program that a function stands in for.
const honestBuild = "simulated"

// An attempt is one run of the program that came to its end, or one that the liar made up.
type attempt struct {
	key        frame.Key
	worker     *machine
	parameters map[string]string
	ended      time.Duration
	failed     bool
	output     frame.Copy
}

var errProgram = errors.New("exit status 1")

// fails decides by a pass's parameter "fails" whether the program does.
func fails(f program.Frame) bool {
	switch f.Parameters["fails"] {
	case "on-some":
		return f.N%7 == 2
	case "on-most":
		return f.N%7 != 2
	case "by-chance":
		return chance(0.2)
	}
	return false
}

// noteAttempt takes the output of an attempt, or nil if it failed.
func (m *machine) noteAttempt(name string, key frame.Key, parameters map[string]string, output []byte) {
	if w := m.world; w.attempts != nil {
		w.attempts[name] = &attempt{key, m, parameters, w.now(), output == nil, frame.Describe(key, output)}
	}
}

// sampleResults has some keeper list some pass.
func (w *world) sampleResults() {
	r, k := w.runs[rand.IntN(len(w.runs))], w.keepers[rand.IntN(2)][rand.IntN(w.Keepers)].life
	pass := frame.Prompt
	if len(r.calls) > 0 && chance(0.7) {
		pass = r.calls[rand.IntN(len(r.calls))].Pass
	}
	if k != nil && pass != "" {
		go w.listPass(k, r, pass) //nolint:errcheck // only what it lists is checked
	}
}

// listPass checks each result that a keeper lists, and returns them.
func (w *world) listPass(k *process, r *runHistory, pass string) (map[frame.Key]client.Result, error) {
	listed := map[frame.Key]client.Result{}
	return listed, k.list(r.number, pass, "", func(result client.Result) {
		key := frame.Key{Run: r.number, Pass: pass, Stream: result.Stream, N: result.Frame}
		first, seen := r.results[key]
		if _, twice := listed[key]; twice || seen && !r.purged && (first.Attempt != result.Attempt || first.Checksum != result.Checksum) {
			w.broken(4, "%s lists a second result for %s: %+v, after %+v", k.Name, key, result, first)
		}
		if listed[key] = result; !seen {
			r.results[key], r.lastWorker = result, result.Worker
			w.checkOrigin(k, r, key, result)
		}
	})
}

// checkOrigin holds a result against the attempt that it names. A worker supplies only an output's bytes and an exit status.
func (w *world) checkOrigin(k *process, r *runHistory, key frame.Key, result client.Result) {
	wrong := func(why string) { w.broken(4, "%s lists a result for %s %s: %+v", k.Name, key, why, result) }
	a := w.attempts[result.Attempt]
	switch {
	case a == nil || original(a.key) != original(key) || a.worker.Name != result.Worker || a.failed != (result.Status == client.Failed):
		wrong("that no such attempt made")
	case !a.failed && (a.output.Sum.String() != result.Checksum || a.output.Size != result.Size):
		wrong("whose checksum or size is not its output's")
	case result.ProgramID != honestBuild:
		wrong("from a build that only one worker has")
	case !result.Closed.IsZero() && result.Closed.Before(w.began) || result.Closed.After(time.Now()) || result.WorkSeconds > w.now().Seconds():
		wrong("with impossible times")
	case a.failed && !w.failedHonestly(key):
		wrong("that only the liar failed on")
	case !r.begunWith(original(key).Pass, a.parameters):
		wrong("made with other parameters than the pass was begun with")
	case r.halted(key.Pass, a.ended):
		wrong("made after the pass was paused or cancelled")
	}
	if a.failed {
		w.figures.Failures++
	}
}

// original is a key in the pass that its own pass redoes, if it does. That is the name that the program is told.
func original(key frame.Key) frame.Key {
	key.Pass, _, _ = strings.Cut(key.Pass, "-redo-")
	return key
}

func (w *world) failedHonestly(key frame.Key) bool {
	for _, a := range w.attempts {
		if original(a.key) == original(key) && a.failed && a.worker != w.liar {
			return true
		}
	}
	return false
}

// begins reports whether the call was told that a pass has begun with its parameters. An answer of 202 does not say so.
func (c *call) begins(pass string) bool {
	asked := c.Verb == BeginPass && c.Pass == pass || c.Verb == OpenRun && pass == frame.Prompt
	return asked && (c.status == http.StatusOK || c.status == http.StatusCreated)
}

// begunWith reports whether nobody was told that a pass has other parameters than these.
func (r *runHistory) begunWith(pass string, parameters map[string]string) bool {
	return r.purged || !slices.ContainsFunc(r.calls, func(c *call) bool { return c.begins(pass) && c.Fails != parameters["fails"] })
}

// halted reports whether a pass has certainly been cancelled or paused ever since a time.
func (r *runHistory) halted(pass string, since time.Duration) bool {
	return !r.purged && slices.ContainsFunc(r.calls, func(halt *call) bool {
		resumes := func(c *call) bool {
			return c.Verb == ResumePass && c.Pass == pass && c.mayHaveWorked() && !c.overBy(halt.sent)
		}
		stands := halt.state == client.Cancelled || halt.Verb == PausePass && halt.state == client.Paused && !slices.ContainsFunc(r.calls, resumes)
		return halt.Pass == pass && halt.overBy(since) && stands
	})
}

// passesFinished: every pass that was begun is there, and is cancelled or has a result and an output for every frame that survives.
func (w *world) passesFinished(k *process, r *runHistory, passes []client.Pass) *Violation {
	for _, c := range r.calls {
		i := slices.IndexFunc(passes, func(p client.Pass) bool { return p.Name == c.Pass })
		if !r.purged && (c.Verb == BeginPass && c.succeeded() && i < 0 || c.state == client.Cancelled && (i < 0 || passes[i].State != c.state)) {
			return w.inCalm(4, "%s has forgotten that it was answered %d %s", c.Command, c.status, c.state)
		}
	}
	v := w.ownersServed(k, r, passes)
	for _, pass := range passes { // all of them, so that they are helped on together
		if unfinished := w.passFinished(k, r, pass, passes); v == nil {
			v = unfinished
		}
	}
	return v
}

func (w *world) passFinished(k *process, r *runHistory, pass client.Pass, passes []client.Pass) *Violation {
	if !pass.Over() || pass.Complete && pass.Suspect > 0 {
		if cure := cureFor(pass); cure != "" {
			w.call(r, k, Command{At: w.now(), Site: k.location, Verb: cure, Run: r.number, Pass: pass.Name})
		}
		return w.inCalm(4, "%s shows pass %s of run %d as %+v", k.Name, pass.Name, r.number, pass)
	}
	listed, err := w.listPass(k, r, pass.Name)
	if err != nil {
		return w.inCalm(4, "%s does not list pass %s of run %d: %v", k.Name, pass.Name, r.number, err)
	}
	for key := range r.results {
		if _, still := listed[key]; key.Pass == pass.Name && !still && !r.purged {
			return w.inCalm(4, "%s no longer lists the result of %s", k.Name, key)
		}
	}
	if pass.State == client.Cancelled || pass.Redoes != "" {
		return nil
	}
	if pass.Gathers() {
		return w.tasksFinished(k, r, pass, passes, listed)
	}
	if !slices.ContainsFunc(passes, func(p client.Pass) bool { return p.Redoes == pass.Name }) {
		if v := w.distrustsStand(k, r, listed); v != nil {
			return v
		}
	}
	for _, s := range w.streams {
		raw := frame.Series{Run: r.number, Stream: s.name}
		for n := range w.storedAtBoth(raw).All() {
			key := raw.InPass(pass.Name).At(n)
			result, done := listed[key]
			if !done || result.Status == client.OK && !w.storedAtBoth(raw.InPass(cmp.Or(result.ReplacedIn, pass.Name))).Has(n) {
				return w.inCalm(4, "%s calls the pass complete, and %s has no result, or no output at both sites: %+v", k.Name, key, result)
			}
		}
	}
	return nil
}

// cureFor is what a person would do about a pass that is not over, or has suspect failures. Only a program that fails
// on most frames, or on all, should need them to end a stall.
func cureFor(pass client.Pass) Verb {
	switch {
	case pass.State == client.Paused:
		return ResumePass
	case pass.Conflict:
		return AcceptParameters
	case pass.State != client.Stalled && (!pass.Complete || pass.Gathers()): // a chain's must be settled unasked
		return ""
	case pass.Parameters["fails"] == "" || pass.Parameters["fails"] == "never":
		return ""
	case pass.Done == pass.Failed || pass.Parameters["fails"] == "on-most":
		return AcceptFailures
	}
	return ""
}
