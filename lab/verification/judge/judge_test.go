package judge

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/halcyon-daq/butterfly/lab/verification/record"
)

// The made-up run has one stream. Frame 0 is sent in calm, 1 while Corbel is dark, 2 while the readout is
// cut off, 3 is refused in that cut, and 4 is skipped. Each keeper is named for its site.
type story struct{ events []record.Event }

const buffer, rw, cb = "https://buffer", "https://ridgeway", "https://corbel"

func at(second int) time.Time       { return time.Unix(int64(second), 0) }
func span(from, to int) record.Span { return record.Span{From: at(from), To: at(to)} }
func key(n int) record.Key          { return record.Key{Stream: "s", Frame: n} }
func sum(n int) string              { return fmt.Sprint("sum", n) }

func (s *story) add(second int, e record.Event) {
	e.Span = span(second, second)
	s.events = append(s.events, e)
}

func (s *story) put(second, n, size, status int) {
	s.add(second, record.Event{Put: &record.Put{Key: key(n), Sum: sum(n), Size: size, Status: status}})
}

func (s *story) control(second int, verb string) {
	s.add(second, record.Event{Control: &record.Control{Pass: "prompt", Verb: verb, Status: 200}})
}

func (s *story) knock(second int, admitted bool) {
	s.add(second, record.Event{Knock: &record.Knock{Door: record.Node{Location: "corbel"}, Admitted: admitted}})
}

func (s *story) fault(from, to int, f record.Fault) {
	f.Firm = span(from, to)
	s.events = append(s.events, record.Event{Span: f.Firm, Fault: &f})
}

func sound() *story {
	s := &story{}
	s.add(0, record.Event{Plan: &record.Plan{Streams: map[string]string{"s": buffer}, Keepers: map[string]string{rw: "ridgeway", cb: "corbel"}, Passes: []string{"prompt"}, Capacity: 100, Cores: 4}})
	s.fault(10, 40, record.Fault{Kind: record.Cut, Location: "corbel"})
	s.fault(50, 70, record.Fault{Kind: record.Cut, Location: readout})
	s.put(1, 0, 10, 201)
	s.put(3, 0, 10, 200)
	s.put(11, 1, 10, 201)
	s.put(51, 2, 90, 201)
	s.put(55, 3, 90, 503)
	s.add(75, record.Event{End: &record.End{Frames: 5}})
	s.control(3, "pause")
	s.control(8, "resume")
	s.knock(1, true)
	s.fault(2, 2, record.Fault{Kind: record.Revoke})
	s.knock(9, false)
	var results []record.Result
	for n, second := range []int{2, 12, 72} {
		results = append(results, record.Result{Key: key(n), Status: "ok", Attempt: fmt.Sprint("attempt", n), ProgramID: "build", Committed: at(second)})
		s.add(second, record.Event{Listing: &record.Listing{Keeper: rw, Pass: "prompt", Follower: "f", Results: slices.Clone(results[n:])}})
	}
	lost := record.Ranges{{From: 3, To: 4, State: "lost", Reason: "throttled", LostAt: at(55)}, {From: 4, To: 5, State: "lost", Reason: "never_received", LostAt: at(79)}}
	for _, keeper := range []string{rw, cb} {
		for second := 5; second <= 80; second += 5 {
			stream, asOf := record.Stream{Stream: "s", Known: 1, SavedPrefix: 1, SettledPrefix: 1}, min(second, 10)
			if second == 80 {
				stream = record.Stream{Stream: "s", Known: 5, SavedPrefix: 3, SettledPrefix: 5, Unsaved: slices.Clone(lost), Missing: lost}
			} else if second > 40 || second > 11 && keeper == rw {
				stream, asOf = record.Stream{Stream: "s", Known: 2, SavedPrefix: 2, SettledPrefix: 2}, min(second, 50)
			}
			s.add(second, record.Event{Catalog: &record.Catalog{Keeper: keeper, Status: 200, Final: second == 80, AsOf: at(asOf), Streams: []record.Stream{stream}}})
		}
		s.add(90, record.Event{Catalog: &record.Catalog{Keeper: keeper, Status: 200, AsOf: at(89), Streams: s.catalog(keeper, 80).Streams}})
		s.add(6, record.Event{Read: &record.Read{Key: key(0), Keeper: keeper, Local: true, Status: 200, Sum: sum(0)}})
		s.add(80, record.Event{Listing: &record.Listing{Keeper: keeper, Pass: "prompt", Final: true, Results: slices.Clone(results)}})
		for n, r := range results {
			s.add(80, record.Event{Read: &record.Read{Key: r.Key, Keeper: keeper, Local: true, Final: true, Status: 200, Sum: sum(n)}})
			output := &record.Output{Key: r.Key, Pass: "prompt", Attempt: r.Attempt, Input: sum(n)}
			s.add(80, record.Event{Read: &record.Read{Key: r.Key, Keeper: keeper, Pass: "prompt", Final: true, Status: 200, Sum: "output", Output: output}})
		}
	}
	s.gather()
	s.logEvents()
	return s
}

func (s *story) find(is func(record.Event) bool) *record.Event {
	return &s.events[slices.IndexFunc(s.events, is)]
}

func (s *story) offer(second int) *record.Put {
	return s.find(func(e record.Event) bool { return e.Put != nil && e.To.Equal(at(second)) }).Put
}

func (s *story) catalog(keeper string, second int) *record.Catalog {
	return s.find(func(e record.Event) bool {
		return e.Catalog != nil && e.Catalog.Keeper == keeper && e.To.Equal(at(second))
	}).Catalog
}

func (s *story) stream(keeper string, second int) *record.Stream {
	return &s.catalog(keeper, second).Streams[0]
}

func (s *story) audit(keeper, pass string, n int) *record.Read {
	return s.find(func(e record.Event) bool {
		return e.Read != nil && e.Read.Final && e.Read.Keeper == keeper && e.Read.Pass == pass && e.Read.Frame == n
	}).Read
}

func (s *story) listing(keeper string, second int) *record.Event {
	return s.find(func(e record.Event) bool {
		return e.Listing != nil && e.Listing.Keeper == keeper && e.To.Equal(at(second))
	})
}

func (s *story) lose(n int, keepers ...string) {
	for _, keeper := range keepers {
		r := s.audit(keeper, "", n)
		r.Status, r.Sum = 404, ""
	}
}

// replaceOutput has frame 0's output destroyed with Ridgeway's stores, and made again.
func (s *story) replaceOutput() {
	s.fault(2, 3, record.Fault{Kind: record.Wipe, Nodes: []record.Node{ridgewayStore, ridgewayStore}})
	for _, keeper := range []string{rw, cb} {
		r := &s.listing(keeper, 80).Listing.Results[0]
		r.OutputLost, r.ReplacedIn, s.audit(keeper, "prompt", 0).Status = true, "redo", 410
		output := &record.Output{Key: r.Key, Pass: "prompt", Input: sum(0)}
		s.add(81, record.Event{Read: &record.Read{Key: r.Key, Keeper: keeper, Pass: "prompt", Redo: "redo", Final: true, Status: 200, Output: output}})
	}
}

// peerLags gives Ridgeway a second keeper, which calls frame 1 held a second after the first has called it saved.
func (s *story) peerLags() {
	const peer = "https://peer"
	s.events[0].Plan.Keepers[peer] = "ridgeway"
	behind := record.Stream{Stream: "s", Known: 2, Unsaved: record.Ranges{{From: 1, To: 2, State: "held"}}}
	s.add(16, record.Event{Catalog: &record.Catalog{Keeper: peer, Status: 200, Streams: []record.Stream{behind}}})
}

func (s *story) judge(t *testing.T) Report {
	slices.SortStableFunc(s.events, func(a, b record.Event) int { return a.To.Compare(b.To) })
	report, err := Judge(s.events)
	if err != nil {
		t.Fatal(err)
	}
	return report
}

func TestASoundRunExercisesEveryCheckAndBreaksNone(t *testing.T) {
	s := sound()
	s.replaceOutput()
	report := s.judge(t)
	if !report.Held() || slices.ContainsFunc(report.Verdicts, func(v *Verdict) bool { return v.Cases == 0 }) {
		t.Fatal(report)
	}
}

var ridgewayStore = record.Node{Role: "store", Location: "ridgeway"}

var bufferWiped = record.Fault{Kind: record.Wipe, Nodes: []record.Node{{Role: "buffer", Addr: "buffer"}}}

type breach struct {
	check, what string
	make        func(s *story)
}

var breaches = []breach{
	{"1-right-bytes", "other bytes are read", func(s *story) { s.audit(cb, "", 1).Sum = "rotten" }},
	{"1-right-bytes", "later bytes are served", func(s *story) { s.offer(3).Sum, s.audit(cb, "", 0).Sum = "later", "later" }},
	{"1-both-sites", "a site lacks a frame", func(s *story) { s.lose(1, cb) }},
	{"1-two-locations", "a dark site claims a frame", func(s *story) { *s.stream(cb, 20) = *s.stream(rw, 20) }},
	{"1-pins", "more is saved than can be pinned", func(s *story) {
		s.put(12, 4, 90, 201)
		s.offer(11).Size, s.stream(rw, 20).Known = 90, 5
	}},
	{"1-immutable", "other bytes are taken", func(s *story) { s.offer(3).Sum = "other" }},
	{"1-immutable", "a frame that is safe is created again", func(s *story) { s.offer(3).Status = 201 }},
	{"1-immutable", "a refused frame is taken", func(s *story) { s.put(60, 3, 90, 201) }},
	{"1-immutable", "a conflict is not flagged", func(s *story) {
		s.fault(200, 201, bufferWiped)
		s.add(202, record.Event{Put: &record.Put{Key: key(1), Sum: "other", Status: 201}})
	}},
	{"2-saved-survives", "a saved frame goes with the readout", func(s *story) { s.lose(1, rw, cb); s.fault(12, 13, bufferWiped) }},
	{"2-unsaved-survives", "an acknowledged frame goes with no disk", func(s *story) { s.lose(2, rw, cb) }},
	{"2-not-withdrawn", "saved becomes held", func(s *story) { s.stream(rw, 30).Unsaved = record.Ranges{{From: 1, To: 2, State: "held"}} }},
	{"2-not-withdrawn", "a keeper forgets the run", func(s *story) { s.catalog(rw, 30).Streams = nil }},
	{"2-not-withdrawn", "a keeper is a second behind its peer", (*story).peerLags},
	{"3-adds-up", "a prefix is wrong", func(s *story) { s.stream(rw, 80).SavedPrefix = 4 }},
	{"3-adds-up", "a lost frame is present", func(s *story) { s.stream(rw, 80).Missing = nil }},
	{"3-known", "a dark site says that it is up to date", func(s *story) { s.catalog(cb, 30).AsOf = at(30) }},
	{"3-known", "the tail is left out", func(s *story) { s.stream(cb, 80).Known = 4 }},
	{"3-fresh", "as_of stays at zero", func(s *story) { s.catalog(cb, 90).AsOf = time.Time{} }},
	{"3-readable", "a listed frame is not there", func(s *story) { s.lose(1, cb) }},
	{"3-answers", "a dark site is silent", func(s *story) {
		for second := 15; second < 40; second += 5 {
			s.catalog(cb, second).Status = 503
		}
	}},
	{"4-one-result", "the sites name different attempts", func(s *story) { s.listing(cb, 80).Listing.Results[1].Attempt = "rival" }},
	{"4-listings", "a follower gets a result twice", func(s *story) { s.listing(rw, 12).Listing.Results[0].Frame = 0 }},
	{"4-listings", "a result is taken back", func(s *story) { s.listing(rw, 80).Listing.Results = nil }},
	{"4-every-frame", "a keeper lacks a result", func(s *story) { s.listing(cb, 80).Listing.Results = nil }},
	{"4-every-frame", "a poisoned frame succeeds", func(s *story) { s.offer(11).Poison = true }},
	{"4-every-frame", "a result is late", func(s *story) { s.find(func(e record.Event) bool { return e.Put != nil }).From = at(-900) }},
	{"4-outputs", "a loser's output is served", func(s *story) { s.audit(cb, "prompt", 1).Output.Attempt = "rival" }},
	{"4-outputs", "an output is gone", func(s *story) { s.audit(cb, "prompt", 1).Status = 404 }},
	{"4-outputs", "an output is lost with no site", func(s *story) {
		s.listing(cb, 80).Listing.Results[1].OutputLost, s.audit(cb, "prompt", 1).Status = true, 410
	}},
	{"4-replaced", "a lost output is not made again", func(s *story) {
		s.replaceOutput()
		s.listing(cb, 80).Listing.Results[0].ReplacedIn = ""
	}},
	{"4-replaced", "a replacement is made from other bytes", func(s *story) {
		s.replaceOutput()
		s.events[len(s.events)-1].Read.Output.Input = sum(1)
	}},
	{"4-commits-go-on", "results wait for the dark site", func(s *story) { s.listing(rw, 12).Span = span(45, 45) }},
	{"5-loss-records", "a refusal is forgotten", func(s *story) { s.stream(cb, 80).Unsaved[0].Reason = "never_received" }},
	{"5-loss-records", "a refusal is put down to a buffer that never failed", func(s *story) {
		s.fault(56, 57, bufferWiped)
		s.stream(cb, 80).Unsaved[0].Reason = "buffer_failed"
	}},
	{"5-loss-records", "a gap stays unknown", func(s *story) { s.stream(cb, 80).Unsaved[1].State = "unknown" }},
	{"5-no-false-word", "a refused frame is saved", func(s *story) { s.stream(cb, 80).Unsaved = nil }},
	{"5-no-false-word", "a safe frame is lost", func(s *story) { s.stream(cb, 80).Unsaved[0].From = 1 }},
	{"6-refusals", "a frame is refused with one site dark", func(s *story) { s.offer(11).Status = 503 }},
	{"6-refusals", "a buffer with room refuses", func(s *story) { s.offer(51).Size = 10 }},
	{"6-refusals", "a buffer refuses for a store's full disk, or after its own had room again", func(s *story) {
		s.fault(10, 12, record.Fault{Kind: record.Full, Nodes: []record.Node{{Role: "store", Addr: "store"}}})
		s.fault(8, 10, record.Fault{Kind: record.Full, Nodes: bufferWiped.Nodes})
		s.offer(11).Status = 503
	}},
	{"6-refusals", "a buffer with a full disk does not relay", func(s *story) {
		s.fault(0, 20, record.Fault{Kind: record.Full, Nodes: bufferWiped.Nodes})
		s.offer(11).Status = 503
	}},
	{"6-answered", "a running buffer does not answer", func(s *story) { s.offer(11).Status = 0 }},
	{"6-answered", "a buffer with a sound disk answers 500", func(s *story) { s.offer(11).Status = 500 }},
	{"6-answered", "a buffer without its disk does not relay", func(s *story) {
		s.fault(0, 20, record.Fault{Kind: record.FailDisk, Nodes: bufferWiped.Nodes})
		s.offer(11).Status = 500
	}},
	{"6-answered", "a buffer hangs with its disk", func(s *story) {
		s.fault(10, 20, record.Fault{Kind: record.HangDisk, Nodes: bufferWiped.Nodes})
		s.offer(11).Status = 0
	}},
	{"3-readable", "a dead disk's frames are still listed", func(s *story) {
		s.fault(30, 50, record.Fault{Kind: record.FailDisk, Nodes: []record.Node{{Role: "store", Location: "ridgeway"}}})
		s.add(45, record.Event{Read: &record.Read{Key: key(0), Keeper: rw, Local: true, Status: 404}})
	}},
	{"4-one-result", "a result comes back with another time", func(s *story) { s.listing(cb, 80).Listing.Results[1].Committed = at(79) }},
	{"4-one-build", "a pass mixes builds", func(s *story) { s.listing(rw, 12).Listing.Results[0].ProgramID = "other" }},
	{"4-one-build", "a result names no build", func(s *story) { s.listing(rw, 2).Listing.Results[0].ProgramID = "" }},
	{"4-paused", "a paused pass commits", func(s *story) { s.control(10, "pause"); s.control(15, "resume") }},
	{"revoked-key", "a site forgets a revocation", func(s *story) { s.knock(60, true) }},
	{"revoked-key", "the key never worked", func(s *story) {
		s.find(func(e record.Event) bool { return e.Knock != nil }).Knock.Admitted = false
	}},
	{"tokens", "a probe fails", func(s *story) { s.add(80, record.Event{Probe: &record.Probe{Check: "tokens"}}) }},
}

func TestEveryCheckCanFail(t *testing.T) {
	tried := map[string]bool{}
	for _, breach := range slices.Concat(breaches, taskBreaches, eventBreaches) {
		s := sound()
		breach.make(s)
		tried[breach.check] = true
		if !slices.ContainsFunc(s.judge(t).Verdicts, func(v *Verdict) bool { return v.Name == breach.check && v.Broken > 0 }) {
			t.Errorf("%s did not notice that %s", breach.check, breach.what)
		}
	}
	for _, check := range checks {
		if !tried[check.name] {
			t.Errorf("nothing shows that %s can fail", check.name)
		}
	}
}

func TestABusyMachineLeavesLatenessUnjudgedAndExcusesNoWrongAnswer(t *testing.T) {
	s := sound()
	s.add(95, record.Event{Load: 100})
	s.add(80, record.Event{Probe: &record.Probe{Check: "recovery", Timed: true}})
	if report := Merge(map[string]Report{"part": s.judge(t)}); report.Held() || report.Broken() {
		t.Errorf("lateness on a busy machine must neither hold nor break:\n%s", report)
	}
	s.audit(cb, "", 1).Sum = "rotten"
	if report := Merge(map[string]Report{"part": s.judge(t)}); !report.Broken() {
		t.Errorf("wrong bytes were excused:\n%s", report)
	}
}
