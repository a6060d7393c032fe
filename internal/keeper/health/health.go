// Package health judges a cluster from what one keeper sees: whether data is safe, whether processing
// is on time, and if not, why and for how long. The dashboard, `butterfly status`, the keeper's log
// and its metrics all repeat this one judgement.
//
// The keeper gives a Monitor a Sample every second. From the recent ones the Monitor works out ages,
// rates and forecasts, and then one verdict for each topic, in sentences (verdicts.go).
// It does no I/O and reads no clock. Nothing that it concludes steers the cluster.
package health

import (
	"slices"
	"time"

	"github.com/halcyon-daq/butterfly/client"
	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/flow/queueing"
	"github.com/halcyon-daq/butterfly/internal/keeper/catalog"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/internal/model/timing"
)

const (
	// Every is how often the Monitor expects a Sample. One that comes sooner takes the place of the last.
	Every = time.Second

	// Rates span several frame periods, because frames arrive in bursts. A debt is
	// repaid over minutes or hours, so its forecast can afford to be steadier.
	rateWindow = 10 * time.Second
	debtWindow = 30 * time.Second

	// lossAlarm is how long a loss keeps the verdict at alarm: enough to be seen.
	lossAlarm = time.Minute

	// holdUp is the wait for room from which a sender counts as throttled. A burst waits less.
	holdUp = 2 * time.Second

	// crowded is the fill at which a buffer lets go of all that it may. One that
	// goes on filling beyond it is on its way to refusing frames.
	crowded = 0.5
)

// A Sample is what a keeper sees at one instant.
type Sample struct {
	Status  client.Status
	Streams []Stream
	// Runs and Debt cover every run, where the Status has only the recent and the unfinished.
	Runs []client.Run
	Debt catalog.Debt
	// Waits are those of the latest prompt results.
	Waits []time.Duration
	// LossAges are those of the runs' latest loss records. Only the first sample needs them.
	LossAges []time.Duration
	// RoomWait is for how long a frame has been waiting for room in a buffer, at the most.
	RoomWait time.Duration
	// Pressed says that some buffer is so short of room that no max_rate holds.
	Pressed bool
	// FullDisks names the buffers whose disks lack nearly all the room that they should have.
	FullDisks []string
	// Revoked names the nodes whose newest certificate is.
	Revoked []string
	// OnStandby and NoBuffer are as in client.Health.
	OnStandby map[string]string
	NoBuffer  []string
	// Strains has the figures of each buffer and store that answers.
	Strains map[string]queueing.Figures
}

// A Stream is one stream of a run that is unfinished or recent.
type Stream struct {
	Series frame.Series
	Known  uint32
	// Ahead is how many of those numbers are known only from frames that may be strays.
	Ahead uint32
	// Finished says that it has reached the end of its own extent, and so may be silent.
	Finished bool
	// Period, and the Age of the run, are zero for a run that was never opened.
	Period, Age time.Duration
	// Unsaved frames are neither saved nor lost. Exposed ones are not on two stores either.
	Unsaved, Exposed, Unprocessed frame.Set
	Throttled                     int
	// Unknown is the Exposed frames that no buffer has either, and Held the Unsaved ones that one site has twice.
	Unknown, Held frame.Set
	// Skipped is the lost frames that no machine has ever seen or refused.
	Skipped frame.Set
	// Waited is the age of the first Unprocessed frame, if that is known better than by when the keeper heard of it.
	Waited time.Duration
	// Unheard says that the stream's buffer does not answer, and that no standby is taking its frames.
	Unheard bool
}

// A Monitor turns a keeper's samples into its judgement.
type Monitor struct {
	config   *cluster.Config
	readings []reading // those of the last paceWindow, oldest first
	streams  map[frame.Series]*memory
	history  history
	growth   [2]growth // by site
	next     time.Time // until then a sample takes the place of the last

	overdue        overdue // in the latest sample
	lost, afterEnd tally
	newLosses      []client.Run

	lastLoss, lastRefusal, lastHoldUp, lastOverrun, lastPressed time.Time
	slow                                                        map[string]slowRecord // by machine
	streaks                                                     map[string]streak     // by topic
}

// overdue describes the frames that have been exposed throughout the grace.
type overdue struct {
	frames   int
	inBuffer time.Duration // the age of the oldest that a buffer has, or 0
	// first is the oldest of them.
	first frame.Key
	// held is the age of the oldest held frame, which is not exposed.
	held time.Duration
}

// A reading is the part of a Sample that trends are drawn from.
type reading struct {
	at      time.Time
	nodes   []client.NodeStatus
	debt    catalog.Debt
	total   Totals
	workers client.Workers // of both sites
	queued  int
	taking  bool // a run is live, and has not ended
}

// A memory is what earlier samples said of a stream.
type memory struct {
	// A stray number must not date the frames that come below it, so those that are in step have their own record.
	known, inStep arrivals

	throttled int
	exposed   []frame.Set // in the samples of the last grace
	unheard   time.Time   // when its buffer last did not answer
}

func (m *memory) note(now time.Time, s Stream) {
	m.throttled = s.Throttled
	m.known.note(now, s.Known)
	m.inStep.note(now, s.Known-s.Ahead)
}

// quiet is for how long the stream has not grown.
func (m *memory) quiet(now time.Time) time.Duration {
	return min(now.Sub(m.known.latest()), now.Sub(m.inStep.latest()))
}

// oldest is the age of the oldest of some frames.
func (m *memory) oldest(now time.Time, s Stream, frames frame.Set) time.Duration {
	inStep := frame.Span(0, s.Known-s.Ahead)
	return max(m.inStep.oldest(now, s, frames.Intersect(inStep)), m.known.oldest(now, s, frames.Minus(inStep)))
}

// stillExposed leaves out frames that have not been exposed throughout the grace. An old
// frame looks so for a moment on its way from held to saved, if its extra copy is
// dropped before this keeper has heard of the other site's.
func (m *memory) stillExposed(now frame.Set) frame.Set {
	const samples = int(timing.UnsavedAlarm/Every) + 1
	if m.exposed = appendBounded(m.exposed, now, samples); len(m.exposed) < samples {
		return nil
	}
	for _, earlier := range m.exposed {
		now = now.Intersect(earlier)
	}
	return now
}

// A streak is how long a topic has had one headline.
type streak struct {
	headline string
	since    time.Time
}

// Totals add up runs.
type Totals struct {
	Known, Saved, Held, Buffered, Lost, Unknown int
	// Due counts the prompt tasks, and Results and Failed their results.
	Due, Results, Failed int
	OutputsLost          int
	// AfterEnd counts the frames that were sent to runs that had ended, and are no part of them.
	AfterEnd int
	// OverruledEnds counts the ends that lost to another command.
	OverruledEnds int
	// Vanished counts the evicted frames that no archive has any more.
	Vanished int

	owed      map[string]int
	owedBytes map[string]int64
}

// Total adds up runs.
func Total(runs []client.Run) Totals {
	t := Totals{owed: map[string]int{}, owedBytes: map[string]int64{}}
	for _, r := range runs {
		t.Known, t.Saved, t.Held = t.Known+r.Known, t.Saved+r.Saved, t.Held+r.Held
		t.Buffered, t.Lost = t.Buffered+r.Buffered, t.Lost+r.Lost
		t.OverruledEnds += len(r.OverruledEnds)
		t.Vanished += r.Vanished
		t.AfterEnd += sentAfterEnd(r)
		for site, owed := range r.Owed {
			t.owed[site] += owed
			t.owedBytes[site] += r.OwedBytes[site]
		}
		for _, p := range r.Passes {
			t.OutputsLost += p.OutputsLost
			if p.Name == frame.Prompt {
				t.Due, t.Results, t.Failed = t.Due+p.Due, t.Results+p.Done, t.Failed+p.Failed
			}
		}
	}
	t.Unknown = t.Known - t.Saved - t.Held - t.Buffered - t.Lost
	return t
}

// New makes a Monitor that has seen nothing.
func New(config *cluster.Config) *Monitor {
	return &Monitor{config: config, streaks: map[string]streak{}, slow: map[string]slowRecord{}}
}

// Observe takes in a sample, and judges it in the light of the earlier ones.
func (m *Monitor) Observe(now time.Time, s Sample) client.Health {
	early := now.Before(m.next)
	if !early {
		m.next = now.Add(Every)
	}
	m.alignReadings(s.Status.Nodes)
	m.read(now, s, early)
	s.Status.Keepers = m.withoutCuts(s.Status.Keepers)
	h := client.Health{DeadlineSeconds: m.config.Deadline.Seconds(), SavedAlone: s.Debt.Alone, SavedUnreachable: s.Debt.Unreachable}
	m.age(now, s.Streams, early, &h)
	if !m.waitBesideIdleSlots(h.Unprocessed) {
		h.Stuck = nil
	}
	h.OnStandby, h.NoBuffer = s.OnStandby, s.NoBuffer
	h.Silence = m.findSilentStreams(now, s)
	for i := range m.config.Sites {
		h.Sites = append(h.Sites, m.site(i, s.Status))
		m.forecastRoom(&h.Sites[i], m.growth[i], s.Status)
	}
	m.buffers(&h)
	m.forecastLateness(&h)
	h.Limits = m.limits(m.traffic(s, &h), early)

	if window := m.last(rateWindow); len(s.Waits) > 0 && window[0].total.Results != m.latest().total.Results {
		waits := slices.Sorted(slices.Values(s.Waits))
		h.MedianWaitSeconds, h.LongestWaitSeconds = waits[len(waits)/2].Seconds(), waits[len(waits)-1].Seconds()
	}

	f := facts{
		Health: h, status: s.Status, total: m.latest().total, uncompared: s.Debt.Uncompared, revoked: s.Revoked,
		losing: now.Sub(m.lastLoss) < lossAlarm, refusing: now.Sub(m.lastRefusal) < rateWindow,
		overrunning: now.Sub(m.lastOverrun) < lossAlarm, overdue: m.overdue,
		holdingUp: now.Sub(m.lastHoldUp) < rateWindow, standingWait: m.standingWait(), fullDisks: s.FullDisks,
		processingOff: !m.config.Processes(),
		maxRate:       m.config.MaxRate, pressed: now.Sub(m.lastPressed) < debtWindow,
		debtIsNew: [2]bool{len(m.indebted(0)) < minTrend, len(m.indebted(1)) < minTrend},
	}
	for i, n := range s.Status.Nodes {
		if n.TurnedAway > m.last(rateWindow)[0].nodes[i].TurnedAway {
			// A wait that is over must not hide the answer with which it ended.
			f.turningAway, f.holdingUp = n, s.RoomWait > holdUp
		}
	}
	for _, stream := range s.Streams {
		if f.skipped == 0 && !stream.Skipped.Empty() {
			f.firstSkipped = stream.Series.At(stream.Skipped[0].From)
		}
		f.skipped += stream.Skipped.Len()
	}
	h.Refusing = f.refuses()
	for _, v := range []client.Verdict{f.data(), f.processing(), f.readout(), f.sites(), f.room(), f.limit()} {
		if m.streaks[v.Topic].headline != v.Headline {
			m.streaks[v.Topic] = streak{v.Headline, now}
		}
		v.Seconds = now.Sub(m.streaks[v.Topic].since).Seconds()
		h.Verdicts = append(h.Verdicts, v)
	}
	if !early {
		m.history.add(now, pointOf(s.Status.AsOf, h))
	}
	return h
}

func (m *Monitor) read(now time.Time, s Sample, early bool) {
	r := reading{at: now, nodes: s.Status.Nodes, debt: s.Debt, total: Total(s.Status.Runs)}
	for _, w := range s.Status.Workers {
		r.workers.Slots, r.workers.Busy = r.workers.Slots+w.Slots, r.workers.Busy+w.Busy
	}
	r.taking = slices.ContainsFunc(s.Status.Runs, func(run client.Run) bool { return run.Live && !run.Ended })
	r.queued = queued(r, s.Streams)
	m.newLosses = m.lost.risen(s.Runs, func(r client.Run) int { return r.Lost + r.LostBeyondEnd })
	if len(m.newLosses) > 0 {
		m.lastLoss = now
	}
	if len(m.afterEnd.risen(s.Runs, sentAfterEnd)) > 0 {
		m.lastOverrun = now
	}
	if slices.ContainsFunc(s.Streams, m.newlyRefused) {
		m.lastRefusal = now
	}
	if s.Pressed {
		m.lastPressed = now
	}
	if s.RoomWait > holdUp {
		m.lastHoldUp = now
	}
	for _, age := range s.LossAges { // one from the future has another machine's clock
		if at := now.Add(-age.Abs()); at.After(m.lastLoss) {
			m.lastLoss = at
		}
	}
	if len(m.readings) > 0 {
		for i, site := range m.config.Sites {
			m.growth[i].note(site, m.latest(), r)
		}
	}
	if early {
		m.readings = m.readings[:len(m.readings)-1]
	}
	m.readings = append(m.readings, r)
	m.readings = m.last(paceWindow)
}

// age finds the oldest frames that still wait for something.
func (m *Monitor) age(now time.Time, streams []Stream, early bool, h *client.Health) {
	kept := make(map[frame.Series]*memory, len(streams))
	m.overdue = overdue{}
	for _, s := range streams {
		a := m.streams[s.Series]
		if a == nil {
			a = &memory{}
		}
		kept[s.Series] = a
		a.note(now, s)
		if early && len(a.exposed) > 0 {
			a.exposed = a.exposed[:len(a.exposed)-1]
		}
		h.OldestUnsavedSeconds = max(h.OldestUnsavedSeconds, a.oldest(now, s, s.Unsaved).Seconds())
		exposed := a.stillExposed(s.Exposed)
		if age := a.oldest(now, s, exposed).Seconds(); age > h.OldestExposedSeconds {
			h.OldestExposedSeconds, m.overdue.first = age, s.Series.At(exposed[0].From)
		}
		m.overdue.held = max(m.overdue.held, a.oldest(now, s, s.Held))
		m.overdue.frames += exposed.Len()
		m.overdue.inBuffer = max(m.overdue.inBuffer, a.oldest(now, s, exposed.Minus(s.Unknown)))
		if waited := max(s.Waited, a.oldest(now, s, s.Unprocessed)); waited.Seconds() > h.OldestUnprocessedSeconds {
			h.OldestUnprocessedSeconds = waited.Seconds()
			if waited > timing.UnsavedAlarm {
				h.Stuck = &client.StuckFrame{Run: s.Series.Run, Stream: s.Series.Stream, Frame: s.Unprocessed[0].From}
			}
		}
		h.Unprocessed += s.Unprocessed.Len()
	}
	m.streams, h.OldestBufferedSeconds = kept, m.overdue.inBuffer.Seconds()
}

// waitBesideIdleSlots reports whether slots are free while frames wait that have neither only just closed nor got a slot.
// Some are always between two tasks, so over a tenth must have been free all the while.
func (m *Monitor) waitBesideIdleSlots(unprocessed int) bool {
	w := m.last(timing.UnsavedAlarm)
	justClosed := w.rise(func(r reading) int64 { return int64(r.total.Known) })
	return !slices.ContainsFunc(w, reading.slotsFull) && int64(unprocessed-m.latest().workers.Busy) > justClosed
}

func (r reading) slotsFull() bool { return 10*r.workers.Busy >= 9*r.workers.Slots }

func (m *Monitor) site(index int, status client.Status) client.SiteHealth {
	name, now := m.config.Sites[index], m.latest()
	debt := now.debt.Sites[index]
	debtBytes := func(r reading) int64 { return r.total.owedBytes[name] + r.debt.Sites[index].OtherBytes }
	site := client.SiteHealth{
		Name: name, Silent: now.silent(name), Behind: debt.Frames+debt.Others > 0,
		DebtFrames: now.total.owed[name], DebtOthers: debt.Others, DebtBytes: debtBytes(now),
	}
	for i, n := range now.nodes {
		if n.Location == name {
			site.LiveRate += m.last(rateWindow).rate(i, func(n client.NodeStatus) int64 { return n.LiveBytes })
			site.BackfillRate += m.last(rateWindow).rate(i, func(n client.NodeStatus) int64 { return n.BackfillBytes })
		}
	}

	// The bytes include frames that are on their way, whose noise gives any debt a slope.
	w := m.indebted(index)
	if slope := w.slope(debtBytes); slope < 0 && w.keepsFalling(overdueAt(index)) && !unkept(status, name) {
		site.RepaySeconds = float64(site.DebtBytes) / -slope
	}
	return site
}

func overdueAt(site int) func(reading) int {
	return func(r reading) int { return r.debt.Sites[site].Frames + r.debt.Sites[site].Others }
}

// indebted is the latest readings in which a site has answered and been behind.
// How its debt grew while it was away says nothing of how it shrinks now.
func (m *Monitor) indebted(site int) window {
	return m.last(debtWindow).since(func(r reading) bool {
		return r.silent(m.config.Sites[site]) || overdueAt(site)(r) == 0
	})
}

func (m *Monitor) buffers(h *client.Health) {
	// With one site away a buffer fills too, but only until its pins run out. So
	// filling is a forecast only if frames have nowhere to go, or it is past that point.
	noSite := h.Sites[0].Silent && h.Sites[1].Silent
	stuck := noSite || m.overdue.inBuffer > 0
	h.Buffers = []client.BufferHealth{}
	for i, n := range m.latest().nodes {
		if n.Role != string(cluster.Buffer) || !n.Up {
			continue
		}
		window := m.last(rateWindow)
		capacity, free := float64(max(n.CapacityBytes, 1)), float64(max(n.CapacityBytes-n.UsedBytes, 1))
		b := client.BufferHealth{Name: n.Name, Fill: float64(n.UsedBytes) / capacity, Pinned: float64(n.PinnedBytes) / capacity}
		intake := window.rate(i, func(n client.NodeStatus) int64 { return n.LiveBytes })
		h.IntakeRate += intake
		if intake > 0 {
			b.HeadroomSeconds = free / intake
		}
		growth := window.slope(func(r reading) int64 { return r.nodes[i].UsedBytes })
		if noSite {
			growth = intake // the slope would take the whole window to say so
		}
		if growth > intake/10 && intake > 0 && (stuck || b.Fill > max(crowded, m.config.PinShare)) {
			b.ThrottleSeconds = free / min(growth, intake)
		}
		h.Buffers = append(h.Buffers, b)
	}
}

func (m *Monitor) latest() reading { return m.readings[len(m.readings)-1] }

// last is the readings of the last while: at least the latest.
func (m *Monitor) last(while time.Duration) window {
	now := m.latest().at
	return window(m.readings).since(func(r reading) bool { return now.Sub(r.at) > while })
}

func (r reading) silent(location string) bool {
	return !slices.ContainsFunc(r.nodes, func(n client.NodeStatus) bool { return n.Location == location && n.Up })
}
