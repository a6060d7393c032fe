package judge

import (
	"bytes"
	"encoding/json"
	"fmt"
	"testing"
	"time"

	"github.com/halcyon-daq/butterfly/client"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/lab/drill/history"
	"github.com/halcyon-daq/butterfly/lab/drill/workload"
	"github.com/halcyon-daq/butterfly/lab/scenario"
)

const (
	ridgeway, corbel = 0, 1

	sec     = time.Second
	epoch   = history.Time(1e15)
	auditAt = 70 * sec

	// Frame n of either stream is 1 MB and closes at n+1 seconds. A buffer holds ten.
	stage = `name: test
duration: 40s
deadline: 15s
settle: 30s
cluster:
  readout: {nodes: 2, buffer: 10s}
  sites:
    ridgeway: {stores: 3, workers: 4, disks: 3}
    corbel: {stores: 3, workers: 4, disks: 3}
load: {streams: 2, period: 1s, rate: 2MB/s, work: {mean: 1s, output: 0%}}
wan: {delay: 25ms, link: 2}
`
)

// A world is a made-up drill. It begins as a flawless one; a test changes the
// lives of its frames, or doctors the history that they give.
type world struct {
	plan   *workload.Plan
	lives  [2][]life // by stream and frame
	doctor func(*history.Event)
	extra  []history.Event
	rigged bool
}

// A life is the truth about a frame, and when each site learns it.
type life struct {
	status      int // of its PUT
	here, saved [2]moment
	held, lost  moment
	reason      string
	gone        moment // no site has it from then on
	result      moment
}

func newWorld(t testing.TB, faultsAndExpect string) *world {
	return worldOf(t, stage+faultsAndExpect)
}

func worldOf(t testing.TB, text string) *world {
	s, err := scenario.Parse([]byte(text))
	if err != nil {
		t.Fatal(err)
	}
	w := &world{plan: workload.New(s, 1), doctor: func(*history.Event) {}}
	for stream := range w.lives {
		for tick := range w.plan.Ticks {
			closed := w.plan.Closes(tick)
			both := [2]moment{closed + sec/2, closed + sec/2}
			w.lives[stream] = append(w.lives[stream], life{201, both, both, never, never, "", never, closed + 2*sec})
		}
	}
	return w
}

// play records each of the scenario's faults as played on time, on the given nodes.
func (w *world) play(struck ...[]history.Node) {
	w.rigged = true
	for i, f := range w.plan.Scenario.Faults {
		from, to := epoch.Add(f.At), epoch.Add(f.At+f.Notice+f.For)
		w.extra = append(w.extra, history.Event{Fault: &history.Fault{Index: i, From: from, Done: from.Add(f.Notice), Undoing: to, To: to, Struck: struck[i]}})
	}
}

// each changes the frames from, to-1 of the first stream.
func (w *world) each(from, to int, change func(*life)) {
	for n := from; n < to; n++ {
		change(&w.lives[0][n])
	}
}

// nowhere is the life of a frame that never reaches a site.
func nowhere(status int, lost moment, reason string) life {
	return life{status, [2]moment{never, never}, [2]moment{never, never}, never, lost, reason, never, never}
}

// onlyHeld makes the life that of a frame which Ridgeway alone holds until a moment.
func (l *life) onlyHeld(until moment) {
	l.held, l.here[corbel], l.saved = l.here[ridgeway], until, [2]moment{until, until}
}

func (l *life) destroy(at moment) { l.gone, l.lost, l.reason = at, at, "destroyed" }

func (l life) has(site int, t moment) bool { return l.here[site] <= t && t < l.gone }

func exchange(t moment, status int) history.Exchange {
	return history.Exchange{Sent: epoch.Add(t), Took: 1000, Status: status}
}

func (w *world) entry(site, stream int, t moment) history.Entry {
	e := history.Entry{Known: uint32(min(int(t/sec), w.plan.Ticks))}
	for i, l := range w.lives[stream][:e.Known] {
		gap := history.Gap{From: uint32(i), To: uint32(i + 1), State: client.Buffered}
		if !l.has(site, t) {
			e.Missing = append(e.Missing, history.Gap{From: gap.From, To: gap.To, Reason: "elsewhere"})
		}
		switch {
		case l.lost <= t && !l.has(ridgeway, t) && !l.has(corbel, t):
			gap.State, gap.Reason = client.Lost, l.reason
		case l.saved[site] <= t:
			continue
		case l.held <= t:
			gap.State = client.Held
		}
		e.Unsaved = append(e.Unsaved, gap)
	}
	return withPrefixes(e)
}

func withPrefixes(e history.Entry) history.Entry {
	e.SavedPrefix, e.SettledPrefix = e.Saved().Prefix(), e.Saved().Union(e.In(client.Lost)).Prefix()
	return e
}

func (w *world) events() []history.Event {
	events := []history.Event{
		{Start: &history.Start{At: epoch, FirstRun: 1, Scenario: w.plan.Scenario.Source, Rigged: w.rigged}},
		{Control: &history.Control{Do: history.EndRun, Run: 1, Exchange: exchange(40*sec, 200)}},
	}
	for site, s := range w.plan.Scenario.Sites {
		events = append(events, history.Event{Audit: &history.Audit{Site: s.Name, At: epoch.Add(auditAt)}})
		for keeper := range 2 {
			for t := moment(0); t <= auditAt; t += sec / 2 {
				c := &history.Catalog{Source: history.Source{Site: s.Name, Keeper: keeper}, Run: 1, Exchange: exchange(t, 200), AsOf: epoch.Add(t)}
				for stream, name := range w.plan.Streams {
					c.Changes = append(c.Changes, history.Change{Streams: name, Entry: new(w.entry(site, stream, t))})
				}
				events = append(events, history.Event{Catalog: c})
			}
		}
		listing := &history.Listing{Source: history.Source{Site: s.Name}, Run: 1, Pass: frame.Prompt, Exchange: exchange(auditAt, 200), Frames: map[string]frame.Set{}}
		for stream := range w.lives {
			for tick := range w.lives[stream] {
				events = append(events, w.frameEvents(workload.Frame{Stream: stream, Tick: tick}, site, listing)...)
			}
		}
		events = append(events, history.Event{Listing: listing})
	}
	for i := range events {
		w.doctor(&events[i])
	}
	return append(events, w.extra...)
}

func (w *world) frameEvents(f workload.Frame, site int, listing *history.Listing) (events []history.Event) {
	l, key := w.lives[f.Stream][f.Tick], w.plan.Key(f)
	sum, output := workload.Sum([]byte(key.String())), history.Key(key.InPass(frame.Prompt))
	if site == ridgeway && !w.plan.Skipped(f) {
		events = append(events, history.Event{Put: &history.Put{Key: history.Key(key), Sum: sum, Exchange: exchange(w.plan.Closes(f.Tick), l.status)}})
	}
	read := &history.Read{Source: listing.Source, Key: history.Key(key), Exchange: exchange(auditAt, 404)}
	if l.has(site, auditAt) {
		read.Status, read.Sum = 200, sum
	}
	if events = append(events, history.Event{Read: read}); l.result == never {
		return events
	}
	listing.Frames[key.Stream] = listing.Frames[key.Stream].With(key.N)
	attempt := fmt.Sprint("a-", key.N)
	return append(events,
		history.Event{Attempt: &history.Attempt{Key: output}},
		history.Event{Result: &history.Result{Source: listing.Source, Key: output, Got: epoch.Add(l.result), Status: client.OK, Attempt: attempt, By: "corbel"}},
		history.Event{Read: &history.Read{Source: listing.Source, Key: output, Exchange: exchange(auditAt, 200), Sum: sum + 1, Input: sum, Attempt: workload.Sum([]byte(attempt))}})
}

func (w *world) text(t testing.TB) []byte {
	var text bytes.Buffer
	for _, e := range w.events() {
		if err := json.NewEncoder(&text).Encode(e); err != nil {
			t.Fatal(err)
		}
	}
	return text.Bytes()
}

func judgeText(text []byte) (*Verdict, error) {
	c := newCase(Options{})
	if err := history.Decode(bytes.NewReader(text), c.Add); err != nil {
		return nil, err
	}
	return c.Judge()
}

func (w *world) verdict(t testing.TB) *Verdict {
	v, err := judgeText(w.text(t))
	if err != nil {
		t.Fatal(err)
	}
	return v
}

// The doctors below act on Corbel's answers about frame 5 of the first stream.
var (
	victim       = history.Key{Run: 1, Stream: "s000", N: 5}
	victimOutput = history.Key{Run: 1, Stream: "s000", N: 5, Pass: frame.Prompt}
)

func (w *world) doctorRead(key history.Key, change func(*history.Read)) {
	w.doctor = func(e *history.Event) {
		if e.Read != nil && e.Read.Key == key && e.Read.Site == "corbel" {
			change(e.Read)
		}
	}
}

func (w *world) doctorResult(change func(*history.Result)) {
	w.doctor = func(e *history.Event) {
		if e.Result != nil && e.Result.Key == victimOutput && e.Result.Site == "corbel" {
			change(e.Result)
		}
	}
}

// doctorCatalog changes what Corbel's second keeper says during a span.
func (w *world) doctorCatalog(from, to moment, change func(*history.Catalog, *history.Entry)) {
	w.doctor = func(e *history.Event) {
		if c := e.Catalog; c != nil && c.Site == "corbel" && c.Keeper == 1 && (span{from, to}).has(c.Sent.Sub(epoch)) {
			change(c, c.Changes[0].Entry)
		}
	}
}

func unsave(_ *history.Catalog, e *history.Entry) {
	if e.Known > victim.N && e.Saved().Has(victim.N) {
		e.Unsaved = append([]history.Gap{{From: victim.N, To: victim.N + 1, State: client.Held}}, e.Unsaved...)
		*e = withPrefixes(*e)
	}
}
