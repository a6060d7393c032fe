package ledger

import (
	"context"
	"errors"
	"io/fs"
	"log/slog"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"go.etcd.io/etcd/server/v3/storage/datadir"

	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/node"
	"github.com/halcyon-daq/butterfly/lab/drill/rig/namespace"
	"github.com/halcyon-daq/butterfly/lab/drill/rig/volume"
)

// outOfServiceWithin is how long a bad disk may stop commits, or pass for a good one.
const outOfServiceWithin = 10 * time.Second

// withVolumes gives each member a disk that can fail.
func withVolumes(disks map[string]*volume.Volume) func(*bench) {
	return func(b *bench) {
		must := func(err error) {
			b.t.Helper()
			if errors.Is(err, fs.ErrPermission) || errors.Is(err, fs.ErrNotExist) || errors.Is(err, exec.ErrNotFound) {
				b.t.Skipf("this machine cannot make volumes: %v", err)
			}
			check(b.t, err)
		}
		images := b.t.TempDir()
		mounts, err := namespace.NewMounts()
		must(err)
		pool := volume.NewPool(mounts, images)
		for _, name := range b.at("") {
			at, dir := b.t.TempDir(), b.Config.Node(name).Dir
			disks[name], err = pool.Mount(at, 1<<30)
			must(err)
			check(b.t, errors.Join(os.RemoveAll(dir), os.MkdirAll(filepath.Dir(dir), 0o700), os.Symlink(mounts.Path(at), dir)))
		}
		b.t.Cleanup(func() {
			for _, disk := range disks {
				if disk.Condition().Hung { // or its member could not be stopped
					check(b.t, disk.Set(volume.Condition{}))
				}
			}
			b.Stop()
			for _, disk := range disks {
				check(b.t, disk.Close())
			}
			mounts.Close()
		})
	}
}

// soon demands that something takes no longer than a bad disk may cost.
func (b *bench) soon(what string, f func(context.Context) bool) {
	b.t.Helper()
	began := time.Now()
	b.until(what, f)
	took := time.Since(began)
	if b.t.Logf("%s after %.1fs", what, took.Seconds()); took > outOfServiceWithin {
		b.t.Errorf("%s took more than %s", what, outOfServiceWithin)
	}
}

func TestCommitsGoOnPastABadDisk(t *testing.T) {
	disks := map[string]*volume.Volume{}
	b := newBench(t, "guarded", 1, withVolumes(disks))
	keeper := b.node("corbel-keeper-0")
	outOfService := func(name string) {
		b.soon(name+" is out of service", func(ctx context.Context) bool {
			_, problem := StateOf(ctx, keeper.Client, b.Config.Node(name))
			return problem != ""
		})
	}
	b.verify()

	// Nothing is written, so only a member's own probe can find its disk bad.
	leader := b.leader()
	check(t, disks[leader].Set(volume.Condition{Hung: true}))
	outOfService(leader)
	b.soon("a commit past an idle leader whose disk hangs", b.put)
	check(t, disks[leader].Set(volume.Condition{}))
	b.verify()

	defer b.load()()
	for _, name := range []string{b.leader(), "corbel-ledger-0"} { // the second is the one that the client uses
		check(t, disks[name].Set(volume.Condition{Hung: true}))
		b.soon("a commit while "+name+" hangs", b.put)
		check(t, disks[name].Set(volume.Condition{}))
		b.verify()
	}

	leader, ended := b.leader(), make(chan struct{})
	b.mayEnd.Store(leader, ended)
	check(t, disks[leader].Set(volume.Condition{Failed: true}))
	b.soon("a commit past a leader whose disk has failed", b.put)
	b.awaitEnd(leader, ended)
	check(t, disks[leader].Set(volume.Condition{}))
	b.start(leader)
	b.verify()
	b.expectNoDamage()
}

// Bug 891. The copy may be what has filled the disk.
func TestAKilledShrinkLeavesNothingThatAMemberWaitsOn(t *testing.T) {
	n := &node.Node{Self: &cluster.Node{Dir: t.TempDir()}, Log: slog.New(slog.DiscardHandler)}
	left := filepath.Join(datadir.ToSnapDir(dataDir(n.Self)), shrunkName)
	check(t, os.MkdirAll(filepath.Dir(left), 0o700))
	check(t, os.WriteFile(left, []byte("half a copy"), 0o600))
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	check(t, awaitRoom(ctx, n))
	if _, err := os.Stat(left); !errors.Is(err, fs.ErrNotExist) {
		t.Errorf("the copy is still there: %v", err)
	}
}
