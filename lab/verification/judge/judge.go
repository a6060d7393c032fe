// Package judge checks a record against the promises. It reads nothing else, and every allowance that it
// makes follows from the faults that were played, never from what Butterfly said.
package judge

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/halcyon-daq/butterfly/lab/verification/record"
)

// The checks of the record, each under the number of its promise. docs/verification.md has a row for each.
var checks = []struct {
	name string
	run  func(*history, *Verdict)
}{
	{"1-right-bytes", rightBytes},
	{"1-both-sites", bothSites},
	{"1-two-locations", twoLocations},
	{"1-pins", pins},
	{"1-immutable", immutable},
	{"2-saved-survives", savedSurvives},
	{"2-unsaved-survives", unsavedSurvives},
	{"2-not-withdrawn", notWithdrawn},
	{"3-adds-up", addsUp},
	{"3-known", known},
	{"3-fresh", fresh},
	{"3-readable", readable},
	{"3-answers", answers},
	{"4-one-result", oneResult},
	{"4-listings", listings},
	{"4-every-frame", everyFrame},
	{"4-outputs", outputs},
	{"4-replaced", replaced},
	{"4-commits-go-on", commitsGoOn},
	{"4-one-build", oneBuild},
	{"4-paused", paused},
	{"5-loss-records", lossRecords},
	{"5-no-false-word", noFalseWord},
	{"6-refusals", refusals},
	{"6-answered", answered},
	{"task-results", taskResults},
	{"task-inputs", taskInputs},
	{"task-missing", taskMissing},
	{"task-files", taskFiles},
	{"bundles", bundles},
	{"revoked-key", revokedKey},
	{"events", eventLog},
}

const examples = 4

// A Verdict is one check's. One with no cases has shown nothing.
type Verdict struct {
	Name          string
	Cases, Broken int
	Busy          int // cases that were late while the machine was too busy to judge; they neither held nor broke
	Examples      []string
	history       *history
}

// require counts a case that no slowness could excuse.
func (v *Verdict) require(ok bool, at time.Time, format string, args ...any) {
	v.count(&v.Broken, ok, at, format, args...)
}

// requireInTime counts a case that a starved machine could fail through no fault of Butterfly's.
func (v *Verdict) requireInTime(ok bool, at time.Time, format string, args ...any) {
	if !ok && v.history.tooBusyAt(at) {
		v.count(&v.Busy, ok, at, format, args...)
	} else {
		v.count(&v.Broken, ok, at, format, args...)
	}
}

// count describes a case if it is among the first that failed.
func (v *Verdict) count(failures *int, ok bool, at time.Time, format string, args ...any) {
	v.Cases++
	if ok {
		return
	}
	if *failures++; *failures <= examples {
		v.Examples = append(v.Examples, fmt.Sprintf("%s (load %.0f): %s", clock(at), v.history.loadAt(at), fmt.Sprintf(format, args...)))
	}
}

func clock(t time.Time) string { return t.UTC().Format("15:04:05.000") }

// A Report is every verdict, and some figures that show how hard the run was.
type Report struct {
	Verdicts []*Verdict
	Figures  []string
}

// Judge checks a record whose events are in the order of their ends.
func Judge(events []record.Event) (Report, error) {
	h, err := newHistory(events)
	if err != nil {
		return Report{}, err
	}
	report := Report{Figures: h.figures()}
	var running sync.WaitGroup
	for _, check := range checks {
		v := &Verdict{Name: check.name, history: h}
		running.Go(func() { check.run(h, v) })
		report.Verdicts = append(report.Verdicts, v)
	}
	running.Wait()
	probes := map[string]*Verdict{}
	for _, e := range h.probes {
		name := e.Probe.Check
		if probes[name] == nil {
			probes[name] = &Verdict{Name: name, history: h}
		}
		require := probes[name].require
		if e.Probe.Timed {
			require = probes[name].requireInTime
		}
		require(e.Probe.OK, e.To, "%s", e.Probe.What)
	}
	for _, name := range slices.Sorted(maps.Keys(probes)) {
		report.Verdicts = append(report.Verdicts, probes[name])
	}
	return report, nil
}

// Broken says whether any check failed.
func (r Report) Broken() bool {
	return slices.ContainsFunc(r.Verdicts, func(v *Verdict) bool { return v.Broken > 0 })
}

// Held says whether every case was judged, and none was broken.
func (r Report) Held() bool {
	return !slices.ContainsFunc(r.Verdicts, func(v *Verdict) bool { return v.Broken+v.Busy > 0 })
}

// Merge adds up the reports of several clusters. Examples and figures get their report's name.
func Merge(reports map[string]Report) Report {
	var merged Report
	for _, name := range slices.Sorted(maps.Keys(reports)) {
		for _, v := range reports[name].Verdicts {
			i := slices.IndexFunc(merged.Verdicts, func(m *Verdict) bool { return m.Name == v.Name })
			if i < 0 {
				i = len(merged.Verdicts)
				merged.Verdicts = append(merged.Verdicts, &Verdict{Name: v.Name})
			}
			sum := merged.Verdicts[i]
			sum.Cases += v.Cases
			sum.Broken += v.Broken
			sum.Busy += v.Busy
			for _, example := range v.Examples {
				sum.Examples = append(sum.Examples, name+", "+example)
			}
		}
		merged.Figures = append(merged.Figures, name+": "+strings.Join(reports[name].Figures, "\n"))
	}
	return merged
}

func (r Report) String() string {
	var b strings.Builder
	for _, v := range r.Verdicts {
		switch {
		case v.Broken > 0:
			fmt.Fprintf(&b, "%-20s BROKEN in %d of %d cases\n    %s\n", v.Name, v.Broken, v.Cases, strings.Join(v.Examples, "\n    "))
		case v.Busy > 0:
			fmt.Fprintf(&b, "%-20s TOO BUSY TO JUDGE %d late cases of %d\n    %s\n", v.Name, v.Busy, v.Cases, strings.Join(v.Examples, "\n    "))
		case v.Cases == 0:
			fmt.Fprintf(&b, "%-20s NOT EXERCISED\n", v.Name)
		default:
			fmt.Fprintf(&b, "%-20s held in %d cases\n", v.Name, v.Cases)
		}
	}
	return b.String() + strings.Join(r.Figures, "\n") + "\n"
}

func (h *history) figures() []string {
	fates, bytes, load := map[string]int{}, 0, 0.0
	var waits []time.Duration
	lastClose := h.began
	for _, f := range h.frames {
		fates[h.finalState(f)]++
		if f.wasHeld {
			fates["(held at some time)"]++
		}
		if len(f.puts) > 0 {
			bytes += f.puts[0].Put.Size
		}
		if len(f.puts) > 0 && !h.sentLate(f) {
			lastClose = f.puts[0].From
		}
		if r, ok := f.results["prompt"]; ok && len(f.puts) > 0 {
			waits = append(waits, r.seen.Sub(f.puts[0].From).Round(10*time.Millisecond))
		}
	}
	for _, e := range h.loads {
		load = max(load, e.Load)
	}
	figures := []string{fmt.Sprintf("%d frames, %d MB at %.1f MB/s, %d faults, load average up to %.0f",
		len(h.frames), bytes/1e6, float64(bytes)/1e6/lastClose.Sub(h.began).Seconds(), len(h.faults), load)}
	for _, fate := range slices.Sorted(maps.Keys(fates)) {
		figures = append(figures, fmt.Sprintf("  %5d %s", fates[fate], fate))
	}
	if slices.Sort(waits); len(waits) > 0 {
		figures = append(figures, fmt.Sprintf("  from a frame's close until its prompt result was seen, faults included: p50 %v, p99 %v, worst %v",
			waits[len(waits)/2], waits[len(waits)*99/100], waits[len(waits)-1]))
	}
	return figures
}
