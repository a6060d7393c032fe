package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/halcyon-daq/butterfly/client"
	"github.com/halcyon-daq/butterfly/internal/base/clock"
	"github.com/halcyon-daq/butterfly/internal/command/cli"
	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/model/inventory"
	"github.com/halcyon-daq/butterfly/internal/transport/auth"
)

func init() {
	// Without a RunE, cobra would answer a mistyped subcommand with help and exit code 0.
	group := &cobra.Command{
		Use: "cluster", Short: "Found the cluster, or show or change its nodes, streams, programs and settings",
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error { return cmd.Help() },
	}
	group.AddCommand(createCommand(), applyCommand(), showClusterCommand(), checkClusterCommand(), targetsCommand())
	root.AddCommand(group)
}

func checkClusterCommand() *cobra.Command {
	return &cobra.Command{
		Use: "check FILE", Short: "Say what is wrong with a cluster file, with no cluster", Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			config, err := cluster.Load(args[0])
			if err == nil {
				err = config.CheckCommands(nil)
			}
			if err != nil {
				return cli.UsageError(err)
			}
			if err := config.CheckFitForData(); err != nil {
				fmt.Fprintf(cmd.ErrOrStderr(), "Warning: `cluster create` refuses the file, because %v.\n", err)
			}
			_, err = fmt.Fprintf(cmd.OutOrStdout(), "%s is valid, and has %d nodes and %d streams.\n",
				args[0], len(config.Nodes), len(config.Streams()))
			return err
		},
	}
}

func createCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "create FILE",
		Short: "Found a new cluster, once its nodes have started on empty disks",
		Long: `Found a new cluster, once its nodes have started with this file on empty disks.
Run it where "butterfly init" was run. It needs the admin token, and an answer
from every buffer and store. A cluster is founded once: machines and disks that
come later need no command. After a wipe, it needs a new name in the file.

It refuses a cluster with fewer than three stores at a site, with fewer than
three ledger members in a location, or with both sites on one computer, unless
the file says "rehearsal: true".`,
		Args: cobra.ExactArgs(1),
	}
	return connected(cmd, func(ctx context.Context, s *session, args []string) error {
		config, err := cluster.Load(args[0])
		if err == nil {
			err = errors.Join(config.CheckFitForData(), config.CheckCommands(nil))
		}
		if err != nil {
			return cli.UsageError(err)
		}
		if err := auth.CheckUnused(config); err != nil {
			return cli.Exit(exitRefused, err)
		}
		req := client.CreateRequest{File: config.Text(), Incarnation: uint64(inventory.NewIncarnation())}
		if err := s.client.Create(ctx, req); err != nil {
			return err
		}
		if err := auth.RecordFounded(config); err != nil {
			return fmt.Errorf("the cluster is founded, but its secrets still pass for unused: %w", err)
		}
		return s.print(map[string]string{"founded": config.Name}, func(w io.Writer) {
			fmt.Fprintf(w, "The cluster %s is founded.\n", config.Name)
		})
	})
}

func showClusterCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "show",
		Short: "Print the cluster file that all nodes go by",
		Long:  "Print the file that all nodes go by, and its epoch on standard error. It needs the admin token.",
		Args:  cobra.NoArgs,
	}
	return connected(cmd, func(ctx context.Context, s *session, _ []string) error {
		current, doubt := s.client.ClusterMap(ctx)
		if s.json || current.File == nil {
			return s.printAnswer(current, doubt, func(io.Writer) {})
		}
		fmt.Fprintf(s.notes, "The cluster's map is at epoch %d.\n", current.Epoch)
		if current.Unwarranted != "" {
			fmt.Fprintf(s.notes, "It %s, and is not signed, so it may be forged. This is the last file that the "+
				"keeper trusted, or the map's if its disk is new. Check it before you apply it.\n", current.Unwarranted)
		}
		_, err := s.out.Write(current.File)
		return cmp.Or(err, doubt)
	})
}

func applyCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "apply FILE",
		Short: "Make a cluster file the cluster's own, with no restart",
		Long: `Make a cluster file the cluster's own, and print what changes. Nodes, streams,
programs and settings change with no restart, also during a run. It needs the
admin token and the ledger's majority. On a terminal it asks first.

To add a node, run "butterfly init" and this command, and start the node.
A store or buffer is removed only once it is drained. A node's own addr, dir, disks,
capacity and slots, and the key oidc, change only when it starts with the new file.

Programs, archives, sooner eviction, a shorter delete_grace and removing a keeper
need the authority's signature. So for those, run it where the file's secrets
directory has authority.pem.`,
		Args: cobra.ExactArgs(1),
	}
	// These three have no gain to measure. --give-up is off because frames that only that machine had are then recorded
	// as lost: use it for one that will never come back. See journal/cluster-map.md.
	giveUp := cmd.Flags().StringSlice("give-up", nil,
		"give up this `NAME`: a dead node that may have data, an open run's stream or program, or SITE-archive")
	dryRun := cmd.Flags().Bool("dry-run", false, "print what would change, and change nothing")
	yes := cmd.Flags().BoolP("yes", "y", false, "do not ask")
	return connected(cmd, func(ctx context.Context, s *session, args []string) error {
		config, err := cluster.Load(args[0])
		if err != nil {
			return cli.UsageError(err)
		}
		req, err := signedRequest(ctx, s, config)
		if err != nil {
			return err
		}
		req.GiveUp, req.DryRun = *giveUp, true
		plan, err := s.client.Apply(ctx, req)
		if err != nil {
			return err
		}
		if *dryRun {
			return s.print(plan, func(w io.Writer) { fmt.Fprintln(w, changesOf(plan)+"This was a dry run.") })
		}
		if !*yes && s.interactive() && !s.confirm(ctx, changesOf(plan)+"Apply it?") {
			return errors.New("nothing was changed")
		}
		return enact(ctx, s, config, req, plan)
	})
}

// enact makes the change that a dry run has planned.
func enact(
	ctx context.Context, s *session, config *cluster.Config, req client.ApplyRequest, plan client.Applied,
) error {
	req.DryRun, req.Replaces = false, &plan.Epoch
	outcome, err := s.client.Apply(ctx, req)
	if err != nil {
		return err
	}
	outcome.Changes = plan.Changes // a request that had to be repeated finds none
	if err := auth.RecordApplied(config); err != nil {
		outcome.Warnings = append(outcome.Warnings, "the buffers' secrets still list their old streams: "+err.Error())
	}
	if err := auth.RecordFounded(config); err != nil { // as after the authority was replaced
		outcome.Warnings = append(outcome.Warnings, "the secrets still pass for unused: "+err.Error())
	}
	return s.print(outcome, func(w io.Writer) { printApplied(w, outcome) })
}

// signedRequest signs a cluster file, if its secrets directory has the authority's key.
func signedRequest(ctx context.Context, s *session, config *cluster.Config) (client.ApplyRequest, error) {
	once := *s.client // a keeper that is behind will do, and is not waited out
	once.Patience = 0
	current, err := once.ClusterMap(ctx)
	if err != nil && !errors.Is(err, client.ErrBehind) {
		current, err = s.client.ClusterMap(ctx)
	}
	if err != nil && !errors.Is(err, client.ErrBehind) {
		return client.ApplyRequest{}, err
	}
	// With the time, numbers go on rising although a keeper has missed the last signature. Each step leaves room for
	// a million maps above a forged one. A keeper that lies about the last number cannot use the numbers up.
	now := clock.Now()
	number := max(min(current.NewestNumber, now.AddDate(100, 0, 0).UnixMicro())+1e6, now.UnixMicro())
	signature, err := auth.SignFile(config.Secrets, config.Text(), number)
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, fs.ErrPermission) {
		return client.ApplyRequest{File: config.Text()}, nil
	}
	if err == nil {
		err = sayWhatIsSigned(s, config, current)
	}
	return client.ApplyRequest{File: config.Text(), Signature: signature, SignatureNumber: number}, err
}

// sayWhatIsSigned lists what a file says of programs and the authority has not signed before. A keeper's own file can
// put a program in the map, so the keeper's list of changes would not show it.
func sayWhatIsSigned(s *session, config *cluster.Config, current client.ClusterMap) error {
	before := cluster.Settings{}
	if auth.CheckFileIn(config.Secrets, current.SignedFile, current.SignatureNumber, current.Signature) == nil {
		signed, err := config.ParseBeside(current.SignedFile)
		if err != nil {
			return err
		}
		before = signed.Settings().Programs()
	}
	after := config.Settings().Programs()
	for _, line := range before.Changes(after) {
		fmt.Fprintln(s.notes, "To be signed, for workers to run:", line)
	}
	for _, name := range slices.Sorted(maps.Keys(config.Programs)) {
		if !slices.Contains(current.Held, name) && !before.SameProgram(after, name) { // the keeper describes those
			fmt.Fprintf(s.notes, "The program %s %s.\n", name, config.Programs[name].Describe())
		}
	}
	return nil
}

func changesOf(outcome client.Applied) string {
	text := "Nothing changes.\n"
	if len(outcome.Changes) > 0 {
		text = strings.Join(outcome.Changes, "\n") + "\n"
	}
	for _, warning := range outcome.Warnings {
		text += "Warning: " + warning + ".\n"
	}
	return text
}

func printApplied(w io.Writer, outcome client.Applied) {
	fmt.Fprintf(w, "%sThe cluster's map is at epoch %d.\n", changesOf(outcome), outcome.Epoch)
	if len(outcome.Unreached) > 0 {
		fmt.Fprintf(w, "These nodes have not confirmed it, and get it when they start or are back: %s.\n",
			strings.Join(outcome.Unreached, ", "))
	}
}
