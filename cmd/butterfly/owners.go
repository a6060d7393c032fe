package main

import (
	"context"
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/halcyon-daq/butterfly/client"
	"github.com/halcyon-daq/butterfly/internal/command/cli"
)

func init() {
	cmd := &cobra.Command{
		Use:   "owners [IDENTITY]",
		Short: "List who owns passes, with their weights and quotas",
		Long: `List who owns passes, with their weights and quotas.

With an identity, such as token:physicist or user:SUBJECT, list that owner's passes too,
the largest first. "butterfly pass discard" gives a pass's bytes back.`,
		Args: cobra.MaximumNArgs(1),
	}
	root.AddCommand(connected(cmd, func(ctx context.Context, s *session, args []string) error {
		name := strings.Join(args, "")
		owners, err := s.client.Owners(ctx, name)
		if err == nil && name != "" && len(owners) == 0 {
			return cli.Exit(exitNotFound, fmt.Errorf("%q owns no pass; `butterfly owners` lists those who do", name))
		}
		return s.printAnswer(owners, err, func(w io.Writer) { printOwners(w, owners) })
	}))
}

func printOwners(w io.Writer, owners []client.Owner) {
	cli.Row(w, "OWNER", "WEIGHT", "PASSES", "UNFINISHED", "OUTPUTS", "CPU", "PEAK MEMORY")
	for _, o := range owners {
		passes, outputs := fmt.Sprint(o.Passes), cli.Size(o.OutputBytes)
		if o.MaxOwnPasses > 0 {
			passes += fmt.Sprintf(" (at most %d a run)", o.MaxOwnPasses)
		}
		if o.MaxOutputBytes > 0 {
			outputs += " of " + cli.Size(o.MaxOutputBytes)
		}
		cli.Row(
			w,
			firstLine(o.Name),
			o.Weight,
			passes,
			o.Unfinished,
			outputs,
			cpuTime(o.CPUSeconds),
			cli.Size(o.PeakMemory),
		)
		if len(o.Largest) > 0 {
			fmt.Fprintln(w)
			cli.Row(w, "RUN", "PASS", "STATE", "OUTPUTS")
		}
		for _, p := range o.Largest {
			cli.Row(w, p.Run, p.Name, p.State, cli.Size(p.OutputBytes))
		}
	}
}

func cpuTime(seconds float64) string {
	if seconds >= time.Hour.Seconds() {
		return fmt.Sprintf("%.1fh", seconds/time.Hour.Seconds())
	}
	return fmt.Sprintf("%.2fs", seconds)
}

// describeUsage is for one task, or for all of a pass's.
func describeUsage(cpuSeconds float64, peakMemory int64) string {
	return fmt.Sprintf("%s of CPU, and at most %s of memory", cpuTime(cpuSeconds), cli.Size(peakMemory))
}
