package health

import (
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/halcyon-daq/butterfly/client"
	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/keeper/catalog"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
)

const (
	frameSize = 1_000_000
	capacity  = 100 // frames
	pins      = capacity / 4
)

// A world is one stream of a frame a second, as Ridgeway's keeper sees it. Each
// count is how far along the stream something has come.
type world struct {
	t       *testing.T
	monitor *Monitor
	now     time.Time
	health  client.Health

	// Frames a second that each site takes, and that the workers finish.
	ridgewayPace, corbelPace, workPace uint32
	closed, ridgeway, corbel, done     uint32
	refused                            int
	turnedAway                         int64
	backupProblem                      string
	olderRuns, unlistedRuns            []client.Run
	olderDebt                          catalog.Debt
	alter                              func(*Sample) // if set, it changes each sample
}

func newWorld(t *testing.T) *world {
	config := cluster.Defaults()
	config.Sites = [2]string{"ridgeway", "corbel"}
	return &world{t: t, monitor: New(config), now: time.Unix(1e9, 0), ridgewayPace: 3, corbelPace: 3, workPace: 3}
}

// pass lets seconds go by, with a sample after each.
func (w *world) pass(seconds int) {
	for range seconds {
		w.now = w.now.Add(time.Second)
		w.done = min(w.done+w.workPace, w.ridgeway)
		w.ridgeway, w.corbel = min(w.ridgeway+w.ridgewayPace, w.closed), min(w.corbel+w.corbelPace, w.closed)
		if w.closed-w.ridgeway < capacity {
			w.closed++
		} else {
			w.refused++
		}
		s := w.sample()
		if w.alter != nil {
			w.alter(&s)
		}
		w.health = w.monitor.Observe(w.now, s)
	}
}

func (w *world) sample() Sample {
	saved := min(w.ridgeway, w.corbel+pins)
	pinned := int64(saved-min(w.corbel, saved)) * frameSize
	node := func(location string, role cluster.Role, up bool, used int64, arrived uint32) client.NodeStatus {
		return client.NodeStatus{
			Name: location + "-0", Location: location, Role: string(role), Up: up,
			UsedBytes: used, CapacityBytes: capacity * frameSize, LiveBytes: int64(arrived) * frameSize,
			TurnedAway: w.turnedAway, LastRefusal: "401 the token has expired",
		}
	}
	run := client.Run{
		Run: 9, Known: int(w.closed) + w.refused, Saved: int(saved), Held: int(w.ridgeway - saved), Buffered: int(w.closed - w.ridgeway), Lost: w.refused,
		Owed:      map[string]int{"ridgeway": int(w.closed - w.ridgeway), "corbel": int(w.closed - w.corbel)},
		OwedBytes: map[string]int64{"ridgeway": int64(w.closed-w.ridgeway) * frameSize, "corbel": int64(w.closed-w.corbel) * frameSize},
		Passes:    []client.Pass{{Name: frame.Prompt, Due: int(w.closed), Done: int(w.done)}},
	}
	// A frame is on its way for ten seconds.
	overdue := func(has uint32) catalog.SiteDebt { return catalog.SiteDebt{Frames: max(int(w.closed-has)-10, 0)} }
	debt := catalog.Debt{Sites: [2]catalog.SiteDebt{overdue(w.ridgeway), overdue(w.corbel)}}
	debt.Add(w.olderDebt)
	return Sample{
		Runs: slices.Concat([]client.Run{run}, w.olderRuns, w.unlistedRuns), Debt: debt,
		Status: client.Status{
			LedgerBackup: w.backupProblem,
			AsOf:         w.now, Runs: append([]client.Run{run}, w.olderRuns...), Workers: map[string]client.Workers{"ridgeway": {Slots: 1}, "corbel": {Slots: 1}},
			Nodes: []client.NodeStatus{
				node("ridgeway", cluster.Store, w.ridgewayPace > 0, 0, w.ridgeway),
				node("corbel", cluster.Store, w.corbelPace > 0, 0, w.corbel),
				node(cluster.Readout, cluster.Buffer, true, pinned+int64(w.closed-w.ridgeway)*frameSize, w.closed),
			},
		},
		Streams: []Stream{
			{
				Known:     w.closed,
				Period:    time.Second,
				Age:       w.now.Sub(time.Unix(1e9, 0)),
				Throttled: w.refused,
				Unsaved: frame.Span(
					saved,
					w.closed,
				),
				Held:        frame.Span(saved, w.ridgeway),
				Exposed:     frame.Span(w.ridgeway, w.closed),
				Unprocessed: frame.Span(w.done, w.closed),
			},
		},
		Waits: []time.Duration{9 * time.Second, time.Second, 2 * time.Second},
	}
}

// troubles checks the headlines of all the verdicts that are not fine.
func (w *world) troubles(want ...string) {
	w.t.Helper()
	var got []string
	for _, v := range w.health.Verdicts {
		if v.Level != client.Fine {
			got = append(got, v.Level+": "+v.Headline)
		}
	}
	if !slices.Equal(got, want) {
		w.t.Fatalf("the troubles are %q, want %q\n%+v", got, want, w.health)
	}
}

func (w *world) says(text string) {
	w.t.Helper()
	if !slices.ContainsFunc(w.health.Verdicts, func(v client.Verdict) bool { return strings.Contains(strings.Join(v.Details, " "), text) }) {
		w.t.Fatalf("no verdict says %q: %+v", text, w.health.Verdicts)
	}
}

func near(t *testing.T, what string, got, want, share float64) {
	t.Helper()
	if !(math.Abs(got-want) <= share*want) {
		t.Errorf("%s is %g, want %g", what, got, want)
	}
}

func TestFramesOnTheirWayAreNoTrouble(t *testing.T) {
	w := newWorld(t)
	for range 100 {
		w.pass(1)
		w.troubles()
	}
	near(t, "the intake", w.health.IntakeRate, frameSize, 0)
	near(t, "the headroom", w.health.Buffers[0].HeadroomSeconds, capacity-1, 0)
	near(t, "the median wait", w.health.MedianWaitSeconds, 2, 0)
}

func TestASiteIsDarkForTwoHours(t *testing.T) {
	w := newWorld(t)
	w.pass(60)
	w.corbelPace = 0
	for range pins {
		w.pass(1)
		w.troubles("warning: Corbel does not answer") // the pins fill the buffer, but will not go on to
	}
	w.pass(7200 - pins)
	w.troubles("warning: Frames are at one site only", "warning: Corbel does not answer")
	w.says("Corbel is owed 7,201 frames (7.2 GB), and the debt is not shrinking")
	near(t, "the streak", w.health.Verdicts[3].Seconds, 7199, 0)
	near(t, "the oldest held frame's age", w.health.OldestUnsavedSeconds, 7200-pins, 0.01)

	w.corbelPace = 3
	w.pass(5)
	w.troubles("warning: Frames are at one site only", "warning: Corbel is catching up")
	forecast := w.health.Sites[1].RepaySeconds
	near(t, "the time to repay", forecast, 3595, 0.01)
	w.pass(int(forecast) + 1)
	w.troubles()
	if short, long := w.monitor.History(false), w.monitor.History(true); len(short) != shortPoints || len(long) > longPoints || long[0].Debt[1] > frameSize {
		t.Errorf("the history has %d and %d points, and should reach back to before the outage", len(short), len(long))
	}
}

func TestThrottlingComesWhenItWasForecast(t *testing.T) {
	w := newWorld(t)
	w.pass(60)
	w.ridgewayPace, w.corbelPace = 0, 0
	w.pass(1)
	near(t, "the first forecast", w.health.Buffers[0].ThrottleSeconds, capacity-2, 0)
	w.pass(19)
	w.troubles("alarm: Frames are not being saved", "alarm: Buffers are filling up", "alarm: Neither site answers")
	w.pass(int(math.Round(w.health.Buffers[0].ThrottleSeconds)))
	if w.refused != 0 {
		t.Fatal("frames were refused sooner than forecast")
	}
	w.pass(1)
	w.troubles("alarm: Frames have just been lost", "alarm: The readout is throttled", "alarm: Neither site answers")

	w.ridgewayPace, w.corbelPace = 10, 10
	w.pass(61)
	w.troubles()
	w.says("Run 9 has lost 1 frame:")
	w.says("butterfly salvage") // bug 3746
}

func TestBackfillPassingThroughUnknownIsNoAlarm(t *testing.T) {
	w := newWorld(t)
	w.pass(100)
	for n := range uint32(30) {
		s := w.sample()
		s.Streams[0].Exposed = frame.Span(n, n+3)
		w.now = w.now.Add(time.Second)
		if h := w.monitor.Observe(w.now, s); h.Verdicts[0].Level != client.Fine {
			t.Fatalf("%+v", h.Verdicts[0])
		}
	}
}

func TestOldLossesAreNotNews(t *testing.T) {
	w := newWorld(t)
	w.refused = 5
	w.pass(3)
	w.olderRuns = []client.Run{{Run: 2, Known: 7, Lost: 7}}
	w.pass(1)
	w.troubles()
}

func TestALossInARunThatIsNotListedIsAnAlarm(t *testing.T) {
	w := newWorld(t)
	w.unlistedRuns = []client.Run{{Run: 2, Known: 7}}
	w.pass(3)
	w.unlistedRuns = []client.Run{{Run: 2, Known: 7, Lost: 1}}
	w.pass(1)
	w.troubles("alarm: Frames have just been lost")
}

func TestFramesLostBeyondARunsEndAreAnAlarm(t *testing.T) {
	w := newWorld(t)
	w.olderRuns = []client.Run{{Run: 2, Ended: true, BeyondEnd: 2}}
	w.pass(3)
	w.olderRuns = []client.Run{{Run: 2, Ended: true, LostBeyondEnd: 2}} // destroyed
	w.pass(1)
	w.troubles("alarm: Frames have just been lost")
	w.pass(120)
	w.troubles()
	w.says("Run 2 has lost 2 frames beyond its end")

	w.olderRuns = []client.Run{{Run: 2, Ended: true, LostBeyondEnd: 3}} // refused
	w.pass(1)
	w.troubles("alarm: Frames have just been lost", "alarm: Frames are being sent to a run that has ended")
}

func TestTheSmallestDebtIsSeenAtOnceBesideLiveFrames(t *testing.T) {
	for want, debt := range map[string]catalog.Debt{
		"warning: Ridgeway is behind":                    {Sites: [2]catalog.SiteDebt{{Frames: 1}, {}}},
		"warning: Corbel is behind":                      {Sites: [2]catalog.SiteDebt{{}, {Others: 1}}},
		"warning: Saved frames are in one location only": {Alone: 1},
		"warning: Some frames are unaccounted for":       {Unreachable: 1},
	} {
		w := newWorld(t)
		w.pass(60)
		w.olderDebt = debt
		w.pass(1)
		w.troubles(want)
	}
}

func TestSamplesThatComeEarlyHurryNoAlarm(t *testing.T) {
	w := newWorld(t)
	w.pass(60)
	for range 20 {
		w.now = w.now.Add(time.Millisecond)
		w.health = w.monitor.Observe(w.now, w.sample())
		w.troubles()
	}
}

func TestTheDeadlineIsSeenComing(t *testing.T) {
	w := newWorld(t)
	w.pass(60)
	w.workPace = 0
	w.pass(20)
	w.troubles()
	near(t, "the median wait, with no new result", w.health.MedianWaitSeconds, 0, 0)
	w.pass(30)
	w.troubles("warning: Processing is falling behind")
	w.pass(860)
	w.troubles("alarm: Results are late")

	// A keeper that starts now has seen no frame arrive, and knows all the same.
	w.monitor = New(w.monitor.config)
	w.pass(1)
	w.troubles("alarm: Results are late")
}

func TestAgesStayCloseWhenFramesIgnoreTheirPeriod(t *testing.T) {
	for _, period := range []time.Duration{0, time.Second, time.Hour} {
		var a arrivals
		now := time.Unix(1e9, 0)
		const frames = 36_000
		for n := range uint32(frames) {
			now = now.Add(time.Second)
			a.note(now, n+1)
		}
		if len(a.marks) > maxMarks {
			t.Fatalf("%d marks", len(a.marks))
		}
		worst := 0.0
		for age := uint32(10); age < frames; age++ {
			got := a.oldest(now, Stream{Period: period}, frame.SetOf(frames-1-age)).Seconds()
			worst = max(worst, math.Abs(got/float64(age)-1))
		}
		if t.Logf("with a period of %s, an age is out by at most %.0f%%", period, 100*worst); worst > 0.15 {
			t.Fail()
		}
	}
}

func TestARestartIsNoNegativeRate(t *testing.T) {
	var w window
	for i, live := range []int64{500, 600, 0, 100, 200} {
		w = append(w, reading{at: time.Unix(int64(i), 0), nodes: []client.NodeStatus{{Up: true, LiveBytes: live}}})
	}
	near(t, "the rate", w.rate(0, func(n client.NodeStatus) int64 { return n.LiveBytes }), 75, 0)
}

// BenchmarkObserve is one second of a keeper's life, far into a run of 240 streams.
func BenchmarkObserve(b *testing.B) {
	w := newWorld(nil)
	w.pass(1)
	sample := w.sample()
	sample.Streams = make([]Stream, 240)
	for known := uint32(1); b.Loop(); known++ {
		for i := range sample.Streams {
			sample.Streams[i] = Stream{Series: frame.Series{Run: uint64(i)}, Known: known, Unprocessed: frame.Span(known/2, known)}
		}
		w.now = w.now.Add(time.Second)
		w.monitor.Observe(w.now, sample)
	}
}

func TestFramesThatAreTurnedAwayChangeAVerdict(t *testing.T) {
	w := newWorld(t)
	w.pass(5)
	w.turnedAway++
	w.pass(1)
	w.troubles("warning: Frames are being turned away")
	w.says("turned away when readout-0 answered: 401 the token has expired")
	w.pass(20)
	w.troubles()
}

func TestBackupsThatTheStoresRefuseAreReported(t *testing.T) {
	w := newWorld(t)
	w.backupProblem = "ridgeway-0 has no room for a backup of the ledger"
	w.pass(5)
	w.troubles("warning: The ledger is not being backed up")
	w.says(w.backupProblem)
	w.backupProblem = ""
	w.pass(1)
	w.troubles()
}

func TestDataIsNotCalledSafeWhileNeitherSiteAnswers(t *testing.T) {
	w := newWorld(t)
	w.pass(60)
	w.ridgewayPace, w.corbelPace = 0, 0
	w.pass(1)
	if data := w.health.Verdicts[0]; data.Level != client.Warning || data.Headline != "This keeper cannot tell" {
		t.Fatalf("%+v", data)
	}
}

func TestWorkersThatStandOutAreNamedButAreNoTrouble(t *testing.T) {
	w := newWorld(t)
	w.pass(30)
	s := w.sample()
	s.Status.QuickWorkers, s.Status.SittingWorkers = []string{"batch/7"}, []string{"a", "b", "c", "d", "e"}
	w.health = w.monitor.Observe(w.now, s)
	w.troubles()
	w.says("may be made up. They are from batch/7.")
	w.says("a, b, c and 2 more.")
}

// Bug 1400.
func TestASkippedFrameDoesNotLendItsAgeToFramesOnTheirWay(t *testing.T) {
	w := newWorld(t)
	w.pass(5)
	w.alter = func(s *Sample) {
		stream, skipped := &s.Streams[0], frame.SetOf(3)
		stream.Unsaved, stream.Exposed = stream.Unsaved.Union(skipped), stream.Exposed.Union(skipped)
		stream.Unknown = skipped
		s.Status.Runs[0].Saved--
	}
	w.pass(19)
	w.troubles("warning: Some frames are unaccounted for")
	w.says("Nothing shows 1 frame to be safe")
	if w.pass(41); w.health.OldestBufferedSeconds != 0 {
		t.Errorf("the alert FramesNotSaved sees %.0f s", w.health.OldestBufferedSeconds)
	}
	w.ridgewayPace, w.corbelPace = 0, 0
	if w.pass(30); w.health.OldestBufferedSeconds <= 20 {
		t.Errorf("with no site, it sees only %.0f s", w.health.OldestBufferedSeconds)
	}
}

// Bug 1561.
func TestAnEditedFileDoesNotHideThatTheSitesAreUpToDate(t *testing.T) {
	w := newWorld(t)
	w.alter = func(s *Sample) { s.Status.Nodes[0].Edited = true }
	w.pass(5)
	w.troubles("warning: The cluster files differ")
	w.says("Both sites are up to date")
	w.alter = func(s *Sample) { s.Status.Nodes[0].Edited, s.Debt.Uncompared = true, 1 }
	if w.pass(1); strings.Contains(strings.Join(w.health.Verdicts[3].Details, " "), "up to date") {
		t.Error("it says so before the checksums are compared")
	}
}
