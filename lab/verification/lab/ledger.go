package lab

import (
	"maps"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"

	"github.com/halcyon-daq/butterfly/lab/verification/load"
	"github.com/halcyon-daq/butterfly/lab/verification/record"
)

// Results must come back exactly as they were, so the judge allows these acts nothing.
var ledgerActs = []act{
	{"the whole ledger is lost, and is recovered", loseLedger},
	{"the recovered ledger is lost too, and is recovered", loseLedger},
}

// command runs the butterfly command with the admin token.
func (s *stage) command(args ...string) (string, error) {
	cmd := exec.CommandContext(s.ctx, s.binary, args...)
	cmd.Env = append(os.Environ(), "BUTTERFLY_CONNECT="+filepath.Join(s.out, "secrets/connect.json"), "BEARER_TOKEN="+s.Client.Token)
	output, err := cmd.CombinedOutput()
	return string(output), err
}

func (s *stage) requireCommand(check string, args ...string) bool {
	output, err := s.command(args...)
	return s.require(check, err == nil, "butterfly %v: %v: %s", args, err, output)
}

// loseLedger empties every member's disk, and restores the ledger as docs/operations.md says.
func loseLedger(s *stage, _, _ string) {
	const check = "ledger-restore"
	restore := []string{"ledger", "recover"}
	output, err := s.command(restore...)
	s.require(check, err != nil, "butterfly %v refuses a ledger that is in use: %s", restore, output)
	defer s.newRun()()
	s.open(check, `{"period":"1s"}`)
	frames := s.sendRows(check, 2, 1000)
	for pass, verb := range map[string]string{"paused": "pause", "cancelled": "cancel"} {
		s.beginPass(check, pass, "prompt", nil, frames)
		s.expect(check, s.keeper(corbel), http.MethodPost, "/passes/"+pass+"/"+verb, "", http.StatusOK)
	}
	shown := s.awaitResults(check, "prompt", frames)

	s.hold(0, s.wipe(s.all("ledger")))
	later := s.send(check, 1000)
	s.awaitSaved(check, later)
	s.throughout(check, 12, "an empty ledger changes no result", func(keeper string) bool {
		results := s.results(keeper, "prompt")
		return results == nil || maps.Equal(results, shown)
	})
	s.requireCommand(check, restore...)
	s.requireOK(check, "prompt", append(frames, later...))
	s.everywhere(check, "the results are as they were", func(keeper string) bool { return includes(s.results(keeper, "prompt"), shown) })
	s.awaitState(check, "paused", "paused")
	s.awaitState(check, "cancelled", "cancelled")
}

func includes(results, earlier map[record.Key]record.Result) bool {
	return !slices.ContainsFunc(slices.Collect(maps.Keys(earlier)), func(k record.Key) bool { return results[k] != earlier[k] })
}

// loseLedgerAndKeepers leaves only the stores. Every result must come back as it was, a failure too.
func loseLedgerAndKeepers(s *stage, _, _ string) {
	const check = "ledger-restore"
	defer s.newRun()()
	s.open(check, `{"period":"1s"}`)
	frames := s.send(check, 1000, load.PoisonMark, "")
	frames = append(frames, s.sendRows(check, 5, 1000)...)
	shown := s.awaitResults(check, "prompt", frames)
	frames = frames[1:] // the first has failed, and has no output
	outputs := s.outputs(s.keeper(ridgeway), "prompt", frames)

	s.hold(0, s.wipe(s.all("ledger", "keeper")))
	later := s.send(check, 1000)
	s.wait(10)
	s.requireCommand(check, "ledger", "recover")
	s.requireOK(check, "prompt", later)
	s.awaitResults(check, "prompt", frames)
	for _, keeper := range s.Client.Keepers() {
		s.require(check, includes(s.results(keeper, "prompt"), shown), "%s has the results as they were", keeper)
		for key, o := range s.outputs(keeper, "prompt", frames) {
			s.require(check, o.Nonce != "" && o.Nonce == outputs[key].Nonce, "%s serves the output of %s by %q, as it did by %q", keeper, key, o.Attempt, outputs[key].Attempt)
		}
	}
}
