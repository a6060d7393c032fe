package e2e

import (
	"bytes"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"reflect"
	"regexp"
	"slices"
	"testing"

	"github.com/halcyon-daq/butterfly/client"
	"github.com/halcyon-daq/butterfly/internal/command/local"
	"github.com/halcyon-daq/butterfly/internal/config/cluster"
)

// These tests follow the procedures for the ledger in docs/operations.md. A shift
// fails if any result that it has seen is ever listed with another attempt.

func (s *shift) members() []*cluster.Node { return s.Config.Select("", cluster.Ledger) }

// noteResults remembers what has been shown of a run that is still being taken.
func (s *shift) noteResults(run uint64) {
	s.progress(local.Corbel, run)
	for r, err := range s.client.Results(s.t.Context(), run, client.Prompt, "") {
		s.results[client.Name{Run: run, Pass: client.Prompt, Stream: r.Stream, Frame: r.Frame}] = must(r, err).Attempt
	}
}

func TestGrowingAndRestoringTheLedger(t *testing.T) {
	shape := leanShape()
	shape.Ledgers = 3
	var added []*cluster.Node
	shape.Tune = func(c *cluster.Config) {
		for _, location := range []string{cluster.Readout, local.Ridgeway, local.Corbel} {
			added = append(added, c.Select(location, cluster.Ledger)[1:]...)
		}
		c.Nodes = slices.DeleteFunc(c.Nodes, func(n *cluster.Node) bool { return slices.Contains(added, n) })
	}
	s := newShift(t, shape)
	s.expect(exitRefused, "ledger recover", "it is not empty")

	s.during("growing from three members to nine", func(run uint64) {
		s.noteResults(run)
		s.destroy(s.members()...)
		s.edit(func(c *cluster.Config) { c.Nodes = append(c.Nodes, added...) })
		s.start(s.members()...)
		s.expect(0, "ledger recover", "Restored 2 passes")
		s.expect(exitRefused, "ledger recover", "restored already")
		s.progress(local.Corbel, run)
		s.restart(cluster.Keeper)
		s.eventually(0, "status", "9 of 9 ledger members serve")
	})

	s.during("losing a member", func(run uint64) {
		dead := added[0]
		s.kill(dead)
		s.eventually(0, "status", "8 of 9 ledger members serve", dead.Name+" does not answer", "WARNING: A ledger member is out of service")
		s.start(dead)
	})

	// With every keeper restarted, the stores are all that has the attempts.
	keepers := s.Config.Select("", cluster.Keeper)
	s.destroy(s.members()...)
	s.kill(keepers...)
	s.start(s.members()...)
	must(0, s.StartNode(keepers[0].Name))
	s.eventually(0, "status", "it is empty", "butterfly ledger recover")
	s.expect(exitRefused, "ledger recover", keepers[1].Name+" does not answer")
	must(0, s.StartNode(keepers[1].Name))
	s.eventually(0, "ledger recover")
	s.during("after a restore", func(uint64) {})
	s.verify(1, 2, 3, 4)
}

// Only the stores are left. The program's output is different each time, so a second result would show.
func TestRecoveringFromTheStoresAlone(t *testing.T) {
	const frames = 2100 // in each of two streams: enough for one pack, and some to spare
	shape := leanShape()
	shape.Sites[0].Slots, shape.Sites[1].Slots = 32, 32
	mended := filepath.Join(t.TempDir(), "mended")
	script := "[ $BUTTERFLY_PASS/$BUTTERFLY_STREAM/$BUTTERFLY_FRAME != again/s000/2 -o -e " + mended + " ] && exec head -c 100 /dev/urandom"
	shape.Programs = map[string]cluster.Program{client.Prompt: {Command: []string{"sh", "-c", script}}}
	u := newUser(t, shape)
	list := func(pass string) []client.Result {
		return decode[client.Result](t, u.eventually(0, "results 1 --json --pass "+pass))
	}
	u.expect(0, "run start 1")
	for _, stream := range u.Config.Streams() {
		if o := u.pipe(noise(frames*10), "send 1 "+stream+" --frame-size 10B"); o.code != 0 {
			t.Fatal(o)
		}
	}
	u.expect(0, fmt.Sprint("run end 1 --frames ", frames))
	u.expect(0, "wait 1")
	until(t, func() error {
		o := u.outsider()
		_, metrics := o.ask(http.MethodGet, o.keepers()[0]+"/metrics", nil)
		if !regexp.MustCompile(`(?s)results_unarchived_packs 0\n.*results_unpacked \d{1,3}\n`).Match(metrics) {
			return errors.New("no pack has reached the stores")
		}
		return nil
	})
	u.expect(0, "reprocess 1 again --frames 0-4")
	u.awaitPass("1 again", func(p client.Pass) bool { return p.Done == 10 && p.Failed == 1 })
	prompt, again := list(client.Prompt), list("again")

	for _, role := range []cluster.Role{cluster.Ledger, cluster.Keeper} {
		u.each("", role, u.Kill)
		u.each("", role, func(name string) error { return os.RemoveAll(u.Config.Node(name).Dir) })
	}
	must(0, os.WriteFile(mended, nil, 0o600)) // the frame that failed would now succeed
	u.each("", cluster.Ledger, u.StartNode)
	u.each("", cluster.Keeper, u.StartNode)
	u.eventually(0, "status", "it is empty, and the stores have backups of it")
	u.expect(0, "run start 2")
	u.send(2, "s000", 0, 1) // frames are saved meanwhile
	u.send(2, "s001", 0, 1)
	u.expect(0, "run end 2 --frames 1")

	u.eventually(0, "ledger recover")
	u.eventually(0, "wait 2")
	if !reflect.DeepEqual(list(client.Prompt), prompt) || !reflect.DeepEqual(list("again"), again) {
		t.Errorf("run 1 has other results than before; the later pass had %+v, and has %+v", again, list("again"))
	}
	u.eventually(0, "verify 1", fmt.Sprintf("%d frames and %d outputs", 2*frames, 2*frames+9))
}

// Ridgeway is away with the only outputs, and the only backups of their results. It comes back once Corbel has made others.
func TestSecondOutputsReachTheSiteThatHasTheFirst(t *testing.T) {
	shape := leanShape()
	shape.Sites[0].Stores, shape.Sites[1].Stores = 2, 2
	shape.Programs = map[string]cluster.Program{client.Prompt: {Command: []string{"sh", "-c", "cat; head -c 16 /dev/urandom"}}}
	s := newOperator(t, shape)
	site := func(name string) []*cluster.Node {
		return slices.Concat(s.Config.Select(name, cluster.Store), s.Config.Select(name, cluster.Keeper), s.Config.Select(name, cluster.Worker))
	}
	startAll := func(nodes []*cluster.Node) {
		for _, n := range nodes {
			must(0, s.StartNode(n.Name))
		}
	}
	s.kill(site(local.Corbel)...)
	s.take(1, 2)
	s.eventually(0, "run end 1 --frames 2 --site ridgeway")
	first := s.eventually(0, "get 1 s000 0-1 --pass prompt --site ridgeway")
	s.eventually(0, "run list --site ridgeway", "prompt 4/4")
	s.kill(site(local.Ridgeway)...)
	s.destroy(s.Config.Select(local.Ridgeway, cluster.Keeper)...) // or it may remember a ledger that the restore has not heard of
	s.destroy(s.members()...)
	s.start(s.members()...)
	startAll(site(local.Corbel))
	s.eventually(0, "ledger recover --accept-loss --site corbel", "0 results")
	second := s.eventually(0, "get 1 s000 0-1 --pass prompt --site corbel")
	if second == first {
		t.Fatal("the frames got no second outputs")
	}

	startAll(site(local.Ridgeway))
	if s.eventually(0, "get 1 s000 0-1 --pass prompt --local --site ridgeway") != second {
		t.Error("ridgeway serves the first outputs")
	}
	s.eventually(0, "verify 1", "4 frames and 4 outputs")
}

// Ridgeway's keeper has an old backup at Corbel, from when one of its own stores was away. Its newer ones go with Ridgeway's stores.
func TestAnOldBackupElsewhereDoesNotPassForTheNewest(t *testing.T) {
	shape := leanShape()
	shape.Sites[0].Stores = 2
	s := newOperator(t, shape)
	stores, keeper := s.Config.Select(local.Ridgeway, cluster.Store), s.Config.Select(local.Ridgeway, cluster.Keeper)
	s.take(1, 1)
	s.atBothSites(0, "get 1 s000 0 --pass prompt") // so the ledger has begun
	s.kill(stores[0])
	s.send(1, "s000", 1, 1)
	s.atBothSites(0, "get 1 s000 1 --pass prompt")
	s.start(stores[0])
	away := s.Config.Select(local.Corbel, cluster.Keeper)
	s.kill(away...)
	s.send(1, "s000", 2, 1)
	s.eventually(0, "get 1 s000 2 --pass prompt --site ridgeway")

	s.destroy(slices.Concat(stores, keeper, s.members())...)
	s.start(s.members()...)
	for _, n := range slices.Concat(stores, keeper, away) {
		must(0, s.StartNode(n.Name))
	}
	s.eventually(exitRefused, "ledger recover", "were emptied ("+stores[0].Name)
}

// Bug 810. Ridgeway's first store is away with older backups, and outlives the loss of all the rest of its site.
func TestAnOldBackupAtHomeDoesNotPassForTheNewest(t *testing.T) {
	shape := leanShape()
	shape.Sites[0].Stores = 3
	s := newOperator(t, shape)
	stores, keeper := s.Config.Select(local.Ridgeway, cluster.Store), s.Config.Select(local.Ridgeway, cluster.Keeper)
	s.take(1, 1)
	s.atBothSites(0, "get 1 s000 0 --pass prompt") // so the ledger has begun
	away := append(s.Config.Select(local.Corbel, cluster.Keeper), stores[0])
	s.kill(away...)
	s.send(1, "s000", 1, 1)
	s.eventually(0, "get 1 s000 1 --pass prompt --site ridgeway")

	s.destroy(slices.Concat(keeper, stores[1:], s.members())...)
	s.start(s.members()...)
	for _, n := range slices.Concat(stores[1:], keeper, away) {
		must(0, s.StartNode(n.Name))
	}
	s.eventually(exitRefused, "ledger recover", "were emptied ("+stores[0].Name+", "+stores[1].Name)
}

// Bugs 810 and 867. Every keeper is lost with the ledger and one store. The other stores prove that the restore is
// whole only if they have run throughout, since one that restarts may have an old disk.
func TestARestoreOutlastsOneLostStoreAndRefusesIfAnotherRestarts(t *testing.T) {
	shape := leanShape()
	shape.Sites[0].Stores, shape.Sites[1].Stores = 4, 3
	s := newOperator(t, shape)
	stores, keepers := s.Config.Select(local.Ridgeway, cluster.Store), s.Config.Select("", cluster.Keeper)
	showAndLose := func(n int, restarted ...*cluster.Node) {
		s.awaitEnlisted()
		s.send(1, "s000", n, 1)
		s.eventually(0, fmt.Sprint("get 1 s000 ", n, " --pass prompt --site ridgeway"))
		s.destroy(slices.Concat(keepers, stores[:1], s.members())...)
		s.kill(restarted...)
		s.start(slices.Concat(s.members(), stores[:1], restarted)...)
		s.each("", cluster.Keeper, s.StartNode)
	}
	s.take(1, 1)
	s.atBothSites(0, "run list", "prompt 2/2")
	showAndLose(1)
	s.eventually(0, "ledger recover", "3 results")
	s.atBothSites(0, "get 1 s000 1 --pass prompt")
	showAndLose(2, stores[1])
	s.eventually(exitRefused, "ledger recover", "were emptied ("+stores[0].Name+", "+stores[1].Name+")")
	s.eventually(0, "ledger recover --accept-loss", "4 results")
}

// Bug 701. The members come back with older disks, while all who know of the lost commits are silent.
func TestALedgerThatHasRestartedWaitsForTheStores(t *testing.T) {
	shape := leanShape()
	shape.Sites[0].Stores = 2
	s := newOperator(t, shape)
	at := func(site string) []*cluster.Node {
		return slices.Concat(s.Config.Select(site, cluster.Keeper), s.Config.Select(site, cluster.Store))
	}
	s.expect(0, "run start 1")
	s.atBothSites(0, "run list", "1 open")
	s.kill(s.members()...)
	old := t.TempDir()
	for _, m := range s.members() {
		must(0, os.CopyFS(filepath.Join(old, m.Name), os.DirFS(m.Dir)))
	}
	s.start(s.members()...)
	s.eventually(0, "run start 2 --site ridgeway")
	s.eventually(0, "reprocess 2 probe --program prompt --site ridgeway") // so the ledger works again
	s.kill(at(local.Corbel)...)
	s.send(1, "s000", 0, 1)
	s.eventually(0, "get 1 s000 0 --pass prompt --site ridgeway")

	s.kill(at(local.Ridgeway)...)
	s.destroy(slices.Concat(s.members(), at(local.Corbel))...)
	for _, m := range s.members() {
		must(0, os.Rename(filepath.Join(old, m.Name), m.Dir))
	}
	s.start(slices.Concat(s.members(), s.Config.Select(local.Corbel, cluster.Store))...)
	s.each(local.Corbel, cluster.Keeper, s.StartNode)
	s.eventually(0, "status --site corbel", "results wait for these stores: ridgeway-store-0")
	s.expect(exitUnreachable, "results 1 --site corbel --patience 1s")
	s.each(local.Ridgeway, cluster.Store, s.StartNode)
	s.eventually(0, "status --site corbel", "has gone backwards")
}

// awaitEnlisted waits until a restore can rely on every store.
func (u user) awaitEnlisted() {
	for _, store := range u.Config.Select("", cluster.Store) {
		until(u.t, func() error {
			_, metrics := u.outsider().ask(http.MethodGet, "https://"+store.Addr+"/metrics", nil)
			return check(bytes.Contains(metrics, []byte("butterfly_store_enlisted 1")), store.Name+" is not enlisted")
		})
	}
}
