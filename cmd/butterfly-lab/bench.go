package main

import (
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"slices"

	"github.com/spf13/cobra"
	"github.com/vbauerster/mpb/v8/decor"

	"github.com/halcyon-daq/butterfly/internal/cli"
	"github.com/halcyon-daq/butterfly/internal/cluster"
	"github.com/halcyon-daq/butterfly/lab/bench"
	"github.com/halcyon-daq/butterfly/lab/bench/floor"
)

// benchFrames bounds a benchmark of tiny frames, unless --bytes is given.
const benchFrames = 20_000

func init() {
	cmd := &cobra.Command{
		Use:   "bench",
		Short: "Measure what a gigabyte costs, beside the least that it could",
		Long: `Send frames flat out to a cluster with one buffer and a store a site, and read them
back. Rounds alternate with the floor: a bare relay that encrypts, checksums and
syncs those frames as often as Butterfly must, and does nothing else.

It needs Linux and 8 GB of free disk, and removes what it writes.`,
		Args: cobra.NoArgs,
	}
	opt := bench.Options{FloorArgs: []string{"bench", "floor"}}
	frameSize := cmd.Flags().String("frame-size", "50MB", "the frames' mean `size`")
	total := cmd.Flags().String("bytes", "5GB", "the `size` of all frames together")
	cmd.Flags().Float64Var(&opt.SizeSigma, "size-sigma", 0, "make sizes log-normal, with this sigma")
	cmd.Flags().StringVar(&opt.Dir, "dir", os.TempDir(), "a directory on the disk to measure")
	asJSON := cmd.Flags().Bool("json", false, "print JSON")
	cmd.RunE = func(cmd *cobra.Command, _ []string) (err error) {
		each, err1 := cluster.ParseSize(*frameSize)
		all, err2 := cluster.ParseSize(*total)
		if err := errors.Join(err1, err2); err != nil {
			return cli.UsageError(err)
		}
		if each <= 0 || all < each {
			return cli.UsageError(errors.New("--frame-size must be above zero, and no more than --bytes"))
		}
		opt.FrameSize, opt.Frames = int64(each), int(all/each)
		if !cmd.Flags().Changed("bytes") {
			opt.Frames = min(opt.Frames, benchFrames)
		}
		if opt.Lab, opt.Binary, err = binaries(); err != nil {
			return err
		}
		progress := cli.NewBar(cmd.ErrOrStderr(), "measuring", 3*int64(opt.Frames), decor.Percentage())
		opt.Progress = progress.Increment
		report, err := bench.Run(cmd.Context(), opt)
		progress.Close()
		if err != nil {
			return err
		}
		return cli.Print(cmd.OutOrStdout(), *asJSON, report, func(w io.Writer) { printBench(w, report) })
	}
	cmd.AddCommand(&cobra.Command{
		Use: "floor", Short: "Be one of the floor's receivers", Hidden: true, Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error { return floor.Receive(cmd.InOrStdin(), cmd.OutOrStdout()) },
	})
	root.AddCommand(cmd)
}

func printBench(w io.Writer, r bench.Report) {
	fmt.Fprintf(w, "%d frames (%s) reached both sites and were read back unchanged.\n\n", r.Frames, cli.Size(r.Bytes))
	figure := func(x float64) string { return fmt.Sprintf("%.2f", x) }
	cli.Row(w, "", "BUTTERFLY", "FLOOR", "RATIO", "PEAK RSS")
	cli.Row(w, "GB/s", figure(r.GBPerSecond), figure(r.FloorGBPerSecond), figure(r.GBPerSecond/r.FloorGBPerSecond), " ")
	cli.Row(w, "CPU s/GB", figure(r.CPUPerGB), figure(r.FloorCPUPerGB), figure(r.CPUPerGB/r.FloorCPUPerGB), " ")
	for _, role := range slices.Sorted(maps.Keys(r.CPUPerGBByRole)) {
		cli.Row(w, "  "+role, figure(r.CPUPerGBByRole[role]), figure(r.FloorCPUPerGBByRole[role]), "", cli.Size(r.PeakRSS[role]))
	}
}
