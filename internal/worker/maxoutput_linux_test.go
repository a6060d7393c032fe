package worker

import (
	"strings"
	"testing"

	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/model/work"
	"github.com/halcyon-daq/butterfly/internal/transport/protocol"
)

func TestAllThatATaskStoresFitsMaxOutput(t *testing.T) {
	t.Parallel()
	inEachConvention(t, runsLines(t), func(t *testing.T, spec cluster.Program) {
		spec.MaxOutput = 10000
		b := newBench(t, spec, t.TempDir())
		for _, c := range []struct {
			line, log    string
			failed       bool
			output, file int
		}{
			{`head -c 10000 /dev/zero`, "9999\n", false, 10000, 0},
			{`truncate -s 2000 a; cat a`, "cut to fit", false, 2000, 2000},
			{`truncate -s 9999 a`, "cut to fit", true, 0, 0},
			{`exit 3`, "cut to fit", true, 0, 0},
		} {
			h := b.harvest(t, "seq 9999 >&2; "+c.line)
			if h.Size > 10000 || (h.State == work.Failed) != c.failed || !strings.Contains(h.log, c.log) ||
				len(h.output) != c.output || len(h.files["a"]) != c.file {
				t.Errorf("%s gave %+v and the log %.80q", c.line, h.Report, h.log)
			}
		}
	})
}

func TestAFailureSaysThatItsLogHadNoRoom(t *testing.T) {
	t.Parallel()
	spec := script(`echo why >&2; exit 3`)
	spec.MaxOutput = 1000
	r, _ := newBench(t, spec, t.TempDir()).try(t.Context(), "p", "a", protocol.Job{})
	if r.State != work.Failed || r.Store != "" || r.Annex == nil || !strings.Contains(r.Error, "why") {
		t.Errorf("got %+v", r)
	}
}
