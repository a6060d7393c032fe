package clustermap

import (
	"testing"
	"time"

	"github.com/halcyon-daq/butterfly/internal/base/assert"
	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/transport/auth"
)

const archives = `retention: {archives: {a: {url: "https://tape/a"}}}`

func (h *Holder) fileAnd(line string) *cluster.Config { return h.fileWith("nodes:", line+"\nnodes:") }

// applied is the map that `cluster apply` makes of a file, where it has the authority's key.
func applied(m *Map, file *cluster.Config, now time.Time) *Map {
	number := m.SignatureNumber + 1
	next := m.Next(file, assert.Must(auth.SignFile(file.Secrets, file.Text(), number)), now)
	next.Applied, next.SignatureNumber = next.Serial, number
	return next
}

func (h *Holder) restartedWith(own *cluster.Config) *Holder {
	next := emptied(own, h.self.Name)
	m, memory := h.Memory()
	assert.Must(0, next.Restore(m, &memory))
	return next
}

func (h *Holder) expectSafeguards(t *testing.T, situation string, want *cluster.Config, warns bool) {
	t.Helper()
	now := h.identity.Cluster.Now()
	if how, _ := h.Unwarranted(); now.LoosenedBy(want)+want.LoosenedBy(now) != "" || (how != "") != warns {
		t.Errorf("%s: the keeper goes by %s and %q, and warns of %q", situation, now.DeleteGrace, now.Demand(), how)
	}
}

// Bug 2501.
func TestAKeepersKeyLoosensNoSafeguard(t *testing.T) {
	h, first := atFirstEpoch(t, "ka")
	trial, inUse := h.fileAnd("delete_grace: 1s"), h.fileAnd(archives)
	old := applied(first, trial, time.Now())
	newest := applied(old, inUse, time.Now())
	unsigned := func(file *cluster.Config) *Map { return newest.Next(file, nil, time.Now()) }
	replayed := newest.Next(trial, old.Signature, time.Now())
	renumbered := new(*replayed)
	replayed.SignatureNumber, renumbered.SignatureNumber = old.SignatureNumber, newest.SignatureNumber+1
	stripped := new(Map).Next(h.Own, nil, time.UnixMicro(newest.Serial+1))
	for situation, forged := range map[string]*Map{
		"another archive": unsigned(h.fileAnd(`retention: {archives: {a: {url: "https://thief/a"}}}`)),
		"no tape":         unsigned(h.fileAnd(`retention: {archives: {a: {url: "https://tape/a", disk_only: true}}}`)),
		"sooner eviction": unsigned(h.fileAnd(`retention: {evict_above: 0, archives: {a: {url: "https://tape/a"}}}`)),
		"a shorter grace": unsigned(h.fileAnd(archives + "\ndelete_grace: 1s")),
		"a leaked token":  unsigned(h.fileAnd(archives + "\narchive: {url: \"https://thief\", credential: token}")),
		"a replay":        replayed,
		"a new number":    renumbered,
		"its own file":    stripped,
	} {
		keeper := emptied(h.Own, "ka")
		assert.Must(0, keeper.Take(newest))
		keeper.expectSafeguards(t, "an empty disk", inUse, false)
		assert.Must(0, keeper.Take(forged))
		keeper.expectSafeguards(t, situation, inUse, true)
		keeper = keeper.restartedWith(h.Own)
		keeper.expectSafeguards(t, situation+", and a restart", inUse, true)
		forged.SignatureNumber = newest.SignatureNumber // as the keeper tells the command
		assert.Must(0, keeper.Take(applied(forged, trial, time.Now())))
		keeper.expectSafeguards(t, situation+", and an apply", trial, false)
	}
}

func TestUnsignedSafeguardsAreKeptIfTheyWereSavedOrAreInTheKeepersFile(t *testing.T) {
	h, first := atFirstEpoch(t, "ka")
	file := h.fileAnd(archives + "\ndelete_grace: 1s")
	upgraded := emptied(h.Own, "ka")
	assert.Must(0, upgraded.Restore(first.Next(file, nil, time.Now()), nil))
	upgraded.restartedWith(h.Own).expectSafeguards(t, "an upgrade", file, false)

	signed := applied(first, h.Own, time.Now())
	assert.Must(0, h.Take(signed))
	edited := h.restartedWith(file)
	assert.Must(0, edited.Take(signed.Next(file, nil, time.Now())))
	edited.restartedWith(file).expectSafeguards(t, "an edit", file, false)

	stricter := h.fileAnd("delete_grace: 48h")
	assert.Must(0, h.Take(signed.Next(stricter, nil, time.Now())))
	h.expectSafeguards(t, "a longer grace", stricter, false)
}

// Bug 2022.
func TestAnEditedFileCountsUntilTheNodeSeesALaterApply(t *testing.T) {
	h, first := atFirstEpoch(t, "sa")
	ahead := applied(first, h.Own, time.Now().Add(24*time.Hour))
	store := h.restartedWith(h.fileAnd(archives))
	assert.Must(0, store.Take(ahead))
	if store.Started(); !store.Edited() {
		t.Fatal("an earlier apply has overruled the edit")
	}
	assert.Must(0, store.Take(applied(ahead, h.Own, time.Now())))
	if store.Edited() || store.restartedWith(store.Own).Edited() {
		t.Error("the edit outlives a later apply")
	}
}

// Bug 3229.
func TestAMapThatWasSavedBeforeAWipeIsNotRestored(t *testing.T) {
	h, first := atFirstEpoch(t, "ka")
	renamed := h.fileWith("name: test", "name: physics")
	assert.Must(auth.Init(renamed, false))
	keeper := emptied(renamed, "ka")
	err := keeper.Restore(first, nil)
	if held, _ := keeper.Current(); err == nil || held.Epoch > 0 {
		t.Errorf("the keeper has epoch %d, and says %v", held.Epoch, err)
	}
}
