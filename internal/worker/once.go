package worker

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/halcyon-daq/butterfly/internal/cluster"
	"github.com/halcyon-daq/butterfly/program"
)

// runOnce starts a process for one task. Its output ends when its standard output is closed, unless it is given a path to write to.
func (p *programs) runOnce(ctx context.Context, spec cluster.Program, t *task, maxOutput int64) ([]byte, error) {
	toFile, paths := spec.Mentions(cluster.OutputVariable), t.paths()
	spec.Command = spec.Expand(paths)
	delete(paths, cluster.InputVariable) // it may be too long for the environment
	if !toFile {
		delete(paths, cluster.OutputVariable)
	}
	// It is opened first, since the program could put a link to another directory in its place.
	var dir *os.File
	if toFile {
		var err error
		if dir, err = os.Open(t.dir); err != nil {
			return nil, fmt.Errorf("%w: %w", errEnvironment, err)
		}
		defer dir.Close()
	}
	proc, err := start(p.command(spec, environment(t.Frame, paths)...))
	if err != nil {
		return nil, err
	}
	defer proc.stop()
	defer context.AfterFunc(ctx, proc.stop)()
	go func() {
		_, _ = proc.stdin.Write(t.Data) // a program need not read all of its frame
		proc.stdin.Close()
	}()

	var output []byte
	if toFile {
		_, err = io.Copy(&proc.stderr, proc.stdout)
	} else if output, err = readOutput(proc.stdout, maxOutput); errors.Is(err, errLargeOutput) {
		return nil, err
	}
	if failure := proc.wait(); failure != nil {
		return nil, failure
	}
	if err != nil {
		return nil, fmt.Errorf("%w: reading the output: %w", errEnvironment, err)
	}
	t.stderr = proc.stderr.String()
	if !toFile {
		return output, nil
	}
	file, err := openOutput(dir)
	if err != nil {
		return nil, proc.explain(fmt.Errorf("the program left no file at $%s: %w", cluster.OutputVariable, err))
	}
	defer file.Close()
	await(ctx, func() bool { return !beingWritten(file) })
	return readOutput(file, maxOutput)
}

// openOutput takes only a plain file. A link could lead to the worker's secrets, and a pipe could keep it waiting.
func openOutput(dir *os.File) (*os.File, error) {
	fd, err := unix.Openat(int(dir.Fd()), outputFile, unix.O_RDONLY|unix.O_NOFOLLOW|unix.O_NONBLOCK|unix.O_CLOEXEC, 0)
	if err != nil {
		return nil, err
	}
	file := os.NewFile(uintptr(fd), outputFile)
	if info, err := file.Stat(); err != nil || !info.Mode().IsRegular() {
		return nil, errors.Join(errors.New("it is not a plain file"), err, file.Close())
	}
	return file, nil
}

var errLargeOutput = errors.New("the output is larger than max_frame or the program's max_output")

func readOutput(from io.Reader, maxOutput int64) ([]byte, error) {
	output, err := io.ReadAll(io.LimitReader(from, maxOutput+1))
	if int64(len(output)) > maxOutput {
		return nil, fmt.Errorf("%w, %d bytes", errLargeOutput, maxOutput)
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
	parameters, _ := json.Marshal(f.Parameters) // strings always encode
	env := []string{
		"BUTTERFLY_RUN=" + strconv.FormatUint(f.Run, 10),
		"BUTTERFLY_STREAM=" + f.Stream,
		"BUTTERFLY_FRAME=" + strconv.FormatUint(uint64(f.N), 10),
		"BUTTERFLY_PASS=" + f.Pass,
		"BUTTERFLY_ATTEMPT=" + f.Attempt,
		"BUTTERFLY_PARAMETERS=" + string(parameters),
	}
	for _, name := range slices.Sorted(maps.Keys(f.Parameters)) {
		env = append(env, program.Variable("PARAM", name)+"="+f.Parameters[name])
	}
	for name, list := range paths {
		env = append(env, name+"="+strings.Join(list, " "))
	}
	return env
}
