package e2e

import (
	"net/http"
	"testing"
	"time"

	"github.com/halcyon-daq/butterfly/client"
	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/transport/auth"
)

func TestAPhysicistCannotTouchTheClusterFilesPassesOrTheirRedos(t *testing.T) {
	shape := leanShape()
	shape.Tune = func(c *cluster.Config) {
		c.Deadline = 15 * time.Minute // so that no prompt pass begins unasked
		c.Passes = map[string]cluster.Pass{"calibration": {Input: client.Prompt, Span: new(uint32(0))}}
	}
	o := newUser(t, shape).outsider()
	physicist, admin := must(auth.ReadToken(o.Config, auth.PhysicistToken)), o.Info().Token
	o.send(1, "s000", 0, 1)
	o.eventually(0, "pass show 1 prompt")
	o.put(physicist, "runs/1/passes/calibration", client.PassSpec{}, http.StatusForbidden)
	o.put(admin, "runs/1/passes/calibration", client.PassSpec{}, http.StatusConflict)

	o.expect(0, "run start 1")
	o.eventually(0, "pass show 1 calibration")
	o.put(admin, "runs/1/passes/again", client.PassSpec{Redoes: "calibration"}, http.StatusCreated)
	for name, spec := range map[string]client.PassSpec{
		"calibration-redo-1": {},
		"prompt-redo-1":      {},
		"distrust":           {Redoes: client.Prompt, Distrusts: "ridgeway-worker-0"},
		"twice":              {Redoes: "again"},
	} {
		o.put(physicist, "runs/1/passes/"+name, spec, http.StatusForbidden)
	}
	for _, line := range []string{"pass cancel 1 calibration", "pass pause 1 calibration", "pass cancel 1 again"} {
		if got := o.pipe(nil, line+" --token "+physicist); got.code != exitDenied {
			t.Errorf("butterfly %s should be forbidden, but: %.200s", line, got)
		}
	}

	o.put(physicist, "runs/1/passes/calibration2", client.PassSpec{Input: "calibration"}, http.StatusCreated)
	o.put(physicist, "runs/1/passes/calibration2-redo-1", client.PassSpec{Redoes: "calibration2"}, http.StatusCreated)
	o.expect(0, "pass cancel 1 calibration2-redo-1 --token "+physicist)
	o.expect(0, "pass cancel 1 again")
}

func TestNamingAFileNeedsTheRightToReadIt(t *testing.T) {
	iam, shape := startIssuer(t), leanShape()
	shape.Tune = func(c *cluster.Config) { c.OIDC = &iam.OIDC }
	o := newUser(t, shape).outsider()
	const output = "runs/13/passes/prompt/streams/s000/frames/0"
	o.expect(0, "run start 13")
	o.serves(output, o.send(13, "s000", 0, 1))
	o.expect(0, "run start 12")
	files := map[string]string{"gains": output}

	guest := iam.token("storage.read:/runs/12 storage.read:/runs/14 compute.create butterfly.control:/runs/14", time.Hour)
	o.put(guest, "runs/12/passes/peek", client.PassSpec{Files: files}, http.StatusForbidden)
	o.put(guest, "runs/14", client.RunSpec{Period: "1s", Files: files}, http.StatusForbidden)
	both := iam.token("storage.read:/runs/12 storage.read:/runs/13 compute.create", time.Hour)
	o.eventually(0, "reprocess 12 fit --file gains="+output+" --token "+both)

	// The output is now a file too, which is no way round.
	fit := decode[client.Pass](t, o.eventually(0, "pass show 12 fit --json"))[0]
	o.put(guest, "runs/12/passes/copy", client.PassSpec{Files: map[string]string{"gains": fit.File("gains").String()}}, http.StatusForbidden)
	o.put(guest, "runs/12/passes/later", client.PassSpec{Files: files}, http.StatusForbidden)
	o.expect(0, "run start 15 --file gains="+output+" --token "+must(auth.ReadToken(o.Config, auth.DetectorToken)))
}

func TestTheControlScopeGivesNoOtherPassesUnderARedosName(t *testing.T) {
	o := newUser(t, leanShape()).outsider()
	physicist, detector := must(auth.ReadToken(o.Config, auth.PhysicistToken)), must(auth.ReadToken(o.Config, auth.DetectorToken))
	o.expect(0, "run start 1")
	o.eventually(0, "pass show 1 prompt --site "+o.Config.Sites[0])
	o.put(physicist, "runs/1/passes/mine", client.PassSpec{}, http.StatusCreated)
	o.put(detector, "runs/1/passes/prompt-redo-1", client.PassSpec{}, http.StatusForbidden)
	o.put(detector, "runs/1/passes/prompt-redo-2", client.PassSpec{Redoes: "mine", Distrusts: "ridgeway-worker-0"}, http.StatusForbidden)
	o.put(detector, "runs/1/passes/prompt-redo-3", client.PassSpec{Redoes: client.Prompt}, http.StatusCreated)
}
