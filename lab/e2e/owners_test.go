package e2e

import (
	"os"
	"strings"
	"testing"

	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/transport/auth"
)

// Bug 955.
func TestOnlyItsOwnerOrAnAdminChangesAPass(t *testing.T) {
	u := newUser(t, leanShape())
	physicist := " --token " + must(auth.ReadToken(u.Config, auth.PhysicistToken))
	u.expect(0, "run start 1")
	u.expect(0, "reprocess 1 production")
	u.eventually(0, "reprocess 1 production-again --redoes production")
	for _, line := range []string{
		"pass cancel 1 production", "pass pause 1 production", "pass resume 1 production",
		"pass accept-failures 1 production", "pass cancel 1 production-again", "reprocess 1 other --redoes production",
	} {
		u.expect(exitDenied, line+physicist, "belongs to token:admin")
	}
	u.expect(0, "pass show 1 production", "running", "token:admin")

	u.expect(0, "reprocess 1 mine"+physicist)
	u.expect(0, "pass pause 1 mine"+physicist)
	u.eventually(0, "reprocess 1 mine-again --redoes mine")
	u.expect(0, "pass cancel 1 mine-again"+physicist)
	u.expect(0, "pass cancel 1 mine")

	for _, change := range []string{
		`"PUT /v1/runs/1","by":"token:admin"`, `"POST /v1/runs/1/passes/mine/pause","by":"token:physicist"`,
	} {
		until(t, func() error {
			var logs []byte
			for _, keeper := range u.Config.Select("", cluster.Keeper) {
				logs = append(logs, must(os.ReadFile(u.LogPath(keeper.Name)))...)
			}
			return check(strings.Contains(string(logs), change), "no log has "+change)
		})
	}
}
