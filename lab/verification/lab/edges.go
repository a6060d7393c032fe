package lab

import (
	"bytes"
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/halcyon-daq/butterfly/lab/verification/load"
	"github.com/halcyon-daq/butterfly/lab/verification/record"
)

// The cluster grows last, since the other acts expect the nodes that it began with.
var edgeActs = []act{
	{"a run ends with bad frames", endBadly},
	{"the detector stops in the middle of a span", stopInMidSpan},
	{"a run ends while a dead buffer has frames that nobody else has", endWithoutBuffer},
	{"a program forks, dies of a signal, and looks for its worker's secrets", misbehave},
	{"a pass's only task kills every worker that takes it", killWithOnlyTask},
	{"a cursor is taken to another run and another pass", misplaceCursor},
	{"a file is sent while its writer has it open", sendOpenFile},
	{"each site gets more stores than it had, and one gets a keeper", grow},
}

// The program wayward does what its frame's first four bytes say. For FORK its first process exits long before a second reads the frame's rest.
const waywardPrograms = `  deadly: {command: [sh, -c, 'kill -KILL $PPID']}
  wayward:
    command:
      - sh
      - -c
      - |
        case $(head -c 4) in
        FORK) exec 3<&0; (sleep 3; echo reading >&2; wc -c <&3) & ;;
        TERM) kill -TERM $$ ;;
        PEEK) out=$BUTTERFLY_PARAM_OUT
          for file in $out/cluster.yaml $out/secrets/tokens/admin /proc/$PPID/root$out/secrets/tokens/admin /proc/$PPID/environ $(find $out/secrets -type f); do
            if test "$(head -c 1 $file | wc -c)" = 1; then basename $file; fi
          done ;;
        *) wc -c ;;
        esac
`

// requireOnTime requires that a result was committed within the deadline of the part's cluster file.
func (s *stage) requireOnTime(check string, sent time.Time, r record.Result) {
	if r.Status != "" { // whoever waited for it has recorded its lack
		s.probeInTime(sent, check, r.Committed.Sub(sent) <= shortDeadline, "%s had its result after %v", r.Key, r.Committed.Sub(sent))
	}
}

// endBadly sends more bad frames than a program may fail without suspicion, and no sound one after them.
func endBadly(s *stage, _, _ string) {
	const check = "bad-last-frames"
	s.newRun()
	s.open(check, `{"period":"1s"}`)
	s.requireOK(check, "prompt", s.sendRows(check, 4, 1000))
	bad := s.sendRows(check, 3, 1000, load.PoisonMark)
	sent := time.Now()
	s.end(check)
	results := s.awaitResults(check, "prompt", bad)
	for _, f := range bad {
		s.require(check, results[f.Key].Status != "ok", "%s is poisoned, and is %q", f.Key, results[f.Key].Status)
		s.requireOnTime(check, sent, results[f.Key])
	}
}

// stopInMidSpan leaves the run open, so that nothing but time says that the span's last frame is not coming.
func stopInMidSpan(s *stage, a, _ string) {
	const check = "unfinished-span"
	s.newRun()
	s.open(check, `{"period":"1s","groups":{"all":["s000"]},"span":4}`)
	var frames []sample
	for range 7 {
		frames = append(frames, s.send(check, 1000)[0])
	}
	sent := time.Now()
	s.requireTask(check, s.keeper(a), "prompt", wholeRow(0), given(frames[:4]), nil)
	unsent := record.Input{Key: record.Key{Stream: "s000", Frame: 7}, Missing: "unknown"}
	s.requireOnTime(check, sent, s.requireTask(check, s.keeper(a), "prompt", wholeRow(4), append(given(frames[4:]), unsent), nil))
	s.send(check, 1000)
	s.everywhere(check, "the result is incomplete, now that its last frame has come", func(keeper string) bool {
		return s.results(keeper, "prompt")[wholeRow(4)].Incomplete
	})
	s.end(check)
}

// endWithoutBuffer has every task committed while some acknowledged frames are neither found nor lost. The pass is then not whole.
func endWithoutBuffer(s *stage, a, _ string) {
	const check = "unaccounted-inputs"
	s.newRun()
	s.open(check, `{"period":"1s","groups":{"all":["*"]}}`)
	s.requireTask(check, s.keeper(a), "prompt", wholeRow(0), given(s.send(check, 1000)), nil)
	heal := s.cut(readout)
	frames := s.send(check, 1000)
	revive := s.kill(s.oneEach(a, "buffer"))
	s.hold(1, heal)
	s.end(check)
	s.everywhere(check, "the last task has done without some inputs", func(keeper string) bool { return s.results(keeper, "prompt")[wholeRow(1)].Missing > 0 })
	s.throughout(check, 3, "the pass is not complete", func(keeper string) bool { return s.pass(keeper, "prompt").State != "complete" })
	wait := []string{"wait", "--timeout", "5s", fmt.Sprint(s.quiet.number)}
	s.requireExit(check, wait, exitNotWhole)
	revive()
	s.awaitReady()
	s.awaitSaved(check, frames)
	s.everywhere(check, "the task is redone unasked", func(keeper string) bool {
		r := s.results(keeper, "prompt")[wholeRow(1)]
		return r.Incomplete && r.ReplacedIn != ""
	})
}

// misbehave sends sound frames too, so that the program is not taken for a broken one. That it can read the cluster file shows that it can read at all.
func misbehave(s *stage, a, _ string) {
	const check, size = "wayward-program", 300_000
	s.newRun()
	s.open(check, fmt.Sprintf(`{"period":"1s","program":"wayward","parameters":{"out":%q}}`, s.out))
	frames := slices.Concat(s.sendRows(check, 3, size, "GOOD"), s.send(check, size, "FORK", "TERM", "PEEK", "GOOD"))
	s.end(check)
	results := s.awaitResults(check, "prompt", frames)
	for _, f := range frames {
		mark, status := string(f.data[:4]), results[f.Key].Status
		if mark == "TERM" {
			s.require(check, status == "failed", "%s always dies of SIGTERM, and is %q", f.Key, status)
			continue
		}
		name, want := check, fmt.Sprintln(size-len(mark))
		if mark == "PEEK" {
			name, want = "sandbox", "cluster.yaml\n"
		}
		output := s.Client.Get(s.ctx, s.quietURL(s.keeper(a), "/passes/prompt"+f.path()))
		s.require(name, status == "ok" && string(output.Body) == want, "%s, which is %s, should have the output %q, and is %q with %v", f.Key, mark, want, status, output)
	}
}

// killWithOnlyTask gives the workers nothing else to succeed on. It cancels the pass, so that one which goes on killing spoils no later act.
func killWithOnlyTask(s *stage, a, _ string) {
	const check = "only-task"
	s.newRun()
	task := s.takeRun(check)[0].Key
	restart, over := s.replaceWorkers()
	s.expect(check, s.keeper(a), http.MethodPut, "/passes/deadly", `{"program":"deadly","streams":["s000"],"frames":[{"from":0,"to":1}]}`, http.StatusCreated)
	if !s.eventually(check, "the task has failed", func() bool {
		restart()
		return s.results(s.keeper(a), "deadly")[task].Status == "failed"
	}) {
		s.expect(check, s.keeper(a), http.MethodPost, "/passes/deadly/cancel", "", http.StatusOK)
	}
	deaths := over()
	s.require(check, deaths > 0, "it killed %d workers", deaths)
	s.awaitReady()
}

// misplaceCursor takes a cursor to listings that are long enough for it.
func misplaceCursor(s *stage, a, _ string) {
	const check = "foreign-cursor"
	s.newRun()
	frames := s.takeRun(check)
	var first record.Result
	s.eventually(check, "the first result is listed", func() bool {
		line, _, _ := bytes.Cut(s.Client.Get(s.ctx, s.quietURL(s.keeper(a), "/passes/prompt/results")).Body, []byte("\n"))
		return json.Unmarshal(line, &first) == nil && first.Cursor != ""
	})
	resume := func(pass string, code int) string {
		return s.requireExit(check, []string{"results", "--json", "--pass", pass, "--after", first.Cursor, fmt.Sprint(s.quiet.number)}, code)
	}
	listed := strings.Count(resume("prompt", 0), `"attempt"`)
	s.require(check, listed == len(frames)-1, "its own listing goes on with %d of %d results", listed, len(frames)-1)
	s.beginPass(check, "again", "prompt", nil, frames)
	s.awaitResults(check, "again", frames)
	resume("again", exitUsage)
	s.newRun()
	s.takeRun(check)
	resume("prompt", exitUsage)
}

// sendOpenFile requires that half a file does not take its frame's name from the whole.
func sendOpenFile(s *stage, _, _ string) {
	const check = "open-file"
	s.newRun()
	s.open(check, `{"period":"1s"}`)
	f := newSample("s000", 0, 200_000)
	file, err := os.Create(filepath.Join(scratch, "frame.raw"))
	if s.try(err); err != nil {
		return
	}
	write := func(data []byte) { _, err := file.Write(data); s.try(err) }
	send := []string{"send", fmt.Sprint(s.quiet.number), f.Stream, file.Name()}
	write(f.data[:len(f.data)/2])
	output, err := s.command(send...)
	s.require(check, err != nil, "a file that is open for writing is refused: %s", output)
	write(f.data[len(f.data)/2:])
	s.try(file.Close())
	if s.requireCommand(check, send...) {
		s.awaitAtBothSites(check, []sample{f})
	}
}

// grow starts new machines while the old ones have the old cluster file, and so refuse them. Most stores are then empty, as a new cluster's are.
func grow(s *stage, a, _ string) {
	const check = "growth"
	s.newRun()
	frames := s.takeRun(check)
	s.awaitAtBothSites(check, frames)
	old := slices.Clone(s.nodes)
	s.add(a, "keeper", 1)
	for _, site := range []string{ridgeway, corbel} {
		s.add(site, "store", s.stores+1)
	}
	added := s.nodes[len(old):]
	s.try(s.writeClusterFile())
	s.try(execute(s.binary, "init", "--cluster", s.ClusterFile()))
	s.try(each(added, onDisks(volume.create)))
	s.try(each(added, s.start))
	s.wait(20)
	for _, role := range []string{"ledger", "store", "worker", "keeper", "buffer"} { // the order of docs/operations.md
		for _, n := range old {
			if n.Role == role {
				s.hold(0, s.kill([]*node{n}))
				s.eventually(check, n.Name+" is ready again", func() bool { return s.Client.Get(s.ctx, n.URL()+"/readyz").OK() })
			}
		}
	}
	s.awaitReady()
	s.awaitAtBothSites(check, frames)
	s.requireOK(check, "prompt", frames)
	s.newRun()
	s.requireOK(check, "prompt", s.takeRun(check))
}
