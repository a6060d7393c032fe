package e2e

import (
	"fmt"
	"net/http"
	"os"
	"testing"
	"time"

	"go.yaml.in/yaml/v3"

	"github.com/halcyon-daq/butterfly/internal/command/local"
	"github.com/halcyon-daq/butterfly/internal/config/cluster"
)

// takeShortRuns takes and processes runs of one frame a stream.
func (u user) takeShortRuns(runs ...int) {
	for _, run := range runs {
		u.expect(0, fmt.Sprint("run start ", run))
		u.send(run, "s000", 0, 1)
		u.send(run, "s001", 0, 1)
		u.eventually(0, fmt.Sprint("run end ", run, " --frames 1"))
		u.expect(0, fmt.Sprint("wait ", run))
	}
}

// restartKeepers gives a site's keepers the present cluster file.
func (u user) restartKeepers(site string) {
	must(0, os.WriteFile(u.ConfigPath(), must(yaml.Marshal(u.Config)), 0o600))
	u.each(site, cluster.Keeper, u.StopNode)
	u.each(site, cluster.Keeper, u.StartNode)
	must(0, u.WaitReady(u.t.Context()))
}

// Bug 945.
func TestNoKeepersOwnFileShortensAGrace(t *testing.T) {
	const short = time.Second
	shape := leanShape()
	shape.Tune = func(c *cluster.Config) { c.DeleteGrace = short }
	u := newUser(t, shape)
	u.takeShortRuns(1, 2, 3)
	u.Config.DeleteGrace = 24 * time.Hour
	u.restartKeepers(local.Ridgeway)
	u.eventually(0, "run delete 1 --site ridgeway")
	u.eventually(0, "run delete 2 --site corbel")

	// What was promised stands even when no file has the long grace any more.
	u.Config.DeleteGrace = short
	u.restartKeepers(local.Ridgeway)
	u.eventually(0, "run delete 3")
	u.eventually(0, "run list --json", `"purged":true`)
	u.expect(0, "run undelete 1")
	u.expect(0, "run undelete 2")
}

// Bug 835.
func TestADeletionWithoutAVersionDoesNotUndoAnUndeletion(t *testing.T) {
	o := newUser(t, leanShape()).outsider()
	o.takeShortRuns(1)
	run := o.keepers()[0] + "/v1/runs/1"
	until(t, func() error {
		status, answer := o.ask(http.MethodDelete, run, nil)
		return check(status == http.StatusOK, string(answer))
	})
	o.expect(0, "run undelete 1")
	if status, answer := o.ask(http.MethodDelete, run, nil); status != http.StatusPreconditionRequired {
		t.Fatalf("the late request got %d: %s", status, answer)
	}
	o.eventually(0, "get 1 s000 0")
	o.eventually(0, "run delete 1")
}

// Bug 876.
func TestRestartedKeepersDoNotDeleteARunThatIsReceivingFrames(t *testing.T) {
	u := newUser(t, leanShape())
	u.expect(0, "run start 1 --period 1h")
	u.send(1, "s000", 0, 1)
	u.eventually(0, "where 1 s000 0", "is saved")
	u.restartKeepers("")
	u.expect(exitUnreachable, "run delete 1 --force --patience 0s", "may be receiving frames")
	u.send(1, "s000", 1, 1)
	u.eventually(exitRefused, "run delete 1 --force", "is receiving frames")
}
