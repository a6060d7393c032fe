package main

import (
	"context"
	"fmt"
	"io"
	"maps"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/halcyon-daq/butterfly/client"
)

func init() {
	cmd := &cobra.Command{Use: "status", Short: "Show the cluster's machines, workers and recent runs", Args: cobra.NoArgs}
	root.AddCommand(connected(cmd, func(ctx context.Context, s *session, _ []string) error {
		status, err := s.client.Status(ctx)
		if err != nil {
			return err
		}
		return s.print(status, func(w io.Writer) { printStatus(w, status) })
	}))
}

func printStatus(w io.Writer, status client.Status) {
	fmt.Fprintf(w, "As %s knew it at %s:\n\n", status.Keeper, status.AsOf.Local().Format(time.TimeOnly))
	printMachines(w, status.Nodes)
	fmt.Fprintln(w)
	row(w, "SITE", "WORKERS", "BENCHED", "SLOTS", "BUSY")
	for _, site := range slices.Sorted(maps.Keys(status.Workers)) {
		workers := status.Workers[site]
		row(w, site, workers.Workers, workers.Benched, workers.Slots, workers.Busy)
	}
	fmt.Fprintln(w)
	printRuns(w, status.Runs)
	if problems := problems(status); len(problems) > 0 {
		fmt.Fprintln(w, "\nNeeds attention:")
		for _, problem := range problems {
			fmt.Fprintln(w, " -", problem)
		}
	}
}

// printMachines has a row for each location, since 80 buffers do not fit a screen.
func printMachines(w io.Writer, nodes []client.NodeStatus) {
	byLocation := map[string][]client.NodeStatus{}
	for _, n := range nodes {
		byLocation[n.Location] = append(byLocation[n.Location], n)
	}
	row(w, "LOCATION", "UP", "USED", "FULLEST")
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
		row(w, location, fmt.Sprintf("%d of %d %ss", up, len(group), fullest.Role), size(used),
			fmt.Sprintf("%.0f%% (%s)", 100*fill(fullest), fullest.Name))
	}
}

func fill(n client.NodeStatus) float64 {
	return float64(n.UsedBytes) / float64(max(n.CapacityBytes, 1))
}

func problems(status client.Status) []string {
	var problems []string
	if status.Ledger != "" {
		problems = append(problems, "results cannot be committed: "+status.Ledger)
	}
	for _, n := range status.Nodes {
		if !n.Up {
			problems = append(problems, fmt.Sprintf("%s has been silent for %s", n.Name, time.Duration(n.SilentSeconds)*time.Second))
		}
	}
	for _, site := range slices.Sorted(maps.Keys(status.Workers)) {
		if benched := status.Workers[site].Benched; benched > 0 {
			problems = append(problems, fmt.Sprintf("%d workers at %s are benched, because the program keeps failing on them", benched, site))
		}
	}
	for _, r := range status.Runs {
		if r.Held+r.Lost > 0 {
			problems = append(problems, fmt.Sprintf("run %d has %d frames held at one site and %d lost: butterfly gaps %[1]d", r.Run, r.Held, r.Lost))
		}
		for _, p := range r.Passes {
			if p.Stalled != "" {
				problems = append(problems, fmt.Sprintf("pass %s of run %d is stalled: %s", p.Name, r.Run, firstLine(p.Stalled)))
			}
		}
	}
	return problems
}
