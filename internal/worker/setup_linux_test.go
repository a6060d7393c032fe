package worker

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/program"
)

// unpackGains is a setup that has a tool write a file of a fixed name. It then runs the parameter "then".
func unpackGains(s program.Settings) (string, error) {
	return "gains", exec.Command(
		"sh",
		"-c",
		`printf $0 >gains; eval "$1"`,
		s.Parameters["gains"],
		s.Parameters["then"],
	).Run()
}

// withEachSetup tests unpackGains and its like in Python, as a resident and as a shared program.
func withEachSetup(t *testing.T, test func(*testing.T, cluster.Program)) {
	inGo := goProgram(t, false)
	inGo.Command[1] = "as-program-with-setup"
	inPython := served(t, `def load(settings):
    given = settings.parameters
    subprocess.check_call(["sh", "-c", 'printf $0 >gains; eval "$1"', given["gains"], given["then"]])
    return "gains"`, "lambda task: open(task.loaded, 'rb').read(), setup=load")
	for language, spec := range map[string]cluster.Program{"go": inGo, "python": inPython} {
		for _, shared := range []bool{false, true} {
			t.Run(fmt.Sprint(language, "/shared=", shared), func(t *testing.T) {
				t.Parallel()
				spec := spec
				spec.Resident, spec.Shared = !shared, shared
				test(t, spec)
			})
		}
	}
}

func withGains(gains, then string) *task {
	t := frameOf("")
	t.Parameters = map[string]string{"gains": gains, "then": then}
	return t
}

// Bug 3104. No setup ends before both have written their file.
func TestSetupsThatRunAtOnceKeepTheirOwnFiles(t *testing.T) {
	t.Parallel()
	withEachSetup(t, func(t *testing.T, spec cluster.Program) {
		p, loads := allowing(t, spec), filepath.Join(t.TempDir(), "loads")
		meet := fmt.Sprintf("echo >>%s; until [ $(wc -l <%[1]s) -ge 2 ]; do sleep 0.01; done", loads)
		var passes sync.WaitGroup
		for _, gains := range []string{"A", "B"} {
			passes.Go(func() {
				for range 3 {
					if output, err := p.run(t.Context(), "p", withGains(gains, meet)); string(output) != gains {
						t.Errorf("the pass with %s got %q, %v", gains, output, err)
					}
				}
			})
		}
		passes.Wait()
		if lines, _ := os.ReadFile(loads); len(lines) != 2 {
			t.Errorf("two passes took %d loads", len(lines))
		}
	})
}

func TestASetupThatFailsIsTriedAgainAndOnlyAFewProcessesAreKept(t *testing.T) {
	t.Parallel()
	withEachSetup(t, func(t *testing.T, spec cluster.Program) {
		p, gate := allowing(t, spec), filepath.Join(t.TempDir(), "gate")
		if _, err := p.run(
			t.Context(),
			"p",
			withGains("A", "test -e "+gate),
		); !strings.Contains(
			fmt.Sprint(err),
			"status 1",
		) {
			t.Errorf("a setup that fails gave %v", err)
		}
		write(t, gate, "", 0o600)
		var tasks []*task
		for _, gains := range strings.Split("ABCDEF", "") {
			tasks = append(tasks, withGains(gains, "test -e "+gate))
			if output, err := p.run(t.Context(), "p", tasks[len(tasks)-1]); string(output) != gains {
				t.Errorf("the pass with %s got %q, %v", gains, output, err)
			}
		}
		p.retire(time.Hour)
		for i, task := range tasks {
			if alive := task.process.alive(); alive != (i >= len(tasks)-minIdleKept) {
				t.Errorf("the process of pass %d lives: %v", i, alive)
			}
		}
	})
}

// Bug 5022.
func TestTheTimeoutDoesNotCountLoading(t *testing.T) {
	t.Parallel()
	withEachSetup(t, func(t *testing.T, spec cluster.Program) {
		spec.Timeout = 2 * time.Second
		p := allowing(t, spec)
		var tasks sync.WaitGroup
		for range 2 {
			tasks.Go(func() {
				if output, _, err := p.runBuild(
					t.Context(),
					"p",
					"",
					withGains("A", "sleep 3"),
				); string(
					output,
				) != "A" {
					t.Errorf("got %q, %v", output, err)
				}
			})
		}
		tasks.Wait()
	})
}

func TestTheTimeoutCountsOnceAProgramHasLoaded(t *testing.T) {
	t.Parallel()
	spec := script("read -r _; sleep 3600") // it does not even read its frame
	spec.Resident, spec.Timeout = true, 100*time.Millisecond
	if _, _, err := allowing(t, spec).runBuild(t.Context(), "p", "", frameOf("frame")); !errors.Is(err, errTimeout) {
		t.Errorf("got %v", err)
	}
}

// Bug 954.
func TestABannerIsNoPartOfAnOutputBehindAWrapper(t *testing.T) {
	t.Parallel()
	inPython := served(t, `print(end=os.environ.get("PRINT_BANNER", ""), flush=True)`, "lambda task: task.data")
	for language, spec := range map[string]cluster.Program{"go": goProgram(t, false), "python": inPython} {
		for line, isSound := range map[string]bool{
			`"$@" | cat`:                                                   true,
			`PRINT_BANNER=hello "$@" | cat`:                                false,
			`PRINT_BANNER=hello "$@" | wc -c`:                              false,
			`PRINT_BANNER=hello "$@" >f; cat f`:                            false,
			`PRINT_BANNER=hello BUTTERFLY_OUTPUT_FD=3 "$@" 3>&1 >&2 | cat`: true,
		} {
			wrapped := cluster.Program{Command: append([]string{"sh", "-c", line, "sh"}, spec.Command...)}
			task := frameOf("library")
			output, err := allowing(t, wrapped).run(t.Context(), "p", task)
			if isSound && string(output) != "library" ||
				!isSound && (err == nil || !strings.Contains(string(task.log), "3>&1 >&2")) {
				t.Errorf("%s, as %s: got %q, %v", language, line, output, err)
			}
		}
	}
}
