package main

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"reflect"
	"strings"
	"testing"

	"github.com/halcyon-daq/butterfly/internal/base/assert"
	"github.com/halcyon-daq/butterfly/internal/command/cli"
	"github.com/halcyon-daq/butterfly/internal/command/local"
	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/lab/localtest"
)

// install runs a shell's line in a new directory, and returns that.
func install(t *testing.T, line string) string {
	cmd := exec.Command("sh", "-ec", line)
	cmd.Dir = t.TempDir()
	assert.Must(0, cmd.Run())
	return cmd.Dir
}

func TestTryRunsAProgramWithNoCluster(t *testing.T) {
	dir := install(t, "printf hits >frame; printf gains >gains; printf cuts >cuts")
	shape := local.DefaultShape()
	shape.Programs = map[string]cluster.Program{
		"prompt": {Script: `ls; cat - gains; echo " $BUTTERFLY_PARAM_MODE"`, Dir: dir, Link: cluster.Paths{"gains"}},
		"paths": {
			Script: "cat $BUTTERFLY_INPUT $BUTTERFLY_FILE_CUTS >$BUTTERFLY_OUTPUT; echo 1 >$BUTTERFLY_OUTPUT_DIR/a",
		},
		"stage": {Command: []string{"sh", "-c", "ls /no/such | cat"}},
		"large": {Command: []string{"cat"}, MaxOutput: 3},
		"key":   {Script: "cat " + dir + "/c/secrets/authority.pem"},
	}
	shape.Tune = func(c *cluster.Config) {
		c.Passes = map[string]cluster.Pass{"prompt": {Parameters: map[string]string{"mode": "fast"}}}
	}
	c := assert.Must(local.Prepare(dir+"/c", shape, "unused"))
	c.Stop()
	for line, want := range map[string]struct {
		code   int
		output string
	}{
		"prompt frame":                   {0, "gains\nhitsgains fast\n"},
		"prompt frame --param mode=slow": {0, "gains\nhitsgains slow\n"},
		"paths frame gains --file cuts=cuts --output-dir out": {0, "hitsgainscuts"},
		"paths frame":   {cli.ExitFailure, ""},
		"stage frame":   {cli.ExitFailure, ""},
		"large frame":   {cli.ExitFailure, ""},
		"absent frame":  {cli.ExitUsage, ""},
		"prompt absent": {cli.ExitUsage, ""},
	} {
		cmd := exec.Command(localtest.Binary(t), strings.Fields("try --cluster c/cluster.yaml "+line)...)
		cmd.Dir, cmd.Stderr = dir, t.Output()
		if output, _ := cmd.Output(); string(output) != want.output || cmd.ProcessState.ExitCode() != want.code {
			t.Errorf("%s gave %q, and %v", line, output, cmd.ProcessState)
		}
	}
	if made, err := os.ReadFile(dir + "/out/a"); string(made) != "1\n" {
		t.Errorf("the output file has %q: %v", made, err)
	}
	if !c.Config.Programs["key"].Unconfined {
		expectExit(t, cli.ExitFailure, "authority.pem", "try", "key", dir+"/frame", "--cluster", c.ConfigPath())
	}
}

func TestUpDeclaresTheFilesThatItsArgumentsName(t *testing.T) {
	top := install(t, `mkdir -p here/fit here/calib here/huge; touch above; cd here
		touch reco fit/main.py calib/gains unnamed unused.py; echo 'import os, cuts' >reco.py
		echo 'from fit import main' >cuts.py; chmod +x reco; truncate -s 1G huge/map`)
	here := filepath.Join(top, "here")
	t.Chdir(here)
	type paths = cluster.Paths
	for line, want := range map[string]struct{ copied, linked paths }{
		"cat":                           {},
		"./reco|.|absent":               {},
		"cat|../above":                  {},
		"sh|reco.py|--cuts=calib/gains": {paths{"calib/gains", "cuts.py", "fit", "reco.py"}, nil},
		"sh|-c|./reco <calib/gains":     {paths{"calib/gains", "reco"}, nil},
		// Bug 6564: ROOT compiles a macro that is named so.
		"cat|-q|calib/gains+":          {paths{"calib/gains"}, nil},
		"cat|huge/map":                 {nil, paths{"huge/map"}},
		"sh|-m|fit.main|huge|huge/map": {paths{"fit"}, paths{"huge"}},
	} {
		p := assert.Must(declareCommand(here, strings.Split(line, "|")))
		if !reflect.DeepEqual(p.Copy, want.copied) || !reflect.DeepEqual(p.Link, want.linked) ||
			(p.Dir == here) != (want.linked != nil || want.copied != nil) || !filepath.IsAbs(p.Command[0]) {
			t.Errorf("%s became %+v", line, p)
		}
		if line == "cat|../above" && p.Command[1] != top+"/above" {
			t.Errorf("a path above became %s", p.Command[1])
		}
	}
}

// Bug 6220. The line that first started a cluster is typed again, after an admin has declared an optional file.
func TestUpKeepsWhatAnAdminHasDeclaredForTheSameCommand(t *testing.T) {
	here, dir := install(t, "touch reco other gains; chmod +x reco other"), t.TempDir()
	t.Chdir(here)
	shape := assert.Must(upShape(dir, "", []string{"./reco"}))
	edited := shape.Programs["prompt"]
	edited.Dir, edited.Link = here, cluster.Paths{"gains"}
	shape.Programs["prompt"] = edited
	assert.Must(local.Prepare(dir, shape, "unused")).Stop()
	for command, links := range map[string]int{"./reco": 1, "./other": 0} {
		if p := assert.Must(upShape(dir, "", []string{command})).Programs["prompt"]; len(p.Link) != links {
			t.Errorf("%s became %+v", command, p)
		}
	}
}

// Bug 6562. The same line is typed again, after the script has come to import another module in place of the first.
func TestUpFollowsAScriptsImportsAndKeepsWhatAnAdminHasAdded(t *testing.T) {
	here, dir := install(t, "echo import first >reco.py; touch first.py second.py gains"), t.TempDir()
	t.Chdir(here)
	line := []string{"sh", "reco.py"}
	shape := assert.Must(upShape(dir, "", line))
	edited := shape.Programs["prompt"]
	edited.Link, edited.Memory, edited.Build = cluster.Paths{"gains"}, 1e9, edited.Copy
	shape.Programs["prompt"] = edited
	assert.Must(local.Prepare(dir, shape, "unused")).Stop()
	assert.Must(0, os.Remove("first.py"))
	for text, want := range map[string]string{"import second": "[reco.py second.py]", "pass": "[reco.py]"} {
		assert.Must(0, os.WriteFile("reco.py", []byte(text), 0o600))
		p := assert.Must(upShape(dir, "", line)).Programs["prompt"]
		if fmt.Sprint(p.Copy) != want || fmt.Sprint(p.Build) != want || len(p.Link) != 1 || p.Memory != 1e9 {
			t.Errorf("with %q it became %+v", text, p)
		}
	}
}

// Bug 6221. A link would give every task the file that the trial has left, to share or only to read.
func TestUpSharesNoScratchFileThatATrialByHandHasLeft(t *testing.T) {
	here := install(t, "printf hits >frame; printf stale >scratch")
	shape := local.DefaultShape()
	shape.Programs = map[string]cluster.Program{
		"prompt": assert.Must(declareCommand(here, []string{"sh", "-c", "cat >scratch; cat scratch"})),
	}
	c := assert.Must(local.Prepare(t.TempDir(), shape, "unused"))
	c.Stop()
	cmd := exec.Command(localtest.Binary(t), "try", "prompt", here+"/frame", "--cluster", c.ConfigPath())
	output, err := cmd.Output()
	if left := assert.Must(os.ReadFile(here + "/scratch")); string(output) != "hits" || string(left) != "stale" {
		t.Errorf("the task gave %q and %v, and the real file has %q", output, err, left)
	}
}
