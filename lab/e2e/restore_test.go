package e2e

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"go.yaml.in/yaml/v3"

	"github.com/halcyon-daq/butterfly/client"
	"github.com/halcyon-daq/butterfly/internal/command/local"
	"github.com/halcyon-daq/butterfly/internal/config/cluster"
)

// fetchBundles copies a run's bundles into the user's directory, and returns their names.
func (u user) fetchBundles(run int) (files []string) {
	for _, b := range decode[[]client.Bundle](u.t, u.eventually(0, fmt.Sprint("bundles ", run, " --json --site corbel")))[0] {
		until(u.t, func() error {
			status, data := u.outsider().ask(http.MethodGet, u.Info().Sites[local.Corbel][0]+"/v1/"+b.Path, nil)
			must(0, os.WriteFile(filepath.Join(u.dir, filepath.Base(b.Path)), data, 0o600))
			return check(status == http.StatusOK, string(data[:min(len(data), 300)]))
		})
		files = append(files, filepath.Base(b.Path))
	}
	return files
}

func TestAKeeperWithAnOldFileKnowsOfTheArchive(t *testing.T) {
	u := newUser(t, leanShape())
	for _, run := range []int{6, 7} {
		u.expect(0, fmt.Sprint("run start ", run))
		u.send(run, "s000", 0, 1)
		u.expect(0, fmt.Sprint("run end ", run, " --frames 1"))
		u.expect(0, fmt.Sprint("wait ", run))
	}
	u.eventually(0, "run delete 6 --site corbel")
	restartRidgeway := func(archive *cluster.Archive) {
		u.Config.Archive = archive
		must(0, os.WriteFile(u.ConfigPath(), must(yaml.Marshal(u.Config)), 0o600))
		u.each(local.Ridgeway, cluster.Keeper, u.StopNode)
		u.each(local.Ridgeway, cluster.Keeper, u.StartNode)
	}
	restartRidgeway(&cluster.Archive{URL: "https://127.0.0.1:1/raw", DiskOnly: true})
	u.eventually(0, "run list --site corbel", "run 6: not checked")
	u.expect(exitRefused, "run delete 6 --now --site corbel", "without a look at the archive")
	u.eventually(exitRefused, "run delete 7 --site corbel", "is not safe in the archive")
	u.expect(exitRefused, "run delete 7 --force --site corbel", "is not safe in the archive")

	restartRidgeway(nil)
	u.eventually(0, "run delete 7 --site corbel")
	u.expect(0, "run undelete 7 --site corbel")

	// Corbel's file names an archive that Ridgeway's has since replaced with a stricter one.
	u.Config.Archive = &cluster.Archive{URL: "https://127.0.0.1:1/raw", DiskOnly: true}
	must(0, os.WriteFile(u.ConfigPath(), must(yaml.Marshal(u.Config)), 0o600))
	u.each(local.Corbel, cluster.Keeper, u.StopNode)
	u.each(local.Corbel, cluster.Keeper, u.StartNode)
	u.eventually(exitRefused, "run delete 7 --site ridgeway", "names an archive on disk")
	restartRidgeway(&cluster.Archive{URL: "https://127.0.0.1:1/raw"})
	u.eventually(exitRefused, "run delete 7 --site corbel", "is not safe in the archive")
	u.eventually(exitRefused, "run delete 7 --site ridgeway", "is not safe in the archive")
	u.each(local.Corbel, cluster.Keeper, u.StopNode)
	u.each(local.Corbel, cluster.Keeper, u.StartNode)
	u.eventually(exitRefused, "run delete 7 --site ridgeway", "is not safe in the archive")
}

// The end is made longer, and then shorter than it first was. Only the newest says how long the run is.
func TestARestoreTakesTheNewestEnd(t *testing.T) {
	u := newUser(t, leanShape())
	u.expect(0, "run start 7")
	var files []string
	sent := 0
	for _, frames := range []int{3, 5, 2} {
		if frames > sent {
			u.send(7, "s000", sent, frames-sent)
			u.send(7, "s001", sent, frames-sent)
			sent = frames
		}
		u.eventually(0, fmt.Sprint("run end 7 --force --site corbel --frames ", frames))
		files = append(files, u.fetchBundles(7)...)
	}
	u.expect(exitUsage, "run restore 8 "+strings.Join(files[:3], " "), "of s001 are missing")
	u.expect(0, "run restore 8 "+strings.Join(files[:4], " "))
	u.expect(0, "wait 8", "10 results")
	u.expect(0, "run restore 9 "+strings.Join(files, " "))
	u.eventually(0, "run list --json", `"beyond_end":6`)
}

func TestARestoredRunsTasksWaitForTheRestore(t *testing.T) {
	const deadline = 6 * time.Second
	u := withTasks(t, func(c *cluster.Config) { c.Deadline = deadline })
	u.expect(0, "run start 7 --group all=*")
	u.expect(0, "pass pause 7 prompt")
	for stream := range u.Info().Streams {
		u.send(7, stream, 0, 1)
	}
	u.expect(0, "run end 7 --frames 1")
	files := u.fetchBundles(7)
	u.expect(0, "run restore 8 --partial "+files[0])
	time.Sleep(deadline) // a live run's task does without its other inputs after half of that
	u.expect(0, "run restore 8 "+strings.Join(files, " "))
	u.expect(0, "wait 8")
	if results := decode[client.Result](t, u.expect(0, "results 8 --json")); len(results) != 1 || results[0].Missing != 0 {
		t.Errorf("the results are %+v", results)
	}
}

func TestARestoreLeavesTheBuffersToTheDetector(t *testing.T) {
	shape := leanShape()
	shape.Tune = func(c *cluster.Config) {
		for _, buffer := range c.Select("", cluster.Buffer) {
			buffer.Capacity = 8 * frameSize
		}
	}
	u := newUser(t, shape)
	u.expect(0, "run start 7")
	u.send(7, "s000", 0, 10)
	u.expect(0, "run end 7 --frames 10")
	files := u.fetchBundles(7)
	// With one store left, no frame can leave the buffer.
	u.each(local.Corbel, cluster.Store, u.StopNode)
	restore := u.command("run restore 8 --site ridgeway " + strings.Join(files, " "))
	must(0, restore.Start())
	u.eventually(0, "get 8 s000 0 --site ridgeway")
	time.Sleep(time.Second) // in which it could send all the rest
	u.send(9, "s000", 0, 7)
	u.each(local.Corbel, cluster.Store, u.StartNode)
	if err := restore.Wait(); err != nil {
		t.Errorf("the restore: %v", err)
	}
}

// Bug 880. Run 2 has run 1's calibration, which a corrected end makes incomplete only after the bundles were fetched.
func TestARestoredRunKnowsThatItsFileIsIncomplete(t *testing.T) {
	const gains = "runs/1/passes/calibration/streams/s000/frames/0"
	shape := leanShape()
	shape.Programs["fit"] = cluster.Program{Command: []string{"sh", "-c", "head -c 16 /dev/urandom"}}
	u := newUser(t, shape)
	u.expect(0, "run start 1")
	u.send(1, "s000", 0, 4)
	u.send(1, "s001", 0, 4)
	u.eventually(0, "run end 1 --frames 2 --force")
	u.expect(0, "reprocess 1 calibration --program fit --span 0")
	u.expect(0, "wait 1 --pass calibration")
	u.eventually(0, "run start 2 --file gains="+gains)
	u.send(2, "s000", 0, 1)
	u.send(2, "s001", 0, 1)
	u.eventually(0, "run end 2 --frames 1")
	u.expect(0, "wait 2")
	files := strings.Join(u.fetchBundles(2), " ")
	u.eventually(0, "run restore 8 "+files)
	u.expect(0, "wait 8")

	u.eventually(0, "run end 1 --frames 4")
	u.eventually(0, "run restore 9 --partial "+files)
	u.eventually(0, "run restore 9 "+files)
	for _, run := range []string{"2", "8", "9"} {
		u.eventually(exitUnfinished, "wait "+run, "reprocess")
	}

	// The file outlives its run, and so does its mark.
	u.eventually(0, "run delete 1 --force")
	u.eventually(0, "run delete 1 --now --site ridgeway")
	u.eventually(0, "run restore 10 --site ridgeway "+files)
	u.eventually(exitUnfinished, "wait 10", "--file gains=SOUND-FILE")
}

// Bug 896. Run 1's grace would run out, and take the restored run's mark with it.
func TestARunRestoredInItsFilesGraceKeepsItsMark(t *testing.T) {
	shape := leanShape()
	shape.Programs["fit"] = cluster.Program{Command: []string{"sh", "-c", "head -c 16 /dev/urandom"}}
	u := newUser(t, shape)
	u.expect(0, "run start 1")
	u.send(1, "s000", 0, 4)
	u.send(1, "s001", 0, 4)
	u.eventually(0, "run end 1 --frames 2 --force")
	u.expect(0, "reprocess 1 calibration --program fit --span 0")
	u.expect(0, "wait 1 --pass calibration")
	u.eventually(0, "run start 2 --file gains=runs/1/passes/calibration/streams/s000/frames/0")
	u.send(2, "s000", 0, 1)
	u.send(2, "s001", 0, 1)
	u.eventually(0, "run end 2 --frames 1")
	u.expect(0, "wait 2")
	files := strings.Join(u.fetchBundles(2), " ")
	u.eventually(0, "run end 1 --frames 4")
	u.eventually(exitUnfinished, "wait 2 --site ridgeway", "reprocess")

	u.eventually(0, "run delete 1 --force --site ridgeway")
	u.eventually(0, "run restore 8 --site ridgeway "+files)
	u.purgeByForce(1)
	u.eventually(exitUnfinished, "wait 8", "reprocess")
}

// Bug 927. A cancelled pass's results stay, and other passes may have them as files. One without results may still be redone.
func TestACancelledPassDoesNotHideAnIncompleteFile(t *testing.T) {
	shape := leanShape()
	shape.Programs["fit"] = cluster.Program{Command: []string{"sh", "-c", "head -c 16 /dev/urandom"}}
	shape.Programs["never"] = cluster.Program{Command: []string{"sleep", "3600"}}
	u := newUser(t, shape)
	const gains = " --site ridgeway --file gains=runs/1/passes/calibration/streams/s000/frames/0"
	u.expect(0, "run start 1")
	u.send(1, "s000", 0, 4)
	u.send(1, "s001", 0, 4)
	u.eventually(0, "run end 1 --frames 2 --force")
	u.expect(0, "reprocess 1 calibration --program fit --span 0")
	u.expect(0, "wait 1 --pass calibration")
	u.eventually(0, "run start 2")
	u.send(2, "s000", 0, 1)
	u.send(2, "s001", 0, 1)
	u.eventually(0, "wait 1")
	u.eventually(0, "reprocess 2 some --program fit"+gains)
	u.eventually(0, "get 2 s000 0 --pass some --site ridgeway")
	u.eventually(0, "pass cancel 2 some --site ridgeway")
	u.eventually(0, "reprocess 2 none --program never"+gains)
	u.eventually(0, "pass cancel 2 none --site ridgeway")
	u.eventually(0, "run end 1 --frames 4 --site ridgeway")
	u.eventually(0, "wait 1 --site ridgeway")
	u.eventually(exitUnfinished, "wait 1 --pass calibration --site ridgeway", "reprocess")

	u.eventually(exitRefused, "run delete 1 --site ridgeway", "was cancelled but has results")
	u.eventually(0, "run delete 1 --force --site ridgeway")
	u.eventually(0, "reprocess 2 again --redoes none --site ridgeway")
	u.purgeByForce(1)
	u.eventually(0, "pass show 2 again --json", `"file_incomplete":true`)
}

// Bug 881. The bundles had the prompt pass of the run's opening, and the restore took what they left out from today's cluster file.
func TestARestoredPromptPassIsAsTheOldOneWas(t *testing.T) {
	shape := leanShape()
	shape.Tune = func(c *cluster.Config) { c.Deadline = time.Hour } // so that the pass does not begin by itself
	u := newUser(t, shape)
	u.send(7, "s000", 0, 1)
	u.send(7, "s001", 0, 1)
	u.eventually(0, "reprocess 7 prompt --param gain=3")
	u.eventually(0, "run end 7 --frames 1")
	files := strings.Join(u.fetchBundles(7), " ")

	u.Config.Passes = map[string]cluster.Pass{client.Prompt: {Groups: map[string][]string{"first": {"s000"}}}}
	u.restartKeepers("")
	u.eventually(0, "run restore 8 "+files)
	u.expect(0, "wait 8", "2 results")
	u.expect(0, "pass show 8 prompt", "gain=3")
}

// Bug 894. The cluster file has since gained a pass that reads a group which the old prompt pass did not have.
func TestARestoreLeavesOutThePassesThatDoNotFit(t *testing.T) {
	u := newUser(t, leanShape())
	u.expect(0, "run start 7")
	u.send(7, "s000", 0, 1)
	u.send(7, "s001", 0, 1)
	u.eventually(0, "run end 7 --frames 1")
	files := strings.Join(u.fetchBundles(7), " ")

	u.Config.Passes = map[string]cluster.Pass{
		client.Prompt: {Groups: map[string][]string{"first": {"s000"}}},
		"calibration": {Input: client.Prompt, Groups: map[string][]string{"gains": {"first"}}},
		"monitor":     {Input: client.Prompt},
	}
	u.restartKeepers("")
	u.eventually(0, "run restore 8 "+files)
	u.expect(0, "wait 8", "2 results")
	u.eventually(0, "wait 8 --pass monitor", "2 results")
	if runs := u.expect(0, "run list --json"); strings.Contains(runs, "calibration") {
		t.Errorf("a pass that does not fit has begun: %s", runs)
	}
	// Any other run must still fit them all.
	u.eventually(exitUsage, "run start 9 --group other=s001", "matches no group")
}
