package e2e

import (
	"fmt"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/halcyon-daq/butterfly/client"
	"github.com/halcyon-daq/butterfly/internal/command/local"
	"github.com/halcyon-daq/butterfly/internal/config/cluster"
)

// newCalibrated is a cluster whose prompt program copies its calibration. That says of which run and span it was made,
// and of how many inputs.
func newCalibrated(t *testing.T, calibration cluster.Pass, wait time.Duration) *shift {
	return newOperator(t, calibratedShape(calibration, wait))
}

func calibratedShape(calibration cluster.Pass, wait time.Duration) local.Shape {
	shape := leanShape()
	shape.Buffers, shape.Sites[0].Stores = 2, 2
	shape.Programs = map[string]cluster.Program{
		client.Prompt: {Command: []string{"sh", "-c", `cat "$(printenv BUTTERFLY_FILE_GAINS)" || echo none`}},
		"fit": {Command: []string{"sh", "-c",
			`echo "$BUTTERFLY_RUN/$BUTTERFLY_FRAME:$(grep -vc missing "$BUTTERFLY_INPUTS")"`}},
	}
	shape.Tune = func(c *cluster.Config) {
		calibration.Program, calibration.Groups = "fit", map[string][]string{"all": {"*"}}
		c.Deadline, c.CalibrationWait = 15*time.Minute, &wait
		c.Passes = map[string]cluster.Pass{
			client.Prompt: {Files: map[string]string{"gains": "newest:cal"}}, "cal": calibration,
		}
	}
	return shape
}

// expectCalibrations checks what each frame was given, and that its result names those very bytes at both sites.
func (s *shift) expectCalibrations(run int, want ...string) {
	s.t.Helper()
	s.eventually(0, fmt.Sprint("wait ", run, " --timeout 1m"))
	for _, site := range s.Config.Sites {
		results := decode[client.Result](s.t, s.expect(0, fmt.Sprint("results --json ", run, " --site ", site)))
		if len(results) != 2*len(want) {
			s.t.Fatalf("run %d has %d results at %s", run, len(results), site)
		}
		for _, r := range results {
			output := must(r.Output(uint64(run), client.Prompt))
			r = must(s.client.Outcome(s.t.Context(), output))
			got, file := strings.TrimSpace(string(must(s.client.Get(s.t.Context(), output)))), r.Files["gains"]
			if named := file.Checksum == r.Checksum; got != want[r.Frame] || named == (got == "none") {
				s.t.Errorf("%s was given %s, not %s, and names %+v", output, got, want[r.Frame], file)
			}
		}
	}
}

func (s *shift) takeAndEnd(run, frames int, startSays ...string) {
	s.t.Helper()
	s.expect(0, fmt.Sprint("run start ", run), startSays...)
	s.send(run, "s000", 0, frames)
	s.send(run, "s001", 0, frames)
	s.eventually(0, fmt.Sprint("run end ", run, " --frames ", frames))
}

func TestEachRunTakesTheNewestWholeCalibration(t *testing.T) {
	s := newCalibrated(t, cluster.Pass{Input: client.Prompt, Span: new(uint32(0))}, 5*time.Minute)
	s.takeAndEnd(1, 1)
	s.takeAndEnd(2, 1) // back to back, so these wait
	s.takeAndEnd(3, 1)
	s.expect(0, "wait 3 --pass cal")
	s.expectCalibrations(1, "none")
	s.expectCalibrations(2, "1/0:2")
	s.expectCalibrations(3, "2/0:2")
	s.expect(0, "pass show 1 prompt", "it began with nothing as its file gains")
	s.expect(0, "provenance 3 prompt s000 0", "file gains: runs/1/passes/cal/streams/all/frames/0")
	s.expect(exitUsage, "run start 4 --file gains=newest:typo", "another of the cluster file's passes")
	s.expect(exitUsage, "reprocess 3 mine --file gains=newest:cal", "only a prompt pass")

	// A restored run keeps its own file, and gives none to the next.
	s.eventually(0, "run restore 20 "+strings.Join(s.fetchBundles(2), " "))
	s.eventually(0, "get 20 s000 0 --pass prompt", "1/0:2")
	s.expect(0, "wait 20 --pass cal")

	// Bug 972. A dead buffer may have the frame that run 4 lacks, so its calibration is never whole.
	s.apply(func(c *cluster.Config) { c.CalibrationWait = new(2 * time.Second) })
	s.expect(0, "run start 4")
	s.send(4, "s000", 0, 1)
	s.eventually(0, "get 4 s000 0 --pass prompt", "3/0:2")
	s.expect(0, "run start 4")
	s.eventually(0, "run delete 3")
	s.kill(s.Config.Node("readout-buffer-1"))
	s.eventually(0, "run end 4 --frames 1 --force")
	s.takeAndEnd(5, 1, "it waits up to 2s")
	s.expectCalibrations(5, "3/0:2")
	s.atBothSites(0, "status", "it began with runs/3/passes/cal/streams/all/frames/0", "cal of run 4 was not ready")
}

func TestACalibrationServesTheLaterFramesOfItsRun(t *testing.T) {
	t.Parallel()
	for name, input := range map[string]string{"of frames": "", "of prompt outputs": client.Prompt} {
		t.Run(name, func(t *testing.T) {
			s := newCalibrated(t, cluster.Pass{Input: input, Span: new(uint32(2))}, 5*time.Minute)
			s.takeAndEnd(1, 5)
			s.expectCalibrations(1, "none", "none", "1/0:4", "1/0:4", "1/2:4")
			s.expect(0, "provenance 1 prompt s000 4", "file gains: runs/1/passes/cal/streams/all/frames/2")

			// A frame comes after its loss record, so the calibration of its span is incomplete after all.
			s.expect(0, "run start 2")
			s.send(2, "s000", 0, 4)
			s.send(2, "s001", 1, 3)
			s.eventually(0, "run end 2 --frames 4")
			s.expect(0, "wait 2 --pass cal")
			s.eventually(0, "get 2 s000 3 --pass prompt", "2/0:3")
			s.send(2, "s001", 0, 1)
			s.eventually(exitUnfinished, "wait 2", "--redoes cal")
			s.followCures(2)
			s.expectCalibrations(2, "1/4:2", "1/4:2", "2/0:4", "2/0:4")

			// The calibration stops for a while, beside a dark site.
			s.apply(func(c *cluster.Config) { c.CalibrationWait = new(time.Second) })
			s.expect(0, "run start 3 --file other=runs/1/passes/cal/streams/all/frames/0")
			s.eventually(0, "pass pause 3 cal", "paused")
			s.kill(s.at("corbel")...)
			s.send(3, "s000", 0, 3)
			s.send(3, "s001", 0, 3)
			first := strings.TrimSpace(s.eventually(0, "get 3 s000 2 --pass prompt"))
			s.apply(func(c *cluster.Config) { c.CalibrationWait = new(5 * time.Minute) })
			s.expect(0, "pass resume 3 cal")
			s.send(3, "s000", 3, 2)
			s.send(3, "s001", 3, 2)
			s.eventually(0, "get 3 s000 4 --pass prompt")
			s.start(s.at("corbel")...)
			s.eventually(0, "run end 3 --frames 5")
			s.expectCalibrations(3, first, first, first, first, "3/2:4")
			s.atBothSites(0, "pass show 3 prompt", "it kept an older file gains after the frames 0-1")
		})
	}
}

// Bugs 1583 and 1584.
func TestCalibrationsOfLostFramesAreQuicklyPassedOver(t *testing.T) {
	s := newCalibrated(t, cluster.Pass{Span: new(uint32(2))}, 5*time.Minute)
	s.expect(0, "run start 1")
	for _, stream := range []string{"s000", "s001"} {
		s.send(1, stream, 0, 2)
		s.send(1, stream, 100, 1)
	}
	s.eventually(0, "run end 1 --frames 104 --force")
	s.eventually(0, "get 1 s000 100 --pass prompt", "1/0:4")
	s.takeAndEnd(2, 1)
	s.expectCalibrations(2, "1/100:2")
}

// followCures runs the commands that `wait` prints, until the prompt pass is whole.
func (s *shift) followCures(run int) {
	s.t.Helper()
	command := regexp.MustCompile("`butterfly (reprocess [^`]*)`")
	for i := range 8 {
		cure := command.FindStringSubmatch(s.pipe(nil, fmt.Sprint("wait ", run)).String())
		if cure == nil {
			return
		}
		s.expect(0, strings.Replace(cure[1], "NEW-PASS", fmt.Sprint("cure-", i), 1))
		s.expect(0, fmt.Sprint("wait ", run, " --pass cure-", i))
	}
}
