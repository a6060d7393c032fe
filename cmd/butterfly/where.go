package main

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/halcyon-daq/butterfly/client"
	"github.com/halcyon-daq/butterfly/internal/command/cli"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
)

func init() {
	cmd := &cobra.Command{
		Use:   "where RUN STREAM FRAME",
		Short: "Tell one frame's story: its copies, state, attempts and results, and its time in each stage",
		Args:  cobra.ExactArgs(3),
	}
	root.AddCommand(connected(cmd, func(ctx context.Context, s *session, args []string) error {
		key, err := frame.ParseKey(args[0], "", args[1], args[2])
		if err != nil {
			return cli.UsageError(err)
		}
		story, err := s.client.Story(ctx, client.Name{Run: key.Run, Stream: key.Stream, Frame: key.N})
		return s.printAnswer(story, err, func(w io.Writer) { printStory(w, story) })
	}))
}

// printAttributes quotes them, since they may be any text. In a conflict, it says which content has which.
func printAttributes(w io.Writer, copies []client.Copy) {
	contents := map[string]map[string]string{}
	for _, c := range copies {
		if c.Checksum != "" {
			contents[cmp.Or(c.ContentChecksum, c.Checksum)] = c.Attributes
		}
	}
	for _, sum := range slices.Sorted(maps.Keys(contents)) {
		var pairs []string
		for _, key := range slices.Sorted(maps.Keys(contents[sum])) {
			pairs = append(pairs, fmt.Sprintf("%q: %q", key, contents[sum][key]))
		}
		if text := strings.Join(pairs, ", "); text != "" && len(contents) > 1 {
			fmt.Fprintf(w, "Attributes of --checksum %s: %s\n", sum, text)
		} else if text != "" {
			fmt.Fprintln(w, "Attributes:", text)
		}
	}
}

func printStory(w io.Writer, story client.Story) {
	if story.State == "" {
		fmt.Fprintf(w, "%s is a group in run %d. These are its tasks that have frame %d.\n", story.Stream, story.Run, story.Frame)
	} else {
		state := story.State
		if story.Why == client.WhyVanished {
			state = "MISSING, although it was saved"
		}
		fmt.Fprintf(w, "Frame %d of %s in run %d is %s.\n", story.Frame, story.Stream, story.Run, state)
	}
	if story.Why != "" {
		fmt.Fprintln(w, "Why:", story.Why)
	}
	printAttributes(w, story.Copies)
	if len(story.Copies) > 0 {
		fmt.Fprintln(w)
		cli.Row(w, "NODE", "COPY", "SIZE", "CHECKSUM")
	}
	for _, c := range story.Copies {
		switch {
		case c.Unreachable:
			cli.Row(w, c.Node, c.Mark, "-", "the node does not answer; this is its last word")
		case c.Checksum == "": // a buffer, or a store that was slow to give details
			cli.Row(w, c.Node, c.Mark, "-", "-")
		default:
			cli.Row(w, c.Node, c.Mark, cli.Size(c.Size), c.Checksum)
		}
	}
	for _, p := range story.Passes {
		fmt.Fprintf(w, "\nPass %s: ", p.Pass)
		if r := p.Result; r == nil {
			fmt.Fprintln(w, "waiting:", p.Waiting)
		} else {
			fmt.Fprintf(w, "%s by attempt %s on %s, in %.1fs: %s\n", r.Status, r.Attempt, cmp.Or(r.Worker, r.Site), r.WorkSeconds, outcome(*r))
			if r.CPUSeconds > 0 {
				fmt.Fprintln(w, "  used:", describeUsage(r.CPUSeconds, r.PeakMemory))
			}
			_, lastWords, _ := strings.Cut(r.Error, "\n")
			for line := range strings.Lines(cmp.Or(r.Stderr, lastWords)) {
				fmt.Fprintln(w, "  stderr:", firstLine(line))
			}
		}
		for _, a := range p.Attempts {
			cli.Row(w, "  attempt "+a.Attempt, a.Worker, a.State, firstLine(a.Error))
		}
	}
	printStages(w, story.Stages)
}

// printStages has a table for the copies and one for the results, with a row for each.
func printStages(w io.Writer, stages []client.Stage) {
	var copies, results [][]any
	took := map[string]string{}
	for _, s := range stages {
		took[s.Kind] = fmt.Sprintf("%.3fs", s.Seconds)
		switch s.Kind {
		case client.StageSync:
			queue, transfer := took[client.StageQueue], took[client.StageTransfer]
			copies = append(copies, []any{s.Store, s.From, queue, transfer, took[s.Kind]})
		case client.StageWork:
			results = append(results, []any{s.Pass, cmp.Or(took[client.StageWait], "-"), took[s.Kind]})
			clear(took)
		}
	}
	table := func(rows [][]any, heads ...any) {
		if len(rows) > 0 {
			fmt.Fprintln(w)
			for _, row := range append([][]any{heads}, rows...) {
				cli.Row(w, row...)
			}
		}
	}
	table(copies, "TIME TO STORE", "FROM", "QUEUE", "TRANSFER", "SYNC")
	table(results, "TIME TO RESULT", "WAIT", "WORK")
}
