package main

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"path/filepath"
	"slices"

	"github.com/spf13/cobra"

	"github.com/halcyon-daq/butterfly/internal/command/cli"
	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/internal/worker"
)

func init() {
	var clusterPath, outputDir string
	var parameters, files, attributes []string
	var trial worker.Trial
	cmd := &cobra.Command{
		Use:   "try PROGRAM FILE... --cluster CLUSTER_FILE",
		Short: "Run a program on a file exactly as a worker would, with no cluster",
		Long: `Run one of the cluster file's programs on FILE, with the worker's own code: in the
same directory and sandbox, and with the same limits. No cluster need be running.
The output goes to standard output, and the task's log to standard error.
It exits 0 only if the task would succeed.

The task has the parameters of the file's pass that runs the program. Several
FILEs are the consecutive frames of one task, as in a pass with a span.`,
		Args: cobra.MinimumNArgs(2),
		RunE: func(cmd *cobra.Command, args []string) error {
			trial.Program, trial.Paths = args[0], args[1:]
			config, err := cluster.Load(clusterPath)
			if err == nil {
				err = describeTrial(&trial, config, parameters, files)
			}
			if err == nil {
				trial.FrameAttributes, err = attributesOfTrial(attributes, len(trial.Paths))
			}
			if err != nil {
				return cli.UsageError(err)
			}
			outcome, err := worker.Try(cmd.Context(), config, trial)
			_, _ = cmd.ErrOrStderr().Write(outcome.Log) // nothing depends on it
			if err != nil {
				return fmt.Errorf("the task would not succeed: %w", err)
			}
			return deliverTrial(outcome, outputDir, cmd.OutOrStdout(), cmd.ErrOrStderr())
		},
	}
	flags := cmd.Flags()
	flags.StringVar(&clusterPath, "cluster", "", "the cluster `FILE`, which declares the program")
	flags.StringVar(&trial.Pass, "pass", "", "be a task of the pass `NAME` (default: the file's first that runs it)")
	flags.StringArrayVar(&parameters, "param", nil, "set a parameter, as `NAME=VALUE`")
	flags.StringArrayVar(&files, "file", nil, "give the pass a file, as `NAME=PATH`")
	flags.StringArrayVar(&attributes, "attributes", nil, "the frame's attributes, as `JSON`; repeat it for each FILE")
	flags.StringVar(&outputDir, "output-dir", "", "put the task's output files in `DIR`")
	flags.Uint64Var(&trial.Run, "run", 1, "the task's run `NUMBER`")
	flags.StringVar(&trial.Stream, "stream", "", "the task's stream `NAME` (default: the file's first)")
	flags.Uint32Var(&trial.N, "frame", 0, "the task's frame `NUMBER`")
	cobra.CheckErr(cmd.MarkFlagRequired("cluster"))
	root.AddCommand(cmd)
}

// describeTrial completes a trial from the cluster file and the options.
func describeTrial(trial *worker.Trial, config *cluster.Config, parameters, files []string) error {
	if _, known := config.Programs[trial.Program]; !known {
		return fmt.Errorf("the cluster file has no program named %q, only %q",
			trial.Program, slices.Sorted(maps.Keys(config.Programs)))
	}
	for _, name := range append([]string{frame.Prompt}, slices.Sorted(maps.Keys(config.Passes))...) {
		if trial.Pass == "" && cmp.Or(config.Passes[name].Program, frame.Prompt) == trial.Program {
			trial.Pass = name
		}
	}
	pass := config.Passes[trial.Pass]
	trial.Pass, trial.Attempt = cmp.Or(trial.Pass, "try"), "try"
	trial.Stream = cmp.Or(trial.Stream, cmp.Or(config.Streams()...))
	trial.Several = pass.Input != "" || len(pass.Groups) > 0 || pass.Span != nil && *pass.Span != 1
	given, errParameters := parseParameters(parameters)
	paths, err := parsePairs("file", files)
	trial.Parameters, trial.Files = map[string]string{}, paths
	maps.Copy(trial.Parameters, pass.Parameters)
	maps.Copy(trial.Parameters, given)
	for _, path := range slices.AppendSeq(slices.Clone(trial.Paths), maps.Values(trial.Files)) {
		_, missing := os.Stat(path)
		err = errors.Join(err, missing)
	}
	return errors.Join(err, errParameters, cluster.CheckParameters(trial.Parameters))
}

func attributesOfTrial(texts []string, files int) (all []frame.Attributes, _ error) {
	if len(texts) > 0 && len(texts) != files {
		return nil, fmt.Errorf("give --attributes once for each of the %d files, or not at all", files)
	}
	for _, text := range texts {
		attributes, err := frame.ParseAttributes(text)
		if err != nil {
			return nil, err
		}
		all = append(all, attributes)
	}
	return all, nil
}

func deliverTrial(outcome worker.Outcome, dir string, out, notes io.Writer) error {
	for _, f := range outcome.Files {
		if dir == "" {
			fmt.Fprintf(notes, "The task made the file %s, of %d bytes. --output-dir keeps it.\n", f.Name, len(f.Data))
			continue
		}
		if err := errors.Join(
			os.MkdirAll(dir, 0o755),
			os.WriteFile(filepath.Join(dir, f.Name), f.Data, 0o644),
		); err != nil {
			return err
		}
	}
	fmt.Fprintf(notes, "The task used %s.\n", describeUsage(outcome.Used.CPUSeconds(), outcome.Used.PeakBytes()))
	_, err := out.Write(outcome.Output)
	return err
}
