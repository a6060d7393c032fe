package e2e

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/halcyon-daq/butterfly/client"
	"github.com/halcyon-daq/butterfly/internal/config/cluster"
)

// listInputs prints a line for each input: its stream and frame, and then its bytes or why it has none.
const listInputs = `
	[ "$BUTTERFLY_STREAM/$BUTTERFLY_FRAME" != "$BUTTERFLY_PARAM_FAILS" ] || exit 1
	sed -E 's/.*"stream": ?"([^"]*)", ?"frame": ?([0-9]+), ?"(path|missing)": ?"([^"]*)".*/\1 \2 \3 \4/' "$BUTTERFLY_INPUTS" |
	while read stream frame kind value; do
		[ $kind = path ] && value="($(cat "$value"))"
		printf '%s/%s=%s ' $stream $frame "$value"
	done`

// withTasks is a cluster whose two buffers have a0 and a1, and b0 and b1. A frame's bytes are its stream's name and its number.
func withTasks(t *testing.T, tune func(*cluster.Config)) user {
	shape := leanShape()
	shape.Buffers, shape.Streams, shape.Sites[0].Stores = 2, []string{"a0", "a1", "b0", "b1"}, 2
	shape.Programs["list"] = cluster.Program{Command: []string{"sh", "-c", listInputs}}
	shape.Tune = func(c *cluster.Config) {
		buffers := c.Select("", cluster.Buffer)
		buffers[0].Streams, buffers[1].Streams = shape.Streams[:2], shape.Streams[2:]
		tune(c)
	}
	return newUser(t, shape)
}

func (u user) sendNamed(run int, streams string, frames ...int) {
	u.t.Helper()
	for _, stream := range strings.Fields(streams) {
		for _, n := range frames {
			if o := u.pipe(fmt.Appendf(nil, "%s.%d", stream, n), fmt.Sprintf("send %d %s --first %d --frame-size 4B", run, stream, n)); o.code != 0 {
				u.t.Fatal(o)
			}
		}
	}
}

// requireResults checks a pass's results, each written as GROUP/FRAME:STATUS-MISSING.
func (u user) requireResults(runAndPass, want string) []client.Result {
	u.t.Helper()
	var got []string
	results := decode[client.Result](u.t, u.expect(0, "results --json "+runAndPass))
	for _, r := range results {
		got = append(got, fmt.Sprintf("%s/%d:%s-%d", r.Stream, r.Frame, r.Status, r.Missing))
	}
	if slices.Sort(got); strings.Join(got, " ") != want {
		u.t.Fatalf("the results of %s are %v, not %s", runAndPass, got, want)
	}
	return results
}

func TestEveryRunGetsTheChainInTheClusterFile(t *testing.T) {
	u := withTasks(t, func(c *cluster.Config) {
		c.Passes = map[string]cluster.Pass{
			"pairs": {Program: "list", Input: client.Prompt, Span: new(uint32(2)), Groups: map[string][]string{"a": {"a*"}, "b": {"b0"}}},
			"whole": {Program: "list", Input: "pairs", Span: new(uint32(0)), Groups: map[string][]string{"all": {"*"}}},
		}
	})
	u.expect(0, "run start 1")
	u.sendNamed(1, "a0 a1 b0 b1", 0, 1, 2)
	// The chain follows the run while that is still open.
	u.eventually(0, "get 1 a 0 --pass pairs", "a0/0=(a0.0) a0/1=(a0.1) a1/0=(a1.0) a1/1=(a1.1)")
	u.sendNamed(1, "a0 b0 b1", 3, 4)
	u.sendNamed(1, "a1", 4)
	u.eventually(0, "run end 1 --frames 5")
	u.expect(0, "wait 1 --pass whole", "1 results")
	u.eventually(0, "get 1 all 0 --pass whole --site corbel", "a/2=(a0/2=(a0.2) a0/3=(a0.3) a1/2=(a1.2) a1/3=lost ) a/4=(a0/4=(a0.4) a1/4=(a1.4) ) b/0=(")
	u.requireResults("1 --pass pairs", "a/0:ok-0 a/2:ok-1 a/4:ok-0 b/0:ok-0 b/2:ok-0 b/4:ok-0")
	u.expect(0, "get 1 b 4 --pass pairs", "b0/4=(b0.4)")
	u.expect(exitNotFound, "get 1 b 1 --pass pairs")
	u.expect(0, "where 1 a1 4", "pairs", "whole")
	u.expect(0, "where 1 a 2", "Pass pairs: ok", "without 1 inputs")
	u.eventually(0, "verify 1")

	// A task that fails is named to the next pass, like a lost frame.
	u.expect(0, "reprocess 1 slices --program list --group all=* --span 2 --param fails=all/2")
	u.expect(0, "reprocess 1 joined --program list --input slices --span 0")
	u.expect(0, "wait 1 --pass joined")
	u.requireResults("1 --pass slices", "all/0:ok-0 all/2:failed-1 all/4:ok-0")
	u.requireResults("1 --pass joined", "all/0:ok-1")
	u.expect(0, "get 1 all 0 --pass joined", "all/2=failed all/4=(a0/4=(a0.4) a1/4=(a1.4) b0/4=(b0.4) b1/4=(b1.4) )")

	for line, says := range map[string]string{
		"reprocess 1 bad --group x=c*":                 "matches no stream",
		"reprocess 1 bad --group x=a* --group y=*1":    "x and y overlap: both have a1",
		"reprocess 1 bad --input bad":                  "circle",
		"reprocess 1 bad --input none":                 "not a pass of run 1",
		"reprocess 1 bad --input pairs --group x=a0":   "matches no group of pass pairs",
		"reprocess 1 bad --input pairs --span 3":       "choose a multiple",
		"reprocess 1 bad --group x=* --span 20000":     "would have 80000 inputs",
		"run start 2 --group x=c*":                     "matches no stream",
		"run start 2 --program list --group all=a0,b*": "pass pairs: group b",
	} {
		if o := u.pipe(nil, line); o.code == 0 || !o.says(says) {
			t.Errorf("butterfly %s should say %q, but: %s", line, says, o)
		}
	}
	u.expect(exitNotFound, "pass show 1 bad")
	u.expect(exitNotFound, "pass show 2 prompt")
	u.outsider().expectStatus(http.StatusConflict, http.MethodPut, "1/passes/joined", `{"program": "list", "input": "slices", "span": 4}`)
	u.eventually(0, "run delete 1")
}

func TestAPromptTaskDoesNotWaitForeverForADeadBuffer(t *testing.T) {
	u := withTasks(t, func(c *cluster.Config) { c.Deadline = 12 * time.Second })
	u.expect(0, "run start 1 --program list --group all=*")
	u.sendNamed(1, "b0 b1", 0)
	u.eventually(0, "where 1 b0 0", "saved")
	u.eventually(0, "where 1 b1 0", "saved")
	dead := u.Config.Select("", cluster.Buffer)[0].Name
	must(0, u.Kill(dead))
	u.eventually(0, "get 1 all 0 --pass prompt", "a0/0=unknown a1/0=unknown b0/0=(b0.0) b1/0=(b1.0)")
	if r := u.requireResults("1", "all/0:ok-2")[0]; r.Incomplete {
		t.Fatalf("nothing has turned up yet: %+v", r)
	}

	must(0, u.StartNode(dead))
	u.sendNamed(1, "a0 a1", 0)
	u.eventually(0, "results 1", "replaced in pass prompt-redo-1")
	u.expect(0, "get 1 all 0 --pass prompt-redo-1", "a0/0=(a0.0)", "b0/0=(b0.0)")
	u.eventually(0, "get 1 all 0 --pass prompt", "a0/0=(a0.0) a1/0=(a1.0) b0/0=(b0.0)")
	u.eventually(0, "run end 1 --frames 1")
	u.eventually(0, "verify 1")
}

// Bug 866. For all that the sites can tell, the dead buffer has acknowledged the frames that the prompt task did without.
func TestAPassIsNotCompleteWhileAFrameThatItDidWithoutIsUnknown(t *testing.T) {
	u := withTasks(t, func(c *cluster.Config) { c.Deadline = 12 * time.Second })
	u.expect(0, "run start 1 --program list --group all=*")
	u.expect(0, "reprocess 1 chained --program list --input prompt --span 0")
	u.expect(0, "reprocess 1 others --program list --group b=b*")
	u.sendNamed(1, "b0 b1", 0)
	dead := u.Config.Select("", cluster.Buffer)[0].Name
	must(0, u.Kill(dead))
	u.eventually(0, "run end 1 --frames 1")
	const why = "2 frames are neither stored nor recorded as lost"
	for _, pass := range []string{client.Prompt, "chained"} {
		for _, site := range u.Config.Sites {
			u.eventually(0, "pass show 1 "+pass+" --site "+site, why)
		}
		u.eventually(exitUnfinished, "wait 1 --timeout 1s --pass "+pass, why)
		u.eventually(exitUnfinished, "get 1 --dir outputs --pass "+pass, why)
	}
	u.eventually(exitUnfinished, "run start 2 --file gain=1:chained", why)
	u.expect(0, "wait 1 --pass others")

	must(0, u.StartNode(dead))
	u.expect(0, "wait 1 --pass chained", "2 frames lost")
}
