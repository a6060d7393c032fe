package report

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/halcyon-daq/butterfly/lab/drill/judge"
	"github.com/halcyon-daq/butterfly/lab/scenario"
)

func TestReportsShowOwnWaitLinkUseAndFaults(t *testing.T) {
	v := &judge.Verdict{OwnWait: judge.Waits{P50: 1, P99: 2, Max: 3.25}, LinkGoodput: 18e6}
	v.SliceWait.P99, v.EndToDone, v.FrameHoursInOneLocation = 4.5, 12.5, 0.25
	v.CatchUp.LinkUse = 0.93
	v.Timeline = judge.Timeline{Scenario: &scenario.Scenario{}, End: 10, Faults: []judge.Mark{{From: 1, To: 2, Label: "hang_disk leader"}}}
	dir := t.TempDir()
	if err := Write(dir, v); err != nil {
		t.Fatal(err)
	}
	for file, wanted := range map[string][]string{
		"report.json": {`"own_wait_s": {`, `"max": 3.25`, `"link_use": 0.93`, `"end_to_done_s": 12.5`},
		"report.html": {"worst 3.25 s", "0.93 of 18 MB/s", "hang_disk leader", "p99 4.50 s", "12.5 s", "0.250 frame-h"},
	} {
		text, _ := os.ReadFile(filepath.Join(dir, file))
		for _, want := range wanted {
			if !strings.Contains(string(text), want) {
				t.Errorf("%s lacks %s", file, want)
			}
		}
	}
}

func TestTheSummaryJoinsStepsWithTheSameLimits(t *testing.T) {
	full := []string{"link corbel", "workers"}
	var text strings.Builder
	Summarize(&text, &judge.Verdict{Limits: []judge.Step{
		{From: 0, Looks: 9}, {From: 10, Looks: 9, Limits: full}, {From: 20, Looks: 9, Limits: full}, {From: 30},
	}})
	const want = `  0 to 10 s     limited by nothing
  10 to 30 s    limited by link corbel, workers
  30 to 40 s    no keeper said what limits the cluster
`
	if !strings.HasSuffix(text.String(), want) {
		t.Errorf("the summary is\n%s", &text)
	}
}
