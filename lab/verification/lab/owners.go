package lab

import (
	"bytes"
	"fmt"
	"net/http"
	"slices"
	"strings"

	"github.com/halcyon-daq/butterfly/lab/verification/record"
)

var fileActs = []act{
	{"workers die between a task's two files, and a site is then destroyed", interruptFiles},
}

var ownerActs = []act{
	{"a physicist reaches a quota, and discards a pass", reachQuota},
	{"runs are tagged and sampled where one site cannot hear", sampleRuns},
}

// filingProgram names its attempt in its output, its log and its two files, so parts of two attempts cannot be mixed
// unseen. The first file also has the frame.
const filingProgram = `  filing:
    command:
      - sh
      - -ec
      - |
        echo $BUTTERFLY_ATTEMPT; echo $BUTTERFLY_ATTEMPT >&2
        (echo $BUTTERFLY_ATTEMPT; cat) > $BUTTERFLY_OUTPUT_DIR/first.root
        sleep 2
        echo $BUTTERFLY_ATTEMPT > $BUTTERFLY_OUTPUT_DIR/second.txt
`

func interruptFiles(s *stage, a, b string) {
	const check, pass = "output-files", "filed"
	defer s.newRun()()
	s.open(check, `{"period":"1s"}`)
	frames := s.sendRows(check, 30, 20_000)
	s.end(check)
	s.awaitState(check, "prompt", "complete")
	s.beginPass(check, pass, "filing", nil, frames)
	s.eventually(check, "the pass has a result", func() bool { return len(s.results(s.keeper(a), pass)) > 0 })
	s.wait(1)
	s.hold(1, s.kill(s.at(a, "worker")), s.preempt(s.at(b, "worker")), s.cutPower(s.at(b, "store")))
	results := s.awaitResults(check, pass, frames)
	s.awaitReady()
	s.eventually(check, "both sites have every output", func() bool {
		_, err := s.command("verify", fmt.Sprint(s.quiet.number))
		return err == nil
	})
	s.awaitWhole(check, "after the power cut")
	s.hold(1, s.wipe(s.at(a, "store")))
	s.awaitWhole(check, "after the site's loss")
	for _, f := range frames {
		s.requireFiles(check, s.keeper(a), pass, f, results[f.Key])
		s.requireFiles(check, s.keeper(b), pass, f, results[f.Key])
	}
}

// requireFiles requires that all that filingProgram left is of the attempt that was committed.
func (s *stage) requireFiles(check, keeper, pass string, f sample, r record.Result) {
	attempt := []byte(r.Attempt + "\n")
	for part, want := range map[string][]byte{
		"frames/%d": attempt, "logs/%d": attempt,
		"files/%d/first.root": slices.Concat(attempt, f.data), "files/%d/second.txt": attempt,
	} {
		url := s.quietURL(keeper, fmt.Sprintf("/passes/%s/streams/%s/"+part, pass, f.Stream, f.Frame))
		got := s.Client.Get(s.ctx, url)
		s.require(check, got.OK() && bytes.Equal(got.Body, want), "%s is whole, and by %s: %v", url, r.Attempt, got)
	}
}

// reachQuota restarts the keepers, so that they must work out again what the physicist has.
func reachQuota(s *stage, a, b string) {
	const check = "quotas"
	s.newRun()
	frames, physicist := s.takeRun(check), s.as("physicist")
	begin := func(keeper, pass string, status int) {
		s.expectOf(physicist, check, keeper, http.MethodPut, "/passes/"+pass, `{}`, status)
	}
	begin(s.keeper(a), "trial", http.StatusCreated)
	s.awaitState(check, "trial", "complete")
	s.physicistQuota = ", output_bytes: 1kB"
	s.apply(a, 0)
	s.awaitMap("output_bytes")
	s.hold(1, s.kill(s.at(b, "keeper")))
	s.awaitReady()
	for _, keeper := range s.Client.Keepers() {
		begin(keeper, "more", http.StatusConflict)
	}
	s.beginPass(check, "production", "prompt", nil, frames)
	s.awaitState(check, "production", "complete")
	s.expectOf(physicist, check, s.keeper(b), http.MethodPost, "/passes/production/discard", "", http.StatusForbidden)
	s.expectOf(physicist, check, s.keeper(b), http.MethodPost, "/passes/trial/discard", "", http.StatusOK)
	s.requireDiscarded(check, "trial", frames)
	begin(s.keeper(a), "more", http.StatusCreated)
	s.requireOK(check, "production", frames)
}

// sampleRuns gives its commands the site that has not heard of the last tag.
func sampleRuns(s *stage, a, b string) {
	const check = "many-runs"
	ask := func(site, format string, args ...any) {
		s.requireExit(check, append(strings.Fields(fmt.Sprintf(format, args...)), "--site", site), 0)
	}
	var runs []quietRun
	var frames [][]sample
	for range 3 {
		s.newRun()
		frames = append(frames, s.takeRun(check))
		runs = append(runs, s.quiet)
	}
	ask(a, "run tag %d good", runs[0].number)
	heal := s.cut(a)
	ask(b, "run tag %d good", runs[2].number)
	ask(a, "reprocess --tag good sample --every 3 --streams s00[01]")
	ask(a, "reprocess %d-%d all", runs[0].number, runs[2].number)
	ask(a, "wait %d-%d --pass all --timeout 60s", runs[0].number, runs[2].number)
	heal()
	s.awaitReady()
	for i, run := range runs {
		s.quiet = run
		s.requireOK(check, "all", frames[i])
		if i == 1 {
			s.expect(check, s.keeper(a), http.MethodGet, "/passes/sample", "", http.StatusNotFound)
			continue
		}
		chosen := slices.DeleteFunc(frames[i], func(f sample) bool { return f.Frame%3 != 0 || f.Stream > "s001" })
		s.awaitState(check, "sample", "complete")
		s.requireOK(check, "sample", chosen)
		count := len(s.results(s.keeper(a), "sample"))
		s.require(check, count == len(chosen), "the sample of %d frames has %d results", len(chosen), count)
	}
}
