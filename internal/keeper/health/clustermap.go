package health

import (
	"slices"

	"github.com/halcyon-daq/butterfly/client"
	"github.com/halcyon-daq/butterfly/internal/config/cluster"
)

// SetMap has the Monitor judge by another map's settings.
func (m *Monitor) SetMap(config *cluster.Config) { m.config = config }

// alignReadings gives the earlier readings the machines of a new one, in its order, since trends go by a machine's
// place. One that has been added was down in them.
func (m *Monitor) alignReadings(nodes []client.NodeStatus) {
	sameName := func(a, b client.NodeStatus) bool { return a.Name == b.Name }
	if len(m.readings) == 0 || slices.EqualFunc(m.readings[0].nodes, nodes, sameName) {
		return
	}
	for i, r := range m.readings {
		was := map[string]client.NodeStatus{}
		for _, n := range r.nodes {
			was[n.Name] = n
		}
		m.readings[i].nodes = nil
		for _, n := range nodes {
			if n.Up = false; was[n.Name].Name != "" {
				n = was[n.Name]
			}
			m.readings[i].nodes = append(m.readings[i].nodes, n)
		}
	}
}

// checkClusterFiles warns of a cluster file that was edited and not applied, and of a keeper that lacks the newest map.
func (f *facts) checkClusterFiles(d *draft) {
	const headline = "The cluster files differ"
	if how := f.status.Map.Unwarranted; how != "" {
		d.raise(client.Warning, headline, filesDiffer, "The map %s, and is not signed. Until the right file is "+
			"applied, %s keeps its earlier settings, and leaves the archive alone.", how, f.status.Keeper)
	}
	if held := f.status.Map.Held; len(held) > 0 {
		d.raise(client.Warning, "Programs are held after the upgrade", programsHeld, "Frames are saved, but not "+
			"processed by %s. A program now finds only the files that it declares.", some(held))
	}
	if f.status.Map.Missigned {
		d.raise(client.Warning, headline, filesDiffer, "Another authority signed the map. Until the file is applied "+
			"again, workers run only the programs that their own files have too.")
	}
	if m := f.status.Map; m.Refusal != "" {
		d.raise(client.Warning, headline, filesDiffer, "The changes in that of %s are not made: %s.",
			f.status.Keeper, m.Refusal)
	} else if m.Behind != "" {
		d.raise(client.Warning, headline, filesDiffer,
			"%s may have a newer one than %s, which records no loss meanwhile.", m.Behind, f.status.Keeper)
	}
	for _, n := range first(f.status.Nodes, func(n client.NodeStatus) bool { return n.Edited }) {
		d.raise(client.Warning, headline, filesDiffer, "That of %s has changes that were never applied.", n.Name)
	}
}
