package main

import (
	"cmp"
	"context"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/halcyon-daq/butterfly/client"
	"github.com/halcyon-daq/butterfly/internal/command/cli"
)

func init() {
	cmd := &cobra.Command{
		Use: "file", Short: "Upload or fetch a file for passes to use, such as a calibration", Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error { return cmd.Help() },
	}
	put := &cobra.Command{Use: "put FILE", Short: "Upload a file to both sites, and print the path to give to --file", Args: cobra.ExactArgs(1)}
	get := &cobra.Command{Use: "get PATH", Short: "Write the file, output or frame at a path to standard output", Args: cobra.ExactArgs(1)}
	cmd.AddCommand(connected(put, func(ctx context.Context, s *session, args []string) error {
		data, err := readWhole(args[0])
		if err != nil {
			return cli.UsageError(err)
		}
		name, err := s.client.Upload(ctx, data)
		if err != nil {
			return err
		}
		return s.print(map[string]string{"path": name.String()}, func(w io.Writer) { fmt.Fprintln(w, name) })
	}), connected(get, func(ctx context.Context, s *session, args []string) error {
		name, err := client.ParseName(args[0])
		if err != nil {
			return err
		}
		if err := (&getter{session: s}).getFrom(ctx, name, ""); err != nil || !name.IsOutput() {
			return err
		}
		return s.checkStands(ctx, name)
	}))
	root.AddCommand(cmd)
}

// checkStands fails for an output that is incomplete. Its path gives the same bytes even after a redo.
func (s *session) checkStands(ctx context.Context, output client.Name) error {
	result, err := s.client.Outcome(ctx, output)
	if err != nil {
		return fmt.Errorf("cannot tell whether the output is whole: %w", err)
	}
	return cmp.Or(checkOwnBytes(output, result), result.CheckDoubt(output.Pass))
}

// checkOwnBytes fails if the bytes at an output's own path are incomplete, whether or not they have a replacement.
func checkOwnBytes(output client.Name, result client.Result) error {
	if result.Incomplete && result.Redo == "" {
		return fmt.Errorf("%s is %w, and has been replaced in pass %s", output, client.ErrIncomplete, result.ReplacedIn)
	}
	return result.Check(output.Pass)
}

// addFileFlag adds --file to a command that begins a pass.
func addFileFlag(cmd *cobra.Command) *[]string {
	return cmd.Flags().StringArray("file", nil,
		"a `NAME=SOURCE` for the program: the path of an output or an uploaded file,\n"+
			"RUN:PASS or last:PASS for the one output of that pass,\n"+
			"or, for a prompt pass, newest:PASS for its newest whole output; may be repeated")
}
