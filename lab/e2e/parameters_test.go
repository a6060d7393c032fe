package e2e

import (
	"net/http"
	"testing"

	"github.com/halcyon-daq/butterfly/internal/command/local"
	"github.com/halcyon-daq/butterfly/internal/config/cluster"
)

func TestParametersThatMayNotBeHonouredAreNoSuccess(t *testing.T) {
	p := newProgrammer(t, printGain)
	p.eventually(0, "run start 1")
	p.expect(2, "reprocess 1 two --param max-gain=1 --param MAX_gain=2", "$BUTTERFLY_PARAM_MAX_GAIN")
	p.expect(2, "run start 2 --param max-gain=1 --param max_gain=2", "$BUTTERFLY_PARAM_MAX_GAIN")

	// To Corbel, this is a cut.
	p.each("", cluster.Ledger, p.Kill)
	p.each("", cluster.Buffer, p.Kill)
	p.each(local.Ridgeway, cluster.Store, p.Kill)
	p.expect(1, "run start 3 --param gain=2 --site corbel", "was not opened")
	if status, answer := p.ask(http.MethodPut, p.Info().Sites[local.Corbel][0]+"/v1/runs/3", []byte(`{"period": "1s", "parameters": {"gain": "2"}}`)); status != http.StatusServiceUnavailable {
		t.Errorf("plain HTTP gets %d: %s", status, answer)
	}
	p.expect(0, "run start 4 --site corbel")

	// Bug 207. The refused opening has left nothing behind, so the run can still be opened otherwise.
	p.each("", cluster.Buffer, p.StartNode)
	p.eventually(0, "run start 3 --param gain=3 --site corbel")
}
