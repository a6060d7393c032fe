package lab

import (
	"fmt"
	"maps"
	"net/http"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/halcyon-daq/butterfly/lab/verification/api"
	"github.com/halcyon-daq/butterfly/lab/verification/load"
	"github.com/halcyon-daq/butterfly/lab/verification/record"
)

// The load's grouped and chained passes go on through all of these, and the judge checks them.
var taskActs = []act{
	{"a site is dark while a pass gets its file, and a buffer is destroyed", fileInTheDark},
	{"a buffer dies with frames that nobody else has, and stays away", strandInputs},
	{"keepers are killed and workers preempted under running tasks", func(s *stage, a, b string) {
		for _, site := range []string{a, b} {
			s.hold(2, s.kill(s.oneEach(site, "keeper")), s.preempt(s.at(site, "worker")))
			s.wait(3)
			s.hold(0, s.kill(s.all("worker")))
			s.wait(3)
		}
	}},
}

// wholeRow is the task of a pass whose one group has every stream.
func wholeRow(frame int) record.Key { return record.Key{Stream: "all", Frame: frame} }

// given is what a task's program must be told of these frames.
func given(frames []sample) (inputs []record.Input) {
	for _, f := range frames {
		inputs = append(inputs, record.Input{Key: f.Key, Sum: record.Sum(f.data)})
	}
	return inputs
}

// requireTask waits for a task's result at a keeper, and requires that it was made from just these inputs and files.
func (s *stage) requireTask(check, keeper, pass string, task record.Key, inputs []record.Input, files map[string]string) (r record.Result) {
	var o record.Output
	if s.eventually(check, fmt.Sprintf("%s serves task %s of pass %s", keeper, task, pass), func() bool {
		r = s.results(keeper, pass)[task]
		return r.Status != "" && s.getJSON(keeper, "/passes/"+pass+sample{Key: task}.path(), &o)
	}) {
		present := slices.DeleteFunc(slices.Clone(inputs), func(i record.Input) bool { return i.Missing != "" })
		s.require(check, o.Attempt == r.Attempt && slices.Equal(o.Inputs, inputs) && r.Missing == len(inputs)-len(present) && maps.Equal(o.Files, files),
			"task %s of pass %s should have had %v and %v, and is %+v with the output %+v", task, pass, inputs, files, r, o)
	}
	return r
}

// fileInTheDark uploads a file that one site cannot get yet. Once it is back, that site has the only workers.
func fileInTheDark(s *stage, a, b string) {
	const check = "task-files-dark"
	defer s.newRun()()
	gains, file := load.NewFile(300_000)
	heal := s.cut(a)
	var upload api.Answer
	s.eventually(check, "the lit site takes a file", func() bool {
		upload = s.Client.Do(s.ctx, http.MethodPut, s.keeper(b)+"/v1/"+file, gains)
		return upload.OK()
	})
	upload = s.Client.Do(s.ctx, http.MethodPut, s.keeper(b)+"/v1/"+file, gains[1:])
	s.require(check, upload.Status == http.StatusBadRequest, "other bytes under a file's checksum get 400: %v", upload)
	s.expect(check, s.keeper(b), http.MethodPut, "", fmt.Sprintf(`{"period":"1s","groups":{"all":["*"]},"files":{"gains":%q}}`, file),
		http.StatusCreated, http.StatusOK, http.StatusAccepted)
	files, lit := map[string]string{"gains": record.Sum(gains)}, s.send(check, 1000)
	s.requireTask(check, s.keeper(b), "prompt", wholeRow(0), given(lit), files)
	for _, keeper := range s.Client.Sites[a] {
		for _, path := range []string{"", lit[0].path(), "/passes/prompt" + sample{Key: wholeRow(0)}.path()} {
			answer := s.Client.Get(s.ctx, s.quietURL(keeper, path))
			s.require("no-false-404", answer.Status == http.StatusServiceUnavailable, "a dark site answers 503 for %q of a run that it has not heard of: %v", path, answer)
		}
	}
	s.hold(1, s.wipe(s.oneEach(a, "buffer")))
	s.awaitBuffers()
	s.hold(2, heal)

	revive := s.kill(s.at(b, "worker"))
	dark := s.send(check, 1000)
	r := s.requireTask(check, s.keeper(a), "prompt", wholeRow(1), given(dark), files)
	s.require(check, r.Site == a, "the site that was dark ran the task: %+v", r)
	revive()
	s.end(check)
	s.awaitState(check, "prompt", "complete")
}

// strandInputs has a buffer acknowledge frames, and die before any site has heard of them. The prompt pass must do without
// them in time, and say so. So must any other pass, and both must be redone unasked once the frames are back.
func strandInputs(s *stage, a, _ string) {
	const check = "stranded-inputs"
	defer s.newRun()()
	s.open(check, `{"period":"1s","groups":{"all":["*"]}}`)
	s.expect(check, s.keeper(a), http.MethodPut, "/passes/patient", `{"program":"gather","groups":{"all":["*"]}}`, http.StatusCreated)
	s.requireTask(check, s.keeper(a), "prompt", wholeRow(0), given(s.send(check, 1000)), nil)

	buffer, heal := s.oneEach(a, "buffer"), s.cut(readout)
	closed, frames := time.Now(), s.send(check, 1000)
	revive := s.kill(buffer)
	s.wait(1)
	heal()
	without := given(frames)
	for i, f := range frames {
		if s.Client.Streams[f.Stream] == buffer[0].URL() {
			without[i] = record.Input{Key: f.Key, Missing: "unknown"}
		}
	}
	r := s.requireTask(check, s.keeper(a), "prompt", wholeRow(1), without, nil)
	waited := r.Committed.Sub(closed)
	s.require(check, waited >= shortDeadline/3, "the prompt pass waited %v for its inputs, which should be nearly half of %v", waited, shortDeadline)
	s.probeInTime(closed, check, waited <= shortDeadline, "the prompt task had its result after %v", waited)
	s.requireTask(check, s.keeper(a), "patient", wholeRow(1), without, nil)
	revive()

	s.everywhere(check, "the prompt result is the same, and is marked as incomplete", func(keeper string) bool {
		now := s.results(keeper, "prompt")[wholeRow(1)]
		return now.Incomplete && now.Attempt == r.Attempt && now.Missing == r.Missing
	})
	for _, keeper := range s.Client.Keepers() {
		s.requireTask(check, keeper, "prompt", wholeRow(1), without, nil)
		s.requireTask(check, keeper, "patient", wholeRow(1), without, nil)
	}
	for _, pass := range []string{"prompt", "patient"} {
		var redo string
		s.everywhere(check, "pass "+pass+" is redone unasked", func(keeper string) bool {
			redo = s.results(keeper, pass)[wholeRow(1)].ReplacedIn
			return redo != ""
		})
		s.requireTask(check, s.keeper(a), redo, wholeRow(1), given(frames), nil)
	}
	s.expect(check, s.keeper(a), http.MethodGet, "/bundles", "", http.StatusConflict)
	s.end(check)
	s.awaitState(check, "prompt", "complete")
}

// turnUp sends a frame after a grouped and a chained task have done without it, and runs the command that each result then gives.
func turnUp(s *stage, a, b string) {
	const check = "incomplete"
	s.newRun()
	s.open(check, `{"period":"1s"}`)
	inputOf := map[string]string{"raw": "", "chained": `,"input":"prompt"`}
	for pass, input := range inputOf {
		s.expect(check, s.keeper(a), http.MethodPut, "/passes/"+pass, `{"program":"gather","groups":{"all":["s000"]},"span":2`+input+"}", http.StatusCreated)
	}
	frames := []sample{s.send(check, 1000)[0], newSample("s000", 1, 1000)}
	s.quiet.next++
	s.end(check)
	inputs := func(pass string, frames []sample) []record.Input {
		if inputOf[pass] == "" {
			return given(frames)
		}
		s.awaitResults(check, "prompt", frames)
		var outputs []sample
		for _, f := range frames {
			outputs = append(outputs, sample{f.Key, s.Client.Get(s.ctx, s.quietURL(s.keeper(a), "/passes/prompt"+f.path())).Body})
		}
		return given(outputs)
	}
	for pass := range inputOf {
		s.requireTask(check, s.keeper(b), pass, wholeRow(0), append(inputs(pass, frames[:1]), record.Input{Key: frames[1].Key, Missing: "lost"}), nil)
	}
	s.deliver(check, s.Client.Streams["s000"], frames[1])
	for pass := range inputOf {
		var r struct {
			record.Result
			Redo string
		}
		result := func(keeper string) bool {
			r.Result = record.Result{}
			return s.getJSON(keeper, "/passes/"+pass+"/results", &r)
		}
		s.everywhere(check, "the result of pass "+pass+" is incomplete", func(keeper string) bool { return result(keeper) && r.Incomplete && r.Missing == 1 })
		if args, ok := strings.CutPrefix(strings.Replace(r.Redo, "NEW-PASS", pass+"-again", 1), "butterfly "); s.require(check, ok, "it gives a command: %q", r.Redo) && s.requireCommand(check, strings.Fields(args)...) {
			s.everywhere(check, "it names its replacement", func(keeper string) bool { return result(keeper) && r.ReplacedIn != "" })
			s.requireTask(check, s.keeper(b), r.ReplacedIn, wholeRow(0), inputs(pass, frames), nil)
		}
	}
}

// restoreRun purges a run, and brings it back from its bundles alone. An output of it outlives it as another run's file.
func restoreRun(s *stage, a, b string) {
	const check = "run-restore"
	s.newRun()
	frames, old := s.takeRun(check), s.quiet.number
	output := fmt.Sprintf("runs/%d/passes/prompt%s", old, frames[0].path())
	gains := s.Client.Get(s.ctx, s.keeper(a)+"/v1/"+output).Body
	var list []load.ListedBundle
	s.eventually(check, "the run has bundles", func() bool { return s.getJSON(s.keeper(a), "/bundles", &list) })
	var bundles []string
	for _, listed := range list {
		bundles = append(bundles, filepath.Join(scratch, path.Base(listed.Path)))
		s.try(os.WriteFile(bundles[len(bundles)-1], s.Client.Get(s.ctx, s.keeper(a)+"/v1/"+listed.Path).Body, 0o644))
	}
	if !s.require(check, len(bundles) == len(s.Client.Streams), "each stream has a bundle: %v", list) {
		return
	}

	back := s.newRun()
	s.open(check, fmt.Sprintf(`{"period":"1s","groups":{"all":["*"]},"files":{"gains":%q}}`, output))
	user := s.quiet
	back()
	s.purge(check, a)
	s.everywhere(check, "the run is purged", s.purged)
	s.quiet = user
	row := s.send(check, 1000)
	s.requireTask(check, s.keeper(b), "prompt", wholeRow(0), given(row), map[string]string{"gains": record.Sum(gains)})
	s.end(check)
	s.awaitState(check, "prompt", "complete")
	story, err := s.command("provenance", fmt.Sprint(user.number), "prompt", "all", "0")
	named := strings.Contains(story, output) && !slices.ContainsFunc(row, func(f sample) bool { return !strings.Contains(story, fmt.Sprint("runs/", user.number, f.path())) })
	s.require("provenance", err == nil && named, "it names the file and every input: %v: %s", err, story)

	s.newRun()
	restore := []string{"run", "restore", fmt.Sprint(s.quiet.number)}
	refusal, err := s.command(append(restore, bundles[1:]...)...)
	s.require(check, err != nil, "a restore that lacks a bundle is refused: %s", refusal)
	if s.requireCommand(check, append(restore, bundles...)...) {
		s.awaitAtBothSites(check, frames)
		s.requireParameters(check, frames, map[string]string{"restored_from": fmt.Sprint(old)})
		s.awaitState(check, "prompt", "complete")
	}
}

// askTooMuch goes up to each limit of docs/security.md, and one beyond.
func askTooMuch(s *stage, a, _ string) {
	const check, ownPasses, passes, ranges = "costly-requests", 80, 100, 400
	s.newRun()
	s.open(check, `{"period":"1s"}`)
	frames := s.send(check, 1000)
	s.awaitSaved(check, frames)
	address := s.Client.Do(s.ctx, http.MethodGet, s.quietURL(s.keeper(a), frames[0].path()), nil).Header.Get("Location")
	for count, status := range map[int]int{ranges: http.StatusPartialContent, ranges + 1: http.StatusBadRequest} {
		var asked []string
		for i := range count {
			asked = append(asked, fmt.Sprintf("%d-%[1]d", 2*i))
		}
		answer := s.Client.WithToken("").Do(s.ctx, http.MethodGet, address, nil, "Range", "bytes="+strings.Join(asked, ","))
		s.require(check, answer.Status == status, "%d ranges get %d: %v", count, status, answer)
	}
	const spec = `{"frames":[{"from":0,"to":1}],"streams":["s000"]}`
	token, err := api.ReadToken(filepath.Join(s.out, "secrets/tokens/physicist"))
	s.try(err)
	begin := func(c *api.Client, pass string, status int) {
		answer := c.Do(s.ctx, http.MethodPut, s.quietURL(s.keeper(a), "/passes/"+pass), []byte(spec))
		s.require(check, answer.Status == status, "beginning pass %s gets %d: %v", pass, status, answer)
	}
	physicist := s.Client.WithToken(token)
	for i := range ownPasses {
		begin(physicist, fmt.Sprint("p", i), http.StatusCreated)
	}
	begin(physicist, "more", http.StatusConflict)

	s.newRun()
	s.open(check, `{"period":"1s"}`)
	s.awaitResults(check, "prompt", s.send(check, 1000))
	for i := range passes - 2 { // the prompt pass is one of them, and the physicist's is the last
		begin(s.Client, fmt.Sprint("a", i), http.StatusCreated)
	}
	begin(physicist, "p0", http.StatusCreated)
	begin(physicist, "more", http.StatusConflict)
	begin(physicist, "p0", http.StatusOK)
	begin(s.Client, "more", http.StatusCreated) // the admin has no such limit
}
