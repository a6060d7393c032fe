package e2e

import (
	"os"
	"testing"
	"time"

	"github.com/halcyon-daq/butterfly/client"
	"github.com/halcyon-daq/butterfly/internal/command/local"
	"github.com/halcyon-daq/butterfly/internal/config/cluster"
)

// Bugs 2018, 2022 and 2501.
func TestEveryWayToChangeTheArchivesIsChecked(t *testing.T) {
	s := newRetainer(t, 1)
	a := s.startSiteArchive(false).Archive
	s.takeShortRuns(1)
	s.edit(func(c *cluster.Config) {
		c.Retention.EvictAbove, c.Retention.Archives = 0, map[string]*cluster.Archive{local.Ridgeway: &a}
	})
	authority := s.Config.Secrets + "/authority.pem"
	must(0, os.Rename(authority, authority+".away"))
	s.expect(exitRefused, s.applying(""), "changes a site's archive", "authority.pem")
	must(0, os.Rename(authority+".away", authority))
	s.restartKeepers("")
	s.restart(cluster.Store) // which takes no archive on the keepers' word
	s.awaitRun(1, "evicted", func(r client.Run) bool { return r.Evicted[local.Ridgeway] == 2 })

	right := a.URL
	a.URL += "-typo"
	s.restartKeepers("")
	s.eventually(0, "status --json", "The cluster files differ", "--give-up ridgeway-archive")

	// The next file looks older than this apply, as if the keeper's clock had been ahead.
	s.apply(func(*cluster.Config) { a.URL = right })
	s.edit(func(c *cluster.Config) { c.DeleteGrace = 77 * time.Hour })
	must(0, os.Chtimes(s.ConfigPath(), time.Time{}, time.Now().AddDate(0, 0, -1)))
	s.restart(cluster.Keeper)
	s.eventually(0, "cluster show", "delete_grace: 77h")
}
