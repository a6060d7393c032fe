package e2e

import (
	"bytes"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"go.yaml.in/yaml/v3"

	"github.com/halcyon-daq/butterfly/internal/command/local"
	"github.com/halcyon-daq/butterfly/internal/config/cluster"
)

// A wipedCluster was commissioned, and then had all its disks emptied. Copies of them were kept.
type wipedCluster struct {
	*shift
	old    string // has each node's old directory
	marker []byte // part of a frame of the old run 2
}

// newWipedCluster deletes run 1 for good, ends run 2 with five frames a stream, and stops and wipes every node.
func newWipedCluster(t *testing.T, shape local.Shape) wipedCluster {
	s := newOperator(t, shape)
	w := wipedCluster{shift: s, old: t.TempDir()}
	s.take(1, 3)
	s.expect(0, "run end 1 --frames 3")
	w.marker = s.take(2, 5)[5000:5032]
	s.expect(0, "run end 2 --frames 5")
	s.eventually(0, "verify 2", "10 frames and 10 outputs")
	s.eventually(0, "run delete 1 --site ridgeway")
	s.expect(0, "run delete 1 --now --site ridgeway")
	for _, n := range slices.Concat(s.Config.Select("", cluster.Store), s.Config.Select("", cluster.Buffer)) {
		until(t, func() error {
			if !s.runsRecordedAt(n)[1].Purged() {
				return fmt.Errorf("%s has not heard that run 1 is purged", n.Name)
			}
			return nil
		})
	}
	s.kill(s.Config.Nodes...)
	for _, n := range s.Config.Nodes {
		must(0, os.Rename(n.Dir, filepath.Join(w.old, n.Name)))
	}
	s.reuseSecrets()
	return w
}

// create founds the cluster anew.
func (w wipedCluster) create() {
	w.t.Helper()
	w.startAllBut()
	w.expect(0, "cluster create "+w.ConfigPath(), "is founded")
	must(0, w.WaitReady(w.t.Context()))
}

// takeToday takes two new runs under the old numbers, and returns the bytes of each one's first stream.
func (w wipedCluster) takeToday() (today [2]string) {
	for i := range today {
		today[i] = string(w.take(i+1, 2))
		w.eventually(0, "run list --site ridgeway", fmt.Sprint(i+1, " open 4 4 0 0 0"))
	}
	return today
}

// putBack stops a node, and replaces one of its directories with the old one.
func (w wipedCluster) putBack(n *cluster.Node, dir string) {
	w.kill(n)
	must(0, os.RemoveAll(dir))
	must(0, os.Rename(filepath.Join(w.old, n.Name, must(filepath.Rel(n.Dir, dir))), dir))
}

func (w wipedCluster) checkToday(today [2]string) {
	w.t.Helper()
	w.atBothSites(0, "run list", "2 open 4 4 0 0 0 - prompt 4/4", "1 open 4 4 0 0 0 - prompt 4/4")
	for i, data := range today {
		for _, site := range w.Config.Sites {
			if got := w.eventually(0, fmt.Sprint("get ", i+1, " s000 0-1 --local --site ", site)); got != data {
				w.t.Errorf("%s does not serve today's run %d", site, i+1)
			}
		}
		w.eventually(0, fmt.Sprint("gaps ", i+1), "all 4 frames are saved and here")
		w.send(i+1, "s000", 2, 1)
	}
}

func TestDisksFromBeforeAWipeStayOutOfService(t *testing.T) {
	shape := leanShape()
	shape.Sites[1].Disks = 2
	w := newWipedCluster(t, shape)
	w.create()
	today := w.takeToday()
	w.atBothSites(0, "run list", "2 open 4 4 0 0 0 - prompt 4/4", "1 open 4 4 0 0 0 - prompt 4/4")

	// The store is back before the others after a power cut, so that a keeper takes its disk for today's.
	store, keeper := w.Config.Node("ridgeway-store-0"), w.Config.Node("ridgeway-keeper-0")
	rest := slices.DeleteFunc(slices.Clone(w.Config.Nodes), func(n *cluster.Node) bool {
		return n == store || n == keeper || n.Role == cluster.Ledger
	})
	w.kill(append(rest, keeper)...)
	w.putBack(store, store.Dir)
	w.start(store)
	must(0, w.StartNode(keeper.Name))
	w.eventually(0, "status --site ridgeway", "it or the stores' disks are from before the cluster was wiped")
	w.start(rest...)
	w.checkKeptOut(store, store.Dir)
	w.eventually(0, "verify 2", "4 frames and 4 outputs")

	// One disk of a store that has two, and then the buffer.
	for _, n := range []*cluster.Node{w.Config.Node("corbel-store-0"), w.Config.Node("readout-buffer-0")} {
		dir := n.DataDirs()[0]
		w.putBack(n, dir)
		must(0, w.StartNode(n.Name))
		w.checkKeptOut(n, dir)
	}
	w.checkToday(today)
}

// checkKeptOut follows docs/operations.md for a node with an old disk: it reads the frames out, and empties that disk.
func (w wipedCluster) checkKeptOut(n *cluster.Node, dir string) {
	w.t.Helper()
	w.atBothSites(0, "status", n.Name+" is out of service", dir)
	if n.Role == cluster.Buffer {
		if o := w.redirect(noise(frameSize), "send 9 s000 --patience 1s"); o.code == 0 {
			w.t.Errorf("a buffer that knows its disk to be old took a frame: %s", o)
		}
	}
	out := w.t.TempDir()
	w.expect(1, "salvage "+dir+" "+out, "stop the node")
	w.kill(n)
	w.expect(0, "salvage "+dir+" "+out)
	if n.Role == cluster.Store && len(n.DataDirs()) == 1 {
		must(os.Stat(filepath.Join(out, "2/s001/000004")))
		isOld := func(path string) bool { return bytes.Contains(must(os.ReadFile(path)), w.marker) }
		if !slices.ContainsFunc(must(filepath.Glob(filepath.Join(out, "2/s000*/000000"))), isOld) {
			w.t.Error("the old run's first frame is not on the disk")
		}
	}
	must(0, os.RemoveAll(dir))
	w.start(n)
}

// The buffer cannot know that its disk is old until a keeper tells it, and it restarts once before that.
func TestFramesTakenOnADiskFromBeforeAWipeAreKept(t *testing.T) {
	w := newWipedCluster(t, leanShape())
	buffer, keepers := w.Config.Node("readout-buffer-0"), w.Config.Select("", cluster.Keeper)
	w.create()
	stores := w.Config.Select("", cluster.Store)
	w.kill(slices.Concat(keepers, stores)...)
	w.putBack(buffer, buffer.Dir)
	w.start(buffer)
	first := w.send(3, "s000", 0, 2)
	w.kill(buffer)
	w.start(buffer)
	second := w.send(3, "s001", 0, 2)
	w.start(slices.Concat(stores, keepers)...)
	w.atBothSites(0, "status", buffer.Name+" is out of service")
	w.atBothSites(0, "get 3 s001 0-1 --local") // it delivers what it has taken since it started

	out := t.TempDir() // bug 114: the rest is still on its disk
	w.kill(buffer)
	w.expect(0, "salvage "+buffer.Dir+" "+out)
	must(0, os.RemoveAll(buffer.Dir))
	w.start(buffer)
	w.expect(0, "send 3 s000 "+out+"/3/s000/000000 "+out+"/3/s000/000001")
	for _, site := range w.Config.Sites {
		for stream, data := range map[string][]byte{"s000": first, "s001": second} {
			if w.eventually(0, "get 3 "+stream+" 0-1 --local --site "+site) != string(data) {
				t.Errorf("%s does not serve today's frames of %s", site, stream)
			}
		}
	}
}

// The buffer lets today's frames go, since a store at each site has them. Those stores missed the wipe too.
func TestFramesThatStoresFromBeforeAWipeTookAreKept(t *testing.T) {
	shape := leanShape()
	shape.Sites[0].Stores, shape.Sites[1].Stores = 3, 3
	w := newWipedCluster(t, shape)
	keepers := w.Config.Select("", cluster.Keeper)
	var missed, emptied []*cluster.Node
	for _, site := range w.Config.Sites {
		stores := w.Config.Select(site, cluster.Store)
		missed, emptied = append(missed, stores[0]), append(emptied, stores[1:]...)
	}
	buffer := w.Config.Node("readout-buffer-0")
	w.create()
	w.eventually(0, "run list --site ridgeway", "No runs yet")
	w.kill(slices.Concat(keepers, emptied)...)
	for _, n := range append(missed, buffer) {
		w.putBack(n, n.Dir)
	}
	w.start(append(missed, buffer)...)
	today := w.send(3, "s000", 0, 2)
	for _, site := range w.Config.Sites {
		until(t, func() error {
			return check(w.onDisksOf(site, today[len(today)-32:]), site+" lacks the last frame")
		})
	}
	w.start(slices.Concat(emptied, keepers)...)
	w.atBothSites(0, "status", missed[0].Dir, missed[1].Dir)
	out := t.TempDir()
	w.kill(missed...)
	w.expect(0, "salvage "+missed[0].Dir+" "+out)
	w.destroy(append(missed, buffer)...)
	w.start(append(missed, buffer)...)
	w.expect(0, "send 3 s000 "+out+"/3/s000/000000 "+out+"/3/s000/000001")
	for _, site := range w.Config.Sites {
		if w.eventually(0, "get 3 s000 0-1 --local --site "+site) != string(today) {
			t.Errorf("%s does not serve today's frames", site)
		}
	}
	w.eventually(exitNotFound, "get 2 s000 4") // the old run has not come with them
}

// Bugs 114, 215 and 704. One machine misses a wipe that keeps the name.
func TestNoClusterIsFoundedBesideAMachineThatMissedTheWipe(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"corbel-store-0", "readout-buffer-0"} {
		t.Run(name, func(t *testing.T) {
			shape := leanShape()
			shape.Sites[1].Stores = 2
			w := newWipedCluster(t, shape)
			missed, create := w.Config.Node(name), "cluster create "+w.ConfigPath()+" --patience 1s"
			w.startAllBut(missed)
			w.eventually(exitUnreachable, create, "out of service: "+name)
			w.atBothSites(exitUnreachable, "run list --patience 1s", "cluster create")
			w.expect(exitUnreachable, "run start 2 --patience 1s", "cluster create")

			w.putBack(missed, missed.Dir)
			must(0, w.StartNode(name))
			w.eventually(exitRefused, create, "founded already")
			w.destroy(w.Config.Nodes...)
			w.create()
			w.checkToday(w.takeToday())
		})
	}
}

// Bugs 704, 1261 and 3702. A disaster leaves one store, and the empty machines take frames before it is back.
func TestEmptyMachinesJoinADisastersSurvivorUnasked(t *testing.T) {
	shape := leanShape()
	shape.Sites[0].Stores = 3
	w := newWipedCluster(t, shape)
	store := w.Config.Node("corbel-store-0")
	w.startAllBut(store)
	underADeletedNumber, today := w.send(1, "s000", 0, 2), w.send(3, "s000", 0, 2)
	w.send(3, "s001", 0, 2)
	until(t, func() error {
		return check(w.onDisksOf(local.Ridgeway, today[len(today)-32:]), "Ridgeway lacks a frame")
	})

	w.putBack(store, store.Dir)
	must(0, w.StartNode(store.Name))
	w.atBothSites(0, "run list", "3 never opened 4 4")
	if said := w.eventually(0, "ledger recover --accept-loss", "Restored"); strings.Contains(said, "may have newer") {
		t.Errorf("every store runs, and the restore says: %s", said)
	}
	w.eventually(0, "run start 3")
	w.eventually(0, "run end 3 --frames 2")
	w.eventually(0, "verify 2", "10 frames and 10 outputs")
	w.eventually(0, "verify 3", "4 frames and 4 outputs")
	for _, site := range w.Config.Sites {
		if w.eventually(0, "get 1 s000 0-1 --local --site "+site) != string(underADeletedNumber) {
			t.Errorf("the old deletion took today's frames from %s", site)
		}
	}
}

// Bugs 215, 1030 and 1386. The empty machines are sent other bytes under the name of a frame that the survivor has.
func TestAnOldRunsResultsDoNotPassForTodaysAfterADisaster(t *testing.T) {
	w := newWipedCluster(t, leanShape())
	store := w.Config.Node("corbel-store-0")
	w.startAllBut(store)
	today := w.send(2, "s000", 0, 1)
	until(t, func() error {
		return check(w.onDisksOf(local.Ridgeway, today[len(today)-32:]), "Ridgeway lacks a frame")
	})

	w.putBack(store, store.Dir)
	must(0, w.StartNode(store.Name))
	w.eventually(0, "ledger recover --accept-loss", "10 results")
	// Bug 1401. The restore's answer is the last thing that its keeper does.
	keepers := w.Config.Select("", cluster.Keeper)
	w.kill(keepers...)
	w.start(keepers...)
	for _, site := range w.Config.Sites {
		w.expect(exitUnfinished, "wait 2 --timeout 1s --site "+site)
	}
	w.atBothSites(exitUnfinished, "wait 2 --timeout 1s", "an older run")
	w.eventually(0, "run end 2 --frames 5")
	w.eventually(0, "pass accept-parameters 2 prompt")
	w.atBothSites(exitUnfinished, "wait 2 --timeout 1s", "different bytes")
	w.eventually(0, "pass accept-doubt 2 prompt")
	w.eventually(0, "wait 2 --timeout 1s", "10 results")
}

// The wipe of docs/operations.md. The site that misses it keeps its disks, and at first its cluster file and secrets too.
func TestANewNameKeepsOutASiteThatMissedTheWipe(t *testing.T) {
	w := newWipedCluster(t, leanShape())
	store, old := w.Config.Node("corbel-store-0"), *w.Config
	old.Secrets = filepath.Join(w.old, "secrets")
	must(0, os.CopyFS(old.Secrets, os.DirFS(w.Config.Secrets)))
	oldFile := filepath.Join(w.old, "cluster.yaml")
	must(0, os.WriteFile(oldFile, must(yaml.Marshal(&old)), 0o600))

	w.edit(func(c *cluster.Config) { c.Name += "-2" })
	w.create()
	today := w.takeToday()

	w.putBack(store, store.Dir)
	w.Wrap = func(_ *cluster.Node, cmd *exec.Cmd) { cmd.Args[slices.Index(cmd.Args, w.ConfigPath())] = oldFile }
	must(0, w.StartNode(store.Name))
	w.awaitLog(store, "it is for cluster")
	w.kill(store)

	w.Wrap = nil
	must(0, w.StartNode(store.Name))
	w.awaitLog(store, "of cluster "+old.Name+", not to")

	w.destroy(store)
	w.start(store)
	w.checkToday(today)
}

func (w wipedCluster) awaitLog(n *cluster.Node, text string) {
	w.t.Helper()
	until(w.t, func() error {
		return check(bytes.Contains(must(os.ReadFile(w.LogPath(n.Name))), []byte(text)), n.Name+" has not logged: "+text)
	})
}

// startAllBut waits for no node, since none is ready before the founding.
func (u user) startAllBut(left ...*cluster.Node) {
	for _, n := range u.Config.Nodes {
		if !slices.Contains(left, n) {
			must(0, u.StartNode(n.Name))
		}
	}
}

// The old ledger says that today's frames have their results.
func TestALedgerThatMissedTheWipeIsRefused(t *testing.T) {
	w := newWipedCluster(t, leanShape())
	ledger := w.Config.Select("", cluster.Ledger)
	for _, n := range ledger {
		w.putBack(n, n.Dir)
	}
	w.startAllBut()
	today := w.send(2, "s000", 0, 2)
	w.eventually(exitRefused, "cluster create "+w.ConfigPath(), "the ledger's members")
	if o := w.pipe(nil, "results 2 --json --patience 1s"); o.out != "" {
		t.Errorf("today's run has the results %s", o)
	}

	w.destroy(ledger...)
	w.start(ledger...)
	w.expect(0, "cluster create "+w.ConfigPath())
	w.eventually(0, "run start 2")
	if w.eventually(0, "get 2 s000 0-1 --pass prompt") != string(today) {
		t.Error("the outputs are not today's")
	}
}

// onDisksOf reports whether some bytes are in a file of one of a site's stores.
func (u user) onDisksOf(site string, data []byte) (found bool) {
	for _, store := range u.Config.Select(site, cluster.Store) {
		for _, dir := range store.DataDirs() {
			for _, name := range must(filepath.Glob(filepath.Join(dir, "data", "*"))) {
				file, _ := os.ReadFile(name) // it may just have been removed
				found = found || bytes.Contains(file, data)
			}
		}
	}
	return found
}

// Bug 114. Corbel has missed the wipe, and comes back while it hears nobody else.
func TestAnOldSiteThatHearsNobodyElseIsNotBelieved(t *testing.T) {
	w := newWipedCluster(t, leanShape())
	for _, name := range []string{"corbel-store-0", "corbel-keeper-0"} {
		w.putBack(w.Config.Node(name), w.Config.Node(name).Dir)
		must(0, w.StartNode(name))
	}
	w.eventually(0, "get 2 s000 4 --local --site corbel")
	w.expect(exitUnreachable, "get 2 s000 4 --patience 1s --site corbel", "its disks may be old")
	w.expect(exitUnreachable, "get 2 s000 4 --patience 1s")
}
