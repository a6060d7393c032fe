package e2e

import (
	"errors"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/parquet-go/parquet-go"

	"github.com/halcyon-daq/butterfly/client"
	"github.com/halcyon-daq/butterfly/examples/pedestals"
	"github.com/halcyon-daq/butterfly/internal/command/audit"
	"github.com/halcyon-daq/butterfly/internal/command/local"
	"github.com/halcyon-daq/butterfly/internal/config/cluster"
)

// withOutputsAtRidgewayAlone has three runs of one frame a stream, whose stores at Ridgeway have just
// been killed. The buffer has pinned the frames for Corbel, but no other machine has their outputs.
// In run 1 the program always makes the same output, in run 2 it never does, and in run 3 it fails
// for as long as the file that is returned exists. Any commands are given just before the stores die.
func withOutputsAtRidgewayAlone(t *testing.T, grace time.Duration, commands ...string) (_ user, breaksRun3 string) {
	breaksRun3 = filepath.Join(t.TempDir(), "broken")
	shape := leanShape()
	shape.Sites[0].Stores, shape.Sites[1].Stores = 2, 2
	shape.Tune = func(c *cluster.Config) { c.StoreGrace = grace }
	shape.Programs = map[string]cluster.Program{client.Prompt: {Command: []string{"sh", "-c", `
		[ $BUTTERFLY_RUN = 3 -a -e ` + breaksRun3 + ` ] && exit 1
		[ $BUTTERFLY_RUN = 2 ] && salt=$BUTTERFLY_ATTEMPT
		printf '{"made": "%s with gain %s", "salt": "%s", "spectrum": [1]}' $BUTTERFLY_PASS $BUTTERFLY_PARAM_GAIN "$salt"`}}}
	shape.Programs["join"] = cluster.Program{Command: []string{"sh", "-c", `xargs cat <"$BUTTERFLY_INPUT_LIST"`}}
	u := newUser(t, shape)
	u.each(local.Corbel, cluster.Store, u.Kill)
	for run, name := range []string{"1", "2", "3"} {
		u.expect(0, "run start "+name+" --param gain=2")
		u.send(run+1, "s000", 0, 1)
		u.send(run+1, "s001", 0, 1)
		u.eventually(0, "run end "+name+" --frames 1")
	}
	for _, name := range []string{"1", "2", "3"} {
		u.expect(0, "wait "+name+" --site ridgeway")
	}
	for _, command := range commands {
		u.expect(0, command+" --site ridgeway")
	}
	u.each(local.Ridgeway, cluster.Store, u.Kill)
	return u, breaksRun3
}

// requireMadeAgain checks runs 1 and 2 of withOutputsAtRidgewayAlone, once `wait` has returned.
func (u user) requireMadeAgain(destroyed bool) {
	u.t.Helper()
	u.expect(0, "wait 1 --site corbel")
	u.expect(0, "get 1 s000 0 --pass prompt --site corbel", "prompt with gain 2")
	for _, r := range decode[client.Result](u.t, u.expect(0, "results 1 --json --site corbel")) {
		if r.OutputLost || r.ReplacedIn != "" {
			u.t.Errorf("the output was made again with the same checksum, but its result is %+v", r)
		}
	}

	u.expect(0, "wait 2 --site corbel")
	for _, r := range decode[client.Result](u.t, u.expect(0, "results 2 --json --site corbel")) {
		if r.OutputLost != destroyed || r.ReplacedIn == "" {
			u.t.Fatalf("the output was made again with another checksum, but its result is %+v", r)
		}
		u.expect(0, "get 2 "+r.Stream+" 0 --site corbel --pass "+r.ReplacedIn, "prompt with gain 2")
		if redo, prompt := u.pass("2 "+r.ReplacedIn), u.pass("2 prompt"); redo.Redoes != client.Prompt || redo.ProgramID != prompt.ProgramID {
			u.t.Errorf("%+v does not redo %+v", redo, prompt)
		}
	}
}

// requireProvenanceNamesReplacements has a pass read the outputs of runs 1 and 2. Only run 2's were made again with other bytes.
func (u user) requireProvenanceNamesReplacements() {
	u.t.Helper()
	for run, replacements := range map[string]int{"1": 0, "2": 1} {
		u.expect(0, "reprocess "+run+" reader --input prompt --streams s000")
		u.expect(0, "wait "+run+" --pass reader")
		if told := u.expect(0, "provenance "+run+" reader s000 0"); strings.Count(told, "may have read its replacement, runs/"+run+"/passes/prompt-redo-") != replacements {
			u.t.Errorf("the provenance should name %d replacements: %s", replacements, told)
		}
		u.expect(0, "export "+run+" run.parquet")
		rows := must(parquet.ReadFile[audit.Row](filepath.Join(u.dir, "run.parquet")))
		if row := rows[slices.IndexFunc(rows, func(r audit.Row) bool { return r.Pass == "reader" })]; len(row.PossibleInputs) != replacements {
			u.t.Errorf("the export should name %d replacements: %+v", replacements, row)
		}
	}
}

func TestDestroyedOutputsAreMadeAgainUnasked(t *testing.T) {
	u, breaksRun3 := withOutputsAtRidgewayAlone(t, time.Hour)
	must(0, os.WriteFile(breaksRun3, nil, 0o600))
	for _, n := range u.Config.Select(local.Ridgeway, cluster.Store) {
		must(0, errors.Join(os.RemoveAll(n.Dir), os.Mkdir(n.Dir, 0o700)))
	}
	u.each(local.Corbel, cluster.Store, u.StartNode)
	u.awaitPass("1 prompt --site corbel", func(p client.Pass) bool { return p.OutputsUnreadable == 2 })
	u.timesOut("wait 1 --site corbel --timeout 3s", "2 outputs cannot be read")

	u.each(local.Ridgeway, cluster.Store, u.StartNode)
	u.requireMadeAgain(true)
	u.outsider().expectStatus(http.StatusGone, http.MethodGet, "2/passes/prompt/streams/s000/frames/0", "")
	u.outsider().requireWholeCopies("/v1/runs/2/passes/prompt/", 2)
	if files, err := u.outsider().copyTree(u.Info().Sites[local.Corbel][0], "/v1/runs/3/passes/prompt/"); err == nil {
		t.Errorf("a pass whose outputs await their redo is copied as %v", files)
	}
	u.eventually(0, "verify 1")
	u.eventually(0, "verify 2")
	u.expect(0, "get 2 --pass prompt --dir replaced", "2 outputs have been replaced", "2.s000.000000.prompt", "2.s001.000000.prompt")
	u.requireProvenanceNamesReplacements()
	if sum := must(u.calibrate(2)).Spectrum[0]; sum != 2 {
		t.Errorf("the calibration has added up %v outputs, not 2", sum)
	}

	// A redo that is given up stalls its pass, and the command that is printed cures that.
	u.eventually(0, "pass cancel 3 prompt-redo-1")
	u.awaitPass("3 prompt", func(p client.Pass) bool { return p.State == client.Stalled })
	u.expect(0, "pass show 3 prompt", "butterfly reprocess 3 NEW-PASS --redoes prompt")
	u.expect(exitUnfinished, "verify 3", "is not complete")
	must(0, os.Remove(breaksRun3))
	u.expect(exitUsage, "reprocess 3 again --redoes prompt --param gain=3")
	u.expect(0, "reprocess 3 again --redoes prompt")
	u.expect(0, "wait 3")
	u.eventually(0, "get 3 s001 0 --pass prompt", "prompt with gain 2")
}

// A destroyed site may not answer for weeks, and until it does nothing is recorded as lost.
func TestOutputsAtASilentSiteAreMadeAgainWithoutIt(t *testing.T) {
	u, _ := withOutputsAtRidgewayAlone(t, 12*time.Second)
	u.each(local.Corbel, cluster.Store, u.StartNode)
	u.eventually(0, "pass show 1 prompt-redo-1 --site corbel")
	u.eventually(0, "pass show 2 prompt-redo-1 --site corbel")
	u.requireMadeAgain(false)

	// The site may yet return, so the other bytes are not given under the output's name.
	u.expect(exitUnfinished, "get 2 s000 0 --pass prompt --site corbel --dir outputs", "out of reach", "prompt-redo-")
	u.expect(exitUnfinished, "get 2 --pass prompt --site corbel --dir outputs", "2 have no file")
	if files, _ := os.ReadDir(filepath.Join(u.dir, "outputs")); len(files) > 0 {
		t.Errorf("get has written %v", files)
	}
	if _, err := u.calibrate(2); !errors.Is(err, client.ErrIncomplete) {
		t.Errorf("a calibration of outputs that are out of reach ended with %v", err)
	}
	u.expect(0, "reprocess 2 fit --program join --input prompt --streams s000 --span 0 --site corbel")
	u.expect(0, "wait 2 --pass fit --site corbel")

	u.each(local.Ridgeway, cluster.Store, u.StartNode)
	u.eventually(0, "get 2 --pass prompt --site corbel --dir outputs", "2.s000.000000.prompt", "2.s001.000000.prompt")

	// A task of that time has read other bytes than the prompt pass gives now, and its provenance says so.
	read := u.eventually(0, "get 2 s000 0 --pass fit")
	if read != u.eventually(0, "get 2 s000 0 --pass prompt-redo-1") ||
		read == u.eventually(0, "get 2 s000 0 --pass prompt") {
		t.Errorf("the task has not read the replacement, but %s", read)
	}
	u.eventually(0, "provenance 2 fit s000 0", "may have read its replacement, runs/2/passes/prompt-redo-1/")
}

func (u user) calibrate(run uint64) (*pedestals.Calibration, error) {
	c := must(client.New(u.Info().Connection, ""))
	defer c.Close()
	return pedestals.Calibrate(u.t.Context(), c, run, client.Prompt)
}

func TestACalibrationIsOfItsWholeRunOrFails(t *testing.T) {
	p := newProgrammer(t, `printf '{"spectrum": [1]}'`)
	p.expect(0, "run start 1")
	p.send(1, "s000", 0, 1)
	p.awaitPass("1 prompt", func(pass client.Pass) bool { return pass.Done == 1 })
	p.expect(0, "pass cancel 1 prompt")
	if _, err := p.calibrate(1); err == nil {
		t.Error("a cancelled pass gave a calibration")
	}

	// Two of each stream's three frames turn out to be no part of the run, after a follower has had their results.
	p.expect(0, "run start 2")
	p.send(2, "s000", 0, 3)
	p.send(2, "s001", 0, 3)
	c := must(client.New(p.Info().Connection, ""))
	defer c.Close()
	var followed int
	var last error
	for _, last = range c.Follow(t.Context(), 2, client.Prompt, "") {
		if followed++; followed == 6 {
			p.eventually(0, "run end 2 --frames 1 --force")
		}
	}
	if last == nil {
		t.Error("the follower was not told that it has results from beyond the run's end")
	}
	for _, site := range c.Sites() {
		p.expect(0, "wait 2 --site "+site, ": 2 results")
	}
	if sum := must(p.calibrate(2)).Spectrum[0]; sum != 2 {
		t.Errorf("the calibration has added up %v outputs, not 2", sum)
	}
}
