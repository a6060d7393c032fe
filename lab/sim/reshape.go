package sim

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"time"

	"go.yaml.in/yaml/v3"

	"github.com/halcyon-daq/butterfly/client"
	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/transport/auth"
)

// An Edit is something that an operator changes in the cluster file.
type Edit string

// The first three concern the last store of a site. Its machine runs whether or not the map lists it.
const (
	DrainStore  Edit = "drain"
	RemoveStore Edit = "remove"
	AddStore    Edit = "add" // or call its draining off
	MoveStream  Edit = "move"
	AddProgram  Edit = "program"
)

// A Change is one use of `butterfly cluster apply`, at a keeper of any site. The operator edits the file that the
// keeper shows, and sends it once, whether or not it makes sense by then.
type Change struct {
	At   time.Duration
	Edit Edit
	Site int // of the store
}

// Reshaped is Random with a cluster that changes during the run.
func Reshaped(seed uint64) Setup {
	rng := rand.New(rand.NewPCG(seed, 21))
	s := pick(rng, []func(uint64) Setup{Random, Random, Random, LostLedger})(seed)
	s.Stores++ // the faults were drawn for the others
	site, at := rng.IntN(2), seconds(rng, 3, 15)
	edits := []Edit{RemoveStore, DrainStore, RemoveStore, RemoveStore, RemoveStore, AddStore}
	for _, edit := range edits[:5+rng.IntN(2)] {
		s.Changes, at = append(s.Changes, Change{at, edit, site}), at+seconds(rng, 0, 15)
	}
	for range 1 + rng.IntN(4) {
		edit := pick(rng, []Edit{MoveStream, MoveStream, AddProgram})
		s.Changes = append(s.Changes, Change{At: seconds(rng, 3, closeOf(s.Frames).Seconds()), Edit: edit})
	}
	return s
}

func (w *world) scheduleChanges() {
	w.epochs = map[uint64]string{}
	for _, c := range w.Changes {
		w.calmAt = max(w.calmAt, c.At)
		time.AfterFunc(c.At, func() {
			if k := w.keepers[rand.IntN(2)][rand.IntN(w.Keepers)].life; k != nil {
				w.change(k, c)
			}
		})
	}
}

func (w *world) change(k *process, c Change) {
	var current client.ClusterMap
	if status, _ := k.get("cluster", &current); status != http.StatusOK {
		return
	}
	file, store := cluster.Defaults(), w.stores[c.Site][w.Stores-1]
	must(yaml.Unmarshal(current.File, file))
	removes := c.Edit == RemoveStore && file.Node(store.Name) != nil
	w.edit(file, c.Edit, store)
	req := client.ApplyRequest{File: value(yaml.Marshal(file)), Replaces: &current.Epoch}
	req.SignatureNumber = current.NewestNumber + 1
	req.Signature = value(auth.SignFile(w.config.Secrets, req.File, req.SignatureNumber))
	var outcome client.Applied
	status, err := k.ask(http.MethodPost, "cluster", value(json.Marshal(req)), func(d *json.Decoder) error {
		return d.Decode(&outcome)
	})
	w.trace(k.machine, "answer to apply", c.Edit, status, outcome.Epoch, outcome.Changes, err)
	if status != http.StatusOK || err != nil {
		return
	}
	w.figures.Changes++
	lost := slices.ContainsFunc(w.Faults, func(f Fault) bool { return f.Kind == LoseLedger })
	if earlier, used := w.epochs[outcome.Epoch]; used && earlier != string(req.File) && !lost {
		w.broken(0, "two files were applied as epoch %d", outcome.Epoch)
	}
	w.epochs[outcome.Epoch] = string(req.File)
	if removes {
		w.checkEmpty(store, outcome.Epoch)
	}
}

func (w *world) edit(file *cluster.Config, edit Edit, store *machine) {
	switch edit {
	case DrainStore, RemoveStore, AddStore:
		file.Nodes = slices.DeleteFunc(file.Nodes, func(n *cluster.Node) bool { return n.Name == store.Name })
		if entry := *store.Node; edit != RemoveStore {
			entry.Draining = edit == DrainStore
			file.Nodes = append(file.Nodes, &entry)
		}
	case MoveStream:
		stream, buffers := w.streams[rand.IntN(len(w.streams))].name, file.Select("", cluster.Buffer)
		for _, n := range buffers {
			n.Streams = slices.DeleteFunc(n.Streams, func(name string) bool { return name == stream })
		}
		to := buffers[rand.IntN(len(buffers))]
		to.Streams = append(to.Streams, stream)
	case AddProgram:
		file.Programs[fmt.Sprint("added-", len(file.Programs))] = cluster.Program{Command: []string{"/bin/sh"}}
	}
}

// followMove gives the detector a stream's new buffer, if the one that has turned a frame away knows of a move.
func (w *world) followMove(s *stream, old *process) (moved bool) {
	owner := w.byAddr[old.node.Config.Now().Takers()[s.name][0].Addr]
	s.buffer = owner
	return owner != old.machine
}

// checkEmpty is for a store that an epoch has just removed. An old disk that has come back unheard does not count.
// Nor do the copies of a store that was still empty under a later map, which had added it again.
func (w *world) checkEmpty(store *machine, epoch uint64) {
	w.figures.Removals++
	if slices.ContainsFunc(w.Faults, func(f Fault) bool { return f.Kind == Rollback && f.hits(store) }) {
		return
	}
	if name, has := store.disks.anyCopies(); has && store.filledUnder <= epoch {
		w.broken(2, "%s was removed with copies of %s", store.Name, name)
	}
}

// mapsAgree: every node goes by one map, which is no older than any that an operator was told of.
func (w *world) mapsAgree() *Violation {
	reference := w.keepers[0][0].life.node
	newest, _ := reference.Maps.Current()
	for epoch := range w.epochs {
		if epoch > newest.Epoch {
			return w.inCalm(5, "the map has gone back to epoch %d", newest.Epoch)
		}
	}
	for _, m := range w.machines {
		if m.life == nil || m.life.node == nil || reference.Config.Node(m.Name) == nil {
			continue
		}
		if held, _ := m.life.node.Maps.Current(); held.Serial != newest.Serial || held.Epoch == 0 {
			return w.inCalm(5, "%s goes by epoch %d, and %s by %d",
				m.Name, held.Epoch, reference.Self.Name, newest.Epoch)
		}
	}
	return nil
}
