package worker

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/halcyon-daq/butterfly/internal/config/cluster"
)

const pythonEcho = `
import json, select, sys, time
frames, answers = sys.stdin.buffer, sys.stdout.buffer
def echo(line):
    data = frames.read(json.loads(line)["size"])
    answers.write(json.dumps({"attempt": json.loads(line)["attempt"], "size": len(data)}).encode() + b"\n" + data)
    answers.flush()
`

const shellEcho = `size=${line#*'"size":'}; size=${size%%[,\}]*}
printf '{"attempt":"a-1","size":%s}\n' $size; head -c $size`

const cEcho = `
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
int main(void) {
	static char line[65536], data[1 << 20];
	while (fgets(line, sizeof line, stdin)) {
		size_t size = fread(data, 1, atol(strstr(line, "\"size\":") + 7), stdin);
		printf("{\"attempt\":\"a-1\",\"size\":%zu}\n", size);
		fwrite(data, 1, size, stdout);
		fflush(stdout);
	}
}`

const cppEcho = `
#include <iostream>
#include <string>
int main() {
	for (std::string line; std::getline(std::cin, line);) {
		std::string data(std::stoul(line.substr(line.find("\"size\":") + 7)), 0);
		std::cin.read(&data[0], data.size());
		std::cout << "{\"attempt\":\"a-1\",\"size\":" << data.size() << "}\n" << data << std::flush;
	}
}`

// Each program keeps the protocol, and echoes its frames.
func TestSoundResidentProgramsNeverFailAndEndCleanly(t *testing.T) {
	for name, c := range map[string]struct{ tool, text string }{
		"python":             {"python3", pythonEcho + "for line in frames: echo(line)"},
		"python with select": {"python3", pythonEcho + "while select.select([0], [], []) and (line := frames.readline()): echo(line)"},
		"sh":                 {"sh", "while read -r line; do " + shellEcho + "; done"},
		"c":                  {"gcc", cEcho},
		"c++":                {"g++", cppEcho},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			p := allowing(t, cluster.Program{Command: commandFor(t, c.tool, c.text), Resident: true})
			for i, data := range []string{"first", "", strings.Repeat("x", 1<<20), "after a pause"} {
				if i == 3 {
					time.Sleep(700 * time.Millisecond)
				}
				if output, err := p.run(t.Context(), "p", frameOf(data)); err != nil || string(output) != data {
					t.Fatalf("%.9q gave %.9q, %v", data, output, err)
				}
			}
			if len(p.idle["p"]) != 1 || p.idle["p"][0].tasks != 4 {
				t.Fatal("its process was not kept")
			}
			for _, r := range p.idle["p"] {
				r.stdin.Close()
				if err := r.wait(); err != nil {
					t.Errorf("at the end of its input: %v", err)
				}
			}
		})
	}
}

// commandFor gives a program's text to an interpreter, or compiles it.
func commandFor(t *testing.T, tool, text string) []string {
	if _, err := exec.LookPath(tool); err != nil {
		t.Skip(err)
	}
	if tool != "gcc" && tool != "g++" {
		return []string{tool, "-c", text}
	}
	binary := filepath.Join(t.TempDir(), "echo")
	if err := os.WriteFile(binary+".c", []byte(text), 0o600); err != nil {
		t.Fatal(err)
	}
	if said, err := exec.Command(tool, "-o", binary, binary+".c").CombinedOutput(); err != nil {
		t.Skipf("%v: %s", err, said)
	}
	return []string{binary}
}

func TestWhatAResidentProgramDoesAfterItsAnswerDoesNotFailTheFrame(t *testing.T) {
	spec := script(`read -r line; printf '{"attempt":"a-1","size":2}\nok'; sleep 3600`)
	spec.Resident, spec.Timeout = true, 20*time.Second
	if output, _, err := allowing(t, spec).runBuild(t.Context(), "p", "", frameOf("")); err != nil || string(output) != "ok" {
		t.Errorf("got %q, %v", output, err)
	}
}

func TestASecondAnswerThatComesVeryLateIsNotTheNextFrames(t *testing.T) {
	text := pythonEcho + `for line in frames:
 echo(line); time.sleep(1.5)
 answers.write(b'{"attempt":"first","size":4}\nlate'); answers.flush(); time.sleep(1.5)`
	p := allowing(t, cluster.Program{Command: commandFor(t, "python3", text), Resident: true})
	for _, data := range []string{"first", "next"} {
		task := frameOf(data)
		task.Attempt = data
		if output, err := p.run(t.Context(), "p", task); err == nil && string(output) != data {
			t.Errorf("%q gave %q", data, output)
		}
	}
}

func TestAResidentProgramBehindARelayLeavesNoJob(t *testing.T) {
	t.Parallel()
	text := pythonEcho + "for line in frames: echo(line)"
	p := allowing(
		t,
		cluster.Program{
			Command:  []string{"sh", "-c", `cat | { sleep 0.3; python3 -c "$0"; true; }`, text},
			Resident: true,
		},
	)
	for _, data := range []string{"first", "next"} {
		if output, err := p.run(t.Context(), "p", frameOf(data)); err != nil || string(output) != data {
			t.Errorf("%q gave %q, %v", data, output, err)
		}
	}
}
