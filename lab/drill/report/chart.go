package report

import (
	"fmt"
	"math"
	"slices"
	"strings"

	"github.com/halcyon-daq/butterfly/lab/drill/judge"
)

// The plotting area of a chart, in SVG units. report.html draws the margins around it.
const (
	width      = 1000
	height     = 150
	laneHeight = 16
)

// siteColours are of Okabe and Ito's palette, which the colour-blind can tell apart.
var siteColours = [2]string{"#0072b2", "#d55e00"}

type chart struct {
	Title, Source  string
	Lines          []line
	Bands          []band
	XTicks, YTicks []tick
}

type line struct {
	Name, Colour string
	Dashed       bool
	values       []judge.Point
	Points       string
}

type tick struct {
	At    float64
	Label string
}

// A band is the time of a fault.
type band struct{ X, Width float64 }

// A lane shows all the faults that have one label.
type lane struct {
	Y     int
	Label string
	Bands []band
}

type lanes struct {
	Height int
	Lanes  []lane
}

func charts(t judge.Timeline) []chart {
	const outside, inside = "measured from outside", "as the sites report it"
	// bySite gives each site a solid line and, if it has a name, a dashed one.
	bySite := func(solid, dashed string, pick func(judge.SiteTimeline) (a, b []judge.Point)) (lines []line) {
		for i, site := range t.Sites {
			name := t.Scenario.Sites[i].Name
			a, b := pick(site)
			if lines = append(lines, line{Name: name + " " + solid, Colour: siteColours[i], values: a}); dashed != "" {
				lines = append(lines, line{Name: name + " " + dashed, Colour: siteColours[i], Dashed: true, values: b})
			}
		}
		return lines
	}
	unit := func(format string, scale float64) func(float64) string {
		return func(v float64) string { return fmt.Sprintf(format, v*scale) }
	}
	debts := bySite("lacks", "", func(s judge.SiteTimeline) (a, b []judge.Point) { return s.Debt, nil })
	return []chart{
		plot(t, "Added wait, by the time the frame closed", outside, unit("%.3g s", 1), []line{
			{Name: "worst", Colour: "#222", values: t.WorstWait},
			{Name: "worst own wait: less the work that faults destroyed", Colour: "#cc79a7", Dashed: true, values: t.WorstOwnWait},
			{Name: "median", Colour: "#009e73", values: t.MedianWait}}),
		plot(t, "Debt: frames older than 5 s that a site lacks", outside, size,
			append([]line{{Name: "at one site only, of any age", Colour: "#999", Dashed: true, values: t.AtOneSite}}, debts...)),
		plot(t, "The fullest buffer", inside, unit("%.3g%%", 100),
			bySite("sees used", "sees pinned", func(s judge.SiteTimeline) (a, b []judge.Point) { return s.Fill, s.Pinned })),
		plot(t, "Traffic into the stores, over about 5 s", inside, func(v float64) string { return size(v) + "/s" },
			bySite("live", "backfill", func(s judge.SiteTimeline) (a, b []judge.Point) { return smooth(s.Live), smooth(s.Backfill) })),
		plot(t, "Worker slots", inside, unit("%.6g", 1),
			bySite("busy", "present", func(s judge.SiteTimeline) (a, b []judge.Point) { return s.Busy, s.Slots })),
	}
}

// smooth takes out the beat between the detector's period and the samples'.
func smooth(points []judge.Point) []judge.Point {
	out := make([]judge.Point, len(points))
	for i, p := range points {
		near := points[max(i-2, 0):min(i+3, len(points))]
		for _, q := range near {
			out[i] = judge.Point{T: p.T, V: out[i].V + q.V/float64(len(near))}
		}
	}
	return out
}

func plot(t judge.Timeline, title, source string, label func(float64) string, lines []line) chart {
	c := chart{Title: title, Source: source, Lines: lines}
	var top float64
	for _, l := range lines {
		for _, p := range l.values {
			top = max(top, p.V)
		}
	}
	if top == 0 {
		top = 1
	}
	step := roundStep(top / 4)
	steps := math.Ceil(top / step)
	for i := range int(steps) + 1 {
		c.YTicks = append(c.YTicks, tick{height * (1 - float64(i)/steps), label(float64(i) * step)})
	}
	for at := 0.0; at < t.End; at += roundStep(t.End / 12) {
		c.XTicks = append(c.XTicks, tick{across(t, at), fmt.Sprintf("%.6g s", at)})
	}
	for i, l := range lines {
		var points strings.Builder
		for _, p := range l.values {
			fmt.Fprintf(&points, "%.1f,%.1f ", across(t, p.T), height*(1-max(p.V, 0)/(steps*step)))
		}
		c.Lines[i].Points = points.String()
	}
	for _, mark := range t.Faults {
		c.Bands = append(c.Bands, bandOf(t, mark))
	}
	return c
}

// roundStep is the least of 1, 2, 5, 10, 20... or of their tenths that is at least x.
func roundStep(x float64) float64 {
	magnitude := math.Pow(10, math.Floor(math.Log10(x)))
	multiples := []float64{1, 2, 5, 10}
	i, _ := slices.BinarySearch(multiples[:3], x/magnitude)
	return multiples[i] * magnitude
}

func across(t judge.Timeline, at float64) float64 {
	return math.Round(10*width*min(max(at/t.End, 0), 1)) / 10
}

func bandOf(t judge.Timeline, mark judge.Mark) band {
	return band{across(t, mark.From), max(across(t, mark.To-mark.From), 2)}
}

func faultLanes(t judge.Timeline) lanes {
	var all []lane
	for _, mark := range t.Faults {
		i := slices.IndexFunc(all, func(l lane) bool { return l.Label == mark.Label })
		if i < 0 {
			i, all = len(all), append(all, lane{Y: len(all) * laneHeight, Label: mark.Label})
		}
		all[i].Bands = append(all[i].Bands, bandOf(t, mark))
	}
	return lanes{len(all) * laneHeight, all}
}
