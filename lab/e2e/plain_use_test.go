package e2e

import (
	"os"
	"regexp"
	"strconv"
	"strings"
	"testing"
	"time"

	"go.yaml.in/yaml/v3"

	"github.com/halcyon-daq/butterfly/client"
	"github.com/halcyon-daq/butterfly/internal/config/cluster"
)

func TestAPassThatIsCompleteForNowCanBeStopped(t *testing.T) {
	u := newUser(t, leanShape())
	for run, action := range map[int]string{1: "pause", 2: "cancel"} {
		number := strconv.Itoa(run)
		u.expect(0, "run start "+number)
		u.send(run, "s000", 0, 1)
		u.send(run, "s001", 0, 1)
		u.eventually(0, "run end "+number+" --frames 1")
		u.expect(0, "wait "+number)
		u.expect(0, "pass "+action+" "+number+" prompt", "is complete")
		u.expect(0, "run reopen "+number)
		u.eventually(0, "pass show "+number+" prompt", "paused")
		u.send(run, "s000", 1, 1)
		time.Sleep(2 * time.Second)
		if results := decode[client.Result](t, u.expect(0, "results --json "+number)); len(results) != 2 {
			t.Errorf("after a %s the results are %+v", action, results)
		}
	}
}

func TestARunThatIsEndedAheadOfItsDetectorIsNotDeleted(t *testing.T) {
	u := newUser(t, leanShape())
	u.expect(0, "run start 1 --period 1m")
	u.send(1, "s000", 0, 2)
	u.eventually(0, "get 1 s000 1")
	u.each("", cluster.Buffer, u.Kill) // so that no search can call the other frames lost
	u.expect(0, "run end 1 --frames 100 --force")
	u.expect(exitRefused, "run delete 1 --force", "is receiving frames")
}

func TestARunThatSettlesAheadOfItsDetectorIsNotDeleted(t *testing.T) {
	u := newUser(t, leanShape())
	u.expect(0, "run start 1 --period 1s")
	u.send(1, "s000", 0, 2)
	u.eventually(0, "run end 1 --frames 100 --force")
	u.eventually(0, "wait 1")
	u.send(1, "s000", 2, 3)
	u.eventually(0, "get 1 s000 4 --site ridgeway")
	u.expect(exitRefused, "run delete 1 --force --site ridgeway", "is receiving frames")
}

func TestFetchingAPassTellsOfLostFramesAndARestoreCanBeRepeated(t *testing.T) {
	u := newUser(t, leanShape())
	u.expect(0, "run start 7")
	u.send(7, "s000", 0, 2)
	u.send(7, "s001", 0, 1)
	u.eventually(0, "run end 7 --frames 2")
	u.expect(0, "wait 7")
	u.expect(0, "get 7 --pass prompt --dir "+t.TempDir(), "1 of the pass's frames are lost")

	files := strings.Join(u.fetchBundles(7), " ")
	u.expect(0, "run restore 8 "+files)
	u.expect(0, "run restore 8 "+files)
	u.expect(exitRefused, "run restore 7 "+files, "has ended")
}

// Without these flags, the tools exit 0 although a file has failed.
func TestTheDocumentedCopiesFailWithTheirFiles(t *testing.T) {
	for _, page := range []string{"grid-tools.md", "archive.md"} {
		for _, line := range regexp.MustCompile(`(?m)^(gfal-copy|curl) .*`).FindAllString(string(must(os.ReadFile("../../docs/"+page))), -1) {
			if !strings.Contains(line, " --abort-on-failure ") && !strings.Contains(line, " --fail ") {
				t.Errorf("%s advises %s", page, line)
			}
		}
	}
}

func TestAFrameThatWasSavedIsProcessedAfterMaxFrameIsLowered(t *testing.T) {
	shape := leanShape()
	shape.Programs = map[string]cluster.Program{client.Prompt: {Command: []string{"wc", "-c"}}} // an output must still fit
	u := newUser(t, shape)
	u.expect(0, "run start 1")
	u.send(1, "s000", 0, 1)
	u.send(1, "s001", 0, 1)
	u.eventually(0, "run end 1 --frames 1")
	u.expect(0, "wait 1")
	u.Config.MaxFrame = frameSize / 2
	must(0, os.WriteFile(u.ConfigPath(), must(yaml.Marshal(u.Config)), 0o600))
	u.each("", cluster.Worker, u.StopNode)
	u.each("", cluster.Worker, u.StartNode)
	u.expect(0, "reprocess 1 again")
	u.eventually(0, "pass show 1 again", "is complete")
}
