// Package maintenance decides what follows from planned work at a site. It does no I/O and reads no clock.
//
// The cluster's map has the site and the end time. Nothing else is recorded: each keeper works out from its own status
// whether the other site can stand in. So the drain ends, and the alarms return, with no command and no ledger.
package maintenance

import (
	"fmt"
	"slices"

	"github.com/halcyon-daq/butterfly/client"
)

// WhyOut says why a site cannot stand in for the other, or is empty.
func WhyOut(status client.Status, site string) string {
	if !slices.ContainsFunc(status.Nodes, func(n client.NodeStatus) bool { return n.Location == site && n.Up }) {
		return fmt.Sprintf("no store at %s answers", site)
	}
	if !slices.ContainsFunc(status.Keepers, func(k client.KeeperStatus) bool { return k.Location == site && k.Up }) {
		return fmt.Sprintf("no keeper at %s answers", site)
	}
	return ""
}

// Excused names the site whose absence is no trouble, if there is one.
func Excused(status client.Status, sites [2]string) string {
	if m := status.Map.Maintenance; m != nil && WhyOut(status, other(sites, m.Site)) == "" {
		return m.Site
	}
	return ""
}

// WhyNoDrain says why the workers of the site in maintenance must go on, or is empty. There must be such a site.
func WhyNoDrain(status client.Status, sites [2]string) string {
	standIn := other(sites, status.Map.Maintenance.Site)
	switch why := WhyOut(status, standIn); {
	case why != "":
		return why
	case status.Workers[standIn].Slots == 0:
		return standIn + " has no workers"
	case status.Health.OldestUnprocessedSeconds > status.Health.DeadlineSeconds/3:
		return "a frame has waited for a third of the deadline"
	}
	return ""
}

func other(sites [2]string, site string) string {
	if site == sites[0] {
		return sites[1]
	}
	return sites[0]
}
