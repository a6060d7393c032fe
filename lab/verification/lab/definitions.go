package lab

import (
	"fmt"
	"maps"
	"net/http"
	"path/filepath"
	"strings"

	"github.com/halcyon-daq/butterfly/lab/verification/api"
	"github.com/halcyon-daq/butterfly/lab/verification/record"
)

// as gives a client that bears another of the static tokens.
func (s *stage) as(name string) *api.Client {
	token, err := api.ReadToken(filepath.Join(s.out, "secrets/tokens", name))
	s.try(err)
	return s.Client.WithToken(token)
}

// meddle tries what the process scope must not do to the passes that every run gets. They must then finish as if nobody had.
func meddle(s *stage, _, _ string) {
	const check = "data-taking-passes"
	s.newRun()
	s.open(check, `{"period":"1s"}`)
	frames := s.sendRows(check, 2, 1000)
	s.awaitResults(check, "prompt", frames)
	s.requireKeptFrom(check, s.as("physicist"))
	s.send(check, 1000)
	s.end(check)
	s.awaitState(check, "prompt", "complete")
	s.awaitState(check, "pairs", "complete")
}

func (s *stage) requireKeptFrom(check string, physicist *api.Client) {
	for _, keeper := range s.Client.Keepers() {
		forbid := func(method, path, body string) {
			s.expectOf(physicist, check, keeper, method, "/passes/"+path, body, http.StatusForbidden)
		}
		for _, pass := range []string{"prompt", "pairs"} {
			forbid(http.MethodPut, pass, `{}`)
			forbid(http.MethodPut, pass+"-redo-1", `{}`)
			forbid(http.MethodPut, "mine", fmt.Sprintf(`{"redoes":%q}`, pass))
			for _, verb := range []string{"pause", "resume", "cancel", "discard", "accept-failures"} {
				forbid(http.MethodPost, pass+"/"+verb, "")
			}
		}
	}
}

// defineTooMuch offers definitions that are beyond the limits of docs/security.md, and then a light one under the same name.
func defineTooMuch(s *stage, a, _ string) {
	const check = "heavy-definitions"
	s.newRun()
	frames := s.takeRun(check)
	s.requireWeighed(check)
	s.expect(check, s.keeper(a), http.MethodPut, "/passes/heavy", `{}`, http.StatusCreated)
	s.requireOK(check, "heavy", frames)

	s.newRun()
	s.expect(check, s.keeper(a), http.MethodPut, "", `{"period":"1s",`+manyGroups(5000, `"s000"`)+`}`, http.StatusRequestEntityTooLarge)
	s.takeRun(check)
}

func manyGroups(count int, pattern string) string {
	return `"groups":{` + joined(count, func(i int) string { return fmt.Sprintf(`"group-%d":[%s]`, i, pattern) }) + `}`
}

func joined(count int, item func(int) string) string {
	items := make([]string, count)
	for i := range items {
		items[i] = item(i)
	}
	return strings.Join(items, ",")
}

func (s *stage) requireWeighed(check string) {
	scattered := `"frames":[` + joined(50_000, func(i int) string { return fmt.Sprintf(`{"from":%d,"to":%d}`, 2*i, 2*i+1) }) + `]`
	wild := `"groups":{"all":[` + joined(2000, func(i int) string { return fmt.Sprintf(`"s*%d*"`, i) }) + `]}`
	for _, keeper := range s.Client.Keepers() {
		for _, keys := range []string{manyGroups(5000, `"s000"`), wild, scattered} {
			s.expect(check, keeper, http.MethodPut, "/passes/heavy", "{"+keys+"}", http.StatusRequestEntityTooLarge)
		}
		s.expect(check, keeper, http.MethodGet, "/passes/heavy", "", http.StatusNotFound)
	}
}

// stopCompletePasses gives more to do to passes that were complete when they were paused or cancelled. A third pass shows that the work could be done.
func stopCompletePasses(s *stage, a, b string) {
	const check = "stopped-when-complete"
	s.newRun()
	frames := s.takeRun(check)
	shown := map[string]map[record.Key]record.Result{}
	for _, pass := range []string{"pause", "cancel", "control"} {
		s.expect(check, s.keeper(a), http.MethodPut, "/passes/"+pass, `{}`, http.StatusCreated)
		s.awaitState(check, pass, "complete")
		shown[pass] = s.awaitResults(check, pass, frames)
	}
	for _, verb := range []string{"pause", "cancel"} {
		s.expect(check, s.keeper(b), http.MethodPost, "/passes/"+verb+"/"+verb, "", http.StatusOK)
	}
	s.expect(check, s.keeper(a), http.MethodPost, "/reopen", "", http.StatusOK)
	more := s.send(check, 1000)
	s.end(check)
	s.requireOK(check, "control", more)
	s.hold(0, s.kill(s.at(a, "keeper")))
	s.awaitState(check, "control", "complete")
	for _, pass := range []string{"pause", "cancel"} {
		s.requireOnly(check, pass, shown[pass])
	}
	s.expect(check, s.keeper(a), http.MethodPost, "/passes/pause/resume", "", http.StatusOK)
	s.requireOK(check, "pause", more)
}

func (s *stage) requireOnly(check, pass string, shown map[record.Key]record.Result) {
	s.throughout(check, 3, "pass "+pass+" keeps its results, and gets no more", func(keeper string) bool {
		return maps.Equal(s.results(keeper, pass), shown)
	})
}

// discardPass gives up one pass's outputs while a site is dark. Nothing else may go with them.
func discardPass(s *stage, a, b string) {
	const check = "discard"
	s.newRun()
	frames := s.takeRun(check)
	for _, pass := range []string{"junk", "junk-2"} {
		s.expect(check, s.keeper(a), http.MethodPut, "/passes/"+pass, `{}`, http.StatusCreated)
		s.awaitState(check, pass, "complete")
	}
	for _, token := range []string{"physicist", "detector", "reader"} {
		s.expectOf(s.as(token), check, s.keeper(b), http.MethodPost, "/passes/junk/discard", "", http.StatusForbidden)
	}
	s.expect(check, s.keeper(b), http.MethodPost, "/passes/prompt/discard", "", http.StatusConflict)
	s.requireOK(check, "junk", frames)
	heal := s.cut(a)
	s.expect(check, s.keeper(b), http.MethodPost, "/passes/junk/discard", "", http.StatusOK)
	s.hold(4, heal)
	s.requireDiscarded(check, "junk", frames)
	s.requireOK(check, "prompt", frames)
	s.requireOK(check, "junk-2", frames)
	s.awaitAtBothSites(check, frames)
}

func (s *stage) requireDiscarded(check, pass string, frames []sample) {
	for _, f := range frames {
		s.everywhere(check, "the output of "+f.Key.String()+" is gone, and its result says so", func(keeper string) bool {
			return s.results(keeper, pass)[f.Key].OutputLost && s.answers("/passes/"+pass+f.path(), http.StatusGone)(keeper)
		})
	}
}
