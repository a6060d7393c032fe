// Package cli is what the two commands share: exit codes, tables and progress bars.
package cli

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"
)

// The exit codes that every command has.
const (
	ExitFailure = 1
	ExitUsage   = 2
)

// An exitError ends the process with a code other than ExitFailure.
type exitError struct {
	code int
	err  error
}

func (e exitError) Error() string { return e.err.Error() }
func (e exitError) Unwrap() error { return e.err }

// Exit makes err end the process with a code.
func Exit(code int, err error) error { return exitError{code, err} }

// UsageError says that the command line, or a file that it names, is wrong.
func UsageError(err error) error { return exitError{ExitUsage, err} }

// Main runs the command that the arguments name, until SIGINT or SIGTERM, and exits.
func Main(root *cobra.Command) {
	root.SilenceErrors, root.SilenceUsage = true, true
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	code := execute(ctx, root)
	stop()
	os.Exit(code)
}

func execute(ctx context.Context, root *cobra.Command) int {
	giveExitCodes(root)
	readFlagsStrictly(root)
	cmd, err := root.ExecuteContextC(ctx)
	if err == nil {
		return 0
	}
	fmt.Fprintf(ForPeople(os.Stderr), "%s: %v\n", cmd.CommandPath(), err)
	if exit, ok := errors.AsType[exitError](err); ok {
		return exit.code
	}
	fmt.Fprintf(os.Stderr, "Run '%s --help' for usage.\n", cmd.CommandPath())
	return ExitUsage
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
			return exitError{ExitFailure, err}
		}
	}
	for _, sub := range cmd.Commands() {
		giveExitCodes(sub)
	}
}
