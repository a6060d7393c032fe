// Butterfly takes a detector's frames to two sites, and gives each one result. It is the one program that a site installs.
//
// Each node runs it in one of five roles (role.go). The other subcommands are for operators and physicists, and
// reach the cluster through package client (connect.go). Each is in the file of its name, which adds it to root.
package main

import (
	"github.com/spf13/cobra"

	"github.com/halcyon-daq/butterfly/internal/command/cli"
)

// Exit codes, beyond those of package cli. Scripts rely on them; root's help lists them.
const (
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
}

func main() { cli.Main(root) }
