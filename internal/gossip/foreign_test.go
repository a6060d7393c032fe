package gossip

import (
	"io"
	"os"
	"testing"
	"time"

	"github.com/halcyon-daq/butterfly/internal/auth"
	"github.com/halcyon-daq/butterfly/internal/cluster"
	"github.com/halcyon-daq/butterfly/internal/clustermap"
)

// Bug 2405.
func TestWhatWasSavedUnderAnotherAuthorityIsNotBelieved(t *testing.T) {
	rehearsal := newServices(t)
	first := rehearsal["keeper"]
	must(0, first.maps.Take(new(clustermap.Map).Next(must(cluster.Load("../../deploy/cluster.yaml")), nil, time.Now())))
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
