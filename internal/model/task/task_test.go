package task

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/halcyon-daq/butterfly/client"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/internal/model/work"
)

var streams = []string{"a0", "a1", "b0"}

type groups = map[string][]string

func span(frames uint32) *uint32 { return &frames }

// last is the plan of the last of some passes, each of which reads from the one before.
func last(t testing.TB, streams []string, specs ...client.PassSpec) (plan Plan) {
	passes := map[string]Pass{}
	for i, spec := range specs {
		spec.Input = plan.Name
		plan = NewPlan(Pass{Run: 1, Name: fmt.Sprint("p", i), PassSpec: spec}, func(name string) Pass { return passes[name] })
		if err := plan.Resolve(streams); err != nil {
			t.Fatal(err)
		}
		passes[plan.Name] = plan.Pass
	}
	return plan
}

func ended(frames uint32) Owed { return Owed(Endless).Below(frames) }

func set(text string) frame.Set {
	s, _ := frame.ParseSet(text)
	return s
}

// listed writes each ready task as FIRST: INPUT INPUT, with a ! after those that are missing.
func listed(p Plan, group string, length Owed, supply map[string]Supply) string {
	g := p.Group(group, length, func(s frame.Series) Supply { return supply[s.Stream] })
	var words []string
	for n := range g.Ready.All() {
		words = append(words, fmt.Sprint(p.First(n), ":"))
		for in := range p.Inputs(frame.Key{Stream: group, N: n}, g.Scope(n)) {
			words = append(words, fmt.Sprint(in.Key.Stream, "/", in.Frame, map[bool]string{true: "!"}[in.Missing]))
		}
	}
	return strings.Join(words, " ")
}

func TestWhichTasksAreReady(t *testing.T) {
	pairs := client.PassSpec{Groups: groups{"a": {"a*"}}, Span: span(2)}
	for name, c := range map[string]struct {
		specs  []client.PassSpec
		length Owed
		supply map[string]Supply
		want   string
	}{
		"a task waits for each input": {
			[]client.PassSpec{pairs}, Endless, map[string]Supply{"a0": {Here: set("0-4")}, "a1": {Here: set("0,2-4")}},
			"2: a0/2 a0/3 a1/2 a1/3",
		},
		"lost inputs are named, and the end cuts the last task short": {
			[]client.PassSpec{pairs}, ended(3), map[string]Supply{"a0": {Here: set("0-9")}, "a1": {Here: set("0"), Missing: set("0-2")}},
			"0: a0/0 a0/1 a1/0 a1/1! 2: a0/2 a1/2!",
		},
		"unknown inputs are given up on only if some other is here": {
			[]client.PassSpec{pairs}, Endless, map[string]Supply{"a0": {Here: set("0"), Missing: set("1-5")}, "a1": {Unknown: set("0-3"), Missing: set("4-5")}},
			"0: a0/0 a0/1! a1/0! a1/1! 4: a0/4! a0/5! a1/4! a1/5!",
		},
		"a whole run waits for its end": {
			[]client.PassSpec{pairs, {Span: span(0)}}, Endless, map[string]Supply{"a": {Here: set("0-2")}}, "",
		},
		"and then has every task of its input": {
			[]client.PassSpec{pairs, {Span: span(0)}}, ended(5), map[string]Supply{"a": {Here: set("0,2"), Missing: set("1")}}, "0: a/0 a/2! a/4",
		},
		"a pass with no span takes its input's": {
			[]client.PassSpec{pairs, {}}, Endless, map[string]Supply{"a": {Here: set("1-2")}}, "2: a/2 4: a/4",
		},
		"what a pass over a part of the run leaves out is no input": {
			[]client.PassSpec{{Streams: []string{"a1"}, Frames: set("3-4")}, {Groups: groups{"a": {"*"}}, Span: span(0)}}, Endless,
			map[string]Supply{"a1": {Here: set("3-4")}}, "0: a1/3 a1/4",
		},
		"one frame selects a whole task": {
			[]client.PassSpec{{Groups: groups{"a": {"a0"}}, Span: span(2), Frames: set("3")}}, Endless, map[string]Supply{"a0": {Here: set("0-9")}}, "2: a0/2 a0/3",
		},
	} {
		if got := listed(last(t, streams, c.specs...), "a", c.length, c.supply); got != c.want {
			t.Errorf("%s: got %q, want %q", name, got, c.want)
		}
	}
}

func TestAResultLacksWhatTurnsUpLater(t *testing.T) {
	plan, key := last(t, streams, client.PassSpec{Groups: groups{"a": {"a*"}}, Span: span(4)}), frame.Key{Stream: "a", N: 1}
	scope := work.Scope{Length: 3, Without: "4"} // the run seemed to have 7 frames, and a1/5 was missing
	for _, c := range []struct {
		a1     string
		frames uint32
		want   bool
	}{{"0-4,6", 7, false}, {"0-6", 7, true}, {"0-4,6-9", 7, false}, {"0-4,6-9", 10, true}, {"0-4,6,8-9", 10, false}} {
		exists := func(s frame.Series) frame.Set {
			return map[string]frame.Set{"a0": set("0-6"), "a1": set(c.a1)}[s.Stream]
		}
		if got := plan.Lacks(key, scope, ended(c.frames), exists); got != c.want {
			t.Errorf("%+v: got %t", c, got)
		}
	}
}

func TestAFrameThatTurnsUpBeginsItsWaitAgain(t *testing.T) {
	var w Wait
	for second, look := range [][2]string{{"0-1", ""}, {"0,2", ""}, {"0-2", "0"}, {"0-2", "0,2"}, {"0-2", "0-2"}, {"", ""}} {
		var overdue frame.Set
		if w, overdue = w.Look(time.Unix(int64(second), 0), set(look[0]), 2*time.Second); overdue.String() != look[1] {
			t.Errorf("at %d s, %s are overdue, not %s", second, overdue, look[1])
		}
	}
	if len(w) > 0 {
		t.Errorf("nothing is unknown, but %v is remembered", w)
	}
}

func TestMistakesInAChainAreNamed(t *testing.T) {
	for want, specs := range map[string]map[string]client.PassSpec{
		"x reads y reads x":       {"x": {Input: "y"}, "y": {Input: "x"}},
		"not among the passes":    {"x": {Input: "y"}},
		"names no stream":         {"x": {Groups: groups{"g": nil}}},
		`"[" matches no stream`:   {"x": {Groups: groups{"g": {"[", "a0"}}}},
		"overlap":                 {"x": {Groups: groups{"g": {"a*"}, "h": {"*0"}}}},
		"group: ":                 {"x": {Groups: groups{"_results": {"*"}}}},
		"would have 65537 inputs": {"x": {Span: span(MaxInputs + 1)}},
	} {
		specs[frame.Prompt] = client.PassSpec{}
		if chain, err := Chain(1, specs, streams); err == nil || !strings.Contains(err.Error(), want) || len(chain) != 1 {
			t.Errorf("want %q and only the prompt pass, got %v and %v", want, err, chain)
		}
	}
}

func TestAWholeRunMayTurnOutTooLarge(t *testing.T) {
	whole := client.PassSpec{Groups: groups{"all": {"*"}}, Span: span(0)}
	if last(t, streams, whole).TooLarge(streams, ended(36_000)) == nil ||
		last(t, streams, client.PassSpec{Span: span(2)}, whole).TooLarge(streams, ended(36_000)) != nil {
		t.Error("108,000 inputs are too many, and 54,000 are not")
	}
}

// BenchmarkGroup is what a keeper works out ten times a second, for slices of 240 streams with a hundred gaps in each.
func BenchmarkGroup(b *testing.B) {
	var streams []string
	var here frame.Set
	for i := range uint32(240) {
		streams = append(streams, fmt.Sprint("s", i))
	}
	for i := range uint32(100) {
		here = here.Union(frame.Span(360*i, 360*i+300))
	}
	plan := last(b, streams, client.PassSpec{Groups: groups{"all": {"*"}}})
	for b.Loop() {
		plan.Group("all", Endless, func(frame.Series) Supply { return Supply{Here: here} })
	}
}

func TestAStreamThatJoinsItsRunJoinsItsGroup(t *testing.T) {
	plan, key := last(t, streams, client.PassSpec{Groups: groups{"a": {"a*"}}}), frame.Key{Stream: "a", N: 1}
	supply := map[string]Supply{"a0": {Here: set("0-1")}, "a00": {Here: set("1")}, "a1": {Here: set("0-1")}}
	scopeIn := func(p Plan) work.Scope {
		return p.Group("a", Endless, func(s frame.Series) Supply { return supply[s.Stream] }).Scope(key.N)
	}
	exists := func(s frame.Series) frame.Set { return supply[s.Stream].Here }
	now := plan.WithStreams([]string{"a0", "a00", "a1", "b0", "b1"})
	if got, want := listed(now, "a", Endless, supply), "1: a0/1 a00/1 a1/1"; got != want {
		t.Errorf("got %q, want %q", got, want)
	}
	if !now.Lacks(key, scopeIn(plan), Endless, exists) || now.Lacks(key, scopeIn(now), Endless, exists) {
		t.Error("a result lacks the new stream's frame if, and only if, it was made before the stream joined")
	}
	if plan.GroupOf("a00") != "a" || plan.GroupOf("b1") != "" {
		t.Error("a new stream is in the group that it matches, and in no other")
	}
}

func TestAScopeSaysWhichReplacementsWereRead(t *testing.T) {
	plan := last(t, streams, client.PassSpec{}, client.PassSpec{Groups: groups{"a": {"a*"}}, Span: span(2)})
	scope := plan.Group("a", Endless, func(s frame.Series) Supply {
		return Supply{Here: set("0-3"), Replaced: map[string]map[string]frame.Set{"a1": {"again": set("1-2")}}[s.Stream]}
	}).Scope(1)
	var read []string
	for in := range plan.Inputs(frame.Key{Stream: "a", N: 1}, scope) {
		read = append(read, in.Read.Pass)
	}
	if got, want := strings.Join(read, " "), "p0 p0 again p0"; got != want {
		t.Errorf("got %q, want %q", got, want)
	}
}
