package worker

import (
	"strings"
	"testing"
	"time"
)

// Until a program has read its frame, a line that is no answer may be a library's banner.
func TestAResidentProgramThatTalksAndNeverReadsFailsAtItsTimeout(t *testing.T) {
	t.Parallel()
	for _, text := range []string{`echo hello; sleep 3600`, `echo '{}'; sleep 3600`} {
		spec := script(text)
		spec.Resident, spec.Timeout = true, time.Second
		p := allowing(t, spec)
		p.deadline = func() time.Duration { return time.Second }
		_, _, err := p.runBuild(t.Context(), "p", "", frameOf("x"))
		if err == nil || !strings.Contains(err.Error(), "timeout for loading") || len(p.idle["p"]) > 0 {
			t.Errorf("%s: got %v, and %d idle processes", text, err, len(p.idle["p"]))
		}
	}
}

func TestAWrapperThatWaitsForAFailedProcessGivesNoOutput(t *testing.T) {
	t.Parallel()
	spec := script("(printf half; exit 3) & wait $!")
	if output, err := allowing(t, spec).run(t.Context(), "p", frameOf("")); err == nil {
		t.Errorf("it gave %q", output)
	}
}
