package task

import (
	"fmt"
	"slices"
	"testing"

	"github.com/halcyon-daq/butterfly/client"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
)

func TestNoReadyTaskHasTooManyInputs(t *testing.T) {
	whole := client.PassSpec{Groups: groups{"all": {"a*"}}, Span: span(0)}
	for name, c := range map[string]struct {
		specs []client.PassSpec
		late  []string
		ready bool
	}{
		"a whole run that has reached the highest frame": {specs: []client.PassSpec{whole}},
		"a long part of an open run":                     {specs: []client.PassSpec{{Frames: set("0-39999")}, whole}},
		"a short part, late in it":                       {specs: []client.PassSpec{{Frames: set("500000-500009")}, whole}, ready: true},
		"a short part that a scope cannot number": {
			specs: []client.PassSpec{{Frames: set("0,4000000000")}, whole},
		},
		"one frame with a high number": {
			specs: []client.PassSpec{{Frames: set("4000000000")}, whole}, ready: true,
		},
		"the longest span": {
			specs: []client.PassSpec{{Groups: whole.Groups, Span: span(MaxInputs / 2)}}, ready: true,
		},
		"the same, once a stream has joined": {
			specs: []client.PassSpec{{Groups: whole.Groups, Span: span(MaxInputs / 2)}}, late: []string{"a2"},
		},
	} {
		plan := last(t, streams, c.specs...).WithStreams(slices.Concat(streams, c.late))
		g := plan.Group("all", Endless, func(frame.Series) Supply { return Supply{Missing: frame.Span(0, frame.MaxN+1)} })
		if g.Ready.Empty() == c.ready {
			t.Errorf("%s: the tasks %q are ready", name, g.Ready)
		}
	}
}

func TestPatternsAreMatchedOnceAndTakeNoRoomForRepeats(t *testing.T) {
	if matched, _ := match(slices.Repeat([]string{"*"}, 1000), streams, "stream"); !slices.Equal(matched, streams) || cap(matched) > 2*len(streams) {
		t.Errorf("%v took room for %d", matched, cap(matched))
	}
	plan := last(t, streams, client.PassSpec{Groups: groups{"a": {"a*"}}})
	plan.Groups = groups{"a": {"*"}} // which would now take b0, if it were looked at again
	if sources := plan.WithStreams(slices.Concat(streams, []string{"c0"})).Sources("a"); len(sources) != 3 || sources[2].Stream != "c0" {
		t.Errorf("the group has %v", sources)
	}
}

func TestJoiningUnevenInputsCostsTheirProduct(t *testing.T) {
	var names []string
	only := map[string]frame.Set{}
	for i := range uint32(240) {
		names = append(names, fmt.Sprintf("s%03d", i))
		for n := range uint32(200) {
			only[names[i]] = only[names[i]].With(2 * (240*n + i))
		}
	}
	uneven := client.PassSpec{Only: only}
	if last(t, names, uneven).CheckCost(240) != nil || last(t, names, uneven, client.PassSpec{Groups: groups{"all": {"*"}}}).CheckCost(240) == nil {
		t.Error("48,000 ranges are affordable, but not 240 times over")
	}
}
