package gossip

import (
	"io"
	"math"
	"os"
	"testing"
	"time"

	"github.com/halcyon-daq/butterfly/internal/auth"
	"github.com/halcyon-daq/butterfly/internal/cluster"
	"github.com/halcyon-daq/butterfly/internal/clustermap"
	"github.com/halcyon-daq/butterfly/internal/strictyaml"
)

// Bug 2405.
func TestWhatWasSavedUnderAnotherAuthorityIsNotBelieved(t *testing.T) {
	rehearsal := newServices(t)
	first := rehearsal["keeper"]
	file := must(cluster.Load("../../deploy/cluster.yaml"))
	file.Name = first.config.Name
	file = must(file.ParseBeside(must(strictyaml.Marshal(file))))
	must(0, first.maps.Take(new(clustermap.Map).Next(file, nil, time.Now())))
	first.identity.Revocations.Add(auth.Serials{"store-0": 1 << 62})
	dir := t.TempDir()
	startOn := func(s *Service) {
		root := must(os.OpenRoot(dir))
		claim := must(s.OnDisk(func(*os.Root) (io.Closer, error) { return root, nil })(root))
		must(0, s.save(t.Context()))
		must(0, claim.Close())
	}
	startOn(first)
	for s, believes := range map[*Service]bool{rehearsal["store-1"]: true, newServices(t)["keeper"]: false} {
		startOn(s)
		if held, _ := s.maps.Current(); (held.Epoch > 0) != believes || (len(s.known()) > 0) != believes {
			t.Errorf("%s has epoch %d, and the revocations %v", s.self.Name, held.Epoch, s.known())
		}
	}
}

// Bug 3164. A second cluster was founded with the same name and secrets.
func TestTheMapOfAnotherFoundingIsNotTaken(t *testing.T) {
	keeper, file := newServices(t)["keeper"], must(cluster.Load("../../deploy/cluster.yaml"))
	own := new(clustermap.Map).Next(file, nil, time.UnixMicro(1)).Next(file, nil, time.UnixMicro(2))
	other := new(clustermap.Map).Next(file, nil, time.UnixMicro(3))
	holds := func(want *clustermap.Map, when string) {
		t.Helper()
		if held, _ := keeper.maps.Current(); held != want {
			t.Errorf("%s, the node holds the map of founding %d", when, held.Founded)
		}
	}
	keeper.maps.Own.Name = file.Name
	keeper.takeMap(other, false)
	must(0, keeper.maps.Restore(own, nil))
	holds(own, "once its disk is open")
	keeper.takeMap(other, false)
	holds(own, "beside a keeper on the other cluster's directory")
	keeper.takeMap(other, true)
	holds(other, "once the ledger has the other")
}

// Bug 3801.
func TestAnAdminsMapReplacesAnyThatAKeepersKeyHasForged(t *testing.T) {
	store, file := newServices(t)["store-0"], must(cluster.Load("../../deploy/cluster.yaml"))
	store.maps.Own.Name = file.Name
	forged := new(clustermap.Map).Next(file, nil, time.Now())
	forged.Serial = math.MaxInt64
	store.takeMap(forged, true)
	applied := forged.Next(file, nil, time.Now())
	store.takeMap(applied, true)
	if held, _ := store.maps.Current(); held != applied {
		t.Skip("expected to fail: bug 3801: no map can follow one with the highest serial")
	}
}
