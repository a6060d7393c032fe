package worker

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"net"
	"os"
	"os/signal"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/halcyon-daq/butterfly/internal/base/assert"
	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/model/preempt"
	"github.com/halcyon-daq/butterfly/internal/node"
	"github.com/halcyon-daq/butterfly/internal/worker/sandbox"
	"github.com/halcyon-daq/butterfly/program"
)

const maxTestFrame = 4 << 20

// The test binary is also a program, written as a physicist would write one.
func TestMain(m *testing.M) {
	if len(os.Args) == 2 && os.Args[1] == "as-program" {
		if moved, err := os.Create(os.Getenv("MOVE_STDOUT_TO")); err == nil {
			os.Stdout = moved
		}
		if banner := os.Getenv("PRINT_BANNER"); banner != "" {
			fmt.Println(banner)
		}
		program.Serve(func(f program.Frame) ([]byte, error) {
			fmt.Println("a stray line")
			switch word, file, _ := strings.Cut(string(f.Data), " "); word {
			case "library":
				_, err := syscall.Write(1, []byte("fitting\n"))
				return f.Data, err
			case "hold":
				for err := os.WriteFile(file, nil, 0o644); ; time.Sleep(time.Millisecond) {
					if _, absent := os.Stat(file + ".go"); absent == nil {
						return []byte(strconv.Itoa(os.Getpid())), err
					}
				}
			case "uncatch": // as a command line's subcommand does, which may be on another thread by then
				runtime.LockOSThread()
				var other sync.WaitGroup
				other.Go(func() { signal.Notify(make(chan os.Signal, 1), syscall.SIGTERM) })
				other.Wait()
				net.Dial("unix", "daemon") // with a handler, it would now pass for a relay
				preempt.Uncatch()
			case "collect":
				runtime.GC()
				time.Sleep(100 * time.Millisecond) // for finalizers
				return nil, syscall.Fstat(1, new(syscall.Stat_t))
			case "refuse":
				return nil, errors.New("bad pedestal")
			case "crash":
				fmt.Fprintln(os.Stderr, "last words")
				os.Exit(3)
			case "leave":
				os.Exit(0)
			case "nothing":
				return nil, nil
			case "signal":
				os.Exit(128 + int(syscall.SIGTERM))
			case "hang":
				time.Sleep(time.Hour)
			case "pid":
				return []byte(strconv.Itoa(os.Getpid())), nil
			}
			return fmt.Appendf(nil, "%d %s %d %s %s %v %d", f.Run, f.Stream, f.N, f.Pass, f.Attempt, f.Parameters, len(f.Data)), nil
		})
		return
	}
	if len(os.Args) == 2 && os.Args[1] == "as-program-with-setup" {
		program.ServeWith(unpackGains, func(_ program.Frame, path string) ([]byte, error) { return os.ReadFile(path) })
		return
	}
	os.Exit(m.Run())
}

func goProgram(t *testing.T, resident bool) cluster.Program {
	self, err := os.Executable()
	if err != nil {
		t.Fatal(err)
	}
	return cluster.Program{Command: []string{self, "as-program"}, Resident: resident}
}

func script(text string) cluster.Program { return cluster.Program{Command: []string{"sh", "-c", text}} }

// A runner is programs without a worker, and so gives each task its directories itself.
type runner struct{ *programs }

func (r runner) run(ctx context.Context, name string, t *task) (output []byte, err error) {
	err = repeatIfDisturbed(r.log, func() (err error) {
		assert.Must(0, r.makeDirs(name, t, false))
		defer r.removeDirs(t)
		output, err = r.programs.run(ctx, name, t)
		return err
	})
	return output, err
}

func (r runner) runBuild(ctx context.Context, name, wanted string, t *task) ([]byte, string, error) {
	assert.Must(0, r.makeDirs(name, t, false))
	defer r.removeDirs(t)
	return r.programs.runBuild(ctx, name, wanted, t)
}

func allowing(t testing.TB, spec cluster.Program) runner {
	p := newPrograms(&node.Node{
		Config: cluster.NewLive(&cluster.Config{
			MaxFrame: maxTestFrame, Deadline: time.Hour,
			Programs: map[string]cluster.Program{"p": spec, "absent": {Command: []string{"/no/such"}}},
		}),
		Self: &cluster.Node{Name: "w", Location: "corbel"},
		Log:  slog.New(slog.DiscardHandler),
	})
	p.scratch = assert.Must(openScratch(t.TempDir()))
	t.Cleanup(p.scratch.close)
	t.Cleanup(p.close)
	return runner{p}
}

func frameOf(data string) *task {
	return &task{Frame: program.Frame{
		Run: 7, Stream: "s001", N: 4, Pass: "again", Attempt: "a-1", Parameters: map[string]string{"gain.adc": "2"},
		Size: int64(len(data)), Data: []byte(data),
	}}
}

func eventually(t *testing.T, what string, holds func() bool) {
	t.Helper()
	for deadline := time.Now().Add(2 * time.Minute); !holds(); time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("never happened: " + what)
		}
	}
}

func TestScripts(t *testing.T) {
	big := strings.Repeat("x", 3<<20)
	for _, c := range []struct {
		name, script, input, output, failure string
		surroundings                         bool
	}{
		{name: "pipes more than a pipe holds", script: "cat", input: big, output: big},
		{name: "reads none of its frame", script: "printf ok", input: big, output: "ok"},
		{name: "has nothing to say", script: "true"},
		{name: "leaves a child to finish the output", script: "(sleep 0.2; printf late) &", output: "late"},
		{
			name:   "sees its frame's name",
			script: `printf %s "$BUTTERFLY_RUN $BUTTERFLY_STREAM $BUTTERFLY_FRAME $BUTTERFLY_PASS $BUTTERFLY_ATTEMPT $BUTTERFLY_SITE $BUTTERFLY_WORKER $BUTTERFLY_PARAM_GAIN_ADC"`,
			output: "7 s001 4 again a-1 corbel w 2",
		},
		{name: "fails", script: "printf half; seq 10000 >&2; exit 3", failure: "9999\n10000"},
		{name: "gives its reason last", script: "printf 'Traceback\\n  in f\\nKeyError: 3\\n' >&2; exit 1", failure: "exit status 1: KeyError: 3\nTraceback"},
		{name: "fails and leaves a child", script: "sleep 3600 & exit 3", failure: "exit status 3"},
		{name: "is killed for its memory", script: "kill -KILL $$", failure: "killed"},
		{name: "never stops writing", script: "yes", failure: "larger than max_frame"},
		{name: "is preempted", script: "kill -TERM $$", failure: "terminated", surroundings: true},
		{name: "is preempted behind a shell", script: "exit 143", failure: "143", surroundings: true},
	} {
		t.Run(c.name, func(t *testing.T) {
			output, err := allowing(t, script(c.script)).run(t.Context(), "p", frameOf(c.input))
			if string(output) != c.output || (err == nil) != (c.failure == "") || errors.Is(err, errEnvironment) != c.surroundings {
				t.Fatalf("got %.80q, %v", output, err)
			}
			if err != nil && !strings.Contains(clip(err.Error()), c.failure) {
				t.Errorf("the failure is %q, want %q in it", clip(err.Error()), c.failure)
			}
		})
	}
}

func TestOnlyInstalledProgramsOfTheConfigurationRun(t *testing.T) {
	p := allowing(t, script("true"))
	if !slices.Equal(slices.Collect(maps.Keys(p.offered())), []string{"p"}) {
		t.Errorf("offered %v", p.offered())
	}
	if _, _, err := p.runBuild(t.Context(), "sh", "", frameOf("")); err == nil {
		t.Error("a keeper's word was run as a command")
	}
}

func TestCancellingKillsTheProgramsChildren(t *testing.T) {
	// The pipe's far end closes when the last process that has it open is dead.
	fifo := filepath.Join(t.TempDir(), "fifo")
	if err := syscall.Mkfifo(fifo, 0o600); err != nil {
		t.Fatal(err)
	}
	ctx, cancel := context.WithCancel(t.Context())
	ended := make(chan error)
	p := allowing(t, script("sleep 3600 >"+fifo+" & wait"))
	go func() {
		_, err := p.run(ctx, "p", frameOf(""))
		ended <- err
	}()
	child, err := os.Open(fifo)
	if err != nil {
		t.Fatal(err)
	}
	defer child.Close()
	cancel()
	if err := <-ended; err == nil {
		t.Error("a killed program succeeded")
	}
	child.Read(make([]byte, 1))
}

func TestAGoProgramWorksBothWays(t *testing.T) {
	for _, resident := range []bool{false, true} {
		p := allowing(t, goProgram(t, resident))
		output, err := p.run(t.Context(), "p", frameOf(strings.Repeat("x", 1<<20)))
		if want := "7 s001 4 again a-1 map[gain.adc:2] 1048576"; err != nil || string(output) != want {
			t.Errorf("resident %v: got %q, %v", resident, output, err)
		}
		for input, want := range map[string]string{"refuse": "bad pedestal", "crash": "last words"} {
			if _, err := p.run(t.Context(), "p", frameOf(input)); err == nil || !strings.Contains(err.Error(), want) {
				t.Errorf("resident %v: %s gave %v", resident, input, err)
			}
		}
	}
}

func TestAResidentProgramIsRestartedOnlyIfItDies(t *testing.T) {
	p := allowing(t, goProgram(t, true))
	pid := func() int {
		t.Helper()
		output, err := p.run(t.Context(), "p", frameOf("pid"))
		if err != nil {
			t.Fatal(err)
		}
		pid, _ := strconv.Atoi(string(output))
		return pid
	}
	for _, c := range []struct {
		event string
		do    func(pid int)
		dies  bool
	}{
		{"a refusal", func(int) { p.run(t.Context(), "p", frameOf("refuse")) }, false},
		{"a crash", func(int) { p.run(t.Context(), "p", frameOf("crash")) }, true},
		{"a cancelled attempt", func(int) {
			ctx, cancel := context.WithTimeout(t.Context(), 50*time.Millisecond)
			defer cancel()
			p.run(ctx, "p", frameOf("hang"))
		}, true},
		{"a death between frames", func(pid int) {
			syscall.Kill(pid, syscall.SIGKILL)
			<-p.idle["p"][0].exited
		}, true},
	} {
		before := pid()
		c.do(before)
		if after := pid(); (after != before) != c.dies {
			t.Errorf("process %d became %d after %s", before, after, c.event)
		}
	}
}

func TestAResidentProgramThatBreaksTheProtocolFails(t *testing.T) {
	for text, want := range map[string]string{
		`echo hello; cat >/dev/null; sleep 3600`:               "neither",
		`echo '{}'; cat >/dev/null; sleep 3600`:                "neither",
		`echo '{"attempt":"a-1","size":-1}'; sleep 3600`:       "max_frame",
		`echo '{"attempt":"a-1","size":99999999}'; sleep 3600`: "max_frame",
		`echo '{"size":0}'; sleep 3600`:                        `add "attempt"`,
		`echo '{"attempt":"a-1","size":9}'; printf short`:      "without a whole answer",
		`exec >&-; sleep 3600`:                                 "without a whole answer",
	} {
		spec := script("read -r _; " + text)
		spec.Resident = true
		p := allowing(t, spec)
		if _, err := p.run(t.Context(), "p", frameOf("x")); err == nil || !strings.Contains(err.Error(), want) || len(p.idle["p"]) > 0 {
			t.Errorf("%s: got %v, and %d idle processes", text, err, len(p.idle["p"]))
		}
	}
}

func FuzzReadAnswer(f *testing.F) {
	f.Add([]byte(`{"attempt":"a-1","size":2}` + "\nok"))
	f.Add([]byte("{\"error\":\"why\"}\n"))
	f.Fuzz(func(t *testing.T, data []byte) {
		output, _, err := readAnswerTo("a-1", bufio.NewReader(bytes.NewReader(data)), 100)
		_, rest, _ := bytes.Cut(data, []byte("\n"))
		if err == nil && (len(output) > 100 || !bytes.HasPrefix(rest, output)) {
			t.Errorf("read %q", output)
		}
	})
}

// BenchmarkStart is what the sandbox adds to each frame of a program that is not resident.
func BenchmarkStart(b *testing.B) {
	for _, heap := range []int{0, 500 << 20} {
		for _, kind := range []sandbox.Kind{sandbox.None, sandbox.Landlock, sandbox.Namespaces} {
			b.Run(fmt.Sprintf("%s/heap=%dMiB", kind, heap>>20), func(b *testing.B) {
				p := allowing(b, cluster.Program{Command: []string{"true"}, Dir: b.TempDir()})
				p.sandbox, _ = sandbox.New(b.TempDir())
				p.sandbox.Kind, p.sandbox.CanWatch = kind, kind != sandbox.None
				frames := bytes.Repeat([]byte{1}, heap)
				before := processorTime()
				for b.Loop() {
					if _, err := p.run(b.Context(), "p", frameOf("")); err != nil {
						b.Fatal(err)
					}
				}
				b.ReportMetric(float64(processorTime()-before)/float64(b.N), "cpu-ns/op")
				runtime.KeepAlive(frames)
			})
		}
	}
}

// processorTime is that of this process and its ended children, in nanoseconds.
func processorTime() (total int64) {
	for _, who := range []int{syscall.RUSAGE_SELF, syscall.RUSAGE_CHILDREN} {
		var used syscall.Rusage
		assert.Must(0, syscall.Getrusage(who, &used))
		total += used.Utime.Nano() + used.Stime.Nano()
	}
	return total
}

func TestLimits(t *testing.T) {
	slow := script("echo still fitting >&2; sleep 3600")
	slow.Timeout = 100 * time.Millisecond
	if _, _, err := allowing(t, slow).runBuild(t.Context(), "p", "", frameOf("")); errors.Is(err, errEnvironment) || !strings.Contains(fmt.Sprint(err), "timeout of 100ms") {
		t.Errorf("a slow program gave %v", err)
	}
	greedy := cluster.Program{Command: []string{"dd", "if=/dev/zero", "of=/dev/null", "bs=64M", "count=1"}}
	for memory, fits := range map[cluster.Size]bool{32 << 20: false, 128 << 20: true} {
		greedy.Memory = memory
		if _, err := allowing(t, greedy).run(t.Context(), "p", frameOf("")); (err == nil) != fits {
			t.Errorf("64 MiB within a limit of %d bytes gave %v", memory, err)
		}
	}
}

func TestAnOutputAtAPath(t *testing.T) {
	for text, want := range map[string]string{
		`echo chatter; printf made >$BUTTERFLY_OUTPUT`: "made",
		`echo chatter # $BUTTERFLY_OUTPUT`:             "left no file",
		`ln -s /etc/passwd ${BUTTERFLY_OUTPUT}`:        "left no file",
		`mkfifo $BUTTERFLY_OUTPUT`:                     "left no file",
		`head -c 5000000 /dev/zero >$BUTTERFLY_OUTPUT`: "larger than max_frame",
	} {
		task := frameOf("")
		output, err := allowing(t, script(text)).run(t.Context(), "p", task)
		if err == nil && (string(output) != want || lastWords(task.log) != "chatter") ||
			err != nil && !strings.Contains(err.Error(), want) {
			t.Errorf("%s gave %.40q, %v", text, output, err)
		}
	}
}

// Under Landlock a program can give a secret a second name in its own directory, though it cannot read it.
func TestAProgramCannotRedirectItsOutput(t *testing.T) {
	secrets, task := t.TempDir(), frameOf("")
	if err := os.WriteFile(filepath.Join(secrets, outputFile), []byte("key"), 0o600); err != nil {
		t.Fatal(err)
	}
	swap := script(`d=$(dirname $BUTTERFLY_OUTPUT); rm -r $d && ln -s ` + secrets + ` $d`)
	if output, err := allowing(t, swap).run(t.Context(), "p", task); err == nil || !strings.Contains(err.Error(), "left no file") {
		t.Errorf("it gave %q, %v", output, err)
	}
}

func TestAWorkerRemovesOnlyTheScratchOfThoseThatDied(t *testing.T) {
	shared := t.TempDir()
	living, killed := assert.Must(openScratch(shared)), assert.Must(openScratch(shared))
	defer living.close()
	killed.lock.Close()
	assert.Must(openScratch(shared)).close()
	if left, _ := filepath.Glob(filepath.Join(shared, "*")); !slices.Equal(left, []string{living.dir}) {
		t.Errorf("%v are left, and should be only %s", left, living.dir)
	}
}
