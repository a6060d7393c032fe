// Package judge decides from a drill's history alone whether Butterfly kept its
// promises. It has one checker for each, in promise1.go to promise6.go, and
// believes nothing that Butterfly says of itself until the bytes bear it out.
// docs/drills.md lists every rule and every allowance.
package judge

import (
	"fmt"

	"github.com/halcyon-daq/butterfly/lab/drill/history"
)

// A Verdict is report.json.
type Verdict struct {
	Scenario   string      `json:"scenario"`
	Passed     bool        `json:"passed"`
	Violations []Violation `json:"violations"`
	// Notes say what could not be judged or measured.
	Notes []string `json:"notes,omitempty"`

	Frames struct {
		Emitted int `json:"emitted"`
		Saved   int `json:"saved"`
		Lost    int `json:"lost"` // with a loss record; skipped frames are among them
		Refused int `json:"refused"`
	} `json:"frames"`
	Results struct {
		Committed int `json:"committed"`
		Attempts  int `json:"attempts"`
	} `json:"results"`
	AddedWait Waits `json:"added_wait_s"`
	// OwnWait is the added wait less the work that faults destroyed.
	OwnWait Waits `json:"own_wait_s"`
	// SliceWait is the longest added wait in each time slice.
	SliceWait Waits `json:"slice_wait_s"`
	// EndToDone runs from a run's last close until both sites and the prompt pass have finished it. It is the worst
	// run's.
	EndToDone float64 `json:"end_to_done_s"`
	// FrameHoursInOneLocation adds up the time for which accepted frames were not yet saved.
	FrameHoursInOneLocation float64 `json:"frame_hours_in_one_location"`

	LiveTransit struct {
		P50              float64 `json:"p50"`
		P99              float64 `json:"p99"`
		P99DuringCatchUp float64 `json:"p99_during_catch_up"`
	} `json:"live_transit_s"`
	CatchUp struct {
		Took       float64 `json:"took_s"`
		LinkAllows float64 `json:"link_allows_s"`
		LinkUse    float64 `json:"link_use"`
		// LinkUseByFrames leaves out the outputs, whose arrival is only inferred.
		LinkUseByFrames float64 `json:"link_use_by_frames"`
	} `json:"catch_up"`
	PeakBytesAtOneSite int64            `json:"peak_bytes_at_one_site"`
	WANBytesPerByte    float64          `json:"wan_bytes_per_byte"`
	CPUSecondsPerGB    float64          `json:"cpu_s_per_gb"`
	PeakRSSBytes       map[string]int64 `json:"peak_rss_bytes"`
	// CPUSeconds is by role, without the processing programs.
	CPUSeconds map[string]float64 `json:"cpu_s"`
	// LinkGoodput is what plain TCP got through a site's link, in bytes a second.
	LinkGoodput float64 `json:"link_goodput"`

	// Limits is what the sites said held the cluster back, for each ten seconds. It is shown, and never judged.
	Limits []Step `json:"limits"`

	Timeline Timeline `json:"-"`
}

// Waits sums up a wait over all frames, in seconds.
type Waits struct {
	P50 float64 `json:"p50"`
	P99 float64 `json:"p99"`
	Max float64 `json:"max"`
}

// Expectation stands in a Violation for what is not one of the six promises:
// the scenario's own expectations, and that no process crashes.
const Expectation = 0

// A Violation is the first case of a broken rule.
type Violation struct {
	Promise int    `json:"promise"`
	Detail  string `json:"detail"`
	Cases   int    `json:"cases"`
}

// Files judges the history that the files make together.
func Files(paths []string, options Options) (*Verdict, error) {
	c := newCase(options)
	for _, path := range paths {
		if err := history.ReadFile(path, c.Add); err != nil {
			return nil, err
		}
	}
	return c.Judge()
}

// Judge gives the verdict, or an error if the history is not complete enough for one.
func (c *Case) Judge() (*Verdict, error) {
	err := c.complete()
	if err == nil {
		err = c.arrangeFaults()
	}
	if err != nil {
		return nil, fmt.Errorf("the history cannot be judged: %w", err)
	}
	for _, s := range c.series {
		s.digest(c.witnesses)
	}
	c.owing = [2]spans{c.owingAt(0), c.owingAt(1)}
	c.verdict = Verdict{Scenario: c.scenario.Name, Violations: []Violation{}}
	for _, sample := range c.samples {
		if sample.OneIn > 1 {
			c.note("at %s only one frame and output in %d was read back; the catalog was believed for the rest", sample.Site, sample.OneIn)
		}
	}
	c.noteLateFaults()
	c.noteStalls()
	c.measure()

	c.savedMeansTwoLocations()
	c.noSavedFrameIsLost()
	c.noGapIsSilent()
	c.oneResultInTime()
	c.unsavedIsNeverCalledSaved()
	c.noNeedlessRefusal()
	c.noOverloadOutlastsItsCause()
	c.expectations()

	c.verdict.Passed = len(c.verdict.Violations) == 0
	return &c.verdict, nil
}

// broken counts a case against the rule that the format stands for.
func (c *Case) broken(promise int, format string, args ...any) {
	i, seen := c.violationOf[format]
	if !seen {
		i = len(c.verdict.Violations)
		c.violationOf[format] = i
		c.verdict.Violations = append(c.verdict.Violations, Violation{Promise: promise, Detail: fmt.Sprintf(format, args...)})
	}
	c.verdict.Violations[i].Cases++
}

func (c *Case) note(format string, args ...any) {
	c.verdict.Notes = append(c.verdict.Notes, fmt.Sprintf(format, args...))
}

func outcome(e history.Exchange) string {
	switch {
	case e.Status == 0:
		return "no answer: " + e.Error
	case e.Error == "":
		return fmt.Sprint(e.Status)
	}
	return fmt.Sprint(e.Status, ": ", e.Error)
}

// agreed is when a site first agreed to open or end a run, or to begin a pass.
func (c *Case) agreed(do string, run uint64, pass string) moment {
	first := never
	for _, control := range c.controls {
		if control.Do == do && control.Run == run && control.Pass == pass && control.OK() {
			first = min(first, c.since(control.Got()))
		}
	}
	return first
}
