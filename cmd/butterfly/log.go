package main

import (
	"context"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/halcyon-daq/butterfly/client"
	"github.com/halcyon-daq/butterfly/internal/command/cli"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
)

func init() {
	cmd := &cobra.Command{
		Use:   "log RUN STREAM FRAME",
		Short: "Print what a task's program wrote to standard error",
		Long: `Print the standard error of the attempt that was committed, whether it succeeded or failed.
Of more than 256 KiB, the first quarter of that and the end are kept.

For a group's task, give the group's name and the span's first frame.
A task with no result has no log yet, and ` + "`butterfly where`" + ` says how its attempts have failed.`,
		Args: cobra.ExactArgs(3),
	}
	pass := cmd.Flags().String("pass", client.Prompt, "the task's pass")
	root.AddCommand(connected(cmd, func(ctx context.Context, s *session, args []string) error {
		key, err := frame.ParseKey(args[0], *pass, args[1], args[2])
		if err != nil {
			return cli.UsageError(err)
		}
		return s.printLog(ctx, client.Name{Run: key.Run, Pass: key.Pass, Stream: key.Stream, Frame: key.N})
	}))
}

func (s *session) printLog(ctx context.Context, name client.Name) error {
	log, err := s.client.Log(ctx, name)
	if err != nil {
		return err
	}
	once := *s.client
	once.Patience = 0
	result, _ := once.Outcome(ctx, name) // it is only for notes
	if len(log) == 0 && result.Status == client.Failed {
		fmt.Fprintln(s.notes, "Note: there is no log. The task failed with:", result.Error)
	}
	if result.ReplacedIn != "" {
		fmt.Fprintf(s.notes, "Note: the task was done again, and has another log in pass %s.\n", result.ReplacedIn)
	}
	if s.json {
		return s.print(map[string]string{"log": string(log)}, nil)
	}
	out := s.out
	if cli.IsTerminal(out) {
		out = cli.ForPeople(out)
	}
	_, err = out.Write(log)
	return err
}
