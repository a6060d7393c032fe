package task

import (
	"testing"

	"github.com/halcyon-daq/butterfly/client"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
)

func TestASampleOfALongRunTakesOneRange(t *testing.T) {
	const frames = 4_000_000_000
	plan := NewPlan(Pass{Name: "sample", PassSpec: client.PassSpec{Every: new(uint32(10))}}, nil)
	here := frame.Span(0, frames).Without(15) // which is no part of the sample
	group := plan.Group("s", Endless, func(frame.Series) Supply { return Supply{Here: here} })
	if !group.Ready.Equal(frame.Span(0, frames/10)) {
		t.Errorf("the ready tasks are %s", group.Ready)
	}
	if read, _ := plan.Reads("s", here); len(read) > len(here) || plan.Count(read) != frames/10 {
		t.Errorf("it reads %d frames, among %.80s", plan.Count(read), read)
	}
	if read, _ := plan.Reads("s", frame.Span(11, 20)); !read.Empty() {
		t.Errorf("it reads %s", read)
	}
}
