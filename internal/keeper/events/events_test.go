package events

import (
	"errors"
	"fmt"
	"maps"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/halcyon-daq/butterfly/client"
	"github.com/halcyon-daq/butterfly/internal/base/assert"
	"github.com/halcyon-daq/butterfly/internal/keeper/resultdb"
	"github.com/halcyon-daq/butterfly/internal/keeper/results"
	"github.com/halcyon-daq/butterfly/internal/model/inventory"
)

var epoch = time.Date(2027, 3, 1, 0, 0, 0, 0, time.UTC)

// A ledger keeps the log's values as they are encoded.
type ledger struct {
	identity string
	values   results.EventValues
}

func newLedger() *ledger { return &ledger{"first", results.EventValues{}} }

func (l *ledger) snapshot() snapshot {
	return assert.Must(newSnapshot(resultdb.EventVersion{Ledger: l.identity}, l.values))
}

// write gives the texts of the events that it has added.
func (l *ledger) write(change func(*draft)) (texts []string) {
	d := newDraft(l.snapshot())
	change(d)
	for _, op := range results.EventOps(assert.Must(d.finish())) {
		l.values[strings.TrimPrefix(op.Key, "m/events/")] = results.Record{Value: op.Value}
	}
	for _, e := range d.events {
		texts = append(texts, e.Event.Text)
	}
	return texts
}

func (l *ledger) fill(count int) {
	for ; count > 0; count -= 1000 {
		l.write(func(d *draft) { d.events = make([]stored, min(count, 1000)) })
	}
}

func (l *ledger) run(f runFacts, after time.Duration) []string {
	return l.write(func(d *draft) { assert.Must(d.addRun(f, epoch.Add(after))) })
}

func (l *ledger) notes(w *witness, after time.Duration, live ...string) []string {
	defer func() { w.notes = nil }()
	return l.write(func(d *draft) {
		d.addNotes(w, func(keeper string) bool { return slices.Contains(live, keeper) }, epoch.Add(after))
	})
}

func expect(t *testing.T, got []string, want ...string) {
	t.Helper()
	if !slices.Equal(got, want) {
		t.Fatalf("logged %q, not %q", got, want)
	}
}

func TestTheRingDropsItsOldestPageAndRefusesCursorsIntoIt(t *testing.T) {
	l := newLedger()
	l.fill(pages * pageEvents)
	if next, err := l.snapshot().after(cursorOf("first", 1)); next != 2 || err != nil {
		t.Fatalf("a full log resumes at %d, %v", next, err)
	}
	l.fill(1)
	s := l.snapshot()
	if _, err := s.after(cursorOf("first", pageEvents-1)); !errors.Is(err, errTooOld) || len(l.values) != pages+1 {
		t.Fatalf("got %v, with %d values", err, len(l.values))
	}
	next := assert.Must(s.after(""))
	if next != pageEvents+1 {
		t.Fatalf("the oldest is %d", next)
	}
	for next <= s.Last {
		for _, e := range assert.Must(s.from(next)) {
			if e.Event.Cursor != cursorOf("first", next) {
				t.Fatalf("event %d has the cursor %s", next, e.Event.Cursor)
			}
			next++
		}
	}
}

func TestARestoredLedgerRefusesOnlyTheCursorsThatItLost(t *testing.T) {
	l := newLedger()
	l.fill(2)
	restored := &ledger{"second", maps.Clone(l.values)}
	l.fill(3)
	restored.fill(2)
	for cursor, want := range map[string]error{
		cursorOf("first", 2): nil, cursorOf("first", 3): errNoSuch, cursorOf("first", 5): errNoSuch,
		cursorOf("second", 3): nil, "3": errMalformed, cursorOf("first", 0): errMalformed,
	} {
		if _, err := restored.snapshot().after(cursor); !errors.Is(err, want) {
			t.Errorf("%s gets %v, not %v", cursor, err, want)
		}
	}
}

func openRun(run uint64) runFacts {
	return runFacts{
		Run:      client.Run{Run: run, Passes: []client.Pass{{Name: client.Prompt, Due: 4}}},
		record:   inventory.RunRecord{Opened: epoch.UnixMilli(), JoinersOweAll: true},
		lastLoss: func() time.Time { return epoch },
	}
}

func finished(f runFacts) runFacts {
	f.record.Ended, f.record.Frames, f.Ended, f.Settled = true, 2, true, true
	f.Passes = []client.Pass{{Name: client.Prompt, Due: 4, Done: 4, Complete: true, State: client.Complete}}
	return f
}

func TestEachStepOfARunIsLoggedOnce(t *testing.T) {
	l, f := newLedger(), openRun(0)
	expect(t, l.run(f, 0), "Run 0 was opened")
	expect(t, l.run(f, 0))
	all := []string{
		"Run 0 ended, with 2 frames a stream", "Run 0 has settled, with every frame saved",
		"Run 0's pass prompt is complete, with 4 results",
	}
	expect(t, l.run(finished(f), 0), all...)
	behind := finished(f)
	behind.Settled, behind.Passes = false, f.Passes
	expect(t, l.run(behind, 0))
	expect(t, l.run(finished(f), 0))

	f.record.Corrections++
	expect(t, l.run(f, 0), "Run 0 was reopened")
	expect(t, l.run(finished(f), 0), all...)
}

func TestARisingCountIsLoggedEachMinuteAndAtTheEnd(t *testing.T) {
	l, f := newLedger(), openRun(7)
	f.Lost, f.LateResults = 1, 1
	expect(t, l.run(f, 0), "Run 7 was opened", "Run 7 has lost 1 frame", "Run 7 has 1 late result")
	f.Lost, f.LateResults = 5, 2
	expect(t, l.run(f, countGap-time.Second))
	expect(t, l.run(f, countGap), "Run 7 has lost 5 frames", "Run 7 has 2 late results")
	f.Lost = 2 // some have come after all, or this keeper is behind
	expect(t, l.run(f, 2*countGap))
	f.Lost, f.lastLoss = 3, func() time.Time { return epoch.Add(2 * countGap) }
	expect(t, l.run(f, 2*countGap), "Run 7 has lost 3 frames")
	f.Lost, f.LateResults = 9, 3
	expect(t, l.run(finished(f), 2*countGap)[1:3], "Run 7 has lost 9 frames", "Run 7 has 3 late results")
}

func TestARunOfAnEarlierReleaseIsLoggedOnlyAsItChanges(t *testing.T) {
	l, f := newLedger(), finished(openRun(7))
	f.record.JoinersOweAll, f.Lost = false, 3
	f.Passes[0].Complete = false // a store is silent
	expect(t, l.run(f, 0))
	f.Passes = []client.Pass{{Name: client.Prompt, Complete: true}, {Name: "again", Done: 4, Complete: true}}
	expect(t, l.run(f, 0), "Run 7's pass again is complete, with 4 results")
}

// see has a keeper judge alike for two seconds.
func see(w *witness, after time.Duration, level, headline string) {
	for _, at := range []time.Duration{after, after + time.Second} {
		w.observe([]client.Verdict{{Topic: "sites", Level: level, Headline: headline}}, epoch.Add(at), at)
	}
}

func TestAnOutageThatTwoKeepersSawIsLoggedOnceWithItsTime(t *testing.T) {
	l, a, b := newLedger(), newWitness("here", "a"), newWitness("here", "b")
	for i, w := range []*witness{a, b} {
		lag := time.Duration(i) * time.Second
		see(w, time.Minute, client.Fine, "up")
		see(w, time.Hour+lag, client.Warning, "dark")
		see(w, 2*time.Hour+lag, client.Fine, "up")
	}
	expect(t, l.notes(a, 3*time.Hour, "a", "b"), "dark", "up")
	expect(t, l.notes(b, 3*time.Hour, "a", "b"))
	e := assert.Must(l.snapshot().from(1))[0].public()
	if !e.Time.Equal(epoch.Add(time.Hour)) || e.Previous != client.Fine {
		t.Fatalf("got %+v", e)
	}
}

func TestKeepersThatDisagreeDoNotTakeTurns(t *testing.T) {
	l, a, b := newLedger(), newWitness("here", "a"), newWitness("here", "b")
	see(b, time.Minute, client.Fine, "up")
	see(a, time.Hour, client.Warning, "dark")
	expect(t, l.notes(a, 2*time.Hour, "a", "b"), "dark")
	expect(t, l.notes(b, 2*time.Hour, "a", "b"))
	expect(t, l.notes(b, 3*time.Hour, "b"), "up")
}

func TestAKeeperThatHasJustStartedEndsNoOutage(t *testing.T) {
	l, before, w := newLedger(), newWitness("here", "a"), newWitness("here", "a")
	see(before, 0, client.Warning, "dark")
	expect(t, l.notes(before, time.Second), "dark")
	see(w, warmUp/2, client.Fine, "up")
	expect(t, l.notes(w, warmUp/2+time.Second))
	see(w, warmUp, client.Fine, "up")
	expect(t, l.notes(w, warmUp+time.Second), "up")
}

func TestVerdictsThatFlapForAWeekLeaveRoomAndHideNoAlarm(t *testing.T) {
	const week, subjects = 7 * 24 * time.Hour, 14
	d, w := newDraft(newLedger().snapshot()), newWitness("here", "a")
	judge := func(at time.Duration, level string) {
		see(w, at, level, level)
		d.addNotes(w, func(string) bool { return true }, epoch.Add(at+time.Second))
		w.notes = nil
	}
	for at := time.Minute; at < week; at += 2 * time.Minute {
		judge(at, client.Warning)
		judge(at+time.Minute, client.Fine)
	}
	judge(week+time.Minute, client.Alarm)
	counts := 2 * int(week/countGap) // of a run's losses and late results
	last := d.events[len(d.events)-1]
	if 2*subjects*len(d.events)+counts > pages*pageEvents || last.Event.Level != client.Alarm {
		t.Fatalf("there are %d events, and the last is %+v", len(d.events), last)
	}
}

// BenchmarkLog has 20,000 runs for a year, and ten times that. Their events fill the log.
func BenchmarkLog(b *testing.B) {
	for _, runs := range []uint64{20_000, 200_000} {
		l, next, bytes := newLedger(), uint64(0), 0
		for next < runs {
			l.write(func(d *draft) {
				for ; !d.full() && next < runs; next++ {
					assert.Must(d.addRun(finished(openRun(next)), epoch.Add(time.Duration(next)*26*time.Minute)))
				}
			})
		}
		for _, r := range l.values {
			bytes += len(r.Value)
		}
		b.Run(fmt.Sprint(runs, "/append"), func(b *testing.B) {
			for ; b.Loop(); next++ {
				l.run(openRun(next), 0)
			}
			b.ReportMetric(float64(bytes), "ledger-bytes")
		})
		b.Run(fmt.Sprint(runs, "/idle"), func(b *testing.B) {
			for b.Loop() {
				assert.Must(newDraft(assert.Must(newSnapshot(resultdb.EventVersion{}, maps.Clone(l.values)))).finish())
			}
		})
		b.Run(fmt.Sprint(runs, "/list"), func(b *testing.B) {
			for s := l.snapshot(); b.Loop(); {
				assert.Must(0, (&listing{w: httptest.NewRecorder()}).write(b.Context(), s, s.first()))
			}
		})
	}
}

// short is a finished run of four frames, as a keeper sees it that has heard of some losses and savings.
func short(lost, savings int) runFacts {
	f := finished(openRun(0))
	f.Lost, f.savings, f.Passes[0].Due, f.Passes[0].Done = lost, savings, 4-lost, 4-lost
	return f
}

// Bug 6820.
func TestFramesThatComeAfterAllAreLogged(t *testing.T) {
	l := newLedger()
	l.run(short(3, 1), 0)
	expect(t, l.run(short(2, 2), time.Second),
		"Run 0 has settled, with 2 frames lost", "Run 0's pass prompt is complete, with 2 results")
	expect(t, l.run(short(0, 4), 2*time.Second))
	if !assert.Must(newDraft(l.snapshot()).addRun(short(0, 4), epoch.Add(2*time.Second))) {
		t.Error("a correction that is not yet due is forgotten")
	}
	expect(t, l.run(short(0, 4), time.Second+countGap),
		"Run 0 has settled, with every frame saved", "Run 0's pass prompt is complete, with 4 results")
	expect(t, l.run(short(3, 1), time.Hour)) // this keeper is behind
	expect(t, l.run(short(0, 4), time.Hour))
}

func TestAKeeperThatHasNotHeardOfADestructionDoesNotTakeItBack(t *testing.T) {
	l, destroyed := newLedger(), short(0, 4)
	destroyed.Lost = 1
	l.run(short(0, 4), 0)
	expect(t, l.run(destroyed, time.Hour), "Run 0 has lost 1 frame")
	expect(t, l.run(short(0, 4), 2*time.Hour))
	expect(t, l.run(short(0, 5), 2*time.Hour), "Run 0 has settled, with every frame saved") // it was sent again
	expect(t, l.run(destroyed, 3*time.Hour))
}
