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
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/program"
)

// runOnce starts a process for one task. The task ends when that and all its descendants have.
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
	input, endInput, err := standardInput(in.spec, t)
	if err != nil {
		return nil, fmt.Errorf("%w: making its standard input: %w", errEnvironment, err)
	}
	defer endInput()
	cmd := p.command(command, t.share, environment(t, paths)...)
	cmd.Stdin = input
	proc, err := p.start(in, t.space, cmd, func(*process) {})
	if err != nil {
		return nil, err
	}
	t.process = proc
	t.discountWatch(proc)
	defer proc.stop()
	defer context.AfterFunc(ctx, proc.stop)()

	if toFile {
		output, err = proc.outputAt(ctx, dir, p.maxOutput(in.name))
	} else {
		output, err = proc.outputPrinted(ctx, t, p.maxOutput(in.name))
	}
	if err == nil {
		err = proc.finish(ctx, t, output, p.maxOutput(in.name))
	}
	proc.stderr.catchUp()
	t.log = proc.stderr.take()
	if err = p.judge(proc, t, proc.checkEnd(t, proc.family.Losses(), err)); err != nil {
		return nil, err
	}
	return output, nil
}

// finish gives a task its files, once all its processes have ended well.
func (p *process) finish(ctx context.Context, t *task, output []byte, maxOutput int64) (err error) {
	if p.stderr.refusesBanner(t.unfinished) {
		return errors.New(program.BannerRefusal)
	}
	if len(output) == 0 && (t.isUnfinished() || p.stderr.saysUnfinished()) { // an output may be a wrapper's fallback
		return fmt.Errorf("the program exited with status 0 before its function had returned an output\n%s", &p.stderr)
	}
	if err := p.family.HiddenFailure(); err != nil {
		return p.explain(fmt.Errorf("%w; if that is harmless, write { COMMAND || true; }", err))
	}
	t.made, _, err = outputDir(t.OutputDir).read(ctx, p.isWritten, maxOutput-int64(len(output)))
	return err
}

// lingerLimit is how long a task's other processes may run on, once the first has exited and standard output is closed.
// One that is still there is taken for a daemon, which would hold the slot for ever.
const lingerLimit = 5 * time.Second

// awaitAll fails unless all of a task's processes end well. It is given how the reading of their output ended.
func (p *process) awaitAll(ctx context.Context, reading error) error {
	if err := p.wait(); err != nil {
		return err
	} else if reading != nil {
		return fmt.Errorf("%w: reading the output: %w", errEnvironment, reading)
	}
	grace, cancel := context.WithTimeout(ctx, lingerLimit)
	defer cancel()
	var left string
	var failure error
	await(grace, func() bool {
		left, failure = p.family.Orphans()
		return left == "" || failure != nil
	})
	switch {
	case ctx.Err() != nil:
		return errors.New("its output was not finished")
	case failure != nil:
		return p.explain(fmt.Errorf("a process for which the program did not wait ended with %w", failure))
	case left != "":
		return p.explain(fmt.Errorf("its process %q is still running, %s after the program's own has exited: "+
			"wait for it, or stop it", left, lingerLimit))
	}
	return nil
}

func (t *task) isUnfinished() bool {
	_, err := os.Lstat(t.unfinished)
	return err == nil
}

// outputPrinted waits for a process to end. The output is in its outlet, or else on standard output.
func (p *process) outputPrinted(ctx context.Context, t *task, maxOutput int64) ([]byte, error) {
	var sent []byte
	var outlet errgroup.Group
	outlet.Go(func() (err error) {
		if sent, err = readOutput(p.outlet, maxOutput); err != nil {
			p.stop()
		}
		return err
	})
	awaitReadable(p.stdout)
	p.hasPrinted.Store(true)
	printed, err := readOutput(p.stdout, maxOutput+maxChatter)
	if errors.Is(err, errLargeOutput) {
		return nil, tooLarge(maxOutput)
	}
	p.outlet.writer.Close() // nobody is left who could announce it
	if err = cmp.Or(outlet.Wait(), err); errors.Is(err, errLargeOutput) {
		return nil, err
	}
	if err := p.awaitAll(ctx, err); err != nil {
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
	if err := p.awaitAll(ctx, err); err != nil {
		return nil, err
	}
	file, _, err := openPlain(dir, outputFile)
	if err != nil {
		return nil, p.explain(fmt.Errorf("the program left no file at $%s: %w", cluster.OutputVariable, err))
	}
	defer file.Close()
	return readOutput(file, maxOutput)
}

// awaitReadable returns once a pipe has bytes or has ended. It takes none.
func awaitReadable(pipe *os.File) {
	if conn, err := pipe.SyscallConn(); err == nil {
		_ = conn.Read(func(uintptr) bool { return !isQuiet(pipe) }) // the read that follows says what is wrong
	}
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

func environment(t *task, paths map[string][]string) []string {
	f := t.Frame
	env := []string{
		"BUTTERFLY_RUN=" + strconv.FormatUint(f.Run, 10),
		"BUTTERFLY_STREAM=" + f.Stream,
		"BUTTERFLY_FRAME=" + strconv.FormatUint(uint64(f.N), 10),
		"BUTTERFLY_PASS=" + f.Pass,
		"BUTTERFLY_ATTEMPT=" + f.Attempt,
		"BUTTERFLY_ATTRIBUTES=" + cmp.Or(string(t.attributes), "{}"),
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
