package e2e

import (
	"crypto/sha256"
	"fmt"
	"log/slog"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/parquet-go/parquet-go"

	"github.com/halcyon-daq/butterfly/client"
	"github.com/halcyon-daq/butterfly/internal/command/audit"
	"github.com/halcyon-daq/butterfly/internal/command/local"
	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/internal/node"
	"github.com/halcyon-daq/butterfly/internal/transport/auth"
	"github.com/halcyon-daq/butterfly/internal/transport/protocol"
)

// withFiles is a cluster whose prompt program puts the file "gain" in front of a frame, and notes on standard error which copy it read.
// Its other programs know nothing of Butterfly.
func withFiles(t *testing.T) outsider {
	shape := leanShape()
	shape.Sites[0].Stores, shape.Sites[1].Stores = 2, 2
	shape.Programs = map[string]cluster.Program{
		client.Prompt: {Command: []string{"sh", "-c", `cat ${BUTTERFLY_FILE_GAIN:-} - && stat -c %y ${BUTTERFLY_FILE_GAIN:-/} >&2`}},
		"join":        {Command: []string{"cat", "$BUTTERFLY_INPUT"}, Slots: 2},
		"join-list":   {Command: []string{"xargs", "-a", "$BUTTERFLY_INPUT_LIST", "cat"}},
		"copy":        {Command: []string{"dd", "if=$BUTTERFLY_INPUT", "of=$BUTTERFLY_OUTPUT"}},
	}
	shape.Tune = func(c *cluster.Config) { c.MaxFrame = 1 << 20 }
	return newUser(t, shape).outsider()
}

// sendThree sends three frames of each stream. A frame's bytes are its stream's name and its number.
func (u user) sendThree(run int) {
	u.t.Helper()
	for _, stream := range u.Config.Streams() {
		if o := u.pipe(fmt.Appendf(nil, "%s.0%[1]s.1%[1]s.2", stream), fmt.Sprint("send ", run, " ", stream, " --frame-size 6B")); o.code != 0 {
			u.t.Fatal(o)
		}
	}
}

func (u user) takeNamedRun(run int, flags string) {
	u.t.Helper()
	u.expect(0, fmt.Sprint("run start ", run, " ", flags))
	u.sendThree(run)
	u.expect(0, fmt.Sprint("run end ", run, " --frames 3"))
}

func (u user) upload(data, flags string) (path string) {
	u.t.Helper()
	must(0, os.WriteFile(filepath.Join(u.dir, "upload"), []byte(data), 0o600))
	return strings.TrimSpace(u.expect(0, "file put upload "+flags))
}

func fileOf(data string) string { return fmt.Sprintf("files/%.16x", sha256.Sum256([]byte(data))) }

// requireOnDisks asks a site's stores themselves, and does not wait for a copy to be made.
func (u user) requireOnDisks(site, data string) {
	u.t.Helper()
	if len(u.storesWith(site, data)) == 0 {
		u.t.Errorf("no disk of %s has %q", site, data)
	}
}

func (u user) storesWith(site, data string) (stores []string) {
	keeper := must(node.New(node.System, u.Config, u.Config.Select(site, cluster.Keeper)[0].Name, slog.New(slog.DiscardHandler)))
	defer keeper.Client.Close()
	key := must(frame.ParsePath(fileOf(data)))
	for _, store := range u.Config.Select(site, cluster.Store) {
		if stated, _ := protocol.Stat.Call(u.t.Context(), keeper.Client, store, protocol.StatRequest{Key: key}); len(stated.Copies) > 0 {
			stores = append(stores, store.Name)
		}
	}
	return stores
}

func TestOneRunsOutputCalibratesTheNextAndOutlivesItsRun(t *testing.T) {
	u := withFiles(t)
	const calibration, joined = "runs/1/passes/calibration/streams/all/frames/0", "s000.0s000.1s000.2s001.0s001.1s001.2"
	u.expect(exitNotFound, "run start 1 --file gain=last:calibration", "no run was opened before")
	u.expect(0, "run start 1")
	u.sendThree(1)
	u.expect(0, "reprocess 1 calibration --program join --input prompt --group all=* --span 0")
	u.expect(exitUnfinished, "run start 2 --file gain=last:calibration", "not ready", "its run has not ended")
	u.expect(exitRefused, "run start 2 --file gain="+calibration, "not ready")
	u.expect(exitUsage, "run start 2 --file gain=runs/1/passes/other/streams/all/frames/0", "has no pass other")
	u.expect(exitNotFound, "pass show 2 prompt")
	u.expect(0, "run end 1 --frames 3")
	u.expect(0, "wait 1 --pass calibration")

	u.expect(0, "run start 2 --file gain=last:calibration")
	u.requireOnDisks(local.Ridgeway, joined)
	u.requireOnDisks(local.Corbel, joined)
	u.takeNamedRun(2, "--file gain=last:calibration --site corbel")
	u.expect(exitRefused, "reprocess 2 prompt", "choose a new name")
	u.expect(0, "wait 2")
	u.expect(0, "get 2 s001 2 --pass prompt", joined+"s001.2")
	fetched := map[string]string{}
	for _, r := range decode[client.Result](t, u.expect(0, "results 2 --json")) {
		if r.Stderr == "" || fetched[r.Worker] != "" && fetched[r.Worker] != r.Stderr {
			t.Errorf("%s fetched the file at %q, and again at %q", r.Worker, fetched[r.Worker], r.Stderr)
		}
		fetched[r.Worker] = r.Stderr
	}

	sum, raw := strings.TrimPrefix(fileOf(joined), "files/"), "runs/1/streams/s000/frames/1 "+frame.SumOf([]byte("s000.1")).String()
	u.expect(0, "provenance 2 prompt s001 2", "file gain: "+calibration+" "+sum, "program join, build "+u.pass("1 calibration").ProgramID, raw, "input: runs/2/streams/s001/frames/2")
	u.expect(0, "export 2 run.parquet")
	rows := must(parquet.ReadFile[audit.Row](filepath.Join(u.dir, "run.parquet")))
	if last := rows[len(rows)-1]; !strings.Contains(last.Files, sum) || !slices.Equal(last.Inputs, []string{strings.Replace(last.Name, "passes/prompt/", "", 1)}) {
		t.Errorf("a result is exported as %+v", last)
	}

	u.expect(0, "wait 1")
	u.expect(0, "run delete 1")
	u.expect(0, "run delete 1 --now")
	u.takeNamedRun(3, "--file gain="+calibration)
	u.expect(0, "wait 3")
	u.expect(0, "get 3 s000 0 --pass prompt", joined+"s000.0")
	u.expect(0, "provenance 3 prompt s000 0", sum+" (its run has been deleted)")
	if runs := decode[[]client.Run](t, u.expect(0, "run list --json"))[0]; len(runs) != 3 {
		t.Errorf("the runs are %+v", runs)
	}
}

func TestAnUploadedFileServesThroughADarkSiteAndADeadStore(t *testing.T) {
	u := withFiles(t)
	physicist := "--token " + must(auth.ReadToken(u.Config, auth.PhysicistToken))
	if path := u.upload("first", physicist); path != fileOf("first") {
		t.Errorf("the file is at %s", path)
	}
	u.requireOnDisks(local.Ridgeway, "first")
	u.requireOnDisks(local.Corbel, "first")
	u.expect(0, "file get "+u.upload("", ""))
	u.expect(exitDenied, "file put upload --token "+must(auth.ReadToken(u.Config, auth.ReaderToken)))
	for want, data := range map[int][]byte{http.StatusBadRequest: []byte("forged"), http.StatusRequestEntityTooLarge: make([]byte, 1<<20+1)} {
		if status, answer := u.ask(http.MethodPut, u.keepers()[0]+"/v1/"+fileOf("first"), data); status != want {
			t.Errorf("got %d, not %d: %s", status, want, answer)
		}
	}
	u.expect(exitUsage, "run start 1 --file gain="+fileOf("never sent"), "no store that answers has")
	u.expect(exitNotFound, "pass show 1 prompt")

	corbel := func(act func(string) error) {
		for _, role := range []cluster.Role{cluster.Store, cluster.Keeper, cluster.Worker} {
			u.each(local.Corbel, role, act)
		}
	}
	corbel(u.Kill)
	path := u.upload("second", "--site ridgeway")
	if stores := u.storesWith(local.Ridgeway, "second"); len(stores) != 2 {
		t.Errorf("with Corbel dark, the file is at %v", stores)
	}
	u.takeNamedRun(1, "--site ridgeway --file gain="+path)
	u.eventually(0, "get 1 s001 2 --pass prompt --site ridgeway", "seconds001.2")

	// Corbel gets the file unasked, and gets it again without waiting out the grace of a store that has died.
	corbel(u.StartNode)
	u.expect(0, "wait 1")
	u.serves(path+"?local=true", []byte("second"))
	u.expect(0, "reprocess 1 again --file gain="+path+" "+physicist)
	u.expect(0, "wait 1 --pass again")
	u.each(local.Ridgeway, cluster.Worker, u.Kill)
	u.expect(0, "run start 2 --file gain="+path) // first, since beginning a pass would itself make the copy
	must(0, u.Kill(u.storesWith(local.Corbel, "second")[0]))
	u.sendThree(2)
	u.eventually(0, "get 2 s001 2 --pass prompt", "seconds001.2")

	// A pass can also begin just after a store that has its file has died.
	must(0, u.Kill(u.storesWith(local.Ridgeway, "second")[0]))
	u.takeNamedRun(3, "--file gain="+path)
	u.eventually(0, "get 3 s001 2 --pass prompt", "seconds001.2")
}

func TestAPassBeginsJustAfterItsWorkersOnlyCopyOfAFileHasDied(t *testing.T) {
	u := withFiles(t)
	corbel := func(act func(string) error) {
		for _, role := range []cluster.Role{cluster.Store, cluster.Keeper, cluster.Worker} {
			u.each(local.Corbel, role, act)
		}
	}
	corbel(u.Kill)
	path := u.upload("gain", "--site ridgeway")
	u.takeNamedRun(1, "--site ridgeway --file gain="+path)
	corbel(u.StartNode) // so that Corbel gets one copy, by repair
	u.expect(0, "wait 1")
	u.serves(path+"?local=true", []byte("gain"))
	u.each(local.Ridgeway, cluster.Worker, u.Kill)
	must(0, u.Kill(u.storesWith(local.Corbel, "gain")[0]))
	u.takeNamedRun(2, "--file gain="+path)
	u.eventually(0, "get 2 s001 2 --pass prompt", "gains001.2")
}

func TestProgramsThatTakePathsWorkUnchanged(t *testing.T) {
	u := withFiles(t)
	u.expect(0, "run start 1 --program copy")
	u.sendThree(1)
	u.expect(0, "run end 1 --frames 4 --force")
	u.expect(0, "reprocess 1 pairs --program join-list --span 2")
	u.expect(0, "wait 1")
	u.expect(0, "wait 1 --pass pairs")
	for line, want := range map[string]string{"get 1 s001 2 --pass prompt": "s001.2", "get 1 s001 0 --pass pairs": "s001.0s001.1", "get 1 s001 2 --pass pairs": "s001.2"} {
		if got := u.expect(0, line); got != want {
			t.Errorf("%s gave %q", line, got)
		}
	}
	u.expect(0, "provenance 1 pairs s001 2", "input: runs/1/streams/s001/frames/3 MISSING")
	u.expect(0, "where 1 s001 2", "stderr: 6 bytes copied")
	until(t, func() error {
		if left := must(filepath.Glob(filepath.Join(u.Config.Select("", cluster.Worker)[0].Dir, "../*-worker-*/butterfly-scratch-*/*"))); len(left) > 0 {
			return fmt.Errorf("the tasks left %v", left)
		}
		return nil
	})
}

func TestFilesCannotFillTheStores(t *testing.T) {
	shape := leanShape()
	shape.Tune = func(c *cluster.Config) {
		c.FileShare = 1e-15 // the first file uses it up
		c.Limits = map[string]cluster.Limit{"token:physicist": {Passes: 2}}
	}
	u := newUser(t, shape).outsider()
	u.takeNamedRun(1, "")
	u.expect(0, "wait 1")
	const output = " --file gain=runs/1/passes/prompt/streams/s000/frames/0"

	physicist := " --token " + must(auth.ReadToken(u.Config, auth.PhysicistToken))
	u.takeNamedRun(2, "")
	u.expect(0, "reprocess 2 second")

	// A pass that is refused makes no file, so there is still room for one afterwards.
	u.expect(exitRefused, "reprocess 2 more"+output+physicist, "may begin no more")
	u.expect(exitRefused, "reprocess 1 prompt"+output, "choose a new name")
	path := u.upload("first", physicist)

	must(0, os.WriteFile(filepath.Join(u.dir, "large"), make([]byte, 16<<20), 0o600))
	u.expect(exitRefused, "file put large"+physicist, "file_share")
	u.expect(exitRefused, "reprocess 1 more"+output+physicist, "file_share")
	u.upload("first", physicist)
	u.expect(0, "reprocess 1 more --file gain="+path+physicist)
	u.expect(0, "wait 1 --pass more")

	// The next run still gets its calibration, and an admin can upload one.
	u.expect(0, "run start 3"+output+" --token "+must(auth.ReadToken(u.Config, auth.DetectorToken)))
	u.expect(0, "file put large")
}

func TestAChainOverARunThatWasEndedTooSoon(t *testing.T) {
	u := withFiles(t)
	u.takeNamedRun(1, "")
	u.expect(0, "reprocess 1 calibration --program join --input prompt --group all=s000 --span 0")
	u.expect(0, "wait 1 --pass calibration")
	u.expect(0, "run reopen 1")
	u.expect(0, "reprocess 1 first")
	u.expect(0, "reprocess 1 second --program join --input first --span 0")
	u.expect(0, "reprocess 1 third --program join --input second")
	u.expect(0, "pass cancel 1 first")
	u.eventually(0, "pass show 1 third", "stalled", "pass first")

	for _, stream := range u.Config.Streams() {
		if o := u.pipe([]byte(stream+".3"), "send 1 "+stream+" --first 3 --frame-size 6B"); o.code != 0 {
			t.Fatal(o)
		}
	}
	u.eventually(0, "run end 1 --frames 4")
	const redo = "reprocess 1 NEW-PASS --redoes calibration --streams all --frames 0"
	u.eventually(0, "results 1 --pass calibration", redo)
	u.expect(exitUnfinished, "run start 2 --file gain=1:calibration", redo)
	u.expect(0, strings.Replace(redo, "NEW-PASS", "again", 1))
	u.expect(0, "wait 1 --pass again")
	u.takeNamedRun(2, "--file gain=1:calibration")
	u.eventually(0, "get 2 s001 0 --pass prompt", "s000.0s000.1s000.2s000.3s001.0")
}

// redo runs the command that a pass's one result gives, once it is the expected one, and waits for the new pass.
func (u user) redo(pass, command, name string) {
	u.t.Helper()
	u.eventually(0, "results 1 --pass "+pass, command)
	u.expect(0, strings.Replace(command, "NEW-PASS", name, 1))
	u.expect(0, "wait 1 --pass "+name)
}

func TestAResultIsIncompleteIfOneThatItReadIs(t *testing.T) {
	u := withFiles(t)
	u.takeNamedRun(1, "")
	u.expect(0, "reprocess 1 pairs --program join --group all=s000 --span 2")
	u.expect(0, "reprocess 1 calibration --program join --input pairs --span 0")
	u.expect(0, "wait 1 --pass calibration")
	u.expect(0, "run reopen 1")
	for _, stream := range u.Config.Streams() {
		if o := u.pipe([]byte(stream+".3"), "send 1 "+stream+" --first 3 --frame-size 6B"); o.code != 0 {
			t.Fatal(o)
		}
	}
	u.eventually(0, "run end 1 --frames 4")

	const first, second = "reprocess 1 NEW-PASS --redoes pairs --streams all --frames 2", "reprocess 1 NEW-PASS --redoes calibration --streams all --frames 0"
	u.eventually(0, "results 1 --pass calibration", "incomplete", first)
	u.expect(exitUnfinished, "run start 2 --file gain=last:calibration", first)
	u.eventually(exitUnfinished, "wait 1 --pass calibration", first)
	u.redo("calibration", first, "pairs-again")
	u.eventually(exitUnfinished, "verify 1", second)
	u.redo("calibration", second, "again")
	u.eventually(0, "verify 1")
	u.takeNamedRun(2, "--file gain=last:calibration")
	u.eventually(0, "get 2 s001 0 --pass prompt", "s000.0s000.1s000.2s000.3s001.0")
	u.expect(0, "provenance 1 again all 0", "input: runs/1/passes/pairs/streams/all/frames/0", "input: runs/1/passes/pairs-again/streams/all/frames/2")
}

func TestAResultThatReachesBeyondTheEndIsIncomplete(t *testing.T) {
	u := withFiles(t)
	u.takeNamedRun(1, "")
	u.expect(0, "reprocess 1 calibration --program join --group all=s000 --span 0")
	u.expect(0, "wait 1 --pass calibration")
	u.expect(0, "run reopen 1")
	u.eventually(0, "run end 1 --frames 2 --force")
	u.redo("calibration", "reprocess 1 NEW-PASS --redoes calibration --streams all --frames 0", "again")
	u.takeNamedRun(2, "--file gain=1:calibration")
	u.eventually(0, "get 2 s001 0 --pass prompt", "s000.0s000.1s001.0")
}
