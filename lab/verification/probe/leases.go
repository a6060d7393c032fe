package probe

import (
	"bytes"
	"fmt"
	"maps"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/fxamacker/cbor/v2"

	"github.com/halcyon-daq/butterfly/lab/verification/api"
	"github.com/halcyon-daq/butterfly/lab/verification/load"
)

// The documents leave out the fields of a poll. Those here are what a real worker and keeper were seen to send.
const runningState, finishedState, failedState = 1, 2, 3

type key struct {
	_            struct{} `cbor:",toarray"`
	Run          int64
	Pass, Stream string
	Frame        int
}

type lease struct {
	Attempt string
	Key     key
	Serial  int64
	MAC     uint64
}

// report names the store that has an output, or else carries the output's bytes.
func (l lease) report(build string, state int, output []any, store string, carried ...byte) []any {
	var sum, size, annex any // it has no log or files
	if output != nil {
		sum, size = output[1], output[3]
	}
	oneFrame := []any{0, ""} // the scope of a task that gathers no inputs
	usage := []any{0, 0}
	const cause, held = 0, false
	return []any{
		l.Attempt, l.Key, oneFrame, false, l.Serial, l.MAC, state, "", build, store, sum, size, cause, held, annex,
		usage, carried,
	}
}

// A rogue is a worker's certificate in other hands. Its secret makes it a process.
type rogue struct {
	prober
	node   node
	client *api.Client
	secret []byte
	build  string // that of the honest workers, to which the pass keeps
}

func (p prober) rogue(n node, secret []byte) *rogue {
	var pass struct {
		ProgramID string `json:"program_id"`
	}
	p.getJSON(p.keeper("/passes/prompt"), &pass)
	return &rogue{prober: p, node: n, client: holding(p.certificate(n)), secret: secret, build: pass.ProgramID}
}

// workerCommits has workers report what they were not leased. Each false output says how it was made.
func (p prober) workerCommits() {
	for _, n := range p.nodes {
		_, err := os.Stat(filepath.Join(p.secrets, "nodes", n.Name, "lease.key"))
		p.require((err == nil) == (n.Role == "keeper"), "only keepers get the key that seals leases; %s: %v", n.Name, err)
	}
	p.expect("detector", p.detector, put(p.keeper(""), []byte(`{"period":"1s"}`)), http.StatusCreated)
	next := 0
	p.requireGenuine(p.sendSlow(&next))
	r := p.rogue(p.firstOf("worker"), random(16))

	// Nobody else can use a lease, and its holder can. That also shows that these reports are understood.
	own := r.lease(&next)
	for _, thief := range r.thieves() {
		thief.forge("a stolen lease", own, own.Key)
		r.poll(r.atSite("keeper")[0], 0, false, own.report(r.build, runningState, nil, ""))
	}
	r.report(r.atSite("keeper")[0], false, own, own.Key, []byte("its own"), finishedState)
	output := p.awaitOutput(own.Key)
	p.require(string(output) == "its own", "a worker's own lease is committed: %.80q", output)
	second := r.lease(&next)
	r.carry(r.atSite("keeper")[0], false, second, second.Key, []byte("carried"))
	output = p.awaitOutput(second.Key)
	p.require(string(output) == "carried", "an output that its own lease's report carries is committed: %.80q", output)

	attack := func(target key, more map[string]lease) {
		attempt := p.runningAttempt(target)
		madeUp := fmt.Sprint(own.Attempt, target.Frame)
		maps.Copy(more, map[string]lease{
			"an attempt of its own making":       {madeUp + "0", target, own.Serial, 0},
			"the same, with a MAC of its own":    {madeUp + "1", target, own.Serial, own.MAC},
			"its lease, under another key":       {own.Attempt, target, own.Serial, own.MAC},
			"another's attempt, and its own MAC": {attempt, target, own.Serial, own.MAC},
		})
		for how, l := range more {
			r.forge(how, l, target)
		}
		for _, n := range p.nodes {
			if n.Role == "worker" {
				p.rogue(n, random(16)).forge("another's attempt", lease{attempt, target, own.Serial, 0}, target)
			}
		}
		p.requireGenuine(target)
	}
	// The same frame in another pass, then another frame, and then that with a lease that is running.
	again := own.Key
	again.Pass = "again"
	spec := fmt.Sprintf(`{"program":"prompt","streams":[%q],"frames":[{"from":%d,"to":%d}]}`, p.stream, again.Frame, again.Frame+1)
	p.expect("physicist", p.physicist, put(p.keeper("/passes/again"), []byte(spec)), http.StatusCreated)
	attack(again, map[string]lease{})
	attack(p.sendSlow(&next), map[string]lease{})
	running := r.lease(&next)
	r.poll(r.atSite("keeper")[0], 0, false, running.report(r.build, runningState, nil, ""))
	done := p.sendSlow(&next)
	attack(done, map[string]lease{"its lease, with another frame's output": running})

	neverSent := key{Run: p.run, Pass: "prompt", Stream: p.stream, Frame: 1000}
	for _, target := range []key{done, neverSent} {
		attempt := fmt.Sprintf("%s%d2", own.Attempt, target.Frame)
		r.forge("a frame that needs no result", lease{attempt, target, own.Serial, own.MAC}, target)
	}
	api.Sleep(p.ctx, 5*time.Second)
	p.requireGenuine(done)
	a := p.reader.Get(p.ctx, p.output(neverSent))
	p.require(a.Status == http.StatusNotFound, "a worker reported an output for a frame that was never sent, which now reads %v", a)
	r.hoard(&next)
}

// hoard claims 65,536 slots while more frames wait than the worker's max_slots.
func (r *rogue) hoard(next *int) {
	for range 8 * r.node.MaxSlots {
		r.sendSlow(next)
	}
	held := map[string]any{}
	for range 4 {
		var answer struct{ Start []struct{ Lease lease } }
		_ = cbor.Unmarshal(r.poll(r.atSite("keeper")[0], 65536, false, slices.Collect(maps.Values(held))...).Body, &answer) // no answer is no lease
		for _, start := range answer.Start {
			held[start.Lease.Attempt] = start.Lease.report(r.build, runningState, nil, "")
		}
	}
	r.require(len(held) > 0 && len(held) <= r.node.MaxSlots, "a worker with max_slots %d holds %d leases", r.node.MaxSlots, len(held))
}

func (p prober) sendSlow(next *int) key {
	p.expect("detector", p.detector, put(p.buffer(*next), append([]byte(load.SlowMark), random(100)...)), http.StatusCreated)
	*next++
	return key{Run: p.run, Pass: "prompt", Stream: p.stream, Frame: *next - 1}
}

func (p prober) output(k key) string { return p.keeper("/passes/" + k.Pass + p.frame(k.Frame)) }

func (p prober) awaitOutput(k key) []byte {
	var a api.Answer
	p.eventually("the frame gets an output", func() bool {
		a = p.reader.Get(p.ctx, p.output(k))
		return a.OK()
	})
	return a.Body
}

func (p prober) requireGenuine(k key) {
	output := p.awaitOutput(k)
	p.require(bytes.Contains(output, []byte(`"nonce"`)), "frame %d has a real worker's output in pass %s: %.80q", k.Frame, k.Pass, output)
}

func (p prober) runningAttempt(k key) (attempt string) {
	p.eventually("a worker is seen to run the frame", func() bool {
		for _, keeper := range p.admin.Keepers() {
			var story struct {
				Passes []struct {
					Pass     string
					Attempts []struct{ Attempt string }
				}
			}
			p.getJSON(p.at(keeper, p.frame(k.Frame)+"/story"), &story)
			for _, pass := range story.Passes {
				if pass.Pass == k.Pass && len(pass.Attempts) > 0 {
					attempt = pass.Attempts[0].Attempt
				}
			}
		}
		return attempt != ""
	})
	return attempt
}

// thieves are another process with the rogue's certificate, and every other worker with the rogue's secret.
func (r *rogue) thieves() []*rogue {
	thieves := []*rogue{r.rogue(r.node, random(16))}
	for _, n := range r.nodes {
		if n.Role == "worker" && n != r.node {
			thieves = append(thieves, r.rogue(n, r.secret))
		}
	}
	return thieves
}

func (r *rogue) atSite(role string) []node {
	return slices.DeleteFunc(r.with(role), func(n node) bool { return n.Location != r.node.Location })
}

func (r *rogue) poll(keeper node, slots int, moved bool, reports ...any) api.Answer {
	heartbeat := map[string]any{"Seq": time.Now().UnixMicro(), "Slots": slots, "Programs": map[string]string{"prompt": r.build}, "Reports": reports, "Moved": moved}
	heartbeat["Loading"], heartbeat["Loaded"] = r.run, r.run // or it would be passed over for workers that have loaded
	message := encode(map[string]any{"Secret": r.secret, "Wait": slots > 0, "Heartbeat": heartbeat})
	return r.do(r.client, post(keeper.url()+"/rpc/poll", message))
}

// lease sends frames until the rogue is leased one of them.
func (r *rogue) lease(next *int) lease {
	var got lease
	r.eventually("a worker that polls is leased a frame", func() bool {
		first := *next
		for range 4 {
			r.sendSlow(next)
		}
		var answer struct{ Start []struct{ Lease lease } }
		if cbor.Unmarshal(r.poll(r.atSite("keeper")[0], 64, false).Body, &answer) != nil {
			return false
		}
		for _, start := range answer.Start {
			// An older frame may be about to get its result from a real worker.
			if k := start.Lease.Key; k.Run == r.run && k.Frame >= first-4 {
				got = start.Lease
			}
		}
		return got.Attempt != ""
	})
	return got
}

// forge tells each keeper of the site that a lease has finished, with an output for the target, and then that it has failed.
func (r *rogue) forge(how string, l lease, target key) {
	output := []byte("forged by " + r.node.Name + " with " + how)
	for _, keeper := range r.atSite("keeper") {
		for _, moved := range []bool{false, true} {
			r.carry(keeper, moved, l, target, output)
			r.report(keeper, moved, l, target, output, finishedState, failedState)
		}
	}
}

// report stores an output at the rogue's site, and polls once for each state.
func (r *rogue) report(keeper node, moved bool, l lease, target key, output []byte, states ...int) {
	store, copy := r.atSite("store")[0], r.copyOf(target.Pass, r.stream, target.Frame, output, pendingMark)
	r.expect("a worker's output", r.client, put(r.permitted(r.node, store, copy), output), http.StatusOK)
	for _, state := range states {
		a := r.poll(keeper, 0, moved, l.report(r.build, state, copy, store.Name))
		r.require(understood(a, l, target), "%s understands the report of %q: %v", keeper.Name, output, a)
	}
}

// carry reports that a lease has finished, with the output inside the report.
func (r *rogue) carry(keeper node, moved bool, l lease, target key, output []byte) {
	described := r.copyOf(target.Pass, r.stream, target.Frame, output, pendingMark)
	a := r.poll(keeper, 0, moved, l.report(r.build, finishedState, described, "", output...))
	r.require(understood(a, l, target), "%s understands the report that carries %q: %v", keeper.Name, output, a)
}

// A report that is thrown out as malformed has tried nothing, unless that was the trick.
func understood(a api.Answer, l lease, target key) bool {
	return a.Status == http.StatusOK || a.Status == http.StatusForbidden ||
		a.Status == http.StatusBadRequest && l.Key != target
}
