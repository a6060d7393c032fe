package lineage

import (
	"fmt"
	"iter"
	"maps"
	"slices"

	"github.com/halcyon-daq/butterfly/internal/keeper/results"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/internal/model/task"
)

// Results and passes never change. So a verdict stands for as long as the few other things that went into it do.
// An inquiry into a file notes each of those that it reads: they are the verdict's premises.

// A topic is a kind of question about a run. Proofs store these numbers.
type topic uint8

const (
	// These are answered with a text.
	aboutRun topic = iota
	aboutEnd
	aboutFamily
	// These are answered with a set of frames or tasks.
	inRun
	withResult
	atHand
	stillSuspect
	readable
	cancelled
)

type question struct {
	Topic        topic
	Pass, Stream string
}

// A premise is an answer that was relied on: all of a text, or that a set has some numbers and lacks others.
type premise struct {
	Question question
	Text     string    `cbor:",omitempty"`
	Yes, No  frame.Set `cbor:",omitempty"`
}

// premises are those of some verdicts on one run's outputs.
type premises map[question]premise

// add reports false, and adds nothing, if the question has been answered with another text.
func (all premises) add(p premise) bool {
	before, known := all[p.Question]
	if known && before.Text != p.Text {
		return false
	}
	p.Yes, p.No = p.Yes.Union(before.Yes), p.No.Union(before.No)
	all[p.Question] = p
	return true
}

// hold reports whether some premises about a run are true now.
func (j *Judge) hold(run uint64, all iter.Seq[premise]) bool {
	q := j.Inquire(run)
	for p := range all {
		if q.text(p.Question) != p.Text {
			return false
		}
		now := q.among(p.Question, p.Yes.Union(p.No))
		if !p.Yes.Minus(now).Empty() || !p.No.Intersect(now).Empty() {
			return false
		}
	}
	return true
}

// text is a digest of the answer to a question, or empty if a set answers it.
func (q *Inquiry) text(asked question) string {
	var facts []any
	switch record := q.record(); asked.Topic {
	case aboutRun:
		facts = []any{q.db.Identity(), record.Purged(), record.Stall, q.conflicts(), q.watch.StreamsOf(q.run)}
	case aboutEnd:
		facts = []any{record.Ended, record.Frames, record.LongestEnd()}
		for _, stream := range slices.Sorted(maps.Keys(record.Bounds)) {
			facts = append(facts, stream, q.owed()(stream))
		}
	case aboutFamily:
		var latest results.Place
		for _, d := range q.db.Distrusts(q.run, asked.Pass) {
			latest = max(latest, d.Place)
		}
		facts = append(facts, latest)
		for _, p := range q.family(asked.Pass) {
			control := q.db.Control(q.run, p.Name)
			facts = append(facts, p.Name, control.AcceptConflict, control.AcceptedDoubts)
			if control.Spares != "" { // stored proofs have digests without it
				facts = append(facts, control.Spares)
			}
		}
	default:
		return ""
	}
	return frame.SumOf(fmt.Appendln(nil, facts...)).String()
}

// among answers a question with a set, which need be right only about some numbers.
func (q *Inquiry) among(asked question, numbers frame.Set) frame.Set {
	switch s := (frame.Series{Run: q.run, Pass: asked.Pass, Stream: asked.Stream}); asked.Topic {
	case inRun:
		return frame.Span(0, endOf(q.record()))
	case withResult:
		done, _ := q.db.Done(s)
		return done
	case atHand:
		return q.existing(s)
	case stillSuspect:
		return q.db.Suspects(s).Open
	case readable:
		return numbers.Minus(q.watch.Snapshot(q.run).Unreadable(s, numbers))
	case cancelled:
		if q.db.Control(q.run, asked.Pass).Cancelled {
			return numbers
		}
		return nil
	default:
		return nil
	}
}

// relyOn notes a text as a premise. It is called before what the text covers is read.
func (q *Inquiry) relyOn(asked question) {
	if _, noted := q.premises[asked]; q.premises != nil && !noted {
		q.premises.add(premise{Question: asked, Text: q.text(asked)})
	}
}

// relyOnSet notes as a premise that a set has some numbers, and lacks others.
func (q *Inquiry) relyOnSet(t topic, s frame.Series, yes, no frame.Set) {
	if q.premises != nil {
		q.premises.add(premise{Question: question{t, s.Pass, s.Stream}, Yes: yes, No: no})
	}
}

// is asks whether a task is in a set, and notes the answer as a premise.
func (q *Inquiry) is(t topic, key frame.Key) bool {
	one := frame.SetOf(key.N)
	yes := q.among(question{t, key.Pass, key.Stream}, one).Intersect(one)
	q.relyOnSet(t, key.Series(), yes, one.Minus(yes))
	return !yes.Empty()
}

// hadAllInputs reports whether a result was made of all the inputs that its task has by now, and of no others.
func (q *Inquiry) hadAllInputs(plan task.Plan, r results.Result) bool {
	record, frames := q.record(), plan.Spans(frame.SetOf(r.Key.N))
	owed := q.owed()
	if plan.Full(r.Scope) && frames.End() <= endOf(record) { // so a run's end outdates no verdict on its earlier spans
		q.relyOnSet(inRun, frame.Series{}, frames, nil)
	} else {
		q.relyOn(question{Topic: aboutEnd})
	}
	inputs, asked := frames, FrameSets{}
	if plan.Input != "" {
		inputs = plan.InputPlan().TasksOf(frames)
	}
	lacks := plan.Lacks(r.Key, r.Scope, owed, func(s frame.Series) frame.Set {
		asked[s] = q.existing(s).Intersect(inputs)
		found := asked[s]
		for redo, redone := range plan.Instead[s.Stream] { // a failure may have replaced an output
			_, failed := q.db.Done(s.InPass(redo))
			found = found.Minus(failed.Intersect(redone))
		}
		return found
	})
	for s, found := range asked {
		if lacks {
			q.relyOnSet(atHand, s, found, nil)
		} else {
			q.relyOnSet(atHand, s, nil, inputs.Minus(found))
		}
	}
	return !lacks && !plan.Overruns(r.Key, r.Scope, owed, endOf(record), record.LongestEnd()) &&
		(!record.Ended || !plan.FallsShort(r.Key, r.Scope, owed))
}
