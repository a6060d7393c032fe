package e2e

import (
	"bytes"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/halcyon-daq/butterfly/client"
	"github.com/halcyon-daq/butterfly/internal/command/local"
	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/transport/auth"
)

// holdBack keeps some of a shape's nodes out of the cluster file, for a test to add. They have ports all the same.
func holdBack(shape *local.Shape, names ...string) map[string]*cluster.Node {
	held := map[string]*cluster.Node{}
	shape.Tune = func(c *cluster.Config) {
		for _, name := range names {
			held[name] = c.Node(name)
			without(name)(c)
		}
	}
	return held
}

func with(nodes ...*cluster.Node) func(*cluster.Config) {
	return func(c *cluster.Config) { c.Nodes = append(c.Nodes, nodes...) }
}

func without(names ...string) func(*cluster.Config) {
	return func(c *cluster.Config) {
		c.Nodes = slices.DeleteFunc(c.Nodes, func(n *cluster.Node) bool { return slices.Contains(names, n.Name) })
	}
}

// apply edits the cluster file and applies it.
func (s *shift) apply(change func(*cluster.Config), prints ...string) {
	s.t.Helper()
	s.edit(change)
	s.expect(0, s.applying(""), prints...)
}

func (s *shift) applying(flags string) string { return "cluster apply " + s.ConfigPath() + " " + flags }

func TestTheClusterChangesDuringARunWithNoRestart(t *testing.T) {
	shape := shiftShape()
	shape.Buffers, shape.Sites[1].Stores = 2, 3
	added := holdBack(&shape, "corbel-store-2", "corbel-keeper-1")
	s := newShift(t, shape)
	store, keeper := added["corbel-store-2"], added["corbel-keeper-1"]
	old, buffers, before := s.Config.Node("corbel-store-0"), s.Config.Select("", cluster.Buffer), s.Info().Nodes

	run := s.during("changing the cluster", func(run uint64) {
		store.Location = local.Ridgeway // a slip, which is then corrected (bug 1387)
		s.apply(with(store, keeper), "+ corbel-store-2: a store at ridgeway", "epoch 2")
		s.edit(func(*cluster.Config) { store.Location = local.Corbel })
		s.expect(0, s.applying("--give-up "+store.Name))
		s.start(store, keeper)

		s.edit(without(old.Name))
		s.expect(exitRefused, s.applying(""), old.Name+" cannot be removed", "draining: true")
		old.Draining = true
		s.apply(with(old), "+ corbel-store-0.draining: true")
		s.eventually(0, "status", old.Name+" is drained")
		s.apply(without(old.Name), "- corbel-store-0: a store at corbel")
		s.destroy(old)
		s.expect(0, "verify 1", s.whole(1))
		until(t, func() error { return s.hasBytes(store) })

		s.apply(func(c *cluster.Config) {
			buffers[0].Streams, buffers[1].Streams = nil, c.Streams()
			c.Programs["count"] = cluster.Program{Command: []string{"wc", "-c"}, Unconfined: true}
		}, "~ stream s000: readout-buffer-0 -> readout-buffer-1", "+ programs.count.command")
		s.expect(0, "reprocess 1 sizes --program count")
		s.expectBesideALiveRun("wait 1 --pass sizes")
		until(t, func() error {
			log := must(os.ReadFile(s.LogPath("corbel-worker-0")))
			return check(bytes.Contains(log, []byte(`"program":"count","program_id"`)), "the worker lacks the program")
		})
		s.progress(local.Corbel, run)
	})
	// Only now, since a run that has more frames than the workers can process leaves another pass no slot.
	s.expect(0, "wait 1 --pass sizes")
	size := must(s.client.Get(t.Context(), client.Name{Run: 1, Pass: "sizes", Stream: "s000"}))
	if string(size) != "20000\n" {
		t.Errorf("the added program gave %q", size)
	}
	s.verify(run)
	s.eventually(0, "verify 1")
	s.eventually(0, "status", "corbel 2 of 2 stores", "Both sites are up to date")
	for _, now := range s.Info().Nodes {
		if slices.ContainsFunc(before, func(n local.NodeInfo) bool { return n.Name == now.Name && n.PID != now.PID }) {
			t.Errorf("%s has stopped", now.Name)
		}
	}
}

func TestApplyRefusesWhatIsUnsafeAndItsMapOutlastsTheLedger(t *testing.T) {
	shape := leanShape()
	shape.Sites[1].Stores = 2
	s := &shift{user: newUser(t, shape)}
	first, buffer := must(os.ReadFile(s.ConfigPath())), s.Config.Select("", cluster.Buffer)[0]
	dead, member := s.Config.Node("corbel-store-1"), s.Config.Select("", cluster.Ledger)[0]

	s.edit(func(*cluster.Config) { member.Name += "x" })
	s.expect(exitRefused, s.applying(""), "ledger members")
	member.Name = member.Name[:len(member.Name)-1]

	s.edit(func(c *cluster.Config) { c.Programs["more"] = c.Programs["prompt"] })
	authority := filepath.Join(s.Config.Secrets, "authority.pem")
	must(0, os.Rename(authority, authority+".away"))
	s.expect(exitRefused, s.applying(""), "authority.pem")
	must(0, os.Rename(authority+".away", authority))

	s.edit(func(c *cluster.Config) {
		without(dead.Name)(c)
		buffer.Streams = append(buffer.Streams, "added")
		c.MaxRate = map[string]cluster.Rate{"corbel": 1e9}
	})
	s.expect(exitRefused, s.applying("--give-up "+dead.Name), "it is in use")
	s.kill(dead)
	s.eventually(exitRefused, s.applying("--site corbel"), "does not answer", "--give-up "+dead.Name)
	s.expect(0, s.applying("--site corbel --dry-run --give-up "+dead.Name), "+ stream added", "dry run",
		"To be signed, for workers to run: + programs.prompt.command") // bug 1385
	s.expect(0, "cluster show", dead.Name)
	s.expect(0, s.applying("--site corbel --give-up "+dead.Name), "epoch 2")

	s.eventually(0, "status --site ridgeway", "max_rate of 1GB/s")

	// Bug 826: with no ledger, and the first file, nodes still go by the map on their disks.
	s.kill(s.Config.Nodes...)
	must(0, os.WriteFile(s.ConfigPath(), first, 0o600))
	s.start(buffer)
	frame := "https://" + buffer.Addr + "/v1/runs/1/streams/added/frames/0"
	if status, answer := s.outsider().ask(http.MethodPut, frame, []byte("new")); status != http.StatusCreated {
		t.Fatalf("a frame of the added stream got %d: %s", status, answer)
	}
	s.start(slices.Concat(s.Config.Select("", cluster.Store), s.Config.Select("", cluster.Keeper),
		s.Config.Select("", cluster.Ledger))...)
	s.eventually(0, "status", "corbel 1 of 1 stores", "Both sites are up to date")
}

// Bugs 1380, 1381 and 1382.
func TestOneSlipTakesNothingFromARun(t *testing.T) {
	shape := leanShape()
	shape.Buffers = 2
	s := newOperator(t, shape)
	buffers, keeper := s.Config.Select("", cluster.Buffer), s.Config.Node("corbel-keeper-0")
	s.expect(0, "run start 1")
	s.send(1, "s001", 0, 1)
	s.atBothSites(0, "where 1 s001 0", "saved")

	s.edit(func(c *cluster.Config) { c.Deadline *= 2 })
	must(0, os.Chtimes(s.ConfigPath(), time.Time{}, time.Now().AddDate(0, -3, 0)))
	s.kill(keeper)
	s.start(keeper)
	s.eventually(0, "status --site corbel", "The cluster files differ", "may be out of date")

	s.edit(func(*cluster.Config) { buffers[1].Streams = []string{"s01"} })
	s.expect(exitRefused, s.applying(""), "the stream s001 cannot be removed")

	s.apply(func(*cluster.Config) { buffers[0].Streams, buffers[1].Streams = nil, []string{"s000", "s001"} })
	s.atBothSites(0, "status", buffers[0].Name+" is drained")
	s.kill(buffers[0])
	s.edit(without(buffers[0].Name))
	s.expect(exitRefused, s.applying(""), buffers[0].Name+" cannot be removed")
}

// Bug 1300. The keeper still answers them, but no store answers it.
func TestWorkersLeaveAKeeperThatIsRemoved(t *testing.T) {
	shape := leanShape()
	shape.Sites[1].Keepers = 2
	held := holdBack(&shape, "corbel-keeper-1")
	s := newOperator(t, shape)
	s.kill(s.Config.Node("ridgeway-worker-0"))
	s.apply(with(held["corbel-keeper-1"]))
	s.start(held["corbel-keeper-1"])
	s.apply(without("corbel-keeper-0"))
	must(0, s.WriteInfo())
	s.sendWholeRun(1, 2)
	s.eventually(0, "run end 1 --frames 2")
	s.expect(0, "wait 1 --timeout 1m", "4 results")
}

// Bug 915.
func TestANewBufferTakesNoRevokedToken(t *testing.T) {
	shape := leanShape()
	shape.Buffers = 2
	held := holdBack(&shape, "readout-buffer-1")
	s := &shift{user: newUser(t, shape)}
	added, old := held["readout-buffer-1"], slices.Clone(s.Config.Nodes)
	revoked := must(auth.ReadToken(s.Config, auth.DetectorToken))
	s.expect(0, "init --renew token:detector --cluster "+s.ConfigPath())
	s.expect(0, "revoke token:detector --keep "+filepath.Join(s.Config.Secrets, "tokens", "detector"))
	s.edit(with(added))
	answers := func(token string, want int) {
		t.Helper()
		sender := s.outsider()
		sender.bearer = token
		frame := fmt.Sprintf("https://%s/v1/runs/1/streams/%s/frames/0", added.Addr, added.Streams[0])
		if status, answer := sender.ask(http.MethodPut, frame, []byte("bytes")); status != want {
			t.Errorf("got %d, not %d: %s", status, want, answer)
		}
	}
	s.start(added) // before any other node knows of it
	answers(revoked, http.StatusUnauthorized)

	s.destroy(added)
	s.kill(old...)
	s.start(added)
	answers(revoked, http.StatusServiceUnavailable)

	// Bug 821. No keeper would ask it for a frame, until its file is applied.
	today := must(auth.ReadToken(s.Config, auth.DetectorToken))
	answers(today, http.StatusServiceUnavailable)
	must(0, s.WriteInfo())
	o := s.redirect(noise(frameSize), "send 1 "+added.Streams[0]+" --patience 0s")
	if !o.says("was applied") || o.code != exitUnreachable {
		t.Errorf("the sender must keep the frame, and be told why: %s", o) // bug 1560
	}
	s.kill(added)
	s.start(old...)
	s.eventually(0, s.applying(""))
	s.kill(old...)
	s.start(added)
	answers(revoked, http.StatusServiceUnavailable)
	answers(today, http.StatusCreated)
}
