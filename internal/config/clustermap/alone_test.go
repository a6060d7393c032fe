package clustermap

import (
	"log/slog"
	"testing"
	"time"

	"github.com/halcyon-daq/butterfly/internal/base/assert"
	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/transport/auth"
)

// emptied is a buffer that has started with an empty disk, and has reached nobody.
func emptied(own *cluster.Config, name string) *Holder {
	identity := assert.Must(auth.LoadIdentity(own, own.Node(name)))
	return NewHolder(own, identity.Cluster.Node(name), identity, slog.New(slog.DiscardHandler))
}

// Bug 821.
func TestABufferWithNoMapTakesOnlyWhatKeepersWouldAskItFor(t *testing.T) {
	h, _ := atFirstEpoch(t, "new")
	moved := h.fileWith("streams: [s]", "streams: []", "streams: [t]", "streams: [s, t]")
	expect := func(situation string, h *Holder, takesS bool) {
		t.Helper()
		if h.Doubt("t") != nil || (h.Doubt("s") == nil) != takesS {
			t.Errorf("%s: of s it says %v, and of t %v", situation, h.Doubt("s"), h.Doubt("t"))
		}
	}
	expect("its file was edited", emptied(moved, "new"), false)
	assert.Must(auth.Init(moved, false))
	alone := emptied(moved, "new")
	expect("init was run too", alone, false)
	alone.HearKeeperWithoutMap()
	expect("the cluster has no map yet", alone, true)
	assert.Must(0, auth.RecordApplied(moved))
	expect("the file was applied", emptied(moved, "new"), true)
}

func TestABufferSaysThatItsSecretsAreOfAFileThatWasNeverTheMap(t *testing.T) {
	h, _ := atFirstEpoch(t, "old")
	moved := h.fileWith("streams: [s]", "streams: []", "streams: [t]", "streams: [s, t]")
	for _, stale := range []bool{true, false} {
		buffer := emptied(h.Own, "old")
		assert.Must(0, buffer.Take(new(Map).Next(moved, nil, time.Now())))
		if buffer.MayStray() != stale || h.MayStray() {
			t.Errorf("its secrets are stale: %v, but it says %v", stale, buffer.MayStray())
		}
		assert.Must(auth.Init(moved, false))
	}
}

// Bug 2010.
func TestAClosedBufferTakesNothingUntilItIsOpenedAgain(t *testing.T) {
	h, first := atFirstEpoch(t, "old")
	closed := first.Closing([]string{"old"}, time.Now())
	if assert.Must(0, h.Take(closed)); h.Doubt("s") == nil || h.restartedWith(h.Own).Doubt("s") == nil {
		t.Error("it takes frames")
	}
	if assert.Must(0, h.Take(closed.Closing(nil, time.Now()))); h.Doubt("s") != nil {
		t.Error(h.Doubt("s"))
	}
}
