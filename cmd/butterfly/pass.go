package main

import (
	"context"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/halcyon-daq/butterfly/client"
	"github.com/halcyon-daq/butterfly/internal/command/cli"
)

func init() {
	// Without a RunE, cobra would answer a mistyped subcommand with help and exit code 0.
	cmd := &cobra.Command{
		Use: "pass", Short: "Show, pause, resume and cancel passes, and get a stalled one going", Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error { return cmd.Help() },
	}
	cmd.AddCommand(
		passCommand("show", "Say how far a pass has got, and what keeps it", "", (*client.Client).Pass),
		passCommand("pause", "Stop a pass until it is resumed",
			"Its running attempts are stopped, and it gets no results meanwhile. Those that it has stay.",
			(*client.Client).PausePass),
		passCommand("resume", "Let a paused pass go on", "", (*client.Client).ResumePass),
		passCommand("cancel", "Stop a pass for good",
			"Its results stay, but it gets no more. It cannot be resumed, and its name cannot be used again in this run.\n"+
				"It no longer keeps the run from being deleted.",
			(*client.Client).CancelPass),
		passCommand("discard", "Delete a later pass's outputs for good, to get their room back",
			"Its owner or an admin may do this. It cannot be undone, and cancels even a complete pass.\n"+
				"Its results stay, and so do the run's frames and its other passes.",
			(*client.Client).DiscardPass),
		passCommand("accept-failures", "Commit a pass's failures even though most of its frames fail",
			"Its suspect failures become plain ones, and are not redone.\n"+
				"This holds for the rest of the pass, or until it is switched to another build.",
			(*client.Client).AcceptFailures),
		passCommand("accept-parameters", "Let a pass go on although its run was opened with other parameters, or its number was used twice",
			"The pass keeps the program and parameters that it began with. To use the others, reprocess the run.",
			(*client.Client).AcceptParameters),
		passCommand("accept-doubt", "Let a pass's results count as whole although they may be wrong",
			"It accepts the doubts that the pass has now, also for all that is made of its outputs.",
			(*client.Client).AcceptDoubt),
		switchBuildCommand(),
	)
	root.AddCommand(cmd)
}

// passCommand makes a command that does something to a pass, and then shows it. The
// pass must always be named, so that a forgotten argument cannot stop the prompt pass.
func passCommand(name, short, long string, act func(*client.Client, context.Context, uint64, string) (client.Pass, error)) *cobra.Command {
	cmd := &cobra.Command{
		Use: name + " RUNS PASS", Short: short, Long: short + ".\n\n" + long, Args: cobra.ExactArgs(2),
	}
	return onRuns(cmd, func(ctx context.Context, s *session, chosen selection, args []string) error {
		return chosen.each(ctx, func(run uint64) error { return s.printPass(act(s.client, ctx, run, args[0])) })
	})
}

func switchBuildCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "switch-build RUN PASS PROGRAM_ID",
		Short: "Have another build of its program process the rest of a pass",
		Long: `Have another build of its program process the rest of a pass.

A pass keeps to the build that most workers had when it got its first result. Use
this before then to name another. "butterfly pass show" lists the builds that
workers have. Each result says which build made it.`,
		Args: cobra.ExactArgs(3),
	}
	return onRun(cmd, func(ctx context.Context, s *session, run uint64, args []string) error {
		return s.printPass(s.client.SwitchBuild(ctx, run, args[0], args[1]))
	})
}

func (s *session) printPass(p client.Pass, err error) error {
	unit := "frames"
	if p.ListsInputs() {
		unit = "tasks"
	}
	return s.printAnswer(p, err, func(w io.Writer) {
		fmt.Fprintf(w, "Pass %s of run %d is %s: %d of %d %s have a result, %d of them a failure.\n", p.Name, p.Run, p.State, p.Done, p.Due, unit, p.Failed)
		if note := passNote(p); note != "" {
			fmt.Fprintln(w, note)
		}
		if !p.Complete {
			cli.Row(w, "not complete", p.Incomplete)
		}
		if p.Suspect+p.Recovered > 0 {
			cli.Row(w, "suspect failures", fmt.Sprintf("%d, and %d that a redo has recovered", p.Suspect, p.Recovered))
		}
		if p.Redoes != "" {
			cli.Row(w, "redoes", p.Redoes)
		}
		if p.Every != nil {
			cli.Row(w, "every", *p.Every)
		}
		if p.Input != "" {
			cli.Row(w, "input", p.Input)
		}
		for _, name := range slices.Sorted(maps.Keys(p.Groups)) {
			cli.Row(w, "group", name+"="+strings.Join(p.Groups[name], ","))
		}
		if p.Span != nil {
			cli.Row(w, "span", *p.Span)
		}
		if p.Owner != "" {
			cli.Row(w, "owner", firstLine(p.Owner))
		}
		cli.Row(w, "program", p.Program)
		for _, name := range slices.Sorted(maps.Keys(p.Parameters)) {
			cli.Row(w, "parameter", name+"="+cli.OneLine(p.Parameters[name]))
		}
		for _, name := range slices.Sorted(maps.Keys(p.Files)) {
			cli.Row(w, "file", name+"="+p.Files[name]+", with checksum "+p.FileChecksums[name])
		}
		printNewest(w, p)
		if p.ProgramID != "" {
			cli.Row(w, "build", p.ProgramID)
		}
		if p.CPUSeconds > 0 {
			cli.Row(w, "used", describeUsage(p.CPUSeconds, p.PeakMemory)+" for a task")
		}
		printDoubts(w, p)
		for _, build := range slices.Sorted(maps.Keys(p.Builds)) {
			cli.Row(w, "installed", fmt.Sprintf("%s, on %d workers", build, p.Builds[build]))
		}
		if p.AcceptFailures {
			cli.Row(w, "failures", "accepted")
		}
	})
}

// passNote says what keeps a pass from going on, or is empty.
func passNote(p client.Pass) string {
	switch {
	case p.State == client.Paused:
		return fmt.Sprintf("The pass is paused. To go on: butterfly pass resume %d %s", p.Run, p.Name)
	case p.Conflict:
		return fmt.Sprintf("The pass is stalled: %s\nTo go on as it began: butterfly pass accept-parameters %d %s", p.Stalled, p.Run, p.Name)
	case p.State == client.Stalled && p.ProgramID != "" && len(p.Builds) > 0 && p.Builds[p.ProgramID] == 0:
		return fmt.Sprintf("The pass is stalled: %s\nTo go on with another build: butterfly pass switch-build %d %s PROGRAM_ID", p.Stalled, p.Run, p.Name)
	case p.State == client.Stalled:
		return "The pass is stalled: " + p.Stalled
	case p.Suspect > 0:
		return "The " + p.CheckSuspect().Error()
	case p.Waiting != "":
		return "The pass has not begun: " + p.Waiting
	}
	return ""
}
