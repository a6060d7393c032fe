package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"strings"

	"github.com/spf13/cobra"

	"github.com/halcyon-daq/butterfly/client"
	"github.com/halcyon-daq/butterfly/internal/command/cli"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
)

func init() {
	cmd := &cobra.Command{
		Use:   "reprocess RUNS PASS",
		Short: "Begin another pass over some runs, or over some of their frames",
		Long: `Begin another pass over some runs, or over some of their frames, under the name PASS.

Its program and parameters are fixed from now on. It uses only the workers that
prompt passes leave idle. "butterfly pass" pauses or cancels it.`,
		Args: cobra.ExactArgs(2),
	}
	var spec client.PassSpec
	cmd.Flags().StringVar(&spec.Program, "program", "", "one of the cluster file's programs (default prompt)")
	cmd.Flags().StringVar(&spec.Redoes, "redoes", "", "take the program, build, parameters and tasks of this `pass`, and make its unreadable outputs again")
	cmd.Flags().StringSliceVar(&spec.Streams, "streams", nil, "only these streams, or groups; * matches as in a shell")
	every := cmd.Flags().Uint32("every", 1, "only the frames whose numbers are multiples of `N`")
	frames := cmd.Flags().String("frames", "", "only these frames of each stream, like 0-99,250")
	cmd.Flags().StringVar(&spec.Input, "input", "", "read the outputs of this `pass` in place of the frames, as they are committed")
	tasks, files := addTaskFlags(cmd), addFileFlag(cmd)
	pairs := cmd.Flags().StringArray("param", nil, "a `NAME=VALUE` for the program; may be repeated")
	root.AddCommand(onRuns(cmd, func(ctx context.Context, s *session, chosen selection, args []string) (err error) {
		if *every != 1 {
			spec.Every = every
		}
		if spec.Parameters, err = parseParameters(*pairs); err != nil {
			return err
		}
		if spec.Groups, spec.Span, err = tasks(); err != nil {
			return err
		}
		if cmd.Flags().Changed("frames") {
			if spec.Frames, err = frame.ParseSet(*frames); err != nil {
				return cli.UsageError(err)
			}
		}
		// An empty list would mean all, and most likely comes from a variable that was not set.
		if cmd.Flags().Changed("frames") && len(spec.Frames) == 0 || cmd.Flags().Changed("streams") && len(spec.Streams) == 0 {
			return cli.UsageError(errors.New("--frames or --streams is empty; leave it out to process them all"))
		}
		if spec.Files, err = parsePairs("file", *files); err != nil {
			return err
		}
		return chosen.each(ctx, func(run uint64) error { return s.beginPass(ctx, run, args[0], spec) })
	}))
}

func (s *session) beginPass(ctx context.Context, run uint64, name string, spec client.PassSpec) error {
	if err := s.client.BeginPass(ctx, run, name, spec); err != nil {
		return err
	}
	// The pass may have been begun before. If this cannot be found out, it has still begun.
	pass, _ := s.client.Pass(ctx, run, name)
	if pass.State == client.Cancelled {
		return cli.Exit(exitRefused, fmt.Errorf("pass %s of run %d was cancelled: choose a new name", name, run))
	}
	if note := passNote(pass); note != "" {
		fmt.Fprintln(s.notes, note)
	}
	return s.print(map[string]any{"run": run, "pass": name}, func(w io.Writer) {
		fmt.Fprintf(w, "Pass %s has begun. To wait for it: butterfly wait %d --pass %[1]s\n", name, run)
	})
}

// addTaskFlags adds the flags that say what a pass's tasks are, and returns the function that reads them.
func addTaskFlags(cmd *cobra.Command) func() (groups map[string][]string, span *uint32, _ error) {
	lists := cmd.Flags().StringArray("group", nil, "process these streams together, as in `NAME=s00*,s010`; may be repeated")
	frames := cmd.Flags().Uint32("span", 1, "process `N` frames of each stream together; 0 is the whole run")
	return func() (groups map[string][]string, span *uint32, _ error) {
		groups = map[string][]string{}
		for _, list := range *lists {
			name, patterns, ok := strings.Cut(list, "=")
			if !ok || groups[name] != nil {
				return nil, nil, cli.UsageError(fmt.Errorf("--group %q: give each group once, as NAME=STREAM,STREAM", list))
			}
			groups[name] = strings.Split(patterns, ",")
		}
		if cmd.Flags().Changed("span") {
			span = frames
		}
		return groups, span, nil
	}
}
