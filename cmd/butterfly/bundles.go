package main

import (
	"context"
	"io"

	"github.com/spf13/cobra"

	"github.com/halcyon-daq/butterfly/client"
	"github.com/halcyon-daq/butterfly/internal/command/cli"
)

func init() {
	cmd := &cobra.Command{
		Use:   "bundles RUN",
		Short: "List the tar files in which a settled run goes to an archive",
		Long: `List the tar files in which a settled run goes to an archive. Either site serves each at its
path below /v1/, with the same bytes. Copy them with your site's own tools: see docs/archive.md.`,
		Args: cobra.ExactArgs(1),
	}
	pass := cmd.Flags().String("pass", "", "list those of this pass's outputs, in place of the raw frames'")
	root.AddCommand(onRun(cmd, func(ctx context.Context, s *session, run uint64, _ []string) error {
		bundles, err := s.bundles(ctx, run, *pass)
		if err != nil {
			return err
		}
		return s.print(bundles, func(w io.Writer) {
			cli.Row(w, "PATH", "BYTES", "ADLER32")
			for _, b := range bundles {
				cli.Row(w, b.Path, b.Size, b.Adler32)
			}
		})
	}))
}

func (s *session) bundles(ctx context.Context, run uint64, pass string) ([]client.Bundle, error) {
	if pass == "" {
		return s.client.Bundles(ctx, run)
	}
	return s.client.OutputBundles(ctx, run, pass)
}
