package worker

import (
	"strings"
	"testing"

	"github.com/halcyon-daq/butterfly/internal/config/cluster"
)

// Bug 2122.
func TestOnlyTheTaskSetsTheVariablesThatDescribeIt(t *testing.T) {
	const names = "PARAM_GAIN FILE_GAINS PARAMETERS INPUT INPUTS INPUT_LIST OUTPUT RESIDENT SHARED RUN UNFINISHED"
	for name := range strings.FieldsSeq(names) {
		t.Setenv("BUTTERFLY_"+name, "from-the-shell")
	}
	t.Setenv("BUTTERFLY_RUNTIME", "the user's own")
	resident := served(t, "", "lambda task: subprocess.check_output('env')")
	resident.Resident = true
	for _, spec := range []cluster.Program{script("env"), resident} {
		output, err := allowing(t, spec).run(t.Context(), "p", frameOf(""))
		if !strings.Contains(string(output), "the user's own") {
			t.Errorf("another variable was not inherited: %v", err)
		}
		for line := range strings.Lines(string(output)) {
			if strings.Contains(line, "from-the-shell") {
				t.Errorf("resident %v: it got %s", spec.Resident, line)
			}
		}
	}
}

// Bug 2314.
func TestAllParametersThatAreAcceptedReachTheProgram(t *testing.T) {
	t.Parallel()
	p := allowing(t, script(`printf %s "$BUTTERFLY_PARAM_G"`))
	for character, mustFit := range map[string]bool{"<": true, "&": true, "\x01": false, `"`: false} {
		task := frameOf("")
		task.Parameters = map[string]string{"g": strings.Repeat(character, 64<<10-1)}
		if err := cluster.CheckParameters(task.Parameters); err != nil {
			if mustFit {
				t.Errorf("%q: %v", character, err)
			}
		} else if output, err := p.run(t.Context(), "p", task); string(output) != task.Parameters["g"] {
			t.Errorf("%q was accepted, and gave %d bytes: %v", character, len(output), err)
		}
	}
}
