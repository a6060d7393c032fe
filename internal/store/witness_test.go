package store

import (
	"bytes"
	"fmt"
	"io"
	"log/slog"
	"net"
	"strings"
	"testing"
	"time"

	"github.com/halcyon-daq/butterfly/internal/base/assert"
	"github.com/halcyon-daq/butterfly/internal/config/clustermap"
	"github.com/halcyon-daq/butterfly/internal/model/bundle"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/internal/model/inventory"
	"github.com/halcyon-daq/butterfly/internal/model/parity"
	"github.com/halcyon-daq/butterfly/internal/node"
	"github.com/halcyon-daq/butterfly/internal/storage"
	"github.com/halcyon-daq/butterfly/internal/transport/auth"
	"github.com/halcyon-daq/butterfly/internal/transport/protocol"
	"github.com/halcyon-daq/butterfly/internal/transport/wire"
)

const tape = "https://tape.example"

// editMap gives the store a map that no admin has signed.
func (v *victim) editMap(oldAndNew ...string) {
	text := strings.NewReplacer(oldAndNew...).Replace(fmt.Sprintf(robbedCluster, tape))
	file := assert.Must(v.Maps.Own.ParseBeside([]byte(text)))
	assert.Must(0, v.Maps.Take(new(clustermap.Map).Next(file, nil, time.Now())))
}

// dropsParity gives the store a parity of its frame, and then says that no store has that frame.
func (v *victim) dropsParity(heir string) bool {
	group := parity.Group{Rows: [][]frame.Copy{{v.frame}}, Parities: 1}
	data := assert.Must(group.Encode(func(frame.Key, frame.Sum, int64) (io.ReadCloser, error) {
		return io.NopCloser(strings.NewReader("frame")), nil
	}, func(size int) []byte { return make([]byte, size) }))[0]
	writer := assert.Must(v.storage.Create(group.Key(), int64(len(data))))
	assert.Must(writer.ReadFrom(bytes.NewReader(data)))
	kept := assert.Must(writer.Commit(frame.Copy{Mark: frame.Primary}))
	_, err := v.dropParity(v.t.Context(), wire.Peer{}, parity.Whereabouts{
		Key: kept.Key, Parities: []parity.Stored{{Sum: kept.Sum, Store: v.Self.Name}}, Heir: heir,
	})
	v.t.Log(err)
	return !v.has(kept)
}

func (v *victim) callEvicted() {
	place := v.Config.Now().Retention.Archives["a"].Place()
	streams := map[string]inventory.Archived{"s": {Frames: frame.SetOf(0), Evicted: true, Place: place}}
	v.tell(inventory.RunRecord{Retention: inventory.Retention{}.With("a", streams)})
}

// Bug 3421.
func TestADrainingStoreDropsNoParityOnAKeepersWord(t *testing.T) {
	const neighbour = `  - {name: sc, location: a, role: store, addr: "127.0.0.1:1", dir: d}`
	for _, heir := range []string{"", "sa", "sb"} {
		v := newVictim(t, tape)
		v.editMap(`"h3:1", dir: d}`, `"h3:1", dir: d, draining: true}`+"\n"+neighbour)
		if v.dropsParity(heir) {
			t.Errorf("with the heir %q, the parity is gone", heir)
		}
	}
}

// Bug 3421.
func TestAParityGoesOnlyIfAStoreHasWitnessedTheEviction(t *testing.T) {
	v, listener := newVictim(t, tape), assert.Must(wire.Listen(t.Context(), "127.0.0.1:0"))
	v.editMap("nodes:\n", fmt.Sprintf("nodes:\n  - {name: sc, location: a, role: store, addr: %q, dir: e}\n",
		listener.Addr()))
	witness := v.witness("sc", listener)
	assert.Must(0, witness.noteArchived(bundleOf(v.add(1))))
	witness.restart()

	if v.callEvicted(); v.dropsParity("") {
		t.Fatal("a keeper's record of an eviction has removed the parity")
	}
	if assert.Must(0, witness.noteArchived(bundleOf(v.frame))); !v.dropsParity("") {
		t.Error("the parity of an evicted frame is kept")
	}
	if noted := witness.archivedOf(1)["s"]; noted.Len() != 2 {
		t.Errorf("the witness remembers %v", noted)
	}
}

func bundleOf(c frame.Copy) bundle.Contents {
	return bundle.Contents{Run: bundle.Run{Number: 1}, Stream: "s", Copies: []frame.Copy{c}}
}

// believesEvictionThere reports whether a keeper's record stands in for the other site's witness to a drop.
func (v *victim) believesEvictionThere() bool {
	place := v.Config.Now().Retention.Archives["b"].Place()
	streams := map[string]inventory.Archived{"s": {Frames: frame.SetOf(0), Evicted: true, Place: place}}
	v.tell(inventory.RunRecord{Retention: inventory.Retention{}.With("b", streams)})
	evicted, _ := v.evictedThere(v.t.Context(), []frame.Copy{v.frame})
	return len(evicted) > 0
}

// Bug 3421.
func TestASiteWithNoArchiveHasEvictedNothing(t *testing.T) {
	if newVictim(t, tape).believesEvictionThere() {
		t.Error("a held frame would lose its second copy")
	}
}

// Bug 3421.
func TestAForgedEvictionAtTheOtherSiteCostsNoExtraCopy(t *testing.T) {
	v, listener := newVictim(t, tape), assert.Must(wire.Listen(t.Context(), "127.0.0.1:0"))
	v.editMap("nodes:\n", fmt.Sprintf("nodes:\n  - {name: sc, location: b, role: store, addr: %q, dir: e}\n",
		listener.Addr()))
	witness := v.witness("sc", listener)
	archives := v.Config.Now().Retention.Archives
	if archives["b"] = archives["a"]; v.believesEvictionThere() {
		t.Error("a held frame would lose its second copy")
	}
	if assert.Must(0, witness.noteArchived(bundleOf(v.frame))); !v.believesEvictionThere() {
		t.Error("the spare copy of an evicted frame is kept")
	}
}

// witness is another store of the victim's map, which answers what its archive has told it.
func (v *victim) witness(name string, listener net.Listener) *victim {
	held, _ := v.Maps.Current()
	config := assert.Must(v.Maps.Own.ParseBeside(held.File))
	assert.Must(auth.Init(config, false))
	n := assert.Must(node.New(node.System, config, name, slog.New(slog.DiscardHandler)))
	witness := &victim{store: &store{Node: n, storage: assert.Must(storage.Open(v.t.Context(), n))}, t: v.t}
	v.t.Cleanup(func() { witness.storage.Disk.Close() })
	protocol.Archived.Serve(n.Server, witness.archived)
	go n.Server.Serve(v.t.Context(), listener)
	return witness
}
