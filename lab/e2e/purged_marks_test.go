package e2e

import (
	"fmt"
	"testing"

	"github.com/halcyon-daq/butterfly/client"
	"github.com/halcyon-daq/butterfly/internal/config/cluster"
)

const firstCalibration = "runs/1/passes/calibration/streams/all/frames/0"

// takeCalibratedRuns takes so many runs of one frame, each with the calibration of the run before.
func (u *user) takeCalibratedRuns(count int) {
	for run, flags := 1, ""; run <= count; run++ {
		u.expect(0, fmt.Sprint("run start ", run, " --program gained", flags))
		u.sendNamed(run, "a0 a1", 0)
		u.eventually(0, fmt.Sprint("run end ", run, " --frames 1"))
		u.expect(0, fmt.Sprint("wait ", run, " --pass calibration"))
		flags = fmt.Sprint(" --file gain=", run, ":calibration")
	}
}

// purgeByForce purges a run, and restarts the keepers, so that they remember nothing that is not recorded.
func (u *user) purgeByForce(run int) {
	u.eventually(0, fmt.Sprint("run delete ", run, " --force"))
	u.eventually(0, fmt.Sprint("run delete ", run, " --now"))
	u.each("", cluster.Keeper, u.StopNode)
	u.each("", cluster.Keeper, u.StartNode)
}

// Bugs 803, 896 and 927: whenever a pass takes an incomplete calibration, the purge of its run leaves the mark.
func TestAMarkOutlivesTheRunThatItRestsOn(t *testing.T) {
	u := withCalibrations(t)
	u.takeCalibratedRuns(2)
	u.each("", cluster.Worker, u.Kill)
	u.expect(0, "reprocess 2 cancelled --program gained --file gain="+firstCalibration)
	u.expect(0, "pass cancel 2 cancelled")
	u.each("", cluster.Worker, u.StartNode)
	u.sendNamed(1, "a0 a1", 1)
	u.eventually(0, "run end 1 --frames 2")
	u.eventually(0, "run delete 1 --force")
	u.eventually(0, "reprocess 2 in-grace --program gained --file gain="+firstCalibration)
	u.purgeByForce(1)

	u.eventually(0, "reprocess 2 revived --redoes cancelled")
	for _, pass := range []string{"prompt", "calibration", "in-grace", "revived"} {
		u.eventually(exitUnfinished, "wait 2 --pass "+pass, "reprocess 2 NEW-PASS --redoes", "--file gain=SOUND-FILE")
	}

	// The same bytes, named by their checksum, rest on nothing. So this accepts the calibration as it is.
	sum := decode[client.Pass](t, u.expect(0, "pass show 2 prompt --json"))[0].FileChecksums["gain"]
	for range 2 {
		u.expect(0, "reprocess 2 accepted --redoes prompt --file gain=files/"+sum)
	}
	u.expect(0, "wait 2 --pass accepted")
	u.eventually(0, "wait 2")
	u.expect(exitUsage, "reprocess 2 other --redoes accepted --file gain="+firstCalibration, "only in place of")
}

// Bug 803: a mark passes through a purged run, and a purge alone marks nothing.
func TestAMarkPassesThroughAPurgedRun(t *testing.T) {
	u := withCalibrations(t)
	u.takeCalibratedRuns(3)
	u.purgeByForce(2)
	u.eventually(0, "wait 3 --pass calibration")
	u.sendNamed(1, "a0 a1", 1)
	u.eventually(0, "run end 1 --frames 2")
	for _, site := range u.Config.Sites {
		u.eventually(exitUnfinished, "wait 3 --site "+site, "reprocess 3 NEW-PASS --redoes prompt --file gain=")
	}
}
