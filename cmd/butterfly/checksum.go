package main

import (
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/halcyon-daq/butterfly/internal/frame"
)

func init() {
	root.AddCommand(&cobra.Command{
		Use:   "checksum",
		Short: "Print the checksum and size of standard input",
		Long: `Print the checksum (XXH3-128) and size of standard input.
This is the prompt pass's program in a cluster that "up" started without one.`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			hasher := frame.NewHasher()
			size, err := io.Copy(hasher, cmd.InOrStdin())
			if err == nil {
				_, err = fmt.Fprintln(cmd.OutOrStdout(), hasher.Sum(), size)
			}
			return err
		},
	})
}
