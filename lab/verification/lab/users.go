package lab

import (
	"bytes"
	"encoding/xml"
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"os"
	"os/exec"
	"path"
	"path/filepath"
	"slices"
	"strings"

	"github.com/halcyon-daq/butterfly/lab/verification/api"
	"github.com/halcyon-daq/butterfly/lab/verification/record"
)

// The archive comes late, since the ledger then remembers that the cluster has one. The logs come last, to have all the rest in them.
var userActs = []act{
	{"the commands are given a site that is cut off", askCutOffSite},
	{"a grid tool lists a run while a store is down, and tries to write", listTree},
	{"a run gets the cluster file's passes", beginStandingPass},
	{"a physicist meddles with the passes of data taking", meddle},
	{"passes and a run are defined too heavily", defineTooMuch},
	{"complete passes are paused and cancelled, and their run then grows", stopCompletePasses},
	{"a pass is discarded while a site is dark", discardPass},
	{"a program meets each of its limits", strainProgram},
	{"the cluster file has mistakes", mistypeClusterFile},
	{"a run is deleted while its archive is flawed", deleteArchived},
	{"tokens are sent in addresses, and the logs are read", readLogs},
}

const standingPass = "passes: {pairs: {program: gather, groups: {all: [s000]}, span: 2}}\n"

// limitedProgram does what its frame's first four bytes say. For LATE it exits just in time, and leaves a child that is still writing the output.
const limitedProgram = `  limited:
    timeout: 10s
    memory: 100MB
    max_output: 1000B
    command:
      - sh
      - -c
      - |
        case $(head -c 4) in
        LATE) (echo part; sleep 600) & sleep 9.3 ;;
        HUGE) dd if=/dev/zero of=/dev/null bs=200M count=1 ;;
        OVER) head -c 1001 /dev/zero ;;
        NONE) ;;
        *) head -c 1000 /dev/zero ;;
        esac
`

// The exit codes of docs/commands.md.
const exitUsage, exitNotWhole, exitRefused, exitNoAnswer = 2, 3, 6, 7

// requireExit runs a command, requires one of some exit codes, and returns what it wrote.
func (s *stage) requireExit(check string, args []string, codes ...int) string {
	output, err := s.command(args...)
	code := 0
	if exit := new(exec.ExitError); errors.As(err, &exit) {
		code = exit.ExitCode()
	} else {
		s.try(err)
	}
	s.require(check, slices.Contains(codes, code), "butterfly %v: want exit %v, got %d: %.400s", args, codes, code, output)
	return output
}

func countFiles(dir string) (count int) {
	_ = filepath.WalkDir(dir, func(_ string, entry fs.DirEntry, err error) error { // what cannot be read is not counted
		if err == nil && entry.Type().IsRegular() {
			count++
		}
		return nil
	})
	return count
}

// askCutOffSite lets one run grow, and another get a pass that never finishes, where one site cannot hear of either.
// A command that asks that site first must give the other's answer. With nobody else to ask, it must not exit 0.
func askCutOffSite(s *stage, a, b string) {
	const check = "cut-off-commands"
	s.newRun()
	s.takeRun(check)
	old := s.quiet
	s.eventually(check, "a whole run is verified", func() bool { _, err := s.command("verify", fmt.Sprint(old.number)); return err == nil })
	s.newRun()
	s.open(check, `{"period":"1s"}`)
	frames := s.send(check, 1000)
	s.awaitSaved(check, frames)
	s.awaitResults(check, "prompt", frames)

	defer s.awaitReady()
	defer s.cut(a)()
	frames = append(frames, s.sendRows(check, 3, 1000)...)
	s.expect(check, s.keeper(b), http.MethodPost, "/end", fmt.Sprintf(`{"frames":%d}`, s.quiet.next), http.StatusOK)
	for _, keeper := range s.Client.Sites[b] {
		s.eventually(check, "the passes are complete at "+keeper, func() bool {
			return s.pass(keeper, "prompt").State == "complete" && s.pass(keeper, "pairs").State == "complete"
		})
	}
	s.requireExit(check, []string{"reprocess", fmt.Sprint(old.number), "unfinished", "--program", "once", "--site", b}, 0)

	run, manifest, dir := fmt.Sprint(s.quiet.number), filepath.Join(scratch, "manifest.csv"), filepath.Join(scratch, "fetched")
	ask := func(line string, codes ...int) string {
		return s.requireExit(check, append(strings.Fields(line), "--site", a, "--patience", "15s"), codes...)
	}
	requireManifest := func() {
		rows, err := os.ReadFile(manifest)
		count := bytes.Count(rows, []byte("/passes/prompt/"))
		s.require(check, err == nil && count == len(frames), "the manifest has %d of %d results: %v", count, len(frames), err)
	}
	listed := strings.Count(ask("results --json "+run, 0), `"attempt"`)
	s.require(check, listed == len(frames), "results lists %d of %d", listed, len(frames))
	ask("wait --timeout 40s "+run, 0)
	ask("export "+run+" "+manifest, 0)
	requireManifest()
	ask("get --pass prompt --dir "+dir+" "+run, 0)
	s.require(check, countFiles(dir) == len(frames), "get fetches %d of %d outputs", countFiles(dir), len(frames))
	ask("gaps "+run, exitNotWhole)
	ask(fmt.Sprint("verify ", old.number), exitNotWhole)

	defer s.kill(s.at(b, "keeper"))()
	for _, line := range []string{"results " + run, "wait --timeout 5s " + run, "export " + run + " " + manifest, "gaps " + run, "get --dir " + dir + " " + run} {
		ask(line, exitNotWhole, exitNoAnswer)
	}
	requireManifest()
}

// listing gives the names in a WebDAV collection, and the answer's status.
func (s *stage) listing(keeper, collection string) (names []string, status int) {
	answer := s.Client.Do(s.ctx, "PROPFIND", s.quietURL(keeper, collection), nil, "Depth", "1")
	var listed struct {
		Paths []string `xml:"response>href"`
	}
	_ = xml.Unmarshal(answer.Body, &listed) // what cannot be read lists nothing
	for _, p := range listed.Paths {
		if name := path.Base(p); name != path.Base(collection) {
			names = append(names, name)
		}
	}
	slices.Sort(names)
	return names, answer.Status
}

func listTree(s *stage, a, _ string) {
	const check = "webdav"
	s.newRun()
	frames, want := s.takeRun(check), []string{"0", "1", "2", "3"}
	collections := []string{path.Dir(frames[0].path()), "/passes/prompt" + path.Dir(frames[0].path())}
	for _, keeper := range s.Client.Keepers() {
		for _, collection := range collections {
			for _, method := range []string{http.MethodPut, http.MethodDelete, "MKCOL", "MOVE", "COPY", "PROPPATCH"} {
				s.expect(check, keeper, method, collection+"/0", "", http.StatusMethodNotAllowed)
			}
			s.eventually(check, keeper+" lists all of "+collection, func() bool {
				names, _ := s.listing(keeper, collection)
				return slices.Equal(names, want)
			})
		}
	}
	s.awaitAtBothSites(check, frames)
	store := s.storeOf(check, a, frames[0])
	if store == nil {
		return
	}
	revive := s.kill([]*node{store})
	s.throughout(check, 8, "a listing is whole or is a 503, while "+store.Name+" is down", func(keeper string) bool {
		return !slices.ContainsFunc(collections, func(collection string) bool {
			names, status := s.listing(keeper, collection)
			return status != http.StatusServiceUnavailable && !slices.Equal(names, want)
		})
	})
	revive()
	s.awaitReady()
}

// beginStandingPass asks for the two passes in turn, as the run is opened. Whoever has shown the prompt one must show the other.
func beginStandingPass(s *stage, _, b string) {
	const check = "standing-passes"
	s.newRun()
	s.open(check, `{"period":"1s"}`)
	s.everywhere(check, "the prompt pass has begun", func(keeper string) bool {
		begun := s.pass(keeper, "prompt").State != ""
		if begun {
			s.expect(check, keeper, http.MethodGet, "/passes/pairs", "", http.StatusOK)
		}
		return begun
	})
	pair := []sample{s.send(check, 1000)[0], s.send(check, 1000)[0]}
	s.requireTask(check, s.keeper(b), "pairs", wholeRow(0), given(pair), nil)
	s.end(check)
	s.awaitState(check, "pairs", "complete")
}

// strainProgram sends sound frames too, so that the program is not taken for a broken one.
func strainProgram(s *stage, a, _ string) {
	const check = "program-limits"
	s.newRun()
	s.open(check, `{"period":"1s","program":"limited"}`)
	frames := slices.Concat(s.sendRows(check, 3, 100, "FULL"), s.send(check, 100, "LATE", "HUGE", "OVER", "NONE", "FULL"))
	s.end(check)
	results := s.awaitResults(check, "prompt", frames)
	for _, f := range frames {
		mark, status := string(f.data[:4]), results[f.Key].Status
		size, sound := map[string]int{"NONE": 0, "FULL": 1000}[mark]
		if !sound {
			s.require(check, status == "failed", "%s, which is %s, is %q", f.Key, mark, status)
			continue
		}
		output := s.Client.Get(s.ctx, s.quietURL(s.keeper(a), "/passes/prompt"+f.path()))
		s.require(check, status == "ok" && output.OK() && bytes.Equal(output.Body, make([]byte, size)), "%s, which is %s, is %q with the output %v", f.Key, mark, status, output)
	}
}

// mistypeClusterFile gives init each file in a directory of its own. The file without a mistake shows that nothing else is refused.
func mistypeClusterFile(s *stage, _, _ string) {
	text, err := os.ReadFile(s.ClusterFile())
	s.try(err)
	for name, change := range map[string]struct {
		old, with string
		exit      int
	}{
		"sound":           {"", "", 0},
		"unknown-key":     {"max_frame:", "max_frames:", exitUsage},
		"name-twice":      {"name: corbel-store-1,", "name: corbel-store-0,", exitUsage},
		"stream-twice":    {"streams: [s001", "streams: [s000, s001", exitUsage},
		"one-machine":     {"machine: corbel-store-1}", "machine: corbel-store-0}", exitUsage},
		"ledger-outvoted": {"location: readout, role: ledger", "location: ridgeway, role: ledger", exitUsage},
	} {
		file := filepath.Join(scratch, name, "cluster.yaml")
		s.try(os.Mkdir(filepath.Dir(file), 0o755))
		s.try(os.WriteFile(file, bytes.ReplaceAll(text, []byte(change.old), []byte(change.with)), 0o644))
		s.requireExit("cluster-file", []string{"init", "--cluster", file}, change.exit)
	}
}

// readLogs first makes requests that succeed and that fail at every node, with a token and a telltale word in their addresses.
func readLogs(s *stage, _, _ string) {
	const check, telltale = "discreet-logs", "telltale"
	secrets := map[string]string{"a query": telltale}
	files, err := filepath.Glob(filepath.Join(s.out, "secrets/tokens/*"))
	s.try(err)
	s.require(check, len(files) > 0, "the cluster has tokens")
	frame := sample{Key: record.Key{Stream: s.Client.StreamNames()[0]}}.path()
	for _, file := range files {
		token, err := api.ReadToken(file)
		s.try(err)
		secrets["the token "+filepath.Base(file)] = token
		for _, n := range s.nodes {
			for _, method := range []string{http.MethodGet, http.MethodPut} {
				for _, p := range []string{frame, "/catalog", "/nonsense"} {
					s.Client.WithToken("").Do(s.ctx, method, s.quietURL(n.URL(), p+"?authz=Bearer%20"+token+"&"+telltale), nil)
				}
			}
			s.Client.WithToken(token+telltale).Get(s.ctx, s.quietURL(n.URL(), frame))
		}
	}
	s.wait(2)
	for _, n := range s.nodes {
		log, err := os.ReadFile(filepath.Join(s.out, "logs", n.Name+".log"))
		s.try(err)
		for what, secret := range secrets {
			s.require(check, len(log) > 0 && !bytes.Contains(log, []byte(secret)), "%s has a log, without %s", n.Name, what)
		}
	}
}
