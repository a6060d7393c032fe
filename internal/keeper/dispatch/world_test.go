package dispatch

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/internal/model/timing"
	"github.com/halcyon-daq/butterfly/internal/model/work"
)

const (
	moment      = 10 * time.Millisecond
	ledgerTrip  = 100 * time.Millisecond
	claimsLapse = 5 * time.Second
	forever     = 1000 * time.Hour
)

// A world is the stage for stories: real Tables, and the least that will stand in
// for a ledger, stores and workers. Time is virtual.
type world struct {
	testing.TB
	now     time.Time
	agenda  map[time.Time][]func()
	streams []string
	keepers []*keeper
	workers []*process
	hired   int
	absent  int       // workers that the cluster file lists besides
	counted time.Time // when their builds last were

	programs  map[string]string // by pass
	owners    map[string]string // by pass
	weights   map[string]int    // by owner
	controls  map[PassID]Facts  // each pass's ProgramID, Halted and AcceptFailures
	closed    map[frame.Key]time.Time
	worked    map[string]time.Duration // by attempt
	readable  map[string]frame.Set     // by stream
	secondRun frame.Set                // of every stream
	ledger    map[frame.Series]*entries
	results   map[frame.Key]result

	// program says how long an attempt takes and how it ends.
	program   func(*process, work.Lease) (time.Duration, work.State)
	complaint string // what an attempt says that does not finish
	cause     work.Cause
	copies    func(Commit) bool
	copiesLog func(Commit) bool // nil if every failure's log can be copied
	deaf      bool              // claims are made, but their answers are lost
	starts    []start
	recalled  []Report // from before a restart
	doubtful  bool     // failures may be suspect
}

type entries struct {
	done, failed frame.Set
	suspect      frame.Set
	claims       map[*keeper]frame.Set
}

type result struct {
	Commit
	at time.Time
}

type start struct {
	work.Lease
	by *process
	at time.Time
}

type keeper struct {
	*Table
	self   KeeperState
	frozen bool
	// coming is the frames of every stream that its site expects, and lacking those that only the other has.
	coming, lacking frame.Set
}

type process struct {
	id       WorkerID
	keeper   *keeper
	machine  string
	slots    int
	has      work.Amounts
	loaded   uint64
	programs map[string]string
	seq      uint64
	spoke    time.Time
	silent   bool
	held     map[string]*work.Report
}

// newWorld has two sites. Each keeper has the given number of one-slot workers.
func newWorld(t testing.TB, streams, keepersASite, workersAKeeper int) *world {
	w := &world{
		TB: t, now: time.Unix(1e9, 0), agenda: map[time.Time][]func(){},
		programs: map[string]string{frame.Prompt: "prompt"}, controls: map[PassID]Facts{}, worked: map[string]time.Duration{}, closed: map[frame.Key]time.Time{},
		readable: map[string]frame.Set{}, ledger: map[frame.Series]*entries{}, results: map[frame.Key]result{},
		program: func(*process, work.Lease) (time.Duration, work.State) { return 2 * time.Second, work.Finished },
		copies:  func(Commit) bool { return true },
	}
	for i := range streams {
		w.streams = append(w.streams, fmt.Sprintf("s%03d", i))
	}
	for i := range 2 * keepersASite {
		k := &keeper{self: KeeperState{Site: i / keepersASite, Keeper: i % keepersASite, Keepers: keepersASite, Ledger: true}}
		k.Table = New(Config{
			Name: fmt.Sprint("k", i), Streams: w.streams, Deadline: time.Minute, Programs: []string{"prompt"},
			MaxSlots: func(string) int { return work.MaxSlots },
			JobSlots: func(string) int { return work.MaxSlots },
			Weight:   func(owner string) int { return cmp.Or(w.weights[owner], 1) },
			Facts: func(s frame.Series) Facts {
				f := w.facts(k, s)
				f.Due, f.Coming = f.Due.Minus(k.lacking), k.coming
				return f
			},
		})
		w.keepers = append(w.keepers, k)
		for range workersAKeeper {
			w.hire(k, 1)
		}
	}
	w.wait(moment)
	return w
}

func (w *world) hire(k *keeper, slots int) *process {
	name := fmt.Sprint("w", w.hired)
	w.hired, w.counted = w.hired+1, time.Time{}
	p := &process{id: WorkerID{Node: name, Process: name}, keeper: k, slots: slots, programs: map[string]string{"prompt": "v1"}, held: map[string]*work.Report{}}
	w.workers = append(w.workers, p)
	return p
}

func (w *world) entries(s frame.Series) *entries {
	if w.ledger[s] == nil {
		w.ledger[s] = &entries{claims: map[*keeper]frame.Set{}}
	}
	return w.ledger[s]
}

func (w *world) facts(k *keeper, s frame.Series) Facts {
	e := w.entries(s)
	f := w.controls[PassID{s.Run, s.Pass}]
	f.Program, f.Done, f.Failed, f.Mine = w.programs[s.Pass], e.done, e.failed, e.claims[k]
	f.Owner = w.owners[s.Pass]
	if f.active() && !f.AcceptFailures {
		f.Suspect = e.suspect
	}
	if f.Program != "" && s.Run == 1 {
		f.Due = w.readable[s.Stream]
	} else if f.Program != "" {
		f.Due = w.secondRun
	}
	for other, claims := range e.claims {
		if other != k {
			f.Others = f.Others.Union(claims)
		}
	}
	return f
}

func (w *world) changed(s frame.Series) {
	for _, k := range w.keepers {
		k.Changed(w.now, s)
	}
}

func (w *world) changedAll(pass string) {
	for _, stream := range w.streams {
		w.changed(frame.Series{Run: 1, Pass: pass, Stream: stream})
	}
}

func (w *world) after(d time.Duration, do func()) {
	at := w.now.Add(max(d.Round(moment), moment))
	w.agenda[at] = append(w.agenda[at], do)
}

func (w *world) wait(d time.Duration) {
	for end := w.now.Add(d); w.now.Before(end); {
		w.now = w.now.Add(moment)
		for _, do := range w.agenda[w.now] {
			do()
		}
		delete(w.agenda, w.now)
		for _, p := range w.workers {
			if w.now.Sub(p.spoke) >= timing.WorkerBeat {
				w.poll(p)
			}
		}
		if w.now.Sub(w.counted) >= time.Second {
			w.countBuilds()
		}
		if w.now.UnixMilli()%500 == 0 {
			w.spreadReports()
		}
		for _, k := range w.keepers {
			if !k.frozen {
				w.carryOut(k, k.Step(w.now, k.self))
			}
		}
	}
}

// spreadReports gives every keeper the others' reports.
func (w *world) spreadReports() {
	reports := make([]Report, len(w.keepers))
	for i, k := range w.keepers {
		if !k.frozen {
			reports[i] = k.Report()
		}
	}
	for i, k := range w.keepers {
		k.self.Reports = slices.Concat(reports[:i], reports[i+1:], w.recalled)
	}
}

// listed names so many workers.
func listed(count int) (names []string) {
	for i := range count {
		names = append(names, fmt.Sprint(i))
	}
	return names
}

// countBuilds tells every keeper what the workers offer, as if the cluster file listed those and the absent ones.
func (w *world) countBuilds() {
	census, votes := Census{}, map[string]Vote{}
	for i, p := range w.workers {
		census.Present = census.Present.With(uint32(i))
		for program, build := range p.programs {
			census.Add(program, build, frame.SetOf(uint32(i)), p.slots)
		}
	}
	for program := range census.Builds {
		votes[program] = census.Vote(w.now, program, w.keepers[0].self.Votes[program], listed(len(w.workers)+w.absent))
	}
	for _, k := range w.keepers {
		k.self.Votes = votes
	}
	w.counted = w.now
}

// emit closes count frames on every stream at once.
func (w *world) emit(count uint32) {
	for _, stream := range w.streams {
		end := w.readable[stream].End()
		w.readable[stream] = frame.Span(0, end+count)
		for n := end; n < end+min(count, 1000); n++ {
			w.closed[frame.Key{Run: 1, Stream: stream, N: n}] = w.now
		}
	}
	for _, pass := range slices.Sorted(maps.Keys(w.programs)) {
		w.changedAll(pass)
	}
}

// detect closes a frame a second on every stream.
func (w *world) detect(seconds int) {
	for range seconds {
		w.emit(1)
		w.wait(time.Second)
	}
}

func (w *world) carryOut(k *keeper, actions Actions) {
	for _, p := range w.workers {
		if p.keeper == k && slices.Contains(actions.Wake, p.id) {
			w.poll(p)
			w.poll(p)
		}
	}
	w.after(ledgerTrip, func() {
		for _, key := range actions.Unclaim {
			e := w.entries(key.Series())
			e.claims[k] = e.claims[k].Without(key.N)
			w.changed(key.Series())
		}
		var won []frame.Key
		for _, key := range actions.Claim {
			if f, e := w.facts(k, key.Series()), w.entries(key.Series()); k.self.Ledger && !f.Others.Has(key.N) && !f.Done.Has(key.N) {
				e.claims[k], won = f.Mine.With(key.N), append(won, key)
				w.changed(key.Series())
			}
		}
		if w.deaf {
			won = nil
		}
		k.Claimed(w.now, actions.Claim, won)
		for _, c := range actions.Commit {
			k.Committed(w.now, c, w.commit(k, c))
		}
	})
}

func (w *world) commit(k *keeper, c Commit) Outcome {
	id := PassID{c.Key.Run, c.Key.Pass}
	control := w.controls[id]
	switch e := w.entries(c.Key.Series()); {
	case c.State == work.Finished && !w.copies(c), c.State == work.Failed && w.copiesLog != nil && !w.copiesLog(c):
		return NotCopied
	case !k.self.Ledger || control.Halted != "" || control.ProgramID != "" && control.ProgramID != c.ProgramID:
		return Undecided
	case !e.done.Has(c.Key.N):
		if control.ProgramID != c.ProgramID {
			defer w.control(id, func(f *Facts) { f.ProgramID = c.ProgramID })
		}
		w.results[c.Key], e.done = result{c, w.now}, e.done.With(c.Key.N)
		if c.State == work.Failed {
			e.failed = e.failed.With(c.Key.N)
		}
		if c.Suspect {
			e.suspect = e.suspect.With(c.Key.N)
		}
		for holder, claims := range e.claims {
			e.claims[holder] = claims.Without(c.Key.N)
		}
		w.changed(c.Key.Series())
	}
	return Decided
}

func (w *world) control(id PassID, change func(*Facts)) {
	f := w.controls[id]
	change(&f)
	w.controls[id] = f
	for _, stream := range w.streams {
		w.changed(frame.Series{Run: id.Run, Pass: id.Name, Stream: stream})
	}
}

func (p *process) heartbeat() work.Heartbeat {
	p.seq++
	beat := work.Heartbeat{Seq: p.seq, Slots: p.slots, Programs: p.programs, Machine: p.machine}
	beat.Has, beat.Loaded = p.has, p.loaded
	for _, name := range slices.Sorted(maps.Keys(p.held)) {
		beat.Reports = append(beat.Reports, *p.held[name])
	}
	return beat
}

func (w *world) poll(p *process) {
	if p.silent || p.keeper.frozen {
		return
	}
	p.spoke = w.now
	beat := p.heartbeat()
	if err := beat.Check(); err != nil {
		w.Fatal(err)
	}
	p.keeper.Hear(w.now, p.id, beat)
	orders, _ := p.keeper.Orders(p.id)
	for _, name := range orders.Drop {
		delete(p.held, name)
	}
	for _, lease := range orders.Start {
		w.start(p, lease)
	}
}

func (w *world) start(p *process, lease work.Lease) {
	r := &work.Report{Lease: lease, State: work.Running}
	p.held[lease.Attempt], w.starts = r, append(w.starts, start{lease, p, w.now})
	running := 0
	for _, r := range p.held {
		if r.State == work.Running && !r.Held {
			running++
		}
	}
	if running > p.slots {
		w.Fatalf("%s was given %d attempts for %d slots", p.id, running, p.slots)
	}
	build := p.programs[w.programs[lease.Key.Pass]]
	takes, state := w.program(p, lease)
	w.after(takes, func() {
		r.ProgramID = build
		r.State, r.Sum, w.worked[lease.Attempt] = state, frame.Sum{1}, takes
		if state != work.Finished {
			r.Error, r.Cause = cmp.Or(w.complaint, "it broke"), w.cause
		}
		w.poll(p)
	})
}

// darken cuts a keeper off from the ledger. Its claims lapse a little later.
func (w *world) darken(k *keeper) {
	k.self.Ledger = false
	w.after(claimsLapse, func() {
		for _, e := range w.ledger {
			delete(e.claims, k)
		}
		w.changedAll(frame.Prompt)
	})
}

func prompt(stream string, n uint32) frame.Key {
	return frame.Key{Run: 1, Pass: frame.Prompt, Stream: stream, N: n}
}

// settle waits, and demands a result for every frame: ok for all but the given ones.
func (w *world) settle(d time.Duration, failed ...frame.Key) {
	w.Helper()
	w.wait(d)
	for raw := range w.closed {
		for pass := range w.programs {
			key := raw.InPass(pass)
			if r, ok := w.results[key]; !ok {
				_, waiting := w.keepers[0].Story(key)
				w.Fatalf("%s has no result: %s", key, waiting)
			} else if (r.State == work.Failed) != slices.Contains(failed, key) {
				w.Fatalf("%s was committed as %s", key, r.State)
			} else if r.Suspect && !w.doubtful {
				w.Fatalf("the failure of %s is suspect", key)
			}
		}
	}
}

// waits is every prompt result's added wait, in rising order.
func (w *world) waits() (waits []time.Duration) {
	for key, r := range w.results {
		if key.Pass == frame.Prompt {
			waits = append(waits, r.at.Sub(w.closed[key.InPass("")])-w.worked[r.Attempt])
		}
	}
	slices.Sort(waits)
	return waits
}

func (w *world) expectWorstWait(limit time.Duration) {
	w.Helper()
	waits := w.waits()
	w.Logf("added wait: median %s, worst %s", waits[len(waits)/2], waits[len(waits)-1])
	if worst := waits[len(waits)-1]; worst > limit {
		w.Errorf("the worst added wait is %s, want at most %s", worst, limit)
	}
}

// expectWaste bounds the programs started beyond one a result.
func (w *world) expectWaste(limit int) {
	w.Helper()
	waste := len(w.starts) - len(w.results)
	w.Logf("%d results, %d more attempts", len(w.results), waste)
	if waste > limit {
		w.Errorf("%d attempts were wasted, want at most %d", waste, limit)
	}
}

// triedBy lists the workers that were given a frame, other than as a canary.
func (w *world) triedBy(key frame.Key) (workers []*process) {
	for _, s := range w.starts {
		if s.Key == key && !s.Canary {
			workers = append(workers, s.by)
		}
	}
	return workers
}
