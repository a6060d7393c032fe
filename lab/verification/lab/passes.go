package lab

import (
	"errors"
	"fmt"
	"maps"
	"net/http"
	"os"
	"path/filepath"
	"slices"

	"github.com/halcyon-daq/butterfly/lab/verification/load"
)

var passActs = []act{
	{"a pass is paused behind a dark site's back, resumed and cancelled", controlPass},
	{"a program is edited in the middle of a pass", editProgram},
	{"a program begins to fail on every new frame", failNewFrames},
}

// A passInfo is what the contract promises of a pass. The counts are pointers, so that a zero must be given too.
type passInfo struct {
	Program           string
	Parameters        map[string]string
	State             string
	Due, Done, Failed *int
	ProgramID         string `json:"program_id"`
	Builds            map[string]int
}

func (p passInfo) counts() string {
	if p.Due == nil || p.Done == nil || p.Failed == nil {
		return "not all given"
	}
	return fmt.Sprintf("due %d, done %d, failed %d", *p.Due, *p.Done, *p.Failed)
}

func (s *stage) pass(keeper, name string) (p passInfo) {
	s.getJSON(keeper, "/passes/"+name, &p)
	return p
}

func (s *stage) awaitState(check, pass, state string) {
	s.everywhere(check, "pass "+pass+" is "+state, func(keeper string) bool { return s.pass(keeper, pass).State == state })
}

func controlPass(s *stage, a, b string) {
	const check, spec = "pass-control", `{"parameters":{"gain":"2"}}`
	defer s.newRun()()
	s.open(check, `{"period":"1s"}`)
	frames := append(s.send(check, 1000, load.PoisonMark, ""), s.sendRows(check, 9, 1000, load.SlowMark)...)
	s.end(check)
	s.awaitState(check, "prompt", "complete")
	post := func(site, path string, status int) {
		s.expect(check, s.keeper(site), http.MethodPost, "/passes/"+path, "", status)
	}
	begin := func(site, pass, spec string, status int) {
		s.expect(check, s.keeper(site), http.MethodPut, "/passes/"+pass, spec, status)
	}
	// stop gives an order while attempts are running at a site that cannot hear it.
	stop := func(pass, verb, state string) {
		begin(a, pass, spec, http.StatusCreated)
		s.eventually(check, "the pass has a result", func() bool { return len(s.results(s.keeper(b), pass)) > 0 })
		heal := s.cut(a)
		post(b, pass+"/"+verb, http.StatusOK)
		shown := s.results(s.keeper(b), pass)
		s.require(check, len(shown) > 0 && len(shown) < len(frames), "the pass was %s with %d of %d results", state, len(shown), len(frames))
		s.hold(4, heal)
		s.hold(0, s.kill(s.at(b, "keeper")))
		s.awaitState(check, pass, state)
		s.throughout(check, 5, "a pass that is "+state+" keeps its results, and gets no more", func(keeper string) bool {
			return maps.Equal(s.results(keeper, pass), shown)
		})
	}
	post(a, "nameless/pause", http.StatusNotFound)
	stop("first", "pause", "paused")
	begin(b, "first", spec, http.StatusOK)
	begin(b, "first", `{"program":"prompt","parameters":{"gain":"2"}}`, http.StatusOK)
	begin(b, "first", `{}`, http.StatusConflict)
	post(a, "first/pause", http.StatusOK)
	s.expect(check, s.keeper(a), http.MethodDelete, "", "", http.StatusConflict)
	post(a, "first/resume", http.StatusOK)
	s.awaitState(check, "first", "running")
	s.requireOK(check, "first", frames[1:])
	s.awaitState(check, "first", "complete")
	p := s.pass(s.keeper(a), "first")
	s.require(check, p.Program == "prompt" && maps.Equal(p.Parameters, map[string]string{"gain": "2"}), "the pass shows its keys: %+v", p)
	s.require(check, p.counts() == fmt.Sprintf("due %d, done %[1]d, failed 1", len(frames)), "of %d frames one is poisoned, and the counts are: %s", len(frames), p.counts())

	stop("second", "cancel", "cancelled")
	post(a, "second/resume", http.StatusConflict)
	post(a, "second/cancel", http.StatusOK)
	begin(a, "second", spec, http.StatusOK)
	s.awaitState(check, "second", "cancelled")
	s.expect(check, s.keeper(a), http.MethodDelete, "", "", http.StatusOK, http.StatusNoContent)
}

// buildDir has the file that identifies the build of the program "versioned", and a link to it under each worker's name.
const buildDir = "/run/build"

func installBuild(text string) error {
	return errors.Join(os.MkdirAll(buildDir, 0o755), os.WriteFile(filepath.Join(buildDir, "program"), []byte(text), 0o644))
}

func editProgram(s *stage, a, b string) {
	const check = "one-build"
	for _, n := range s.all("worker") {
		s.try(os.Symlink("program", filepath.Join(buildDir, n.Name)))
	}
	defer s.newRun()()
	s.open(check, fmt.Sprintf(`{"period":"1s","program":"versioned","parameters":{"mended-on":%q}}`, buildDir))
	early := s.sendRows(check, 2, 1000)
	s.requireOK(check, "prompt", early)
	first := s.pass(s.keeper(a), "prompt").ProgramID
	s.try(installBuild("second"))
	late := s.sendRows(check, 2, 1000)
	s.hold(0, s.kill(s.at(a, "keeper")))
	s.awaitState(check, "prompt", "stalled")
	s.throughout(check, 2, "the new build has made no result", func(keeper string) bool { return len(s.results(keeper, "prompt")) == len(early) })

	builds := slices.DeleteFunc(slices.Collect(maps.Keys(s.pass(s.keeper(b), "prompt").Builds)), func(id string) bool { return id == first })
	if !s.require(check, first != "" && len(builds) == 1, "the pass keeps to %q, and the workers have %v", first, builds) {
		return
	}
	s.expect(check, s.keeper(b), http.MethodPost, "/passes/prompt/switch-build", fmt.Sprintf(`{"program_id":%q}`, builds[0]), http.StatusOK)
	s.requireOK(check, "prompt", late)
	ids, results := map[string]string{"first": first, "second": builds[0]}, s.results(s.keeper(a), "prompt")
	for key, o := range s.outputs(s.keeper(a), "prompt", append(early, late...)) {
		s.require(check, results[key].ProgramID == ids[o.Build], "%s was made by the %s build, %s, and names %s", key, o.Build, ids[o.Build], results[key].ProgramID)
	}
	s.end(check)
}

// failNewFrames allows twice docs/passes.md's "first ten or so" failures.
func failNewFrames(s *stage, a, _ string) {
	const check, allowed = "held-failures", 20
	defer s.newRun()()
	s.open(check, `{"period":"1s"}`)
	good := s.sendRows(check, 4, 1000)
	s.requireOK(check, "prompt", good)
	bad := s.sendRows(check, 30, 1000, load.PoisonMark)
	s.end(check)
	s.awaitState(check, "prompt", "stalled")
	s.throughout(check, 8, "most failures are held back", func(keeper string) bool { return len(s.results(keeper, "prompt")) <= len(good)+allowed })
	s.expect(check, s.keeper(a), http.MethodPost, "/passes/prompt/accept-failures", "", http.StatusOK)
	s.awaitState(check, "prompt", "complete")
	counts := s.pass(s.keeper(a), "prompt").counts()
	s.require(check, counts == fmt.Sprintf("due %d, done %[1]d, failed %d", len(good)+len(bad), len(bad)), "with the failures accepted, the counts are: %s", counts)
}
