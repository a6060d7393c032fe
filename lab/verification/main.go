// Verification checks a Butterfly binary against its documents, from outside. It shares no code with
// Butterfly or its drills. docs/verification.md says what is checked, and how to run it.
package main

import (
	"context"
	"crypto/sha256"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/halcyon-daq/butterfly/lab/verification/api"
	"github.com/halcyon-daq/butterfly/lab/verification/judge"
	"github.com/halcyon-daq/butterfly/lab/verification/lab"
	"github.com/halcyon-daq/butterfly/lab/verification/load"
	"github.com/halcyon-daq/butterfly/lab/verification/probe"
	"github.com/halcyon-daq/butterfly/lab/verification/record"
)

const usage = `usage: verification [COMMAND] [flags]
  (none)    start clusters here, load them, break them, probe them and judge them; needs Linux and root
  record    load and audit a deployed cluster (-connect, -token, -run, -for, -capacity)
  probe     try the interface of a deployed cluster, and try to get in (-cluster, -run)
  judge     judge the record in -out
  program   be the workers' resident or shared program
  once      be their program for one frame
  gather    be their program for one task of several inputs
The exit code is 0 if all held, 1 if something did not, and 2 if the check could not be made.
`

var (
	out      = flag.String("out", "", "the record's `directory` (default: a new temporary one)")
	binary   = flag.String("binary", "", "the butterfly `program` (default: build ./cmd/butterfly)")
	seed     = flag.Uint64("seed", 1, "fixes the frames' sizes and fates, and the faults")
	run      = flag.Int64("run", 1, "a run `number` that was never used; later ones are used too")
	only     = flag.String("only", "", "play only the acts that match this `pattern`; the probes are named probes")
	parts    = flag.String("parts", "", "play and judge only the parts that match this `pattern`")
	atOnce   = flag.Int("at-once", max(1, runtime.NumCPU()/2), "how many parts are played side by side")
	settle   = flag.Duration("settle", 15*time.Minute, "the longest wait for the ended run to be whole and processed")
	connect  = flag.String("connect", "", "the connection `file`")
	token    = flag.String("token", "", "a `file` with a token that may read, write and control")
	duration = flag.Duration("for", 4*time.Minute, "how long to emit frames")
	capacity = flag.Int("capacity", lab.Capacity, "each buffer's capacity in `bytes`")
	cluster  = flag.String("cluster", "", "the cluster `file`, with its secrets beside it")
)

var (
	errBroken = errors.New("not everything held")
	errBusy   = errors.New("the machine was too busy for some checks to be judged")
)

func main() {
	commands := map[string]func(context.Context) error{
		"":        isolate,
		"lab":     inLab,
		"record":  recordDeployed,
		"probe":   probeDeployed,
		"judge":   func(context.Context) error { return judgeRecord() },
		"once":    func(context.Context) error { return load.Once(os.Stdin, os.Stdout) },
		"gather":  func(context.Context) error { return load.Gather(os.Stdout) },
		"program": func(context.Context) error { return load.Program() },
	}
	flag.Usage = func() { fmt.Fprint(os.Stderr, usage); flag.PrintDefaults() }
	name, args := "", os.Args[1:]
	if len(args) > 0 && !strings.HasPrefix(args[0], "-") {
		name, args = args[0], args[1:]
	}
	if flag.CommandLine.Parse(args) != nil || commands[name] == nil || flag.NArg() > 0 {
		flag.Usage()
		os.Exit(2)
	}
	if err := commands[name](context.Background()); err != nil {
		fmt.Fprintln(os.Stderr, "verification:", err)
		if errors.Is(err, errBroken) {
			os.Exit(1)
		}
		os.Exit(2)
	}
}

// isolate runs this program again for each part, in namespaces of its own, and judges what they record.
func isolate(context.Context) (err error) {
	if *out == "" {
		if *out, err = os.MkdirTemp("", "verification-"); err != nil {
			return err
		}
	}
	if *binary == "" {
		*binary = filepath.Join(*out, "butterfly")
		if err := foreground(exec.Command("go", "build", "-o", *binary, "./cmd/butterfly")); err != nil {
			return err
		}
	}
	self, err := os.Executable()
	if err != nil {
		return err
	}
	chosen, err := regexp.Compile(*parts)
	if err != nil {
		return err
	}
	var labs errgroup.Group
	labs.SetLimit(*atOnce)
	for _, part := range lab.Parts {
		argv := slices.Concat([]string{self, "lab"}, os.Args[1:], []string{"-out", filepath.Join(*out, part.Name), "-binary", *binary, "-parts", part.Name})
		if chosen.MatchString(part.Name) {
			labs.Go(func() error { return foreground(lab.Isolate(argv...)) })
		}
	}
	err = labs.Wait()
	return errors.Join(err, judgeRecord())
}

func foreground(cmd *exec.Cmd) error {
	cmd.Stdout, cmd.Stderr = os.Stdout, os.Stderr
	return cmd.Run()
}

func recording(name string, do func(*record.Writer) error) error {
	if *out == "" {
		return errors.New("-out is needed")
	}
	w, err := record.Create(*out, name)
	if err != nil {
		return err
	}
	return errors.Join(do(w), w.Close())
}

func newLoad(client *api.Client, w *record.Writer) *load.Load {
	return &load.Load{Client: client, Record: w, Run: *run, Seed: *seed, Capacity: *capacity, Settle: *settle}
}

func inLab(ctx context.Context) error {
	if os.Getpid() != 1 {
		return errors.New("the lab changes mounts and networks, so it runs only in namespaces of its own")
	}
	chosen, err := regexp.Compile(*only)
	if err != nil {
		return err
	}
	part := lab.Parts[slices.IndexFunc(lab.Parts, func(p lab.Part) bool { return p.Name == *parts })]
	played, err := describePlay()
	if err != nil {
		return err
	}
	err = recording("clients", func(w *record.Writer) error {
		cluster, err := lab.Start(ctx, part, *binary, *out, *run+4, w)
		if err != nil {
			return err
		}
		clients := newLoad(cluster.Client, w)
		clients.Heavy, clients.Tasks, clients.Capacity = part.Heavy, part.Tasks, part.Capacity()
		clients.Events = !part.Tasks // CI plays that part, so it is kept short
		var others sync.WaitGroup
		var breakErr, probeErr error
		played := make(chan struct{})
		others.Go(func() {
			defer close(played)
			breakErr = cluster.Break(ctx, *seed, chosen, clients)
		})
		// The probes need a cluster without faults. The audit is their load.
		err = clients.Play(ctx, played, func() {
			if part.Probed && chosen.MatchString("probes") {
				others.Go(func() { probeErr = probe.All(ctx, cluster.ClusterFile(), *run+1, w) })
			}
		})
		others.Wait()
		if err == nil {
			err = cluster.Finish(ctx, *seed, chosen)
		}
		return errors.Join(err, breakErr, probeErr, cluster.Stop())
	})
	if err != nil {
		return err
	}
	return os.WriteFile(filepath.Join(*out, playedFile), played, 0o644)
}

// playedFile is written beside a part's record once all of the part has been played. It says with what.
const playedFile = "played.txt"

func describePlay() ([]byte, error) {
	program, err := os.ReadFile(*binary)
	return fmt.Appendf(nil, "SHA-256 %x, seed %d, acts %q", sha256.Sum256(program), *seed, *only), err
}

// checkOneRun demands that every chosen part was played to its end, and all alike, even if on different machines.
func checkOneRun() error {
	chosen, err := regexp.Compile(*parts)
	if err != nil {
		return err
	}
	partsBy := map[string][]string{} // by how they were played
	for _, part := range lab.Parts {
		if !chosen.MatchString(part.Name) {
			continue
		}
		if played, failure := os.ReadFile(filepath.Join(*out, part.Name, playedFile)); failure != nil {
			err = errors.Join(err, fmt.Errorf("the part %s was not played to its end", part.Name))
		} else {
			partsBy[string(played)] = append(partsBy[string(played)], part.Name)
		}
	}
	for played, names := range partsBy {
		fmt.Printf("%d of the %d parts were played with %s\n", len(names), len(lab.Parts), played)
	}
	if len(partsBy) > 1 {
		return errors.Join(err, errors.New("the parts were not all played with the same program, seed and acts"))
	}
	return err
}

func recordDeployed(ctx context.Context) error {
	client, err := api.Open(*connect, *token)
	if err != nil {
		return err
	}
	return recording("clients", func(w *record.Writer) error {
		stop := make(chan struct{})
		time.AfterFunc(*duration, func() { close(stop) })
		return newLoad(client, w).Play(ctx, stop, func() {})
	})
}

func probeDeployed(ctx context.Context) error {
	return recording("probes", func(w *record.Writer) error { return probe.All(ctx, *cluster, *run+1, w) })
}

// judgeRecord judges the record in the directory, or else those of the parts below it.
func judgeRecord() error {
	paths, err := filepath.Glob(filepath.Join(*out, "*", "clients.jsonl"))
	if len(paths) == 0 {
		paths = []string{filepath.Join(*out, "clients.jsonl")}
	} else {
		err = checkOneRun()
	}
	reports := map[string]judge.Report{}
	for _, path := range paths {
		dir := filepath.Dir(path)
		events, failure := record.Load(dir)
		var report judge.Report
		if failure == nil {
			report, failure = judge.Judge(events)
		}
		if failure != nil {
			err = errors.Join(err, fmt.Errorf("%s: %w", dir, failure))
			continue
		}
		reports[filepath.Base(dir)] = report
	}
	report := judge.Merge(reports)
	fmt.Printf("%sThe record is in %s\n", report, *out)
	err = errors.Join(err, os.WriteFile(filepath.Join(*out, "report.txt"), []byte(report.String()), 0o644))
	switch {
	case report.Broken():
		return errors.Join(err, errBroken)
	case !report.Held():
		return errors.Join(err, errBusy)
	}
	return err
}
