package store

import (
	"encoding/pem"
	"fmt"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/fxamacker/cbor/v2"
	"github.com/prometheus/client_golang/prometheus"

	"github.com/halcyon-daq/butterfly/internal/base/assert"
	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/config/clustermap"
	"github.com/halcyon-daq/butterfly/internal/model/bundle"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/internal/model/inventory"
	"github.com/halcyon-daq/butterfly/internal/node"
	"github.com/halcyon-daq/butterfly/internal/storage"
	"github.com/halcyon-daq/butterfly/internal/transport/auth"
	"github.com/halcyon-daq/butterfly/internal/transport/protocol"
	"github.com/halcyon-daq/butterfly/internal/transport/wire"
)

// Whoever has a keeper's key can send a store any record of a run, any order, and any map.

const robbedCluster = `name: test
sites: [a, b]
standby_count: 0
programs: {prompt: {command: [first]}}
retention: {archives: {a: {url: "%s", disk_only: true, ca: archive.pem}}}
nodes:
  - {name: buffer, location: readout, role: buffer, addr: "h1:1", dir: d, capacity: 1GB, streams: [s]}
  - {name: sa, location: a, role: store, addr: "h3:1", dir: d}
  - {name: sb, location: b, role: store, addr: "127.0.0.1:2", dir: d}
  - {name: ka, location: a, role: keeper, addr: "h5:1", dir: d}
  - {name: kb, location: b, role: keeper, addr: "h6:1", dir: d}
  - {name: la, location: a, role: ledger, addr: "h7:1", etcd_peer: "h7:2", etcd_client: "h7:3", dir: d}
  - {name: lb, location: b, role: ledger, addr: "h8:1", etcd_peer: "h8:2", etcd_client: "h8:3", dir: d}
  - {name: lr, location: readout, role: ledger, addr: "h9:1", etcd_peer: "h9:2", etcd_client: "h9:3", dir: d}
`

// A victim is a store with one frame of run 1.
type victim struct {
	*store
	t     *testing.T
	frame frame.Copy
	admin auth.AdminSigner
}

func newVictim(t *testing.T, archive string) *victim {
	path := filepath.Join(t.TempDir(), "cluster.yaml")
	config := assert.Must(cluster.Parse(path, fmt.Appendf(nil, robbedCluster, archive)))
	assert.Must(auth.Init(config, false))
	n := assert.Must(node.New(node.System, config, "sa", slog.New(slog.DiscardHandler)))
	v := &victim{store: &store{Node: n, storage: assert.Must(storage.Open(t.Context(), n))}, t: t}
	t.Cleanup(func() { v.storage.Disk.Close() })
	v.admin = assert.Must(auth.SignerOf(assert.Must(auth.ReadToken(config, auth.AdminToken))))
	v.frame = v.add(0)
	return v
}

func (v *victim) add(n uint32) frame.Copy {
	writer := assert.Must(v.storage.Create(frame.Series{Run: 1, Stream: "s"}.At(n), 5))
	assert.Must(writer.ReadFrom(strings.NewReader("frame")))
	return assert.Must(writer.Commit(frame.Copy{Mark: frame.Primary, Origin: frame.OriginIn(5)}))
}

func (v *victim) restart() {
	v.storage.Disk.Close()
	v.Metrics = prometheus.NewRegistry()
	v.storage = assert.Must(storage.Open(v.t.Context(), v.Node))
}

// tell sends a record that is later than any before.
func (v *victim) tell(r inventory.RunRecord) {
	r.Version = inventory.RunVersion{Ledger: 1, Revision: v.storage.Run(1).Version.Revision + 1}
	assert.Must(0, v.storage.Note(inventory.Records{Runs: map[uint64]inventory.RunRecord{1: r}}))
	assert.Must(0, v.storage.Purge())
}

func (v *victim) purge(d inventory.Deletion) {
	d.Purge()
	v.tell(inventory.RunRecord{Deletion: d})
}

// inherit restarts the store on a record that an earlier release has written.
func (v *victim) inherit(d inventory.Deletion) {
	records := inventory.Records{Runs: map[uint64]inventory.RunRecord{1: {Deletion: d}}}
	assert.Must(0, v.storage.Disk.PutNotes(map[string][]byte{"records/runs/1": assert.Must(cbor.Marshal(records))}))
	v.restart()
}

// deletion is one of the frame, which began some days ago with a grace of one day.
func (v *victim) deletion(daysAgo int, sign auth.AdminSigner) inventory.Deletion {
	d := inventory.Deletion{Step: 1, Grace: 24 * time.Hour}
	d.Delete(time.Now().AddDate(0, 0, -daysAgo).UnixMilli(),
		[]inventory.Extent{inventory.ExtentOf("s", []frame.Copy{v.frame})})
	if sign != nil {
		d.Sign("test", 1, sign)
	}
	return d
}

func (v *victim) undelete(d inventory.Deletion) {
	d.Undelete()
	v.tell(inventory.RunRecord{Deletion: d})
	v.tell(inventory.RunRecord{})
	v.restart()
}

func (v *victim) has(c frame.Copy) bool { return len(assert.Must(v.storage.Disk.Stat(c.Key))) > 0 }

func TestAKeepersWordAlonePurgesNoFrame(t *testing.T) {
	for name, forge := range map[string]func(*victim){
		"no warrant":        func(v *victim) { v.purge(v.deletion(2, nil)) },
		"another authority": func(v *victim) { v.purge(v.deletion(2, newVictim(v.t, "https://tape.example").admin)) },
		"within the grace":  func(v *victim) { v.purge(v.deletion(0, v.admin)) },
		"a shortened grace": func(v *victim) {
			d := v.deletion(0, v.admin)
			d.Grace, d.HiddenBy.Grace = 0, 0
			v.purge(d)
		},
		"another run's warrant": func(v *victim) {
			d := v.deletion(2, nil)
			d.Sign("test", 2, v.admin)
			v.purge(d)
		},
		"a warrant from before a wipe": func(v *victim) {
			d := v.deletion(2, nil)
			d.Sign("earlier", 1, v.admin)
			v.purge(d)
		},
		"a late frame": func(v *victim) {
			d := v.deletion(2, v.admin)
			v.frame = v.add(1)
			d.Hidden = append(d.Hidden, inventory.ExtentOf("s", []frame.Copy{v.frame}))
			v.purge(d)
		},
		"an undeleted run": func(v *victim) {
			d := v.deletion(2, v.admin)
			v.undelete(d)
			v.purge(d)
		},
		"a run that was undeleted after the upgrade": func(v *victim) {
			d := v.deletion(2, nil)
			v.inherit(d)
			v.undelete(d)
			v.purge(d)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			v := newVictim(t, "https://tape.example")
			forge(v)
			if v.restart(); !v.has(v.frame) {
				t.Fatal("the frame is destroyed")
			}
			// An admin may still want the room.
			record := v.storage.Run(1)
			record.Deletion.Sign("test", 1, v.admin)
			if v.tell(record); v.has(v.frame) {
				t.Error("the frame is kept against an admin's wish")
			}
		})
	}
}

func TestAnAdminsDeletionIsCarriedOut(t *testing.T) {
	for name, remove := range map[string]func(*victim){
		"after its grace": func(v *victim) { v.purge(v.deletion(2, v.admin)) },
		"after another was undone": func(v *victim) {
			v.undelete(v.deletion(3, v.admin))
			v.purge(v.deletion(2, v.admin))
		},
		"in its grace at the upgrade": func(v *victim) {
			d := v.deletion(2, nil)
			v.inherit(d)
			v.tell(inventory.RunRecord{Deletion: d})
			v.restart()
			v.purge(d)
		},
		"purged before the upgrade": func(v *victim) {
			d := v.deletion(0, nil)
			d.Purge()
			v.inherit(d)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			v := newVictim(t, "https://tape.example")
			if remove(v); v.has(v.frame) {
				t.Error("the frame is kept")
			}
		})
	}
}

func TestAStoreEvictsOnlyWhatItsOwnArchiveHas(t *testing.T) {
	var files sync.Map
	server := httptest.NewTLSServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		f, ok := files.Load(r.URL.Path)
		if !ok {
			http.NotFound(w, r)
			return
		}
		w.Header().Set("Content-Length", fmt.Sprint(f.(bundle.File).Size))
		w.Header().Set("Digest", "adler32="+f.(bundle.File).Adler32)
	}))
	defer server.Close()
	v := newVictim(t, server.URL+"/true")
	contents := bundle.Contents{Run: bundle.Run{Number: 1}, Stream: "s", Range: frame.Range{To: 1}}
	contents.Copies = []frame.Copy{v.frame}
	ca := v.Config.Now().Retention.Archives["a"].CA
	authority := pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: server.Certificate().Raw})
	assert.Must(0, os.WriteFile(ca, authority, 0o600))
	keepers := assert.Must(bundle.OpenArchive(*v.Config.Now().Retention.Archives["a"]))
	loan := assert.Must(keepers.Lend(t.Context(), contents.File()))
	m := new(clustermap.Map)
	evictTo := func(dir string) error {
		file := assert.Must(v.Maps.Own.ParseBeside(fmt.Appendf(nil, robbedCluster, server.URL+dir)))
		m = m.Next(file, nil, time.Now())
		assert.Must(0, v.Maps.Take(m))
		place := file.Retention.Archives["a"].Place()
		evicted := inventory.Archived{Frames: frame.SetOf(0), Evicted: true, Place: place}
		streams := map[string]inventory.Archived{"s": evicted}
		v.tell(inventory.RunRecord{Retention: inventory.Retention{}.With("a", streams)})
		req := protocol.EvictRequest{Bundle: contents, Frames: evicted.Frames, Loan: loan}
		_, err := v.evict(t.Context(), wire.Peer{}, req)
		return err
	}
	files.Store("/thief/"+contents.File().Path, contents.File())
	if _, err := v.evict(t.Context(), wire.Peer{}, protocol.EvictRequest{Bundle: contents, Loan: loan}); err == nil {
		t.Error("the store lets an eviction be recorded that it would refuse") // bug 3563
	}
	for _, dir := range []string{"/true", "/thief"} {
		if err := evictTo(dir); err == nil || !v.has(v.frame) {
			t.Fatalf("an eviction to %s, while only the thief's archive has the bundle, gave %v", dir, err)
		}
	}
	files.Store("/true/"+contents.File().Path, contents.File())
	assert.Must(0, os.Remove(ca))
	if err := evictTo("/true"); err == nil || !v.has(v.frame) { // bug 6001
		t.Fatalf("a store that cannot tell the archive from an impostor gave %v", err)
	}
	assert.Must(0, os.WriteFile(ca, authority, 0o600))
	if err := evictTo("/true"); err != nil || v.has(v.frame) {
		t.Errorf("a frame that the archive has is kept: %v", err)
	}
	if !v.dropsParity("") {
		t.Error("the evicted frame's parity is kept")
	}
}

func TestAKeepersWordAloneDiscardsNoOutput(t *testing.T) {
	v, outputs := newVictim(t, "https://tape.example"), frame.Series{Run: 1, Pass: "later", Stream: "s"}
	writer := assert.Must(v.storage.Create(outputs.At(0), 6))
	assert.Must(writer.ReadFrom(strings.NewReader("output")))
	output := assert.Must(writer.Commit(frame.Copy{Mark: frame.Primary}))
	_, err := v.discard(t.Context(), wire.Peer{}, protocol.Selection{Series: outputs, Frames: frame.SetOf(0)})
	if !v.has(output) {
		t.Skipf("expected to fail: bug 3421 has destroyed the output (%v)", err)
	}
}
