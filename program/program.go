// Package program is all that a processing program written in Go needs:
//
//	func main() {
//		program.Serve(func(f program.Frame) ([]byte, error) { return reconstruct(f.Data) })
//	}
//
// The same binary then works whether workers start it for each frame, keep it resident
// or share it between slots. docs/resident-programs.md gives the protocols, for other languages.
package program

import (
	"bufio"
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"runtime"
	"slices"
	"strconv"

	"golang.org/x/sys/unix"

	"github.com/halcyon-daq/butterfly/internal/model/preempt"
)

// A Frame is one task: a frame in Data, or else the Inputs of a group of streams over a span of frames.
// Its JSON is the line that precedes the frame's bytes on a resident program's standard input.
type Frame struct {
	Run    uint64 `json:"run"`
	Stream string `json:"stream"`
	N      uint32 `json:"frame"`
	Pass   string `json:"pass"`
	// Attempt names this try at the frame. A frame may be tried more than once.
	Attempt string `json:"attempt"`
	// Parameters were fixed when the pass began.
	Parameters map[string]string `json:"parameters"`
	Size       int64             `json:"size"`
	Data       []byte            `json:"-"`
	// Attributes are what the frame's sender said about it, such as its "name" and "time".
	// In a task of several inputs, each Input has its own.
	Attributes map[string]string `json:"attributes,omitempty"`
	// Inputs are in order of stream and frame. With them, Stream is the group's name and N the span's first frame.
	Inputs []Input `json:"inputs,omitempty"`
	// Files has the paths of the pass's files, for a resident or shared program. File works for any.
	Files map[string]string `json:"files,omitempty"`
	// OutputDir is this task's own directory, for files that are to be committed with the output.
	// A shared program must make it first. OutputPath does that, and works for any program.
	OutputDir string `json:"output_dir,omitempty"`
	// LogFile is where a shared program may write this task's log, to keep it apart from other tasks'.
	LogFile string `json:"log,omitempty"`
}

// An Answer is the line with which a resident program answers a frame: an
// Error, or else the Size of the output that follows.
type Answer struct {
	// Attempt repeats the frame's, so that the answer cannot be taken for another's.
	Attempt string `json:"attempt"`
	Size    *int64 `json:"size,omitempty"`
	Error   string `json:"error,omitempty"`
	// Setup says that this process must be given only tasks with the same parameters and files as this one.
	Setup bool `json:"setup,omitempty"`
	// Pool says that the child processes which the task has started are idle, and are meant to outlive it.
	Pool bool `json:"pool,omitempty"`
}

// UnfinishedVariable has the path of a file that a program which was started for one frame keeps while it works on it.
// The worker can so tell an empty output from an exit with status 0 in the middle, which Serve cannot intercept,
// and from a failure whose status a wrapper has hidden. After a failure the file stays, and is no longer empty.
const UnfinishedVariable = "BUTTERFLY_UNFINISHED"

// A program that cannot make that file, as in a container, writes these lines to standard error in its place.
const (
	BegunLine    = "butterfly: the function has begun\n"
	ReturnedLine = "butterfly: the function has returned\n"
)

// PipesVariable has the path of a directory with a named pipe, "pipe-" and the inode number of the standard output
// that the worker gave the program. A program that finds it may open it, and announce that on standard output with
// a zero byte, the path and a newline. The worker then takes the outputs from that pipe, to which nothing prints.
// A program for one frame says so again at its end, and what a wrapper prints after that is added to the output.
// If a wrapper has led standard output elsewhere, there is no such pipe, and the outputs go to the wrapper.
const PipesVariable = "BUTTERFLY_PIPES"

// This comes before main, so that a program which asks for a signal there gets it, and the worker sees that.
func init() {
	if os.Getenv("BUTTERFLY_WORKER") != "" {
		preempt.Uncatch()
	}
}

// Serve calls process for each frame that the worker gives this program, and
// returns when there are no more. The calls come one at a time, unless the cluster file
// says that the program is shared. If a program that was started for one frame fails
// on it, Serve ends the process with status 1.
//
// From here on all that is printed to standard output, also by libraries in C, goes to standard error.
// What was printed before is no part of an output either. If a wrapper may already have read it, the task fails.
//
// The function must not return before the goroutines that write its files have finished.
func Serve(process func(Frame) ([]byte, error)) { serve(process, nil) }

// serve is Serve. If load is set, the process has a setup, which load runs before the first task is read.
func serve(process func(Frame) ([]byte, error), load func() error) {
	out, announce, err := takeStandardOutput()
	switch {
	case err != nil:
	case os.Getenv("BUTTERFLY_SHARED") == "1":
		err = serveShared(process, load)
		runtime.KeepAlive(out) // or it would be closed when it is collected
	case os.Getenv("BUTTERFLY_RESIDENT") == "1":
		var frames *os.File
		if frames, err = takeStandardInput(); err == nil && load != nil {
			err = load()
		}
		if err == nil {
			err = serveResident(frames, out, process, load != nil)
		}
	default:
		err = errors.Join(serveOne(os.Stdin, out, process), announce())
	}
	if err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}

// takeStandardInput returns that, and leaves an empty pipe in its place for any tool that reads it.
// With /dev/null there, the worker would take the program for a job in a shell's background.
func takeStandardInput() (*os.File, error) {
	empty, writer, err := os.Pipe()
	if err != nil {
		return nil, err
	}
	defer empty.Close()
	defer writer.Close()
	fd, err := unix.FcntlInt(os.Stdin.Fd(), unix.F_DUPFD_CLOEXEC, 0)
	if err != nil {
		return nil, err
	}
	return os.NewFile(uintptr(fd), "frames"), unix.Dup2(int(empty.Fd()), int(os.Stdin.Fd()))
}

// takeStandardOutput returns where the outputs go, and puts standard error in the place of standard output.
// If the program has pointed os.Stdout elsewhere, that file takes the outputs, and stays the program's to close.
func takeStandardOutput() (out *os.File, announce func() error, _ error) {
	announce = func() error { return nil }
	if moved := os.Stdout; moved.Fd() != 1 {
		os.Stdout = os.Stderr
		return moved, announce, nil
	}
	if fd, err := strconv.Atoi(os.Getenv(outputFDVariable)); err == nil {
		unix.CloseOnExec(fd)
		return os.NewFile(uintptr(fd), "output"), announce, errors.Join(os.Unsetenv(outputFDVariable), unix.Dup2(2, 1))
	}
	fd, err := unix.FcntlInt(1, unix.F_DUPFD_CLOEXEC, 0)
	if err != nil {
		return nil, nil, fmt.Errorf("taking standard output: %w", err)
	}
	stdout := os.NewFile(uintptr(fd), "output")
	pipe, err := openPipe()
	if err != nil {
		return stdout, announce, errors.Join(checkNothingPrinted(stdout), unix.Dup2(2, 1))
	}
	announce = func() error {
		_, err := fmt.Fprintf(stdout, "\x00%s\n", pipe.Name())
		return err
	}
	return pipe, announce, errors.Join(announce(), unix.Dup2(2, 1))
}

// outputFDVariable names a descriptor that a wrapper has opened for the outputs alone.
const outputFDVariable = "BUTTERFLY_OUTPUT_FD"

// BannerRefusal fails a task if it is in the log or in the file of UnfinishedVariable, whatever a wrapper makes of the
// exit status.
const BannerRefusal = "butterfly: the program wrote something before it began to serve, " +
	"which a wrapper may have taken for output: start it as `" + outputFDVariable + "=3 PROGRAM 3>&1 >&2`"

// checkNothingPrinted fails a program for one task if a banner may already be in the standard output that is to carry
// its output. A pipe does not say what it has carried, so this goes by Linux's count of all that the process has
// written. If a shell had written before it became this program, the worker has noted how much in a link beside the
// file of UnfinishedVariable.
func checkNothingPrinted(stdout *os.File) error {
	if info, err := stdout.Stat(); os.Getenv("BUTTERFLY_ATTEMPT") == "" ||
		err == nil && info.Mode().IsRegular() && info.Size() == 0 {
		return nil
	}
	var ignored, written, writes, writtenBefore, writesBefore int64
	counts, _ := os.ReadFile("/proc/self/io") // without it, nothing is known
	_, _ = fmt.Sscanf(
		string(counts),
		"rchar: %d\nwchar: %d\nsyscr: %d\nsyscw: %d",
		&ignored,
		&written,
		&ignored,
		&writes,
	)
	before, _ := os.Readlink(fmt.Sprint(os.Getenv(UnfinishedVariable), "-", os.Getpid())) // mostly there is none
	_, _ = fmt.Sscan(before, &writtenBefore, &writesBefore)
	if written-writtenBefore == 8*(writes-writesBefore) { // Go's runtime wakes its own poller with eight bytes
		return nil
	}
	_ = os.WriteFile(os.Getenv(UnfinishedVariable), []byte(BannerRefusal), 0o600) // or the worker finds it in the log
	return errors.New(BannerRefusal)
}

// openPipe opens the one that PipesVariable describes.
func openPipe() (*os.File, error) {
	var stdout unix.Stat_t
	if err := unix.Fstat(1, &stdout); err != nil {
		return nil, err
	}
	return os.OpenFile(fmt.Sprintf("%s/pipe-%d", os.Getenv(PipesVariable), stdout.Ino), os.O_WRONLY, 0)
}

func serveOne(in io.Reader, out io.Writer, process func(Frame) ([]byte, error)) error {
	f, err := readOne(in)
	finished, unmark := false, markUnfinished() // not sooner: until the input ends, the file belongs to a pipeline's earlier stage
	defer func() { unmark(finished) }()
	if err != nil {
		return err
	}
	output, err := process(f)
	if err != nil {
		return err
	}
	_, err = out.Write(output)
	finished = err == nil
	return err
}

// readOne reads the task of a program that was started for one.
func readOne(in io.Reader) (Frame, error) {
	f, err := frameFromEnvironment()
	if err != nil {
		return f, err
	}
	if path := os.Getenv("BUTTERFLY_INPUTS"); path != "" {
		f.Inputs, err = readInputs(path)
	}
	if err == nil && f.Inputs == nil {
		f.Data, err = readToEnd(in)
	} else if err == nil {
		f.Data, err = besideInputs(in)
	}
	if err != nil {
		return f, fmt.Errorf("reading the input: %w", err)
	}
	f.Size = int64(len(f.Data))
	return f, nil
}

// besideInputs reads standard input when it is a wrapper's. That may have put an input there,
// or be reading a list from it, so a file keeps its position, and a pipe gets its bytes back.
func besideInputs(in io.Reader) ([]byte, error) {
	file, ok := in.(*os.File)
	if !ok {
		return io.ReadAll(in)
	}
	if info, err := file.Stat(); err == nil && info.Mode()&os.ModeCharDevice != 0 {
		return nil, nil
	}
	if position, err := file.Seek(0, io.SeekCurrent); err == nil {
		return io.ReadAll(io.NewSectionReader(file, position, math.MaxInt64))
	}
	data, err := io.ReadAll(file)
	if err != nil || !mayBeAList(data) {
		return data, err
	}
	if err := putBack(file, data); err != nil {
		return nil, fmt.Errorf("standard input is a pipe with %d bytes of text, which a wrapper may still need, "+
			"and they cannot be put back: give the program a file there, or /dev/null: %w", len(data), err)
	}
	return data, nil
}

// mayBeAList reports whether some bytes are lines of text, or names as find -print0 gives them.
func mayBeAList(data []byte) bool {
	isBinary := func(b byte) bool { return 0 < b && b < '\t' }
	isEnded := bytes.HasSuffix(data, []byte{'\n'}) || bytes.HasSuffix(data, []byte{0})
	return isEnded && !slices.ContainsFunc(data, isBinary) && !bytes.Contains(data, []byte{0, 0})
}

// putBack fills a pipe that has ended.
func putBack(pipe *os.File, data []byte) error {
	const setPipeSize = 1031 // F_SETPIPE_SZ, which only Linux has
	fd, err := unix.Open(fmt.Sprint("/dev/fd/", pipe.Fd()), unix.O_WRONLY|unix.O_NONBLOCK|unix.O_CLOEXEC, 0)
	if err != nil {
		return err
	}
	defer unix.Close(fd)
	if _, err = unix.FcntlInt(uintptr(fd), setPipeSize, len(data)); err == nil {
		_, err = unix.Write(fd, data)
	}
	return err
}

// markUnfinished makes the file that UnfinishedVariable names, or takes over that of an earlier try which failed.
func markUnfinished() (unmark func(finished bool)) {
	path := os.Getenv(UnfinishedVariable)
	if info, err := os.Stat(path); err == nil && info.Size() > 0 {
		os.Remove(path)
	}
	mark, err := os.OpenFile(path, os.O_CREATE|os.O_EXCL, 0o600)
	if path == "" || errors.Is(err, os.ErrExist) { // from a shell, or if a program that called this one has made it
		return func(bool) {}
	} else if err != nil {
		return markInLog()
	}
	mark.Close()
	return func(finished bool) {
		if finished {
			os.Remove(path)
		} else {
			_ = os.WriteFile(path, []byte("failed"), 0o600) // if it stays empty, it still fails the task
		}
	}
}

func markInLog() (unmark func(finished bool)) {
	fmt.Fprint(os.Stderr, BegunLine)
	return func(finished bool) {
		if finished {
			fmt.Fprint(os.Stderr, ReturnedLine)
		}
	}
}

// frameFromEnvironment takes what is unset as zero, so that a program can be tried from a shell.
func frameFromEnvironment() (Frame, error) {
	f := Frame{
		Stream:  os.Getenv("BUTTERFLY_STREAM"),
		Pass:    os.Getenv("BUTTERFLY_PASS"),
		Attempt: os.Getenv("BUTTERFLY_ATTEMPT"),
	}
	for name, into := range map[string]any{
		"BUTTERFLY_RUN": &f.Run, "BUTTERFLY_FRAME": &f.N, "BUTTERFLY_PARAMETERS": &f.Parameters,
		"BUTTERFLY_ATTRIBUTES": &f.Attributes,
	} {
		if text := os.Getenv(name); text != "" {
			if err := json.Unmarshal([]byte(text), into); err != nil {
				return f, fmt.Errorf("%s=%s: %w", name, strconv.Quote(text), err)
			}
		}
	}
	return f, nil
}

// smallFrame is the size up to which a frame and its line take one read.
const smallFrame = 16 << 10

func serveResident(in io.Reader, out io.Writer, process func(Frame) ([]byte, error), hasSetup bool) error {
	frames, answers := bufio.NewReaderSize(in, smallFrame), bufio.NewWriter(out)
	for {
		f, err := readFrame(frames)
		if errors.Is(err, io.EOF) {
			return nil
		}
		if err != nil {
			return fmt.Errorf("reading a frame: %w", err)
		}
		output, err := process(f)
		answer := Answer{Attempt: f.Attempt, Size: new(int64(len(output))), Setup: hasSetup}
		if err != nil {
			answer.Size, answer.Error, output = nil, err.Error(), nil
		}
		if err := json.NewEncoder(answers).Encode(answer); err != nil {
			return err
		}
		_, _ = answers.Write(output) // Flush gives its error
		if err := answers.Flush(); err != nil {
			return err
		}
	}
}

// readFrame returns io.EOF only between frames.
func readFrame(in *bufio.Reader) (Frame, error) {
	var f Frame
	line, err := in.ReadBytes('\n')
	if len(line) == 0 {
		return f, err
	}
	if err := json.Unmarshal(line, &f); err != nil {
		return f, err
	}
	if f.Size < 0 {
		return f, fmt.Errorf("size %d is negative", f.Size)
	}
	f.Data, err = readData(in, f.Size)
	return f, err
}
