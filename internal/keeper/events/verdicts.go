package events

import (
	"maps"
	"slices"
	"time"

	"github.com/halcyon-daq/butterfly/client"
)

// A run's facts can be read at any later time, but a verdict passes. So a keeper notes each change that it sees, and
// keeps the note until the ledger can be written. A subject is one topic at one site, or one keeper's starts.

const (
	// warmUp is how long a keeper that has started needs to find every trouble. Until then its "fine" is not news.
	warmUp = 30 * time.Second
	// maxNotes bounds the notes that wait for the ledger.
	maxNotes = 1000
	// A subject may come to each level of trouble burst times at once, and then once in each refill. So verdicts that
	// flap cannot push a week's events out of the log.
	burst, refill = 20, 15 * time.Minute
)

// topicLedger is a topic of the log alone. In the status, an outage of the ledger may be hidden by a graver headline.
const topicLedger = "ledger"

// saidOfSubject is what the log has last said of a subject.
type saidOfSubject struct {
	Time   int64  `cbor:"1,keyasint"`
	Keeper string `cbor:"2,keyasint"`
	Level  string `cbor:"3,keyasint,omitempty"`
	Text   string `cbor:"4,keyasint,omitempty"`
	// Refilled has, by level, when the whole burst will be allowed again.
	Refilled map[string]int64 `cbor:"5,keyasint,omitempty"`
}

func subjectOf(e client.Event) string {
	if e.Kind == client.KeeperStarted {
		return e.Keeper
	}
	return e.Site + "/" + e.Topic
}

// alike reports whether a change from a verdict with this level and text to another is no news.
func alike(level, text string, e client.Event) bool {
	if level == "" || level == client.Fine {
		return e.Level == client.Fine
	}
	return level == e.Level && text == e.Text
}

// A witness turns one keeper's judgements into notes.
type witness struct {
	site, keeper string
	// latest has each topic's verdict in the last judgement, and standing the last that was in two running.
	latest, standing map[string]client.Event
	notes            []stored
}

func newWitness(site, keeper string) *witness {
	return &witness{site: site, keeper: keeper, latest: map[string]client.Event{}, standing: map[string]client.Event{}}
}

func (w *witness) note(e client.Event) {
	if len(w.notes) < maxNotes {
		e.Site, e.Keeper = w.site, w.keeper
		s := stored{Event: e, Time: milli(e.Time), LastRunning: milli(e.LastRunning)}
		s.Event.Time, s.Event.LastRunning = time.Time{}, time.Time{}
		w.notes = append(w.notes, s)
	}
}

// observe takes in the verdicts of a keeper that has run for some time.
func (w *witness) observe(verdicts []client.Verdict, now time.Time, running time.Duration) {
	for _, v := range verdicts {
		e := client.Event{
			Time: now, Kind: client.VerdictChanged, Site: w.site, Keeper: w.keeper,
			Topic: v.Topic, Level: v.Level, Text: v.Headline, Details: v.Details,
		}
		latest, seen := w.latest[v.Topic]
		if !seen || !alike(latest.Level, latest.Text, e) {
			w.latest[v.Topic] = e
			continue
		}
		standing, stands := w.standing[v.Topic]
		credible := e.Level != client.Fine || running >= warmUp
		if stands && !alike(standing.Level, standing.Text, e) || !stands && credible {
			w.standing[v.Topic] = latest
			w.note(latest)
		}
	}
}

func ledgerVerdict(problem error) client.Verdict {
	if problem == nil {
		return client.Verdict{Topic: topicLedger, Level: client.Fine, Headline: "The ledger can be used"}
	}
	return client.Verdict{
		Topic: topicLedger, Level: client.Warning, Headline: "The ledger cannot be used",
		Details: []string{problem.Error()},
	}
}

// addNotes logs those of a keeper's notes that the log does not have, from it or from another keeper of its site.
// A verdict that still differs from the log's is then logged too, unless a live keeper has had the last word: that one
// will speak again when its own changes, and two that disagree must not take turns.
func (d *draft) addNotes(w *witness, live func(keeper string) bool, now time.Time) {
	for _, s := range w.notes {
		if last := d.Subjects[subjectOf(s.Event)].Time; s.Time > last || last > milli(now) { // a clock was wrong
			d.addNote(s, s.Time)
		}
	}
	for _, topic := range slices.Sorted(maps.Keys(w.standing)) {
		e := w.standing[topic]
		if said := d.Subjects[subjectOf(e)]; said.Keeper == w.keeper || said.Keeper == "" || !live(said.Keeper) {
			s := stored{Event: e, Time: milli(e.Time)}
			if s.Event.Time = (time.Time{}); s.Time <= said.Time {
				s.Time = milli(now)
			}
			d.addNote(s, milli(now))
		}
	}
}

// addNote logs a note if it is news, and its subject's allowance at a time permits.
func (d *draft) addNote(s stored, at int64) {
	subject, e := subjectOf(s.Event), s.Event
	said := d.Subjects[subject]
	if e.Topic != "" && alike(said.Level, said.Text, e) {
		return
	}
	if e.Level != client.Fine && !said.allow(e.Level, at) {
		return
	}
	if s.Event.Previous = said.Level; e.Topic != "" && said.Level == "" {
		s.Event.Previous = client.Fine
	}
	said.Time, said.Keeper, said.Level, said.Text = s.Time, e.Keeper, e.Level, e.Text
	d.Subjects[subject], d.events = said, append(d.events, s)
}

// allow takes one from a level's allowance, if it has any left.
func (s *saidOfSubject) allow(level string, at int64) bool {
	each := refill.Milliseconds()
	owed := max(s.Refilled[level]-at, 0)
	if owed > 2*burst*each { // a clock was wrong
		owed = 0
	}
	if owed > (burst-1)*each {
		return false
	}
	if s.Refilled == nil {
		s.Refilled = map[string]int64{}
	}
	s.Refilled[level] = at + owed + each
	return true
}
