package worker

import (
	"context"
	"os"
	"runtime"
	"strings"
	"testing"
	"time"

	"github.com/halcyon-daq/butterfly/internal/config/cluster"
)

func TestAnOutputThatWasCutShortIsNoSuccess(t *testing.T) {
	spec := script("(echo half; sleep 3600) &")
	ctx, cancel := context.WithTimeout(t.Context(), 300*time.Millisecond)
	defer cancel()
	if output, err := allowing(t, spec).run(ctx, "p", frameOf("")); err == nil {
		t.Errorf("a stopped attempt gave %q", output)
	}
	spec.Timeout = 300 * time.Millisecond
	if output, _, err := allowing(t, spec).runBuild(t.Context(), "p", "", frameOf("")); err == nil || !strings.Contains(err.Error(), "timeout") {
		t.Errorf("an attempt whose time ran out gave %q, %v", output, err)
	}
}

func TestAnOutputAtAPathIsReadOnlyOnceItIsClosed(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux says whether a file is being written")
	}
	task := frameOf("")
	spec := script("exec >$BUTTERFLY_OUTPUT 2>&1; printf half; (sleep 0.3; printf ' and half') &")
	if output, err := allowing(t, spec).run(t.Context(), "p", task); err != nil || string(output) != "half and half" {
		t.Errorf("got %q, %v", output, err)
	}
}

// Each program echoes its frames, but says too much about the frame "bad".
func TestAResidentProgramsAnswersCannotShift(t *testing.T) {
	const loop = `
import json, sys, time
frames, answers = sys.stdin.buffer, sys.stdout.buffer
def answer(data, **more):
    answers.write(json.dumps(dict(attempt=frame["attempt"], size=len(data)) | more).encode() + b"\n" + data)
for line in frames:
    frame = json.loads(line)
    data = frames.read(frame["size"])
    if data == b"bad":
        `
	const refuse = `answers.write(b'{"attempt":"bad","error":"no"}\n'); answers.flush(); `
	for name, mistake := range map[string]string{
		"answers twice":                refuse + "answer(data)",
		"answers again later":          refuse + "time.sleep(0.2); answer(data)",
		"leaves its second in buffers": refuse + "answer(data); continue",
		"prints within its output":     `answers.write(b'{"attempt":"bad","size":3}\nwarning\n' + data)`,
		"names another attempt":        `answer(b"old", attempt="a-0")`,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			text := loop + mistake + "\n    else:\n        answer(data)\n    answers.flush()"
			p := allowing(t, cluster.Program{Command: []string{"python3", "-c", text}, Resident: true})
			for _, data := range []string{"first", "bad", "next", "last", strings.Repeat("x", 1<<20)} {
				task := frameOf(data)
				task.Attempt = data[:3]
				output, err := p.run(t.Context(), "p", task)
				// What was left in the program's buffers comes out with the next answer, which is lost with it.
				mayFail := data == "bad" || data == "next" && strings.HasSuffix(mistake, "continue")
				if err == nil && string(output) != data || err != nil && !mayFail {
					t.Errorf("%.9q gave %.9q, %v", data, output, err)
				}
			}
		})
	}
}

func TestAResidentProgramMayExitAfterAnAnswer(t *testing.T) {
	spec := script(`read -r line; printf '{"attempt":"a-1","size":2}\nok'`)
	spec.Resident = true
	p := allowing(t, spec)
	for range 3 {
		if output, err := p.run(t.Context(), "p", frameOf("")); err != nil || string(output) != "ok" {
			t.Errorf("got %q, %v", output, err)
		}
	}
}

// afterTheFirst is a script whose first process exits 0 at once. The second begins only when
// that has been gone for longer than a worker waits for its last words.
func afterTheFirst(second string) cluster.Program {
	return script(`exec 3<&0; (while kill -0 $$ 2>/dev/null; do sleep 0.05; done; sleep 1.5; ` + second + `) <&3 &`)
}

func TestAProgramKeepsItsPipesWhenItsFirstProcessExits(t *testing.T) {
	resident := afterTheFirst(`read -r line; n=$(head -c 1000000 | wc -c); printf '{"attempt":"a-1","size":7}\n%7d' $n`)
	resident.Resident = true
	for name, spec := range map[string]cluster.Program{
		"standard input":     afterTheFirst("wc -c"),
		"standard error":     afterTheFirst("printf 1000; echo finishing >&2; printf 000"),
		"an output's path":   afterTheFirst("wc -c >$BUTTERFLY_OUTPUT; true"),
		"a resident program": resident,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			task := frameOf(strings.Repeat("x", 1_000_000))
			if output, err := allowing(t, spec).run(t.Context(), "p", task); err != nil || strings.TrimSpace(string(output)) != "1000000" {
				t.Errorf("got %q, %v", output, err)
			}
		})
	}
}

func TestAFunctionThatNeverReturnedHasNoOutput(t *testing.T) {
	const inPython = `
import ctypes, os, sys
sys.path.append(os.environ["BUTTERFLY_DIR"])
from program import serve
serve(lambda task: {b"leave": lambda: os._exit(0), b"stop": lambda: ctypes.CDLL(None).exit(0), b"nothing": bytes}[task.data]())`
	inGo, python := goProgram(t, false), cluster.Program{Command: []string{"python3", "-B", "-c", inPython}}
	wrapped := func(text string, inner cluster.Program) cluster.Program {
		return cluster.Program{Command: append([]string{"sh", "-c", text, "sh"}, inner.Command...)}
	}
	for _, c := range []struct {
		spec  cluster.Program
		data  string
		fails bool
	}{
		{inGo, "leave", true},
		{inGo, "nothing", false},
		{python, "leave", true},
		{python, "stop", true},
		{python, "nothing", false},
		{script(inGo.Command[0] + " as-program || echo fallback"), "crash", false},
		// Bug 905: a wrapper hides the status of a function that has failed. A second try may still give an empty output.
		{wrapped(`"$@" | cat`, inGo), "refuse", true},
		{wrapped(`"$@" | cat`, python), "refuse", true},
		{wrapped(`"$@" || printf nothing | "$@"`, inGo), "refuse", false},
		{wrapped(`"$@" || printf nothing | "$@"`, python), "refuse", false},
	} {
		task := frameOf(c.data)
		c.spec.Dir = "../../python/src/butterfly"
		output, err := allowing(t, c.spec).run(t.Context(), "p", task)
		if (err != nil) != c.fails || c.fails && !strings.Contains(err.Error(), "before its function had returned") {
			t.Errorf("%s on %q gave %q, %v", c.spec.Command[0], c.data, output, err)
		}
		if _, err := os.Stat(task.unfinished); err == nil {
			t.Errorf("%s on %q left a file in scratch", c.spec.Command[0], c.data)
		}
	}
}

// Bug 912: a library in C, or a logger that was made before Serve, knows nothing of a change to os.Stdout.
func TestWhatALibraryPrintsIsNoOutput(t *testing.T) {
	for _, resident := range []bool{false, true} {
		if output, err := allowing(t, goProgram(t, resident)).run(t.Context(), "p", frameOf("library")); string(output) != "library" || err != nil {
			t.Errorf("with resident %v the output is %q: %v", resident, output, err)
		}
	}
}

// Bug 922: the second stage of a pipeline starts first here, and must still be able to leave a mark of its own.
func TestAProgramLeavesTheMarkAloneUntilItsInputHasEnded(t *testing.T) {
	const inPython = `
import os, sys
sys.path.append(os.environ["BUTTERFLY_DIR"])
from program import serve
serve(lambda task: b"")`
	// No pipe holds so much, so the program has begun to read when head ends.
	const line = `{ head -c 4000000 /dev/zero; early=$(ls "$BUTTERFLY_UNFINISHED" 2>/dev/null); printf %s "$early" >&3; true; } | "$@" >/dev/null`
	for _, command := range [][]string{goProgram(t, false).Command, {"python3", "-B", "-c", inPython}} {
		task := frameOf("")
		spec := cluster.Program{Command: append([]string{"sh", "-c", "exec 3>&1; " + line, "sh"}, command...)}
		spec.Dir = "../../python/src/butterfly"
		if early, err := allowing(t, spec).run(t.Context(), "p", task); len(early) > 0 || err != nil {
			t.Errorf("%s had made %q while it read: %v", command[0], early, err)
		}
	}
}

// Bug 925.
func TestServeWritesWhereTheProgramHasPointedStdout(t *testing.T) {
	task := frameOf("library")
	spec := script("MOVE_STDOUT_TO=$BUTTERFLY_OUTPUT " + goProgram(t, false).Command[0] + " as-program")
	if output, err := allowing(t, spec).run(t.Context(), "p", task); string(output) != "library" || err != nil {
		t.Errorf("the output is %q: %v", output, err)
	}
}

// Bug 869. A wrapper stands in for the container, by leading the program to a directory that does not exist.
func TestAFunctionThatExitsInAContainerHasNoOutput(t *testing.T) {
	t.Parallel()
	python := served(t, "", `lambda task: os._exit(0) if task.data == b"leave" else b""`)
	for _, inner := range []cluster.Program{goProgram(t, false), python} {
		contained := append([]string{"env", "BUTTERFLY_UNFINISHED=/no/such"}, inner.Command...)
		p := allowing(t, cluster.Program{Command: contained})
		for data, fails := range map[string]bool{"leave": true, "nothing": false} {
			if _, err := p.run(t.Context(), "p", frameOf(data)); (err != nil) != fails {
				t.Errorf("%s on %q gave %v", inner.Command[0], data, err)
			}
		}
	}
}
