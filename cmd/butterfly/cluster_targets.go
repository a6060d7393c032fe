package main

import (
	"github.com/spf13/cobra"

	"github.com/halcyon-daq/butterfly/internal/base/statefile"
	"github.com/halcyon-daq/butterfly/internal/command/cli"
	"github.com/halcyon-daq/butterfly/internal/config/cluster"
)

func targetsCommand() *cobra.Command {
	return &cobra.Command{
		Use: "targets FILE", Short: "Print a cluster file's nodes as targets for Prometheus", Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			config, err := cluster.Load(args[0])
			if err != nil {
				return cli.UsageError(err)
			}
			type group struct {
				Targets []string          `json:"targets"`
				Labels  map[string]string `json:"labels"`
			}
			var groups []group
			for _, n := range config.Nodes {
				if n.Addr != "" { // workers have none, and their keepers count them
					labels := map[string]string{"node": n.Name, "location": n.Location, "role": string(n.Role)}
					groups = append(groups, group{[]string{n.Addr}, labels})
				}
			}
			_, err = cmd.OutOrStdout().Write(statefile.JSON(groups)) // which is YAML too
			return err
		},
	}
}
