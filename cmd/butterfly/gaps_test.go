package main

import (
	"fmt"
	"slices"
	"testing"

	"github.com/halcyon-daq/butterfly/client"
)

func TestGapsCrossStateWithPlace(t *testing.T) {
	catalog := client.Catalog{Streams: []client.StreamCatalog{
		{Stream: "whole", Known: 600},
		{
			Stream: "s007", Known: 600,
			Unsaved: []client.Gap{
				{From: 412, To: 413, State: client.Lost, Reason: "throttled"},
				{From: 413, To: 550, State: client.Held}, {From: 560, To: 561, State: client.Held},
			},
			Missing: []client.Gap{
				{From: 400, To: 412, Reason: "at_other_site"}, {From: 412, To: 413, Reason: "lost"},
				{From: 413, To: 540, Reason: "at_other_site"},
			},
		},
	}}
	var got []string
	for _, g := range gapsOf(catalog) {
		got = append(got, fmt.Sprintf("%s %s %s/%s/%s", g.stream, g.frames, g.state, g.reason, g.missing))
	}
	want := []string{
		"s007 400-411 saved//at_other_site",
		"s007 412 lost/throttled/lost",
		"s007 540-549,560 held//",
		"s007 413-539 held//at_other_site",
	}
	if !slices.Equal(got, want) {
		t.Errorf("got %q", got)
	}
}
