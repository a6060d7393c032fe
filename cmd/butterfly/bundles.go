package main

import (
	"context"
	"io"

	"github.com/spf13/cobra"

	"github.com/halcyon-daq/butterfly/internal/cli"
)

func init() {
	cmd := &cobra.Command{
		Use:   "bundles RUN",
		Short: "List the tar files in which a settled run goes to an archive",
		Long: `List the tar files in which a settled run goes to an archive. Either site serves each at its
path below /v1/, with the same bytes. Copy them with your site's own tools: see docs/archive.md.`,
		Args: cobra.ExactArgs(1),
	}
	root.AddCommand(onRun(cmd, func(ctx context.Context, s *session, run uint64, _ []string) error {
		bundles, err := s.client.Bundles(ctx, run)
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
