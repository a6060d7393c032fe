// Package report shows the judge's verdict on a drill: as JSON for programs, as text for a terminal,
// and as a web page with charts of the drill's course. It decides nothing itself.
package report

import (
	"bytes"
	"cmp"
	_ "embed"
	"encoding/json"
	"errors"
	"fmt"
	"html/template"
	"io"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/dustin/go-humanize"

	"github.com/halcyon-daq/butterfly/lab/drill/judge"
)

//go:embed report.html
var page string

// Write makes report.json and report.html in a directory.
func Write(dir string, v *judge.Verdict) error {
	text, err := json.MarshalIndent(v, "", "  ")
	if err != nil {
		return err
	}
	var html bytes.Buffer
	err = template.Must(template.New("").Funcs(template.FuncMap{"violation": violation}).Parse(page)).
		Execute(
			&html,
			map[string]any{
				"Verdict": v,
				"Figures": figures(v),
				"Limits":  limits(v),
				"Faults":  faultLanes(v.Timeline),
				"Charts":  charts(v.Timeline),
			},
		)
	if err != nil {
		return err
	}
	return errors.Join(
		os.WriteFile(filepath.Join(dir, "report.json"), append(text, '\n'), 0o644),
		os.WriteFile(filepath.Join(dir, "report.html"), html.Bytes(), 0o644))
}

// Summarize prints the verdict for a person.
func Summarize(w io.Writer, v *judge.Verdict) {
	outcome := "PASSED"
	if !v.Passed {
		outcome = "FAILED"
	}
	fmt.Fprintf(w, "%s %s\n", v.Scenario, outcome)
	for _, f := range figures(v) {
		fmt.Fprintf(w, "  %-13s %s\n", f.Name, f.Value)
	}
	for _, f := range limits(v) {
		fmt.Fprintf(w, "  %-13s %s\n", f.Name, f.Value)
	}
	for _, note := range v.Notes {
		fmt.Fprintf(w, "  note: %s\n", note)
	}
	for _, broken := range v.Violations {
		fmt.Fprintf(w, "  %s\n", violation(broken))
	}
}

func violation(v judge.Violation) string {
	text := fmt.Sprintf("promise %d: %s", v.Promise, v.Detail)
	if v.Promise == judge.Expectation {
		text = "expectation: " + v.Detail
	}
	if v.Cases > 1 {
		text += fmt.Sprintf(" [%d such cases]", v.Cases)
	}
	return text
}

type figure struct{ Name, Value string }

func figures(v *judge.Verdict) []figure {
	var all []figure
	add := func(name, format string, args ...any) { all = append(all, figure{name, fmt.Sprintf(format, args...)}) }
	add("frames", "%d emitted, %d saved, %d lost, %d refused", v.Frames.Emitted, v.Frames.Saved, v.Frames.Lost, v.Frames.Refused)
	add("results", "%d committed from %d attempts", v.Results.Committed, v.Results.Attempts)
	add("added wait", "p50 %.2f s, p99 %.2f s, worst %.2f s", v.AddedWait.P50, v.AddedWait.P99, v.AddedWait.Max)
	add("own wait", "p50 %.2f s, p99 %.2f s, worst %.2f s", v.OwnWait.P50, v.OwnWait.P99, v.OwnWait.Max)
	add("slice wait", "p50 %.2f s, p99 %.2f s, worst %.2f s", v.SliceWait.P50, v.SliceWait.P99, v.SliceWait.Max)
	add("end to done", "%.1f s", v.EndToDone)
	add("live transit", "p50 %.2f s, p99 %.2f s", v.LiveTransit.P50, v.LiveTransit.P99)
	if c := v.CatchUp; c.Took > 0 || c.LinkAllows > 0 {
		add("catch-up", "%.1f s, where the link allows %.1f s; live transit meanwhile p99 %.2f s", c.Took, c.LinkAllows, v.LiveTransit.P99DuringCatchUp)
	}
	if c := v.CatchUp; c.LinkUse > 0 {
		add("link use", "%.2f of %s/s while catching up; %.2f by frames alone", c.LinkUse, size(v.LinkGoodput), c.LinkUseByFrames)
	}
	add("at one site", "%s at the peak", size(float64(v.PeakBytesAtOneSite)))
	add("one location", "%.3f frame-hours", v.FrameHoursInOneLocation)
	if len(v.PeakRSSBytes) > 0 {
		var roles []string
		for _, role := range slices.Sorted(maps.Keys(v.PeakRSSBytes)) {
			roles = append(roles, fmt.Sprintf("%s %.0f s, %s", role, v.CPUSeconds[role], size(float64(v.PeakRSSBytes[role]))))
		}
		add("cost", "%.2f WAN bytes a byte, %.1f CPU seconds a GB", v.WANBytesPerByte, v.CPUSecondsPerGB)
		add("CPU, peak RSS", "%s", strings.Join(roles, "; "))
	}
	return all
}

// limits has a row for each run of steps with the same verdict.
func limits(v *judge.Verdict) (rows []figure) {
	var from float64
	for _, step := range v.Limits {
		text := "limited by " + cmp.Or(strings.Join(step.Limits, ", "), "nothing")
		if step.Looks == 0 {
			text = "no keeper said what limits the cluster"
		}
		if last := len(rows) - 1; last >= 0 && rows[last].Value == text {
			rows = rows[:last]
		} else {
			from = step.From
		}
		rows = append(rows, figure{fmt.Sprintf("%.0f to %.0f s", from, step.From+judge.StepLength.Seconds()), text})
	}
	return rows
}

func size(bytes float64) string { return humanize.Bytes(uint64(bytes)) }
