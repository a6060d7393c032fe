package worker

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/halcyon-daq/butterfly/internal/cluster"
	"github.com/halcyon-daq/butterfly/program"
)

// runOnce starts a process for one task. Its output ends when its standard output is closed, unless it is given a path to write to.
func (p *programs) runOnce(ctx context.Context, in *installation, t *task) (output []byte, err error) {
	toFile, paths := in.spec.Mentions(cluster.OutputVariable), t.paths()
	if err := in.spec.CheckExpansion(paths); err != nil {
		return nil, err
	}
	command := in.spec.Expand(paths)
	delete(paths, cluster.InputVariable) // it may be too long for the environment
	// It is opened first, since the program could put a link to another directory in its place.
	var dir *os.File
	if toFile {
		if dir, err = os.Open(t.dir); err != nil {
			return nil, fmt.Errorf("%w: %w", errEnvironment, err)
		}
		defer dir.Close()
	} else {
		delete(paths, cluster.OutputVariable)
	}
	if len(t.Files) > 0 {
		t.space.shown = []string{p.scratch.filesDir()}
	}
	input, err := p.newStandardInput(in.last.Load(), t)
	if err != nil {
		return nil, fmt.Errorf("%w: making its standard input: %w", errEnvironment, err)
	}
	defer input.feed(t.Data)()
	cmd := p.command(command, environment(t.Frame, paths)...)
	cmd.Stdin = input
	proc, printed, err := p.startOnce(in, t, cmd)
	if err != nil {
		return nil, err
	}
	t.process = proc
	defer printed.close()
	defer proc.stop()
	defer context.AfterFunc(ctx, proc.stop)()
	defer proc.keepFresh()()

	if toFile {
		output, err = proc.outputAt(ctx, dir, p.maxOutput(in.name))
	} else {
		output, err = proc.outputPrinted(ctx, t, printed, p.maxOutput(in.name))
	}
	if err == nil {
		err = proc.finish(ctx, t, output, p.maxOutput(in.name))
	}
	proc.stderr.catchUp()
	t.log = proc.stderr.take()
	err = p.judge(proc, t, proc.checkEnd(t, proc.family.Losses(), err))
	if err = proc.learnOfInput(ctx, t, err); err != nil {
		return nil, err
	}
	return output, nil
}

// startOnce starts a process for one task. If its standard output is a file, that is returned.
func (p *programs) startOnce(in *installation, t *task, cmd *exec.Cmd) (_ *process, printed *printFile, err error) {
	if !in.spec.Mentions(cluster.OutputVariable) {
		if printed, err = p.newPrintFile(in.last.Load(), filepath.Join(t.dir, outputFile)); err != nil {
			return nil, nil, fmt.Errorf("%w: making its standard output: %w", errEnvironment, err)
		} else if printed != nil {
			cmd.Stdout = printed.theirs
		}
	}
	proc, err := p.start(in, t.space, cmd, func(*process) {})
	if err != nil {
		printed.close()
	}
	return proc, printed, err
}

// finish gives a task its files, once its program's first process has exited with status 0.
func (p *process) finish(ctx context.Context, t *task, output []byte, maxOutput int64) (err error) {
	dir := outputDir(t.OutputDir)
	used := dir.awaitWriters(ctx, p.isWritten)
	if used {
		p.family.HeedAll()
	}
	if err = p.checkWhole(ctx, t, output); err != nil || !used && !p.awaitLateFiles(ctx, dir) {
		return err
	}
	p.family.HeedAll()
	if err = p.checkAlone(ctx); err == nil {
		t.made, _, err = dir.read(ctx, p.isWritten, maxOutput-int64(len(output)))
	}
	return err
}

// awaitLateFiles is for a task that has no files so far. It reports whether a job that was left running makes some.
// Once a build's job has outlasted this wait and made none, its jobs are taken for daemons.
func (p *process) awaitLateFiles(ctx context.Context, dir outputDir) bool {
	alone := !p.build.leavesDaemon.Load() && p.isAloneSoon(ctx)
	used := dir.awaitWriters(ctx, p.isWritten)
	if !alone && !used && ctx.Err() == nil {
		p.build.leavesDaemon.Store(true)
	}
	return used
}

func (p *process) isAloneSoon(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, exitWithin)
	defer cancel()
	left := 0
	await(ctx, func() bool {
		left, _, _ = p.family.Orphans()
		return left == 0
	})
	return left == 0
}

var errLeftJob = errors.New("a process for which the program did not wait is still running, " +
	"so the files may not be whole: wait for it before the task ends")

// checkAlone fails unless all the program's processes end soon, and well. One that lives on may have more to write.
func (p *process) checkAlone(ctx context.Context) error {
	if !p.isAloneSoon(ctx) {
		return p.explain(errLeftJob)
	}
	return p.waitForOrphans(ctx)
}

// checkWhole fails if an output may be short, though the program's first process exited with status 0.
func (p *process) checkWhole(ctx context.Context, t *task, output []byte) error {
	err := p.waitForOrphans(ctx)
	switch {
	case ctx.Err() != nil: // another process may have been writing still
		return errors.New("its output was not finished")
	case len(output) == 0 && (t.isUnfinished() || p.stderr.saysUnfinished()): // an output may be a wrapper's fallback
		return fmt.Errorf("the program exited with status 0 before its function had returned an output\n%s", &p.stderr)
	}
	return err
}

func (t *task) isUnfinished() bool {
	_, err := os.Lstat(t.unfinished)
	return err == nil
}

// outputPrinted waits for a process to end. The output is in its outlet, or else on standard output.
func (p *process) outputPrinted(ctx context.Context, t *task, file *printFile, maxOutput int64) ([]byte, error) {
	var sent []byte
	var outlet errgroup.Group
	outlet.Go(func() (err error) {
		if sent, err = readOutput(p.outlet, maxOutput); err != nil {
			p.stop()
		}
		return err
	})
	printed, err := p.readPrinted(ctx, file, maxOutput+maxChatter)
	if errors.Is(err, errLargeOutput) {
		return nil, tooLarge(maxOutput)
	}
	p.outlet.writer.Close() // nobody is left who could announce it
	if err = cmp.Or(outlet.Wait(), err); errors.Is(err, errLargeOutput) {
		return nil, err
	}
	if err := p.waitAfterReading(err); err != nil {
		return nil, err
	}
	// The outlet is announced again when the function is done. What follows is a wrapper's: a trailer, or a fallback.
	parts := bytes.Split(printed, p.outlet.announcement())
	if printed = parts[len(parts)-1]; len(sent) > 0 && !t.isUnfinished() {
		printed = append(sent, printed...)
	}
	if int64(len(printed)) > maxOutput {
		return nil, tooLarge(maxOutput)
	}
	return printed, nil
}

// outputAt waits for a process to end, and reads the output that it has left in a directory.
func (p *process) outputAt(ctx context.Context, dir *os.File, maxOutput int64) ([]byte, error) {
	_, err := io.Copy(&p.stderr, p.stdout)
	if err := p.waitAfterReading(err); err != nil {
		return nil, err
	}
	file, _, err := openPlain(dir, outputFile)
	if err != nil {
		return nil, p.explain(fmt.Errorf("the program left no file at $%s: %w", cluster.OutputVariable, err))
	}
	defer file.Close()
	await(ctx, func() bool { return !p.isWritten(file) })
	return readOutput(file, maxOutput)
}

// waitAfterReading is wait, given how the reading of the process's pipes ended.
func (p *process) waitAfterReading(err error) error {
	if err != nil {
		err = fmt.Errorf("%w: reading the output: %w", errEnvironment, err)
	}
	return cmp.Or(p.wait(), err)
}

var errLargeOutput = errors.New("the output is larger than max_frame or the program's max_output")

func tooLarge(maxOutput int64) error { return fmt.Errorf("%w, %d bytes", errLargeOutput, maxOutput) }

func readOutput(from io.Reader, maxOutput int64) ([]byte, error) {
	output, err := io.ReadAll(io.LimitReader(from, maxOutput+1))
	if int64(len(output)) > maxOutput {
		return nil, tooLarge(maxOutput)
	}
	return output, err
}

// paths has the values of the variables that lead into the scratch directory.
func (t *task) paths() map[string][]string {
	paths := map[string][]string{}
	for name, path := range t.Files {
		paths[program.Variable("FILE", name)] = []string{path}
	}
	if t.dir != "" {
		paths[cluster.OutputVariable] = []string{filepath.Join(t.dir, outputFile)}
	}
	if t.OutputDir != "" {
		paths[cluster.OutputDirVariable] = []string{t.OutputDir}
	}
	if t.unfinished != "" {
		paths[program.UnfinishedVariable] = []string{t.unfinished}
	}
	if len(t.Inputs) > 0 {
		paths["BUTTERFLY_INPUTS"] = []string{filepath.Join(t.dir, inputsFile)}
		paths[cluster.InputListVariable] = []string{filepath.Join(t.dir, inputListFile)}
		present := []string{}
		for _, in := range t.Inputs {
			if in.Path != "" {
				present = append(present, in.Path)
			}
		}
		paths[cluster.InputVariable] = present
	}
	return paths
}

func environment(f program.Frame, paths map[string][]string) []string {
	env := []string{
		"BUTTERFLY_RUN=" + strconv.FormatUint(f.Run, 10),
		"BUTTERFLY_STREAM=" + f.Stream,
		"BUTTERFLY_FRAME=" + strconv.FormatUint(uint64(f.N), 10),
		"BUTTERFLY_PASS=" + f.Pass,
		"BUTTERFLY_ATTEMPT=" + f.Attempt,
		cluster.ParametersVariable(f.Parameters),
	}
	for _, name := range slices.Sorted(maps.Keys(f.Parameters)) {
		env = append(env, program.Variable("PARAM", name)+"="+f.Parameters[name])
	}
	for name, list := range paths {
		env = append(env, name+"="+strings.Join(list, " "))
	}
	return env
}
