package load

import (
	"bufio"
	"bytes"
	crand "crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strconv"
	"syscall"
	"time"

	"github.com/halcyon-daq/butterfly/lab/verification/record"
)

// A frame that begins with one of these marks makes the program misbehave.
const (
	PoisonMark  = "POISON"             // it fails
	HangMark    = "HANGING FRAME"      // it never finishes
	SlowMark    = "SLOW FRAME"         // it takes seconds, though not so long that it gets a speculative attempt
	CrasherMark = "CRASHER FRAME"      // its process exits
	KillerMark  = "KILLER FRAME"       // it kills its worker, as one that takes all of a machine's memory might
	GatedMark   = SlowMark + " UNTIL " // it is slow, and then waits while there is a file at the path that follows on its line
)

func poisoned(data []byte) bool { return bytes.HasPrefix(data, []byte(PoisonMark)) }

// Program is the workers' program, resident or shared, as in docs/programs.md. Its output says which attempt
// made it, and from which bytes. It fails on every poisoned frame, and now and then stalls on a sound one.
func Program() error {
	if os.Getenv("BUTTERFLY_SHARED") == "" {
		return serve(os.Stdin, os.Stdout)
	}
	for {
		rights := make([]byte, syscall.CmsgSpace(4))
		n, size, _, _, err := syscall.Recvmsg(3, make([]byte, 1), rights, 0)
		if errors.Is(err, syscall.EINTR) {
			continue
		} else if err != nil || n == 0 {
			return err
		}
		messages, err := syscall.ParseSocketControlMessage(rights[:size])
		if err != nil {
			return err
		}
		fds, err := syscall.ParseUnixRights(&messages[0])
		if err != nil {
			return err
		}
		go func() {
			socket := os.NewFile(uintptr(fds[0]), "frame")
			defer socket.Close()
			_ = serve(socket, socket) // the worker may close it at any time
		}()
	}
}

func serve(in io.Reader, out io.Writer) error {
	frames := bufio.NewReader(in)
	for {
		line, err := frames.ReadBytes('\n')
		if errors.Is(err, io.EOF) {
			return nil
		}
		var job struct {
			record.Output
			Size int `json:"size"`
		}
		if err := errors.Join(err, json.Unmarshal(line, &job)); err != nil {
			return err
		}
		data := make([]byte, job.Size)
		if _, err := io.ReadFull(frames, data); err != nil {
			return err
		}
		if err := sumInputs(&job.Output); err != nil {
			return err
		}
		if err := answer(out, job.Output, data); err != nil {
			return err
		}
	}
}

func answer(out io.Writer, output record.Output, data []byte) error {
	if poisoned(data) {
		_, err := fmt.Fprintf(out, "{\"attempt\":%q,\"error\":\"poison\"}\n", output.Attempt)
		return err
	}
	if bytes.HasPrefix(data, []byte(KillerMark)) {
		time.Sleep(200 * time.Millisecond)
		return syscall.Kill(os.Getppid(), syscall.SIGKILL)
	}
	if bytes.HasPrefix(data, []byte(CrasherMark)) {
		time.Sleep(time.Second)
		os.Exit(1)
	}
	if bytes.HasPrefix(data, []byte(HangMark)) {
		time.Sleep(time.Hour)
	}
	time.Sleep(rand.N(120 * time.Millisecond))
	if rand.IntN(1000) == 0 {
		time.Sleep(8 * time.Second) // long enough to be given a speculative attempt, and so a rival
	}
	if bytes.HasPrefix(data, []byte(SlowMark)) {
		time.Sleep(4 * time.Second)
	}
	if rest, gated := bytes.CutPrefix(data, []byte(GatedMark)); gated {
		gate, _, _ := bytes.Cut(rest, []byte("\n"))
		for _, err := os.Stat(string(gate)); err == nil; _, err = os.Stat(string(gate)) {
			time.Sleep(100 * time.Millisecond)
		}
	}
	output.Input, output.Nonce = record.Sum(data), crand.Text()
	body, err := json.Marshal(output)
	if err == nil {
		_, err = fmt.Fprintf(out, "{\"attempt\":%q,\"size\":%d}\n%s", output.Attempt, len(body), body)
	}
	return err
}

// Once is a program that is started for each frame. It fails on a worker that has no file of its name in the directory that
// the pass's parameter "mended-on" gives. Its output quotes the file of that name, which stands for its build.
func Once(in io.Reader, out io.Writer) error {
	data, readErr := io.ReadAll(in)
	frame, frameErr := strconv.Atoi(os.Getenv("BUTTERFLY_FRAME"))
	build, broken := os.ReadFile(filepath.Join(os.Getenv("BUTTERFLY_PARAM_MENDED_ON"), os.Getenv("BUTTERFLY_WORKER")))
	if err := errors.Join(readErr, frameErr, broken); err != nil {
		return err
	}
	return json.NewEncoder(out).Encode(record.Output{
		Key:  record.Key{Stream: os.Getenv("BUTTERFLY_STREAM"), Frame: frame},
		Pass: os.Getenv("BUTTERFLY_PASS"), Attempt: os.Getenv("BUTTERFLY_ATTEMPT"), Input: record.Sum(data), Nonce: crand.Text(),
		Build: string(build),
	})
}

// Gather is a program that is started for each task of several inputs. It takes long enough for a fault to find it running.
func Gather(out io.Writer) error {
	frame, frameErr := strconv.Atoi(os.Getenv("BUTTERFLY_FRAME"))
	list, listErr := os.ReadFile(os.Getenv("BUTTERFLY_INPUTS"))
	if err := errors.Join(frameErr, listErr); err != nil {
		return err
	}
	output := record.Output{
		Key:  record.Key{Stream: os.Getenv("BUTTERFLY_STREAM"), Frame: frame},
		Pass: os.Getenv("BUTTERFLY_PASS"), Attempt: os.Getenv("BUTTERFLY_ATTEMPT"), Nonce: crand.Text(),
	}
	for line := range bytes.Lines(list) {
		var input record.Input
		if err := json.Unmarshal(line, &input); err != nil {
			return err
		}
		output.Inputs = append(output.Inputs, input)
	}
	if path := os.Getenv("BUTTERFLY_FILE_GAINS"); path != "" {
		output.Files = map[string]string{"gains": path}
	}
	if err := sumInputs(&output); err != nil {
		return err
	}
	time.Sleep(rand.N(2 * time.Second))
	return json.NewEncoder(out).Encode(output)
}

// sumInputs replaces the path of each of a task's inputs and files by the sum of what is there.
func sumInputs(o *record.Output) (err error) {
	sum := func(path string) string {
		data, failure := os.ReadFile(path)
		err = errors.Join(err, failure)
		return record.Sum(data)
	}
	if len(o.Inputs) > 0 {
		o.Started = time.Now()
	}
	for i, input := range o.Inputs {
		if input.Path != "" {
			o.Inputs[i].Path, o.Inputs[i].Sum = "", sum(input.Path)
		}
	}
	for name, path := range o.Files {
		o.Files[name] = sum(path)
	}
	return err
}
