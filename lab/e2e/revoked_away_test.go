package e2e

import (
	"net/http"
	"strings"
	"testing"

	"github.com/halcyon-daq/butterfly/internal/command/local"
	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
)

// Bug 3747. Only half of the keepers turn the buffer down: the other has missed its revocation.
func TestNodesThatWereRevokedWhileDownActAsRevoked(t *testing.T) {
	shape := leanShape()
	shape.Buffers = 2
	s := newOperator(t, shape)
	own, _ := s.takers()
	keeper, o := s.Config.Select(local.Corbel, cluster.Keeper)[0], s.outsider()
	awaitReadyz := func(n *cluster.Node, text string) {
		t.Helper()
		until(t, func() error { return listens(n) })
		until(t, func() error {
			_, answer := o.ask(http.MethodGet, "https://"+n.Addr+"/readyz", nil)
			return check(strings.Contains(string(answer), text), n.Name+" says "+string(answer))
		})
	}
	s.take(1, 1)
	s.atBothSites(0, "gaps 1")
	s.kill(own, keeper)
	for _, n := range []*cluster.Node{keeper, own} {
		s.expect(0, "revoke "+n.Name)
		must(0, s.StartNode(n.Name))
		awaitReadyz(n, "init --renew")
	}
	s.expect(0, "revoke --list --site corbel", own.Name, keeper.Name)

	o.offerAt(own, frame.Key{Run: 1, Stream: "s000", N: 1}, "?elsewhere=true", nil, http.StatusInsufficientStorage)
	s.send(1, "s000", 1, 2)
	s.eventually(0, "get 1 s000 0-2 --local --site ridgeway")

	s.expect(0, "init --renew "+own.Name+" --cluster "+s.ConfigPath())
	awaitReadyz(own, "ok\n")
	o.offerAt(own, frame.Key{Run: 1, Stream: "s000", N: 3}, "?elsewhere=true", nil, http.StatusCreated)
}
