package main

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"slices"
	"time"

	"github.com/spf13/cobra"
	"github.com/vbauerster/mpb/v8/decor"

	"github.com/halcyon-daq/butterfly/internal/base/bytesize"
	"github.com/halcyon-daq/butterfly/internal/command/cli"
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
back. That is done twice: for copying alone, and for the whole job, in which a program
reads each frame and its result is committed. Rounds alternate with the floor: a bare
relay that encrypts, checksums and syncs those frames as often as Butterfly must.
Each side is first warmed up with half a round, which is not measured.

It needs Linux and 12 GB of free disk, and removes what it writes.`,
		Args: cobra.NoArgs,
	}
	opt := bench.Options{FloorArgs: []string{"bench", "floor"}, ProgramArgs: []string{"bench", "program"}}
	frameSize := cmd.Flags().String("frame-size", "50MB", "the frames' mean `size`")
	total := cmd.Flags().String("bytes", "5GB", "the `size` of all frames together")
	cmd.Flags().Float64Var(&opt.SizeSigma, "size-sigma", 0.3, "the sigma of the log-normal sizes; 0 makes them even")
	// This shows what a program's start costs. It is off because the floor starts none. Turn it on if yours is not
	// resident. See journal/bench-floor.md.
	cmd.Flags().BoolVar(&opt.ProcessEach, "process-each", false, "start cksum for each frame, and no resident program")
	cmd.Flags().StringVar(&opt.Dir, "dir", os.TempDir(), "a directory on the disk to measure")
	cmd.Flags().StringSliceVar(&opt.Disks, "disks", nil, "absolute `PATHS` on several disks, which one site's store then uses; the floor does not")
	// This gives programs a form to parse; there is no gain to measure. It is off because people read text. Turn it on to compare runs in a
	// script. No journal entry is about it.
	asJSON := cmd.Flags().Bool("json", false, "print JSON")
	cmd.RunE = func(cmd *cobra.Command, _ []string) (err error) {
		each, err1 := bytesize.Parse(*frameSize)
		all, err2 := bytesize.Parse(*total)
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
		progress := cli.NewBar(cmd.ErrOrStderr(), "measuring", bench.Steps*int64(opt.Frames), decor.Percentage())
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
	cmd.AddCommand(&cobra.Command{
		Use: "program", Short: "Be the workers' program", Hidden: true, Args: cobra.NoArgs,
		Run: func(*cobra.Command, []string) { bench.Serve() },
	})
	cmd.AddCommand(benchOverloadCommand())
	root.AddCommand(cmd)
}

func benchOverloadCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "overload",
		Short: "Count the frames that two cores finish when they are offered too many",
		Long: `Offer 600 streams of 1 kB frames to a whole cluster on two cores, at each rate in turn.
A system that bears overload finishes as many at the highest rate as at its best.
It needs Linux and taskset.`,
		Args: cobra.NoArgs,
	}
	var opt bench.OverloadOptions
	rates := cmd.Flags().IntSlice("rates", []int{300, 600, 1200, 2400}, "the frames a second to offer, each to a new cluster")
	cmd.Flags().DurationVar(&opt.For, "for", 30*time.Second, "how long to offer each; the first third is not counted")
	cmd.Flags().StringVar(&opt.CPUs, "cpus", "0,1", "the `LIST` of processors that the cluster shares")
	cmd.Flags().StringVar(&opt.Binary, "butterfly", "", "another butterfly `PROGRAM` to measure, such as an older version's")
	cmd.Flags().StringVar(&opt.Dir, "dir", os.TempDir(), "a directory for the cluster")
	// This gives programs a form to parse; there is no gain to measure. It is off because people read text. Turn it on to compare runs in a
	// script. No journal entry is about it.
	asJSON := cmd.Flags().Bool("json", false, "print JSON")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		if slices.Min(*rates) <= 0 {
			return cli.UsageError(errors.New("--rates must be above zero"))
		}
		lab, beside, err := binaries()
		if err != nil {
			return err
		}
		opt.Lab, opt.Binary = lab, cmp.Or(opt.Binary, beside)
		var all []bench.Overload
		for _, rate := range *rates {
			fmt.Fprintf(cmd.ErrOrStderr(), "offering %d frames a second\n", rate)
			result, err := bench.RunOverload(cmd.Context(), opt, rate)
			if err != nil {
				return err
			}
			all = append(all, result)
		}
		return cli.Print(cmd.OutOrStdout(), *asJSON, all, func(w io.Writer) { printOverload(w, all) })
	}
	return cmd
}

func printOverload(w io.Writer, all []bench.Overload) {
	best := slices.MaxFunc(all, func(a, b bench.Overload) int { return cmp.Compare(a.Finished, b.Finished) })
	cli.Row(w, "OFFERED/S", "TAKEN/S", "FINISHED/S", "OF THE BEST")
	for _, o := range all {
		cli.Row(w, o.Offered, int(o.Taken), int(o.Finished), fmt.Sprintf("%.2f", o.Finished/cmp.Or(best.Finished, 1)))
	}
}

func printBench(w io.Writer, r bench.Report) {
	fmt.Fprintf(w, "%d frames (%s) reached both sites and were read back unchanged.\n", r.Frames, cli.Size(r.Bytes))
	fmt.Fprintf(w, "A lone frame took %.0f ms from its close to its result.\n", r.CloseToResult)
	printComparison(w, "THE WHOLE JOB", r.WholeJob)
	printComparison(w, "COPYING ALONE", r.Comparison)
}

func printComparison(w io.Writer, job string, c bench.Comparison) {
	figure := func(x float64) string { return fmt.Sprintf("%.2f", x) }
	row := func(of string, own, floor float64) {
		cli.Row(w, of, figure(own), figure(floor), figure(own/floor), " ")
	}
	fmt.Fprintln(w)
	cli.Row(w, job, "BUTTERFLY", "FLOOR", "RATIO", "PEAK RSS")
	row("GB/s", c.GBPerSecond, c.FloorGBPerSecond)
	row("CPU ms/frame", c.CPUPerFrame, c.CPUPerFrame*c.FloorCPUPerGB/c.CPUPerGB)
	row("CPU s/GB", c.CPUPerGB, c.FloorCPUPerGB)
	for _, role := range slices.Sorted(maps.Keys(c.CPUPerGBByRole)) {
		own, floor := c.CPUPerGBByRole[role], c.FloorCPUPerGBByRole[role]
		cli.Row(w, "  "+role, figure(own), figure(floor), "", cli.Size(c.PeakRSS[role]))
	}
}
