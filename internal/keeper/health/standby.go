package health

import (
	"maps"
	"slices"

	"github.com/halcyon-daq/butterfly/client"
)

// standbys says which streams have turned to a standby, and which have nowhere to go.
func (f facts) standbys(d *draft) {
	if f.cutOff() && f.Sites[0].Silent != f.Sites[1].Silent {
		d.raise(client.Alarm, "This keeper hears no buffer", cannotTell,
			"It hears only one site too. Either it is cut off, or only the senders have the new frames.")
		return
	}
	f.noBuffer(d)
	var moved []string
	for _, stream := range slices.Sorted(maps.Keys(f.OnStandby)) {
		moved = append(moved, stream+" on "+f.OnStandby[stream])
	}
	if len(moved) > 0 {
		d.raise(client.Warning, "Streams are on a standby", onStandby,
			"Standbys are taking %s: %s.", count(len(moved), "stream"), some(moved))
	}
}

func (f facts) noBuffer(d *draft) {
	if len(f.NoBuffer) > 0 {
		d.raise(client.Alarm, "Streams have no buffer", noBuffer,
			"No buffer that takes %s answers, so only the senders have the new frames.", some(f.NoBuffer))
	}
}
