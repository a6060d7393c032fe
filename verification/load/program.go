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
	"time"

	"github.com/halcyon-daq/butterfly/verification/record"
)

// SlowMark begins a frame that the program takes seconds over, though not so long that it gets a backup.
const SlowMark = "SLOW FRAME"

func poisoned(data []byte) bool { return bytes.HasPrefix(data, []byte(poisonMark)) }

// Program is the workers' resident program, as in docs/programs.md. Its output says which attempt
// made it, and from which bytes. It fails on every poisoned frame, and now and then stalls on a sound one.
func Program(in io.Reader, out io.Writer) error {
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
		if err := answer(out, job.Output, data); err != nil {
			return err
		}
	}
}

func answer(out io.Writer, output record.Output, data []byte) error {
	if poisoned(data) {
		_, err := fmt.Fprintln(out, `{"error":"poison"}`)
		return err
	}
	time.Sleep(rand.N(120 * time.Millisecond))
	if rand.IntN(1000) == 0 {
		time.Sleep(8 * time.Second) // long enough to be given a backup, and so a rival
	}
	if bytes.HasPrefix(data, []byte(SlowMark)) {
		time.Sleep(4 * time.Second)
	}
	output.Input, output.Nonce = record.Sum(data), crand.Text()
	body, err := json.Marshal(output)
	if err == nil {
		_, err = fmt.Fprintf(out, "{\"size\":%d}\n%s", len(body), body)
	}
	return err
}
