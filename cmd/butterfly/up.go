package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/halcyon-daq/butterfly/internal/command/cli"
	"github.com/halcyon-daq/butterfly/internal/command/local"
	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/config/sizing"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/internal/node"
)

// defaultProgram is what a new cluster runs on frames if it is given nothing else. Every POSIX system has it.
const defaultProgram = "cksum"

func init() {
	var dir, scenarioPath string
	cmd := &cobra.Command{
		Use:   "up --dir DIR [--scenario FILE] [-- PROGRAM ARG...]",
		Short: "Run a whole cluster on this machine",
		Long: `Start every node of a cluster as a local process, and run until SIGINT or SIGTERM.
When all is ready, DIR/cluster.json says how to reach it. Logs are in DIR/logs.
A node that dies is not restarted. An existing DIR is resumed, with the size that it has.
If its cluster was never founded, it is now; cluster.yaml must say "rehearsal: true".

PROGRAM is the prompt pass's: it gets a frame on standard input, writes the
output to standard output, and exits 0. The default is "cksum". It finds the files
that its arguments name, the modules that a Python script among them imports, and
no others by a relative path. To give it more, list them under "link" or "copy" in
DIR/cluster.yaml, and apply that file. The same PROGRAM keeps those when resumed.`,
		RunE: func(cmd *cobra.Command, program []string) error {
			if len(program) > 0 && cmd.ArgsLenAtDash() != 0 {
				return cli.UsageError(errors.New("put -- before the program"))
			}
			binary, err := os.Executable()
			if err != nil {
				return err
			}
			if len(program) == 0 && !local.Exists(dir) {
				program = []string{defaultProgram}
			} else if len(program) == 0 {
				program = systemTool(dir)
			}
			shape, err := upShape(dir, scenarioPath, program)
			if err != nil {
				return cli.UsageError(err)
			}
			c, err := local.Prepare(dir, shape, binary)
			if err != nil {
				return err
			}
			if len(program) > 0 {
				fmt.Fprintf(cmd.ErrOrStderr(), "The program %s. That is declared in %s.\n",
					shape.Programs[frame.Prompt].Describe(), c.ConfigPath())
			}
			return up(cmd.Context(), c, len(program) > 0, cmd.ErrOrStderr())
		},
	}
	cmd.Flags().StringVar(&dir, "dir", "", "the `DIR` for the cluster's files and data")
	cmd.Flags().StringVar(&scenarioPath, "scenario", "", "size the cluster as this scenario `FILE` does")
	cobra.CheckErr(cmd.MarkFlagRequired("dir"))
	root.AddCommand(cmd)
}

func upShape(dir, scenarioPath string, program []string) (local.Shape, error) {
	shape := local.DefaultShape()
	if scenarioPath != "" {
		s, err := sizing.Load(scenarioPath)
		if err != nil {
			return shape, err
		}
		shape = s.Shape()
	}
	if len(program) == 0 {
		return shape, nil
	}
	here, err := os.Getwd()
	if err != nil {
		return shape, err
	}
	prompt, err := declareCommand(here, program)
	shape.Programs = map[string]cluster.Program{frame.Prompt: keepDeclaration(dir, prompt)}
	return shape, err
}

func up(ctx context.Context, c *local.Cluster, declared bool, out io.Writer) error {
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	defer node.OnHangUp(stop)() // a terminal that closes stops the nodes in order
	defer c.Stop()
	signal.Notify(make(chan os.Signal, 1), syscall.SIGPIPE) // nobody reading our messages is no reason to end the cluster
	c.Exited = func(name string, state *os.ProcessState) {
		fmt.Fprintf(out, "%s has ended (%v); its log is %s\n", name, state, c.LogPath(name))
	}
	if err := c.MarkNewIfEmpty(); err != nil {
		return cli.UsageError(err)
	}
	fmt.Fprintf(out, "Starting %d nodes.\n", len(c.Config.Nodes))
	if err := c.Start(ctx); err != nil && ctx.Err() != nil {
		fmt.Fprintln(out, "Stopping:", err)
		return nil
	} else if err != nil {
		return err
	}
	if err := releasePrompt(ctx, c, declared, out); err != nil { // frames must be taken all the same
		fmt.Fprintln(out, "The cluster's programs could not be checked, so see `butterfly status`:", err)
	}
	fmt.Fprintf(out, "Ready: %s. Ctrl-C stops the cluster.\n", c.InfoPath())
	<-ctx.Done()
	return nil
}
