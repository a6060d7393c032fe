package gossip

import (
	"bytes"
	"encoding/json"
	"io"
	"math"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/halcyon-daq/butterfly/internal/base/strictyaml"
	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/config/clustermap"
	"github.com/halcyon-daq/butterfly/internal/transport/auth"
)

// Bug 2405.
func TestWhatWasSavedUnderAnotherAuthorityIsNotBelieved(t *testing.T) {
	rehearsal := newServices(t)
	first := rehearsal["keeper"]
	file := must(cluster.Load("../../../deploy/cluster.yaml"))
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
	keeper, file := newServices(t)["keeper"], must(cluster.Load("../../../deploy/cluster.yaml"))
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
	store, file := newServices(t)["store-0"], must(cluster.Load("../../../deploy/cluster.yaml"))
	store.maps.Own.Name = file.Name
	last := new(clustermap.Map).Next(file, nil, time.Now())
	store.takeMap(last, true)
	for number := int64(1); number <= 3; number++ {
		// The thief finds the highest serial that the store takes, by halving.
		for step := int64(1 << 62); step > 0; step /= 2 {
			forged := *last
			forged.Serial += step
			store.takeMap(&forged, true)
			last, _ = store.maps.Current()
		}
		wraps, claims := *last, *last
		wraps.Serial, claims.Serial, claims.SignatureNumber = math.MaxInt64, last.Serial+1, math.MaxInt64
		store.takeMap(&wraps, true)
		store.takeMap(&claims, true)
		last, _ = store.maps.Current()

		last = last.Next(file, must(auth.SignFile(store.maps.Own.Secrets, file.Text(), number)), time.Now())
		last.SignatureNumber = number
		store.takeMap(last, true)
		if held, _ := store.maps.Current(); held != last {
			t.Fatalf("the map of signature %d does not replace a forged one with the serial %d", number, held.Serial)
		}
	}
}

// Bug 3745. The second disk is opened when the node has already gone over to the new cluster's map.
func TestADiskThatIsKeptOutKeepsItsMap(t *testing.T) {
	services, file := newServices(t), must(cluster.Load("../../../deploy/cluster.yaml"))
	file.Name = services["keeper"].config.Name
	file = must(file.ParseBeside(must(strictyaml.Marshal(file))))
	open := func(s *Service, dir string) io.Closer {
		return must(s.OnDisk(func(root *os.Root) (io.Closer, error) { return root, nil })(must(os.OpenRoot(dir))))
	}
	foundings := func(s *Service) (on []int64) {
		for _, f := range s.files {
			must(0, f.save(content{}, s.maps))
			var saved savedMap
			must(0, json.NewDecoder(bytes.NewReader(must(f.dir.ReadFile(mapName)))).Decode(&saved))
			on = append(on, saved.Founded)
		}
		return on
	}
	disks, before, after := []string{t.TempDir(), t.TempDir()}, services["store-0"], services["store-1"]
	before.takeMap(new(clustermap.Map).Next(file, nil, time.UnixMicro(1)), true)
	for _, dir := range disks {
		claim := open(before, dir)
		foundings(before)
		must(0, claim.Close())
	}

	defer open(after, disks[0]).Close()
	after.takeMap(new(clustermap.Map).Next(file, nil, time.UnixMicro(2)), true)
	defer open(after, disks[1]).Close()
	if got := foundings(after); !slices.Equal(got, []int64{1, 1}) {
		t.Errorf("disks that may be foreign have the maps of the foundings %v", got)
	}
	after.JudgeDisksBy(func() bool { return true })
	if got := foundings(after); !slices.Equal(got, []int64{2, 2}) {
		t.Errorf("disks that are the cluster's have the maps of the foundings %v", got)
	}
}
