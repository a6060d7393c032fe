package main

import (
	"context"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/halcyon-daq/butterfly/client"
	"github.com/halcyon-daq/butterfly/internal/command/cli"
)

// The exit codes of `status --check`.
const (
	exitWarning = 8
	exitAlarm   = 9
)

func init() {
	cmd := &cobra.Command{Use: "status", Short: "Show the cluster's machines, workers and recent runs", Args: cobra.NoArgs}
	// This lets a script tell trouble without parsing. It is off because scripts use a plain `status` to see whether a
	// keeper answers. Turn it on in a probe or a cron job. See
	// journal/bugs/bug-1650-the-dashboard-said-what-was-not-so.md.
	check := cmd.Flags().Bool("check", false, "exit 8 if a verdict is a warning, and 9 if one is an alarm")
	// It is off because Halcyon's machines do not fit a screen. Turn it on to compare a slow one with its peers.
	// See journal/what-limits-the-cluster.md.
	machines := cmd.Flags().Bool("machines", false, "list each buffer's and store's rate and queue")
	root.AddCommand(connected(cmd, func(ctx context.Context, s *session, _ []string) error {
		status, err := s.client.Status(ctx)
		if err != nil {
			return err
		}
		if err := s.print(status, func(w io.Writer) { printStatus(w, status, *machines) }); err != nil {
			return err
		}
		if code, v := worst(status.Health.Verdicts); *check && code != 0 {
			return cli.Exit(code, fmt.Errorf("%s: %s", v.Level, v.Headline))
		}
		return nil
	}))
}

// worst is the first verdict of the worst level, and its exit code.
func worst(verdicts []client.Verdict) (code int, verdict client.Verdict) {
	for _, v := range verdicts {
		if c := map[string]int{client.Warning: exitWarning, client.Alarm: exitAlarm}[v.Level]; c > code {
			code, verdict = c, v
		}
	}
	return code, verdict
}

func printStatus(w io.Writer, status client.Status, everyMachine bool) {
	fmt.Fprintf(w, "As %s knew it at %s:\n\n", status.Keeper, status.AsOf.Local().Format(time.TimeOnly+" MST"))
	printVerdicts(w, status.Health.Verdicts)
	fmt.Fprintln(w)
	printMachines(w, status.Nodes)
	fmt.Fprintln(w)
	printLinks(w, status.Health.Sites)
	if everyMachine {
		printTraffic(w, status.Health.Machines)
	}
	printKeepers(w, status.Keepers)
	printLedger(w, status.LedgerMembers)
	cli.Row(w, "SITE", "WORKERS", "QUARANTINED", "SLOTS", "BUSY")
	for _, site := range slices.Sorted(maps.Keys(status.Workers)) {
		workers := status.Workers[site]
		cli.Row(w, site, workers.Workers, workers.Quarantined, workers.Slots, workers.Busy)
	}
	for _, odd := range status.OddWorkers {
		fmt.Fprintf(w, "Most workers have build %s of program %s, but build %q is on %s.\n", odd.Commonest, odd.Program, odd.ProgramID, someOf(odd.Workers))
	}
	fmt.Fprintln(w)
	printRuns(w, status.Runs)
}

// printMachines has a row for each location, since 80 buffers do not fit a screen.
func printMachines(w io.Writer, nodes []client.NodeStatus) {
	byLocation := map[string][]client.NodeStatus{}
	for _, n := range nodes {
		byLocation[n.Location] = append(byLocation[n.Location], n)
	}
	cli.Row(w, "LOCATION", "UP", "USED", "FULLEST")
	for _, location := range slices.Sorted(maps.Keys(byLocation)) {
		group := byLocation[location]
		up, used, fullest := 0, int64(0), group[0]
		for _, n := range group {
			if n.Up {
				up++
			}
			if fill(n) > fill(fullest) {
				fullest = n
			}
			used += n.UsedBytes
		}
		cli.Row(w, location, fmt.Sprintf("%d of %d %ss", up, len(group), fullest.Role), cli.Size(used),
			fmt.Sprintf("%.0f%% (%s)", 100*fill(fullest), fullest.Name))
	}
	for _, n := range nodes {
		switch {
		case !n.Draining || !n.Up:
		case !n.Drained:
			fmt.Fprintf(w, "%s is draining, and has %s left. Do not remove it yet.\n", n.Name, cli.Size(n.UsedBytes))
		case len(n.DisksOut) > 0:
			fmt.Fprintf(w, "%s is drained, except for the disks that are out of service.\n", n.Name)
		default:
			fmt.Fprintf(w, "%s is drained, and may be removed.\n", n.Name)
		}
	}
}

func printLinks(w io.Writer, sites []client.SiteHealth) {
	cli.Row(w, "LINK", "CARRIES", "MEASURED", "USE")
	for _, s := range sites {
		rate, measured, use := s.LiveRate+s.BackfillRate, "-", "-"
		if s.LinkCapacity > 0 {
			measured, use = cli.Size(int64(s.LinkCapacity))+"/s", fmt.Sprintf("%.0f%%", 100*min(rate/s.LinkCapacity, 1))
		}
		cli.Row(w, s.Name, cli.Size(int64(rate))+"/s", measured, use)
	}
	fmt.Fprintln(w)
}

func printTraffic(w io.Writer, machines []client.MachineHealth) {
	cli.Row(w, "MACHINE", "TAKES", "QUEUE")
	for _, m := range machines {
		cli.Row(w, m.Name, cli.Size(m.Rate)+"/s", m.Queue)
	}
	fmt.Fprintln(w)
}

func printKeepers(w io.Writer, keepers []client.KeeperStatus) {
	if len(keepers) == 0 { // they have not been asked yet
		return
	}
	silent := slices.DeleteFunc(slices.Clone(keepers), func(k client.KeeperStatus) bool { return k.Up })
	fmt.Fprintf(w, "%d of %d keepers answer.\n", len(keepers)-len(silent), len(keepers))
	for _, k := range silent {
		fmt.Fprintf(w, "    %s has been silent for %s.\n", k.Name, time.Duration(k.SilentSeconds)*time.Second)
	}
}

func printLedger(w io.Writer, members []client.LedgerMember) {
	out := slices.DeleteFunc(slices.Clone(members), func(m client.LedgerMember) bool { return m.Serving })
	fmt.Fprintf(w, "%d of %d ledger members serve.\n", len(members)-len(out), len(members))
	for _, m := range out {
		fmt.Fprintf(w, "    %s %s.\n", m.Name, m.Problem)
	}
	fmt.Fprintln(w)
}

// someOf lists as many names as fit a line.
func someOf(names []string) string {
	const named = 5
	if len(names) <= named {
		return strings.Join(names, ", ")
	}
	return fmt.Sprintf("%s and %d more", strings.Join(names[:named], ", "), len(names)-named)
}

func fill(n client.NodeStatus) float64 {
	return float64(n.UsedBytes) / float64(max(n.CapacityBytes, 1))
}

func printVerdicts(w io.Writer, verdicts []client.Verdict) {
	for _, v := range verdicts {
		if v.Level == client.Fine {
			fmt.Fprintf(w, "%s.\n", v.Headline)
		} else {
			fmt.Fprintf(w, "%s: %s (for %s).\n", strings.ToUpper(v.Level), v.Headline, time.Duration(v.Seconds)*time.Second)
		}
		for _, detail := range v.Details {
			fmt.Fprintln(w, "   ", firstLine(detail))
		}
		if v.Action != "" {
			fmt.Fprintf(w, "    What to do: %s See %s\n", v.Action, v.Runbook)
		}
	}
}
