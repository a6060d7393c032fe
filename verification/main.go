// Verification checks a Butterfly binary against its documents, from outside. It shares no code with
// Butterfly or its drills. docs/verification.md says what is checked, and how to run it.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"sync"
	"time"

	"github.com/halcyon-daq/butterfly/verification/api"
	"github.com/halcyon-daq/butterfly/verification/judge"
	"github.com/halcyon-daq/butterfly/verification/lab"
	"github.com/halcyon-daq/butterfly/verification/load"
	"github.com/halcyon-daq/butterfly/verification/probe"
	"github.com/halcyon-daq/butterfly/verification/record"
)

const usage = `usage: verification [COMMAND] [flags]
  (none)    start a cluster here, load it, break it, probe it and judge it; needs Linux and root
  record    load and audit a deployed cluster (-connect, -token, -run, -for, -capacity)
  probe     try the interface of a deployed cluster, and try to get in (-cluster, -run)
  judge     judge the record in -out
  program   be the workers' resident or shared program
  once      be their program for one frame
The exit code is 0 if all held, 1 if something did not, and 2 if the check could not be made.
`

var (
	out      = flag.String("out", "", "the record's `directory` (default: a new temporary one)")
	binary   = flag.String("binary", "", "the butterfly `program` (default: build ./cmd/butterfly)")
	seed     = flag.Uint64("seed", 1, "fixes the frames' sizes and fates, and the faults")
	run      = flag.Int64("run", 1, "a run `number` that was never used; the next four are used too")
	only     = flag.String("only", "", "play only the acts that match this `pattern`; the last are named probes, sharing, waiting and backwards")
	settle   = flag.Duration("settle", 15*time.Minute, "the longest wait for the ended run to be whole and processed")
	connect  = flag.String("connect", "", "the connection `file`")
	token    = flag.String("token", "", "a `file` with a token that may read, write and control")
	duration = flag.Duration("for", 4*time.Minute, "how long to emit frames")
	capacity = flag.Int("capacity", lab.Capacity, "each buffer's capacity in `bytes`")
	cluster  = flag.String("cluster", "", "the cluster `file`, with its secrets beside it")
)

var errBroken = errors.New("not everything held")

func main() {
	commands := map[string]func(context.Context) error{
		"":        isolate,
		"lab":     inLab,
		"record":  recordDeployed,
		"probe":   probeDeployed,
		"judge":   func(context.Context) error { return judgeRecord() },
		"once":    func(context.Context) error { return load.Once(os.Stdin, os.Stdout) },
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

// isolate runs this program again in namespaces of its own, and judges what that records.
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
	argv := append([]string{self, "lab"}, os.Args[1:]...)
	if err := foreground(lab.Isolate(append(argv, "-out", *out, "-binary", *binary)...)); err != nil {
		return err
	}
	return judgeRecord()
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
	return recording("clients", func(w *record.Writer) error {
		cluster, err := lab.Start(ctx, *binary, *out, *run+4, w)
		if err != nil {
			return err
		}
		clients := newLoad(cluster.Client, w)
		var others sync.WaitGroup
		var breakErr, probeErr error
		played := make(chan struct{})
		others.Go(func() {
			defer close(played)
			breakErr = cluster.Break(ctx, *seed, chosen, clients.Whole)
		})
		// The probes need a cluster without faults. The audit is their load.
		err = clients.Play(ctx, played, func() {
			if chosen.MatchString("probes") {
				others.Go(func() { probeErr = probe.All(ctx, cluster.ClusterFile(), *run+1, w) })
			}
		})
		others.Wait()
		if err == nil && chosen.MatchString("sharing") {
			err = cluster.SharePasses(ctx)
		}
		if err == nil && chosen.MatchString("waiting") {
			err = cluster.FillBuffer(ctx)
		}
		if err == nil && chosen.MatchString("backwards") {
			err = cluster.SetLedgerBack(ctx)
		}
		return errors.Join(err, breakErr, probeErr, cluster.Stop())
	})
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

func judgeRecord() error {
	events, err := record.Load(*out)
	if err != nil {
		return err
	}
	report, err := judge.Judge(events)
	if err != nil {
		return err
	}
	fmt.Printf("%sThe record is in %s\n", report, *out)
	if err := os.WriteFile(filepath.Join(*out, "report.txt"), []byte(report.String()), 0o644); err != nil {
		return err
	}
	if !report.Held() {
		return errBroken
	}
	return nil
}
