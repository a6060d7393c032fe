package e2e

import (
	"fmt"
	"slices"
	"testing"

	"github.com/halcyon-daq/butterfly/client"
	"github.com/halcyon-daq/butterfly/internal/config/cluster"
)

func TestAStandingPassSamplesARunWhileItIsTaken(t *testing.T) {
	shape := leanShape()
	shape.Programs["paths"] = cluster.Program{Script: `grep -o '"frame":[0-9]*' "$BUTTERFLY_INPUTS" | tr -dc '0-9\n'`}
	shape.Tune = func(c *cluster.Config) {
		all, third := map[string][]string{"all": {"*"}}, new(uint32(3))
		c.Passes = map[string]cluster.Pass{
			"sample": {Every: third},
			"slices": {Program: "paths", Every: third, Groups: all},
			"sum":    {Program: "paths", Input: "sample", Span: new(uint32(0)), Groups: all},
		}
	}
	s := newOperator(t, shape)
	s.expect(0, "run start 1")
	sent := s.send(1, "s000", 0, 7)
	s.send(1, "s001", 0, 3)
	s.send(1, "s001", 4, 3) // its frame 3 is never sent
	if got := s.eventually(0, "get 1 s000 6 --pass sample"); got != string(sent[6*frameSize:]) {
		t.Error("the program did not get frame 6 on its standard input")
	}
	s.expect(0, "run end 1 --frames 7")
	s.expect(0, "wait 1 --pass sample", "5 results", "1 frames lost")
	var tasks []string
	for _, r := range decode[client.Result](t, s.expect(0, "results 1 --pass sample --json")) {
		tasks = append(tasks, fmt.Sprint(r.Stream, "/", r.Frame))
	}
	if slices.Sort(tasks); fmt.Sprint(tasks) != "[s000/0 s000/3 s000/6 s001/0 s001/6]" {
		t.Errorf("the sample has the results %v", tasks)
	}
	s.expect(0, "wait 1 --pass slices", "3 results", "1 frames lost")
	s.reads("get 1 all 6 --pass slices", "6\n6\n")
	s.expect(0, "wait 1 --pass sum")
	s.reads("get 1 all 0 --pass sum", "0\n3\n6\n0\n3\n6\n")

	s.expect(0, "reprocess 1 again --redoes sample --streams s000 --frames 3")
	s.expect(0, "wait 1 --pass again", "1 results")
	s.reads("get 1 s000 3 --pass again", string(sent[3*frameSize:4*frameSize]))

	late := s.send(1, "s001", 3, 1)
	if got := s.eventually(0, "get 1 s001 3 --pass sample"); got != string(late) {
		t.Error("a late frame got another's output")
	}
	s.eventually(0, "results 1 --pass slices --json", `"incomplete":true`)
}
