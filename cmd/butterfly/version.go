package main

import (
	"fmt"
	"runtime"

	"github.com/spf13/cobra"

	"github.com/halcyon-daq/butterfly/internal/base/version"
)

func init() {
	root.Version = fmt.Sprintf("%s (protocol %d, %s, %s/%s)",
		version.Build(), version.Protocol, runtime.Version(), runtime.GOOS, runtime.GOARCH)
	root.SetVersionTemplate("butterfly {{.Version}}\n")
	root.AddCommand(&cobra.Command{
		Use: "version", Short: "Print this program's build", Args: cobra.NoArgs,
		Run: func(cmd *cobra.Command, _ []string) {
			fmt.Fprintln(cmd.OutOrStdout(), "butterfly", root.Version)
		},
	})
}
