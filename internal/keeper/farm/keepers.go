package farm

import (
	"time"

	"github.com/halcyon-daq/butterfly/client"
	"github.com/halcyon-daq/butterfly/internal/config/cluster"
)

// noteSilent records since when each of the keepers that missed this census has not answered.
func (f *Farm) noteSilent(silent []*cluster.Node, last *Farm) {
	f.silentSince = map[string]time.Time{}
	for _, n := range silent {
		since, already := last.silentSince[n.Name]
		if !already {
			since = time.Now() // not when it was asked: this keeper may have been paused since
		}
		f.silentSince[n.Name] = since
	}
}

// Keepers says which keepers answered the last census. It lists none until there has been one.
func (c *Counter) Keepers() (keepers []client.KeeperStatus) {
	silentSince := c.Latest().silentSince
	if silentSince == nil {
		return nil
	}
	for _, n := range c.Config.Select("", cluster.Keeper) {
		k := client.KeeperStatus{Name: n.Name, Location: n.Location, URL: "https://" + n.Now().Addr, Up: true}
		if since, silent := silentSince[n.Name]; silent {
			k.Up, k.SilentSeconds = false, time.Since(since).Seconds()
		}
		keepers = append(keepers, k)
	}
	return keepers
}
