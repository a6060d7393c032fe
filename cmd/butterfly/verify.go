package main

import (
	"context"
	"fmt"
	"io"
	"maps"
	"slices"

	"github.com/spf13/cobra"

	"github.com/halcyon-daq/butterfly/internal/command/audit"
	"github.com/halcyon-daq/butterfly/internal/command/cli"
)

func init() {
	cmd := &cobra.Command{
		Use:   "verify RUN",
		Short: "Reread a run at both sites, and name each difference with its cure",
		Long: `Reread a run at both sites, and name each difference with its cure.

Every byte of every frame and output is read from each site's own disks and
checked by its store. Both sites' checksums and results are compared. It exits 3 if anything
differs, or if a pass that nobody cancelled is not complete. Of a run that has not
ended, it checks what there is so far.`,
		Args: cobra.ExactArgs(1),
	}
	root.AddCommand(onRun(cmd, func(ctx context.Context, s *session, number uint64, _ []string) error {
		run, err := s.client.Run(ctx, number)
		if err != nil {
			return err
		}
		total := run.Known - run.Lost
		for _, pass := range run.Passes {
			total += pass.Done
		}
		progress := cli.NewBar(s.notes, "verifying", int64(total), cli.Counting())
		verdict, err := audit.Verify(ctx, s.client, run, progress.Increment)
		progress.Close()
		if err != nil {
			return err
		}
		if err := s.print(verdict, func(w io.Writer) { printVerdict(w, verdict) }); err != nil || len(verdict.Differences) == 0 {
			return err
		}
		return cli.Exit(exitUnfinished, fmt.Errorf("run %d has %d differences", number, len(verdict.Differences)))
	}))
}

func printVerdict(w io.Writer, v audit.Verdict) {
	for _, d := range v.Differences {
		fmt.Fprintf(w, "%s: %s\n  cure: %s\n", d.Name, d.Problem, d.Cure)
	}
	fmt.Fprintf(w, "Run %d: %d frames and %d outputs (%s) are identical at both sites.\n", v.Run, v.Frames, v.Outputs, cli.Size(v.Bytes))
	for _, site := range slices.Sorted(maps.Keys(v.Archived)) {
		fmt.Fprintf(w, "%d frames are archived at %s, and were checked in its archive.\n", v.Archived[site], site)
	}
	if v.Open {
		fmt.Fprintln(w, "The run has not ended, so this is only what it has so far.")
	}
	for _, pass := range v.Cancelled {
		fmt.Fprintf(w, "Pass %s was cancelled, and is not complete.\n", pass)
	}
	if v.Lost > 0 {
		fmt.Fprintf(w, "%d frames are recorded as lost: butterfly gaps %d\n", v.Lost, v.Run)
	}
}
