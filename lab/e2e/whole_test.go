package e2e

import (
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"

	"go.yaml.in/yaml/v3"

	"github.com/halcyon-daq/butterfly/client"
	"github.com/halcyon-daq/butterfly/internal/command/local"
	"github.com/halcyon-daq/butterfly/internal/config/cluster"
)

// joinInputs puts its inputs together. With the parameter `strict` it fails if one is missing.
const joinInputs = `
	[ -z "$BUTTERFLY_PARAM_STRICT" ] || ! grep -q missing "$BUTTERFLY_INPUTS" || exit 1
	xargs -r cat < "$BUTTERFLY_INPUT_LIST"`

// withCalibrations is a cluster in which every run gets the pass "calibration", which joins all its prompt outputs.
// The program "forge" copies a frame, unless it finds the file `forge` in the user's directory.
func withCalibrations(t *testing.T) user {
	forge := filepath.Join(t.TempDir(), "forge")
	shape := leanShape()
	shape.Programs["join"] = cluster.Program{Command: []string{"sh", "-c", joinInputs}}
	shape.Programs["forge"] = cluster.Program{Command: []string{"sh", "-c", "[ -e " + forge + " ] && printf FORGED || cat"}}
	shape.Programs["gained"] = cluster.Program{Command: []string{"sh", "-c", "cat - $BUTTERFLY_FILE_GAIN"}}
	shape.Streams, shape.Sites[0].Stores = []string{"a0", "a1"}, 2
	shape.Tune = func(c *cluster.Config) {
		c.Passes = map[string]cluster.Pass{"calibration": {Program: "join", Input: client.Prompt, Span: new(uint32(0)), Groups: map[string][]string{"all": {"*"}}}}
	}
	u := newUser(t, shape)
	u.dir = filepath.Dir(forge)
	return u
}

const calibrationPath = "runs/1/passes/calibration/streams/all/frames/0"

// readersOfACalibration are the commands that must not exit 0 unless run 1's calibration is whole.
var readersOfACalibration = []string{
	"wait 1 --pass calibration",
	"verify 1",
	"results 1 --pass calibration --follow",
	"get 1 all 0 --pass calibration",
	"get 1 --pass calibration --dir outputs",
	"run start 2 --file gain=1:calibration",
}

// Each case takes run 1, lets it get a whole calibration, and then changes what that rests on. Every reader
// must refuse it. Once the commands that `wait` prints have been run, they must give the calibration of all the frames.
func TestEveryReaderAsksWhetherAPassIsWhole(t *testing.T) {
	calibrated := func(u user, frames string) {
		u.eventually(0, "run end 1 --force --frames "+frames)
		u.expect(0, "wait 1 --pass calibration")
	}
	for name, c := range map[string]struct {
		spoil func(u user)
		// mend, if set, lets the cure work.
		mend func(u user)
		want string
	}{
		"a longer end, before the prompt pass has caught up": {
			spoil: func(u user) {
				u.expect(0, "run start 1")
				u.sendNamed(1, "a0 a1", 0)
				calibrated(u, "1")
				u.each("", cluster.Worker, u.Kill)
				u.sendNamed(1, "a0 a1", 1)
				u.eventually(0, "run end 1 --frames 2")
			},
			mend: func(u user) { u.each("", cluster.Worker, u.StartNode) },
			want: "a0.0a0.1a1.0a1.1",
		},
		"a late frame, for want of which an input failed": {
			spoil: func(u user) {
				u.expect(0, "run start 1 --program join --group all=* --param strict=yes")
				u.sendNamed(1, "a0", 0, 1, 2)
				u.sendNamed(1, "a1", 1, 2)
				calibrated(u, "3")
				u.expect(0, "wait 1", "1 frames lost")
				u.sendNamed(1, "a1", 0)
			},
			want: "a0.0a1.0a0.1a1.1a0.2a1.2",
		},
		"workers whose results are redone": {
			spoil: func(u user) {
				must(0, os.WriteFile(u.dir+"/forge", nil, 0o600))
				u.expect(0, "run start 1 --program forge")
				u.sendNamed(1, "a0 a1", 0)
				calibrated(u, "1")
				u.expect(0, "get 1 all 0 --pass calibration", "FORGED")
				u.each("", cluster.Worker, u.Kill)
				u.each("", cluster.Worker, func(name string) error { u.expect(0, "redo "+name+" 1"); return nil })
				u.expect(exitUnfinished, "wait 1", "--redoes prompt")
			},
			mend: func(u user) {
				must(0, os.Remove(u.dir+"/forge"))
				u.each("", cluster.Worker, u.StartNode)
			},
			want: "a0.0a1.0",
		},
		"a replacement that is not as sound as the destroyed output": {
			spoil: func(u user) {
				u.each(local.Corbel, cluster.Store, u.Kill)
				u.each(local.Corbel, cluster.Worker, u.Kill)
				u.expect(0, "run start 1 --program forge")
				u.sendNamed(1, "a0 a1", 0)
				u.awaitPass("1 prompt", func(p client.Pass) bool { return p.Done == 2 })
				u.each(local.Ridgeway, cluster.Worker, u.Kill)
				u.each(local.Ridgeway, cluster.Store, u.Kill)
				for _, n := range u.Config.Select(local.Ridgeway, cluster.Store) {
					must(0, errors.Join(os.RemoveAll(n.Dir), os.Mkdir(n.Dir, 0o700), os.WriteFile(u.dir+"/forge", nil, 0o600)))
				}
				u.each("", cluster.Store, u.StartNode)
				u.each(local.Corbel, cluster.Worker, u.StartNode)
				calibrated(u, "1")
				u.each(local.Corbel, cluster.Worker, u.Kill)
				// The calibration's own result is left out, since it would be distrusted whatever it had read.
				u.outsider().expectStatus(http.StatusCreated, http.MethodPut, "1/passes/doubted", `{"redoes": "prompt-redo-1", "distrusts": "corbel-worker-0"}`)
			},
			mend: func(u user) {
				must(0, os.Remove(u.dir+"/forge"))
				u.each("", cluster.Worker, u.StartNode)
			},
			want: "a0.0a1.0",
		},
	} {
		t.Run(name, func(t *testing.T) {
			u := withCalibrations(t)
			c.spoil(u)
			u.requireRefused()
			if c.mend != nil {
				c.mend(u)
			}
			u.cureCalibration()
			u.requireCalibration(c.want)
		})
	}
}

func (u user) requireRefused() {
	u.t.Helper()
	for _, site := range u.Config.Sites {
		u.eventually(0, "results 1 --pass calibration --site "+site, "incomplete")
	}
	for _, line := range readersOfACalibration {
		u.expect(exitUnfinished, line, "--redoes")
	}
	u.expect(exitUnfinished, "file get "+calibrationPath, "--redoes")
	u.expect(exitUnfinished, "export 1 run.csv", "await a redo")
	if manifest := string(must(os.ReadFile(u.dir + "/run.csv"))); !strings.Contains(manifest, ",calibration,all,0,incomplete,") {
		u.t.Errorf("the manifest does not call the calibration incomplete: %s", manifest)
	}
}

// cureCalibration runs the commands that `wait` prints, until it has no more.
func (u user) cureCalibration() {
	u.t.Helper()
	for _, name := range strings.Fields("first second third fourth fifth") {
		o := u.pipe(nil, "wait 1 --pass calibration")
		if o.code == 0 {
			return
		}
		_, command, _ := strings.Cut(o.err, "`butterfly ")
		command, _, _ = strings.Cut(command, "`")
		u.expect(0, strings.Replace(command, "NEW-PASS", name, 1))
		if o := u.pipe(nil, "wait 1 --pass "+name); !slices.Contains([]int{0, exitUnfinished}, o.code) {
			u.t.Fatal(o)
		}
	}
	u.t.Fatal("the commands do not cure the calibration")
}

func (u user) requireCalibration(want string) {
	u.t.Helper()
	for _, line := range readersOfACalibration {
		u.eventually(0, line)
	}
	u.expect(exitUnfinished, "file get "+calibrationPath, "has been replaced")
	file := u.pass("2 prompt").FileChecksums["gain"]
	for reader, got := range map[string]string{
		"the next run": u.expect(0, "file get files/"+file),
		"get":          u.expect(0, "get 1 all 0 --pass calibration"),
		"get --dir":    string(must(os.ReadFile(u.dir + "/outputs/1.all.000000.calibration"))),
	} {
		if got != want {
			u.t.Errorf("%s was given the calibration %q, not %q", reader, got, want)
		}
	}
}

// Run 2 is processed with run 1's calibration, and run 3 with run 2's. Run 1 then turns out longer.
func TestAPassIsNoSounderThanItsFiles(t *testing.T) {
	u := withCalibrations(t)
	for run, flags := range []string{"", " --file gain=1:calibration", " --file gain=2:calibration"} {
		u.expect(0, fmt.Sprint("run start ", run+1, " --program gained", flags))
		u.sendNamed(run+1, "a0 a1", 0)
		u.eventually(0, fmt.Sprint("run end ", run+1, " --frames 1"))
		u.expect(0, fmt.Sprint("wait ", run+1, " --pass calibration"))
	}
	u.sendNamed(1, "a0 a1", 1)
	u.eventually(0, "run end 1 --frames 2")
	for _, site := range u.Config.Sites {
		u.eventually(exitUnfinished, "wait 3 --site "+site, "reprocess 1 NEW-PASS --redoes calibration")
	}
	for _, line := range []string{"wait 2", "wait 2 --pass calibration", "verify 2", "results 2 --follow", "get 2 a0 0 --pass prompt", "run start 4 --file gain=3:calibration"} {
		u.expect(exitUnfinished, line, "--redoes")
	}

	u.expect(0, "wait 1")
	u.eventually(exitRefused, "run delete 1", "pass prompt of run 2")
	u.eventually(exitRefused, "run delete 2", "pass prompt of run 3")
	for i, redo := range []string{"1 calibration", "2 prompt", "2 calibration", "3 prompt"} {
		run, pass, _ := strings.Cut(redo, " ")
		u.eventually(exitUnfinished, "wait 3", "reprocess "+run+" NEW-PASS --redoes "+pass)
		for range 2 {
			u.expect(0, fmt.Sprint("reprocess ", run, " again", i, " --redoes ", pass))
		}
		u.expect(0, fmt.Sprint("wait ", run, " --pass again", i))
	}
	u.eventually(0, "wait 3")
	u.eventually(0, "get 3 a0 0 --pass prompt", "a1.1")

	// The redos go on standing for what they replaced, though nothing is left to say why.
	u.eventually(0, "run delete 1")
	u.eventually(0, "run delete 1 --now")
	for _, site := range u.Config.Sites {
		u.eventually(0, "run list --json --site "+site, `"purged":true`)
		u.expect(0, "get 3 a0 0 --pass prompt --site "+site, "a1.1")
	}
}

func TestAFollowerIsToldWhenWhatItWasGivenNoLongerStands(t *testing.T) {
	u := withCalibrations(t)
	lastCursor := func(pass string) string {
		results := decode[client.Result](t, u.expect(0, "results 1 --json --follow --pass "+pass))
		return results[len(results)-1].Cursor
	}
	end := func(frames string) {
		u.eventually(0, "run end 1 --force --frames "+frames)
		for _, site := range u.Config.Sites {
			u.eventually(0, "pass show 1 prompt --json --site "+site, `"complete":true`, fmt.Sprintf(`"due":%d`, 2*must(strconv.Atoi(frames))))
		}
	}
	u.expect(0, "run start 1")
	u.sendNamed(1, "a0 a1", 1)
	u.awaitPass("1 prompt", func(p client.Pass) bool { return p.Done == 2 })
	u.sendNamed(1, "a0 a1", 0)
	end("1")
	short, calibration := lastCursor(client.Prompt), lastCursor("calibration")

	end("2")
	u.expect(exitUnfinished, "results 1 --follow --after "+short, "list them again")
	long := lastCursor(client.Prompt)
	u.expect(0, "results 1 --follow --after "+long)
	u.cureCalibration()
	u.expect(exitUnfinished, "results 1 --pass calibration --follow --after "+calibration, "has been replaced")

	end("1")
	u.expect(exitUnfinished, "results 1 --follow --after "+long, "list them again")
	u.expect(0, "results 1 --follow --after "+short)
}

func TestACursorResumesOnlyItsOwnListing(t *testing.T) {
	u := withCalibrations(t)
	for run := 1; run <= 2; run++ {
		u.expect(0, fmt.Sprint("run start ", run))
		u.sendNamed(run, "a0 a1", 0)
		u.eventually(0, fmt.Sprint("run end ", run, " --frames 1"))
	}
	after := " --after " + decode[client.Result](t, u.expect(0, "results 1 --json --follow"))[0].Cursor
	for _, site := range u.Config.Sites {
		for _, other := range []string{"2", "2 --follow", "1 --pass calibration --follow"} {
			u.eventually(exitUsage, "results "+other+" --site "+site+after, "another run or pass")
		}
		if rest := decode[client.Result](t, u.expect(0, "results 1 --json --follow --site "+site+after)); len(rest) != 1 {
			t.Errorf("%s lists %d results behind the first of two", site, len(rest))
		}
	}
}

// Bug 879. The run's end hides one frame's results from the redo, and then its deletion hides all.
func TestARedoOfAWorkerPassesOverNoHiddenResult(t *testing.T) {
	u := withCalibrations(t)
	must(0, os.WriteFile(u.dir+"/forge", nil, 0o600))
	u.expect(0, "run start 1 --program forge")
	u.sendNamed(1, "a0 a1", 0, 1)
	u.eventually(0, "run end 1 --frames 2")
	u.expect(0, "wait 1 --pass calibration")
	u.each("", cluster.Worker, u.Kill)
	must(0, os.Remove(u.dir+"/forge"))
	worker := decode[client.Result](t, u.expect(0, "results 1 --json"))[0].Worker

	u.eventually(0, "run delete 1")
	u.eventually(0, "redo "+worker, "run 1 is deleted")
	u.eventually(0, "run undelete 1")
	u.eventually(exitUnfinished, "wait 1 --pass calibration", "--redoes")
	for _, r := range u.requireResults("1", "a0/0:ok-0 a0/1:ok-0 a1/0:ok-0 a1/1:ok-0") {
		if r.Incomplete != (r.Worker == worker) {
			t.Errorf("after a distrust of %s during the grace, a result is %+v", worker, r)
		}
	}

	u.eventually(0, "run end 1 --frames 1 --force")
	u.each("", cluster.Worker, func(name string) error { u.eventually(0, "redo "+name); return nil })
	u.eventually(0, "run end 1 --frames 2")
	for _, r := range u.requireResults("1", "a0/0:ok-0 a0/1:ok-0 a1/0:ok-0 a1/1:ok-0") {
		if !r.Incomplete {
			t.Errorf("a distrusted worker's result passes for whole: %+v", r)
		}
	}
	u.each("", cluster.Worker, u.StartNode)
	for _, stream := range []string{"a0", "a1"} {
		u.eventually(0, "get 1 "+stream+" 1 --pass prompt", stream+".1")
	}
}

// Bug 892. Run 1's program has left the cluster file.
func TestARedoOfAWorkerNeedsNoProgram(t *testing.T) {
	u := withCalibrations(t)
	for run, program := range []string{"forge", "gained"} {
		u.expect(0, fmt.Sprint("run start ", run+1, " --program ", program))
		u.sendNamed(run+1, "a0 a1", 0)
		u.eventually(0, fmt.Sprint("run end ", run+1, " --frames 1"))
		u.expect(0, fmt.Sprint("wait ", run+1, " --pass calibration"))
	}
	u.each("", cluster.Worker, u.Kill)
	delete(u.Config.Programs, "forge")
	must(0, os.WriteFile(u.ConfigPath(), must(yaml.Marshal(u.Config)), 0o600))
	u.each("", cluster.Keeper, u.StopNode)
	u.each("", cluster.Keeper, u.StartNode)

	u.each("", cluster.Worker, func(name string) error { u.eventually(0, "redo "+name); return nil })
	for _, run := range []string{"1", "2"} {
		u.eventually(exitUnfinished, "wait "+run, "--redoes prompt")
	}
}
