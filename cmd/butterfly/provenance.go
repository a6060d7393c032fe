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
	"github.com/halcyon-daq/butterfly/internal/command/audit"
	"github.com/halcyon-daq/butterfly/internal/command/cli"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
)

func init() {
	cmd := &cobra.Command{
		Use:   "provenance RUN PASS STREAM FRAME",
		Short: "Tell what made an output, and what made that in turn",
		Long: `Tell what made an output: the program's build and parameters, and the files and inputs with their
checksums. Those that are outputs themselves are traced in turn, down to raw frames and uploaded files.

For a pass with groups or a span, STREAM is the group and FRAME the span's first frame.`,
		Args: cobra.ExactArgs(4),
	}
	depth := cmd.Flags().Int("depth", -1, "go back only `N` steps, since a run's calibration is made from every frame; -1 is all the way")
	root.AddCommand(connected(cmd, func(ctx context.Context, s *session, args []string) error {
		key, err := frame.ParseKey(args[0], args[1], args[2], args[3])
		if err != nil {
			return cli.UsageError(err)
		}
		var failed error
		err = audit.Provenance(ctx, s.client, client.Name{Run: key.Run, Pass: key.Pass, Stream: key.Stream, Frame: key.N}, *depth, func(o audit.Origin) {
			failed = cmp.Or(failed, s.print(o, func(w io.Writer) { printOrigin(w, o) }))
		})
		return cmp.Or(err, failed)
	}))
}

func printOrigin(w io.Writer, o audit.Origin) {
	indent, role, state := strings.Repeat("    ", o.Depth), "", cmp.Or(o.Checksum, "checksum unknown")
	switch {
	case o.File != "":
		role = "file " + o.File + ": "
	case o.Depth > 0:
		role = "input: "
	}
	switch {
	case o.Missing:
		state = "MISSING"
	case o.RunDeleted:
		state += " (its run has been deleted)"
	case o.Result != nil && o.Result.Status == client.Failed:
		state = "FAILED: " + outcome(*o.Result)
	case o.Result != nil && o.Result.ReplacedIn != "":
		state += " (replaced in pass " + o.Result.ReplacedIn + ")"
	}
	fmt.Fprintf(w, "%s%s%s  %s\n", indent, role, o.Path, state)
	for _, path := range o.Replacements {
		fmt.Fprintf(w, "%s    UNCERTAIN: the task may have read its replacement, %s; nothing records which\n", indent, path)
	}
	if o.Result == nil {
		return
	}
	fmt.Fprintf(w, "%s    program %s, build %s, on %s\n", indent, o.Pass.Program, o.Result.ProgramID, cmp.Or(o.Result.Worker, o.Result.Site))
	for _, name := range slices.Sorted(maps.Keys(o.Pass.Parameters)) {
		fmt.Fprintf(w, "%s    parameter %s=%s\n", indent, name, cli.OneLine(o.Pass.Parameters[name]))
	}
}
