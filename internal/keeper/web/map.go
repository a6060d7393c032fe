package web

import (
	"cmp"
	"slices"
	"time"

	"github.com/halcyon-daq/butterfly/client"
	"github.com/halcyon-daq/butterfly/internal/keeper/catalog"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/internal/model/inventory"
)

const (
	// columns is about how many pixels wide a map is. Detail beyond it is not sent.
	columns = 500
	// maxLosses bounds the list of loss records. The map shows them all.
	maxLosses = 100
)

// A Map is the states of the frames From to To-1 of every stream of a run.
type Map struct {
	Run uint64 `json:"run"`
	// Known is the length of the longest stream.
	Known    uint32  `json:"known"`
	From     uint32  `json:"from"`
	To       uint32  `json:"to"`
	OpenedMs int64   `json:"opened"`
	PeriodMs float64 `json:"period"`
	Rows     []Row   `json:"rows"`
	// Losses are the latest of the whole run, and MoreLosses counts the rest.
	Losses     []Loss `json:"losses"`
	MoreLosses int    `json:"more_losses"`
}

// A Row is one stream at each of the two sites, and then in the prompt pass.
type Row struct {
	Stream string    `json:"stream"`
	Panes  [3]Layers `json:"panes"`
}

// Layers are the frames in each state, as the ends of ranges: from, to, from, to...
// Ranges that are less than a column apart are joined, so states can overlap, and
// the page draws the worse on top. No frame is left out, and each range begins and
// ends with a frame that is in its state.
type Layers map[string][]uint32

// A Loss is the loss records that several streams have for the same frames.
type Loss struct {
	client.Range
	Reason string    `json:"reason"`
	At     time.Time `json:"at"`
	// Stream is the first of them.
	Stream  string `json:"stream"`
	Streams int    `json:"streams"`
}

// A Stream is what a keeper knows of one stream of a run.
type Stream struct {
	Name string
	*catalog.Summary
	// AtSite is what each site has.
	AtSite       [2]frame.Set
	Done, Failed frame.Set
	Void         bool         // the run has no prompt pass
	Cancelled    bool         // the prompt pass
	Unsaved      []client.Gap // needed only if some are lost
}

// NewMap draws a run's frames in a range. An empty range is the whole run.
func NewMap(run uint64, record inventory.RunRecord, streams []Stream, view frame.Range) *Map {
	m := &Map{Run: run, OpenedMs: record.Opened, PeriodMs: record.Period.Seconds() * 1000, Rows: []Row{}}
	if m.Losses = losses(streams); len(m.Losses) > maxLosses {
		m.Losses, m.MoreLosses = m.Losses[:maxLosses], len(m.Losses)-maxLosses
	}
	var expected frame.Set
	for _, s := range streams {
		m.Known, expected = max(m.Known, s.Known), expected.Union(s.Expected())
	}
	m.From, m.To = view.From, view.To
	if m.From >= m.To {
		if m.From, m.To = 0, max(m.Known, 1); !expected.Empty() {
			m.From = expected[0].From
		}
	}
	for _, s := range streams {
		m.Rows = append(m.Rows, Row{s.Name, [3]Layers{m.layers(s.at(0)), m.layers(s.at(1)), m.layers(s.results())}})
	}
	return m
}

func (s Stream) at(site int) map[string]frame.Set {
	has, safe := s.AtSite[site], s.Saved.Union(s.Held)
	return map[string]frame.Set{
		client.Saved:    s.Saved.Intersect(has),
		client.Held:     s.Held.Intersect(has),
		"owed":          safe.Minus(has),
		client.Buffered: s.Buffered,
		client.Lost:     s.Lost,
		client.Unknown:  s.Expected().Minus(safe).Minus(s.Buffered).Minus(s.Lost),
	}
}

func (s Stream) results() map[string]frame.Set {
	rest := "waiting"
	if s.Void {
		rest = "unprocessed"
	} else if s.Cancelled {
		rest = client.Cancelled
	}
	return map[string]frame.Set{
		"done":        s.Done.Minus(s.Failed),
		client.Failed: s.Failed,
		client.Lost:   s.Lost.Minus(s.Done),
		rest:          s.Expected().Minus(s.Done).Minus(s.Lost),
	}
}

func (m *Map) layers(states map[string]frame.Set) Layers {
	layers, column := Layers{}, (m.To-m.From)/columns
	for state, frames := range states {
		var ends []uint32
		for _, r := range frames.Intersect(frame.Span(m.From, m.To)) {
			if last := len(ends) - 1; last > 0 && r.From-ends[last] <= column {
				ends[last] = r.To
			} else {
				ends = append(ends, r.From, r.To)
			}
		}
		if ends != nil {
			layers[state] = ends
		}
	}
	return layers
}

// losses lists loss records, the latest frames first.
func losses(streams []Stream) []Loss {
	type alike struct {
		frames frame.Range
		reason string
	}
	index := map[alike]int{}
	list := []Loss{}
	for _, s := range streams {
		for _, gap := range s.Unsaved {
			if gap.State != client.Lost {
				continue
			}
			key := alike{frame.Range{From: gap.From, To: gap.To}, gap.Reason}
			if _, listed := index[key]; !listed {
				index[key] = len(list)
				reason := inventory.Reason(gap.Reason).InWords()
				list = append(list, Loss{Range: key.frames, Reason: reason, At: gap.LostAt, Stream: s.Name})
			}
			list[index[key]].Streams++
		}
	}
	slices.SortStableFunc(list, func(a, b Loss) int { return cmp.Compare(b.To, a.To) })
	return list
}
