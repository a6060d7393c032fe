package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"strings"
	"time"

	"github.com/halcyon-daq/butterfly/internal/base/clock"
	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/node"
	"github.com/halcyon-daq/butterfly/internal/worker"
)

func init() {
	var slots uint16
	var idleExit time.Duration
	var resources []string
	cmd := addRole(cluster.Worker, "Run a worker, which processes leased frames", func(ctx context.Context, n *node.Node) error {
		if slots > 0 {
			n.Self.Slots = int(slots)
		}
		if err := setResources(n.Self, resources); err != nil {
			return err
		}
		if n.Env.IdleExit = idleExit; idleExit < 0 {
			return errors.New("--idle-exit must not be negative")
		}
		run := worker.Run
		if n.Env.JobCredential != "" {
			run = runJob
		}
		if err := run(ctx, n); !errors.Is(err, worker.ErrIdle) {
			return err
		}
		return nil
	})
	cmd.Flags().DurationVar(&idleExit, "idle-exit", 0, "exit with status 0 after `TIME` without a task, such as 10m")
	cmd.Flags().Uint16Var(&slots, "slots", 0, "process `N` frames at once, as far as the cluster file allows")
	cmd.Flags().StringArrayVar(&resources, "resource", nil, "use these in place of the cluster file's, as `KIND=ID,ID`")
}

// setResources is for a batch job, which learns only as it starts which devices it has.
func setResources(self *cluster.Node, given []string) error {
	resources := cluster.Resources{}
	maps.Copy(resources, self.Resources)
	for _, text := range given {
		kind, ids, found := strings.Cut(text, "=")
		resources[kind] = strings.FieldsFunc(ids, func(r rune) bool { return r == ',' })
		if problem := resources.Problem(); !found || problem != "" {
			return fmt.Errorf("--resource %s: %s", text, cmp.Or(problem, "must be KIND=ID,ID"))
		}
	}
	if len(given) > 0 {
		self.Resources = resources
	}
	return nil
}

// stopAhead is how long before its credential expires a job stops, so that it can still hand its leases back.
const stopAhead = 5 * time.Second

var errRenewed = fmt.Errorf("%w, since its credential has been renewed", node.ErrRestart)

// runJob works until its credential is about to expire. If the file has a newer one by then, it starts again with that.
// It cannot simply go on, since the new one may name another job, and leases belong to a name.
func runJob(ctx context.Context, n *node.Node) error {
	ctx, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	expires := n.Identity.Leaf().NotAfter
	timer := time.AfterFunc(expires.Sub(clock.Now())-stopAhead, func() {
		if isRenewed(n) {
			stop(errRenewed)
			return
		}
		n.Log.Info("stopping, because this job's credential is about to expire", "expires", expires)
		stop(nil)
	})
	defer timer.Stop()
	err := worker.Run(ctx, n)
	if errors.Is(context.Cause(ctx), errRenewed) {
		return errRenewed
	} else if errors.Is(err, context.Canceled) {
		return nil
	}
	return err
}

// isRenewed reports whether a job's file has a sound credential that outlasts the one in use.
func isRenewed(n *node.Node) bool {
	if file, err := os.Stat(n.Env.JobCredential); err != nil || !file.Mode().IsRegular() {
		return false
	}
	renewed, err := node.New(n.Env, n.Config.Now(), n.Self.Name, n.Log)
	if err != nil {
		return false
	}
	defer renewed.Client.Close()
	return renewed.Identity.Leaf().NotAfter.After(n.Identity.Leaf().NotAfter)
}
