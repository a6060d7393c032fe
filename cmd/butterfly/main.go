// Butterfly takes a detector's frames to two sites, and gives each one result.
// Each subcommand has a file of its own, which adds it to root.
package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"
)

// Exit codes. Scripts rely on them; root's help lists them.
const (
	exitFailure     = 1
	exitUsage       = 2
	exitUnfinished  = 3
	exitNotFound    = 4
	exitDenied      = 5
	exitRefused     = 6
	exitUnreachable = 7
)

var root = &cobra.Command{
	Use:   "butterfly",
	Short: "Save a detector's frames at two sites, and process each exactly once",
	Long: `Butterfly saves a detector's frames at two sites, and gives each exactly one result.

Exit codes:
  0  success
  1  the command failed
  2  the command line, or a file that it names, is wrong
  3  the command worked, but the run is not whole: gaps, differences, a timeout
  4  there is no such run, stream, frame or output
  5  the token is missing, or does not allow this
  6  the cluster refused: no room, too large, or in conflict with what it has
  7  nothing answered; a change may or may not have been made
A command that has others lists them in its own help.`,
	SilenceErrors: true,
	SilenceUsage:  true,
}

// An exitError ends the process with a code other than exitFailure.
type exitError struct {
	code int
	err  error
}

func (e exitError) Error() string { return e.err.Error() }
func (e exitError) Unwrap() error { return e.err }

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	code := execute(ctx)
	stop()
	os.Exit(code)
}

func execute(ctx context.Context) int {
	giveExitCodes(root)
	cmd, err := root.ExecuteContextC(ctx)
	if err == nil {
		return 0
	}
	fmt.Fprintf(os.Stderr, "%s: %v\n", cmd.CommandPath(), err)
	if exit, ok := errors.AsType[exitError](err); ok {
		return exit.code
	}
	fmt.Fprintf(os.Stderr, "Run '%s --help' for usage.\n", cmd.CommandPath())
	return exitUsage
}

// giveExitCodes makes every command's own error an exitError. Any other error
// is then cobra's, about the command line.
func giveExitCodes(cmd *cobra.Command) {
	if run := cmd.RunE; run != nil {
		cmd.RunE = func(cmd *cobra.Command, args []string) error {
			err := run(cmd, args)
			if err == nil || errors.As(err, new(exitError)) {
				return err
			}
			return exitError{exitFailure, err}
		}
	}
	for _, sub := range cmd.Commands() {
		giveExitCodes(sub)
	}
}
