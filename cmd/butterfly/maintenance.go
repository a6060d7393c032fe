package main

import (
	"context"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"github.com/halcyon-daq/butterfly/client"
	"github.com/halcyon-daq/butterfly/internal/base/clock"
	"github.com/halcyon-daq/butterfly/internal/command/cli"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
)

func init() {
	cmd := &cobra.Command{
		Use: "maintenance", Short: "Begin or end planned work at a site", Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error { return cmd.Help() },
	}
	cmd.AddCommand(beginMaintenanceCommand(), endMaintenanceCommand())
	root.AddCommand(cmd)
}

func beginMaintenanceCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "begin SITE UNTIL",
		Short: "Drain a site's workers, and quiet the alarms that its absence explains",
		Long: `Drain a site's workers, and quiet the alarms that its absence explains.

UNTIL is a duration from now, such as 4h, or a time such as 2027-01-04T18:00:00Z.
Repeat the command to move it. It is refused while the other site is out, or is in
maintenance itself. The site goes on taking frames until you stop it.`,
		Args: cobra.ExactArgs(2),
	}
	return connected(cmd, func(ctx context.Context, s *session, args []string) error {
		until, err := frame.ParseTime(args[1])
		if lasts, notOne := time.ParseDuration(args[1]); notOne == nil {
			until = clock.Now().Add(lasts)
		} else if err != nil {
			return cli.UsageError(fmt.Errorf("%w, or a duration such as 4h", err))
		}
		if err := s.client.BeginMaintenance(ctx, args[0], until); err != nil {
			return err
		}
		return s.print(client.Maintenance{Site: args[0], Until: until}, func(w io.Writer) {
			fmt.Fprintf(w, "%s is in maintenance until %s. `butterfly status` says when its workers have drained.\n",
				args[0], until.Format(time.RFC3339))
		})
	})
}

func endMaintenanceCommand() *cobra.Command {
	const short = "End a site's maintenance before its time"
	cmd := &cobra.Command{Use: "end SITE", Short: short, Long: short + ".", Args: cobra.ExactArgs(1)}
	return connected(cmd, func(ctx context.Context, s *session, args []string) error {
		if err := s.client.EndMaintenance(ctx, args[0]); err != nil {
			return err
		}
		return s.print(struct{}{}, func(w io.Writer) { fmt.Fprintf(w, "%s is not in maintenance.\n", args[0]) })
	})
}
