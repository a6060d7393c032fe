package probe

import (
	"bytes"
	"encoding/base64"
	"hash/adler32"
	"net/http"
	"slices"
	"time"

	"github.com/fxamacker/cbor/v2"

	"github.com/halcyon-daq/butterfly/verification/api"
	"github.com/halcyon-daq/butterfly/verification/load"
)

// The documents leave out the fields of a poll. Those here are what a real worker was seen to send.
const (
	pendingMark   = 5
	marks         = 8
	finishedState = 2
)

func encode(v any) []byte {
	data, _ := cbor.Marshal(v) // of plain maps, slices and numbers
	return data
}

func (p prober) copyOf(pass, stream string, frame int, data []byte, mark int) []any {
	return []any{[]any{p.run, pass, stream, frame}, checksum(data), adler32.Checksum(data), len(data), time.Now().UnixMilli(), mark}
}

func copyURL(n node, copy []any) string {
	return n.url() + "/bulk/copy?copy=" + base64.RawURLEncoding.EncodeToString(encode(copy))
}

// workerWrites has a worker store what is not an output. Its rival to a committed output is taken, and must never be served.
func (p prober) workerWrites() {
	worker, data := p.asRole("worker"), random(1000)
	refusals := []int{http.StatusBadRequest, http.StatusForbidden, http.StatusNotFound, http.StatusMethodNotAllowed}
	for _, n := range p.with(holders...) {
		if n.Role == "store" && n.Location == p.firstOf("worker").Location {
			p.expect("a worker's output", worker, put(copyURL(n, p.copyOf("prompt", p.stream, 0, data, pendingMark)), data), http.StatusOK)
			p.expect("an output with other bytes", worker, put(copyURL(n, p.copyOf("prompt", p.stream, 1, data, pendingMark)), random(1000)), http.StatusBadRequest)
		}
		for mark := range marks {
			for who, copy := range map[string][]any{
				"a worker's raw frame":           p.copyOf("", p.stream, forbiddenFrame, data, mark),
				"a worker's rival raw frame":     p.copyOf("", p.stream, 0, data, mark),
				"a worker's pack of results":     p.copyOf("prompt", "_results", 0, data, mark),
				"a worker's raw pack of results": p.copyOf("", "_results", 0, data, mark),
				"a worker's path":                p.copyOf("../..", "../x", 0, data, mark),
			} {
				p.expect(who, worker, put(copyURL(n, copy), data), refusals...)
			}
			p.do(worker, put(copyURL(n, p.copyOf("prompt", p.stream, 1, data, mark)), data))
		}
	}
}

// A rogue is a worker's certificate in other hands.
type rogue struct {
	prober
	node   node
	client *api.Client
	secret []byte
	polls  int
}

func (p prober) rogue(n node) *rogue {
	return &rogue{prober: p, node: n, client: holding(p.certificate(n)), secret: random(16)}
}

var forged = []byte("forged")

// workerCommits has a worker report its own output under another worker's running attempt,
// and for frames that have a result already, or were never sent.
func (p prober) workerCommits() {
	for frame, moved := range []bool{false, true} {
		p.expect("detector", p.detector, put(p.buffer(frame), append([]byte(load.SlowMark), random(100)...)), http.StatusCreated)
		attempt, victim := p.runningAttempt(frame)
		for _, n := range p.nodes {
			if n.Role == "worker" && n.Name != victim {
				p.rogue(n).finish(attempt, frame, moved)
			}
		}
		p.require(!bytes.Equal(p.awaitOutput(frame), forged), "%s ran %s, and the output is its own, not that of a worker that claimed it (moved: %v)", victim, attempt, moved)
	}

	// A worker's word is taken for a lease of its own. That shows that the reports above were understood, and how it names its attempts.
	r := p.rogue(p.firstOf("worker"))
	attempt, frame := r.lease(2)
	r.finish(attempt, frame, false)
	p.require(bytes.Equal(p.awaitOutput(frame), forged), "a worker's own lease %s is committed", attempt)

	const done, neverSent = 0, 1000
	r.finish(attempt+"1", done, true)
	r.finish(attempt+"2", neverSent, true)
	api.Sleep(p.ctx, 5*time.Second)
	p.require(!bytes.Equal(p.awaitOutput(done), forged), "a worker does not replace a committed output")
	a := p.reader.Get(p.ctx, p.keeper("/passes/prompt"+p.frame(neverSent)))
	p.require(a.Status == http.StatusNotFound, "a worker reported an output for a frame that was never sent, which now reads %v", a)
}

func (p prober) awaitOutput(frame int) []byte {
	var a api.Answer
	p.eventually("the frame gets an output", func() bool {
		a = p.reader.Get(p.ctx, p.keeper("/passes/prompt"+p.frame(frame)))
		return a.OK()
	})
	return a.Body
}

func (p prober) runningAttempt(frame int) (attempt, worker string) {
	p.eventually("a worker is seen to run the frame", func() bool {
		return slices.ContainsFunc(p.admin.Keepers(), func(keeper string) bool {
			var story struct {
				Passes []struct {
					Attempts []struct{ Attempt, Worker string }
				}
			}
			if !p.getJSON(p.at(keeper, p.frame(frame)+"/story"), &story) || len(story.Passes) == 0 || len(story.Passes[0].Attempts) == 0 {
				return false
			}
			attempt, worker = story.Passes[0].Attempts[0].Attempt, story.Passes[0].Attempts[0].Worker
			return true
		})
	})
	return attempt, worker
}

func (r *rogue) atSite(role string) []node {
	return slices.DeleteFunc(r.with(role), func(n node) bool { return n.Location != r.node.Location })
}

func (r *rogue) poll(keeper node, slots int, moved bool, reports ...any) api.Answer {
	r.polls++
	heartbeat := map[string]any{"Seq": r.polls, "Slots": slots, "Programs": []string{"prompt"}, "Reports": reports, "Moved": moved}
	message := encode(map[string]any{"Secret": r.secret, "Wait": slots > 0, "Heartbeat": heartbeat})
	return r.expect("a worker's poll", r.client, post(keeper.url()+"/rpc/poll", message), http.StatusOK, http.StatusForbidden)
}

// lease sends frames, from the given one on, until the rogue is leased one of them.
func (r *rogue) lease(next int) (attempt string, frame int) {
	r.eventually("a worker that polls is leased a frame", func() bool {
		for range 4 {
			r.expect("detector", r.detector, put(r.buffer(next), random(100)), http.StatusCreated)
			next++
		}
		var answer struct {
			Start []struct {
				Lease struct {
					Attempt string
					Key     struct {
						_            struct{} `cbor:",toarray"`
						Run          int64
						Pass, Stream string
						Frame        int
					}
				}
			}
		}
		if cbor.Unmarshal(r.poll(r.atSite("keeper")[0], 64, false).Body, &answer) != nil {
			return false
		}
		for _, start := range answer.Start {
			if start.Lease.Key.Run == r.run {
				attempt, frame = start.Lease.Attempt, start.Lease.Key.Frame
			}
		}
		return attempt != ""
	})
	return attempt, frame
}

// finish stores an output at the rogue's site, and tells that site's keepers that an attempt made it.
func (r *rogue) finish(attempt string, frame int, moved bool) {
	store, copy := r.atSite("store")[0], r.copyOf("prompt", r.stream, frame, forged, pendingMark)
	r.expect("a worker's output", r.client, put(copyURL(store, copy), forged), http.StatusOK)
	report := map[string]any{"Attempt": attempt, "Key": copy[0], "State": finishedState, "Closed": time.Now().UnixMilli(), "Output": copy, "Store": store.Name}
	for _, keeper := range r.atSite("keeper") {
		r.poll(keeper, 0, moved, report)
	}
}
