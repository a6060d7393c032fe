package demo

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/halcyon-daq/butterfly/client"
	"github.com/halcyon-daq/butterfly/examples/pedestals"
)

// Pictures have a margin and two columns, and fit 80 characters.
const (
	margin      = "       "
	columnWidth = firstFrames
	gutter      = "   "
)

// A mark is how one frame is drawn.
type mark struct {
	shape  string
	colour colour
	means  string
}

var (
	savedHere = mark{"█", green, "saved"}
	heldHere  = mark{"▄", yellow, "held: at one site only"}
	elsewhere = mark{"░", cyan, "not here yet"}
	lost      = mark{"x", red, "lost"}
	toCome    = mark{"·", faint, ""}
)

// catalogs draws the sites side by side: a row for each stream, a character for each frame.
func (s *screen) catalogs(run uint64, frames uint32, streams []string, views [2]view) []string {
	both := func(label string, cell func(view) string) string {
		return fmt.Sprintf("%-*s", len(margin), label) + cell(views[0]) + gutter + cell(views[1])
	}
	picture := []string{"", both(fmt.Sprintf(" run %d", run), s.heading)}
	for _, stream := range streams {
		picture = append(picture, both("  "+stream, func(v view) string { return s.stream(v, stream, frames) }))
	}
	legend := margin
	for _, m := range []mark{savedHere, heldHere, elsewhere, lost} {
		legend += s.paint(m.colour, m.shape) + " " + s.paint(faint, m.means) + gutter
	}
	return append(picture, both("", countsLine), legend, "")
}

func (s *screen) heading(v view) string {
	name := strings.ToUpper(v.site[:1]) + v.site[1:]
	if !v.silent.IsZero() && time.Since(v.silent) > redrawEvery {
		return s.paint(red, column(fmt.Sprintf("%s: no answer for %.0fs", name, time.Since(v.silent).Seconds())))
	}
	return s.paint(bold, column(name+"'s catalog"))
}

func countsLine(v view) string {
	return column(fmt.Sprintf("%d frames, %d saved, %d done", v.run.Known, v.run.Saved, v.prompt().Done))
}

func column(text string) string { return fmt.Sprintf("%-*s", columnWidth, text) }

func (s *screen) stream(v view, name string, frames uint32) string {
	var stream client.StreamCatalog
	if i := slices.IndexFunc(v.catalog.Streams, func(c client.StreamCatalog) bool { return c.Stream == name }); i >= 0 {
		stream = v.catalog.Streams[i]
	}
	var row strings.Builder
	for n := range frames {
		m := markOf(stream, n)
		if !v.silent.IsZero() {
			m.colour = faint
		}
		row.WriteString(s.paint(m.colour, m.shape))
	}
	return row.String() + strings.Repeat(" ", columnWidth-int(frames))
}

func markOf(stream client.StreamCatalog, n uint32) mark {
	covers := func(g client.Gap) bool { return g.From <= n && n < g.To }
	unsaved := slices.IndexFunc(stream.Unsaved, covers)
	switch {
	case n >= stream.Known:
		return toCome
	case unsaved >= 0 && stream.Unsaved[unsaved].State == client.Lost:
		return lost
	case slices.ContainsFunc(stream.Missing, covers):
		return elsewhere
	case unsaved >= 0:
		return heldHere
	}
	return savedHere
}

// spectra draws both runs' lines side by side, on one scale.
func (s *screen) spectra(first, second *pedestals.Spectrum) []string {
	axis := fmt.Sprintf("%d%s ADC counts %[2]s%d", pedestals.SpectrumLow, strings.Repeat("─", (columnWidth-18)/2), pedestals.SpectrumHigh)
	return s.histograms(first[:], second[:], axis,
		fmt.Sprintf("run 1, uncalibrated: σ = %.1f", first.Width()), fmt.Sprintf("run 2, calibrated: σ = %.1f", second.Width()))
}

// search draws one stream's pulses beside those that all streams had.
func (s *screen) search(found *pedestals.Search) []string {
	axis := fmt.Sprintf("%s time in frame ─%[1]s", strings.Repeat("─", (columnWidth-16)/2))
	return s.histograms(found.Single[:], found.Coincident[:], axis,
		fmt.Sprintf("one stream: %d pulses", total(found.Single[:])), fmt.Sprintf("all streams at once: %d", total(found.Coincident[:])))
}

// histograms draws two side by side, with equal areas.
func (s *screen) histograms(left, right []int, axis, leftCaption, rightCaption string) []string {
	const rows = 6
	eighths := []rune(" ▁▂▃▄▅▆▇█")
	shares := [2][]float64{shares(left), shares(right)}
	peak := max(slices.Max(shares[0]), slices.Max(shares[1]))

	picture := []string{""}
	for row := rows - 1; row >= 0; row-- {
		line := margin
		for i, c := range []colour{yellow, green} {
			var bars []rune
			for _, share := range shares[i] {
				bars = append(bars, eighths[min(max(int(share/peak*rows*8+0.5)-8*row, 0), 8)])
			}
			line += s.paint(c, string(bars)) + gutter
		}
		picture = append(picture, line)
	}
	return append(picture, margin+s.paint(faint, axis+gutter+axis), margin+column(leftCaption)+gutter+rightCaption, "")
}

// shares is the share of a histogram's entries in each character of a column.
func shares(bins []int) []float64 {
	shares := make([]float64, columnWidth)
	for bin, count := range bins {
		shares[bin*columnWidth/len(bins)] += float64(count) / float64(max(total(bins), 1))
	}
	return shares
}

func total(bins []int) (entries int) {
	for _, count := range bins {
		entries += count
	}
	return entries
}
