package buffer

import (
	"log/slog"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"github.com/halcyon-daq/butterfly/client"
	"github.com/halcyon-daq/butterfly/internal/base/assert"
	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/node"
)

func TestAnswersNameTheBuffersOfTheNewestMap(t *testing.T) {
	mapWith := func(owner int) *cluster.Config {
		config := &cluster.Config{StandbyCount: 1, Nodes: []*cluster.Node{
			{Name: "a", Addr: "a:1", Role: cluster.Buffer}, {Name: "b", Addr: "b:1", Role: cluster.Buffer},
		}}
		config.Nodes[owner].Streams = []string{"s000"}
		return config
	}
	live := cluster.NewLive(mapWith(0))
	other := assert.Must(node.New(node.System, withKeepers(t, new(atomic.Bool)), "buffer", slog.Default()))
	b := &buffer{Node: &node.Node{Config: live, Self: live.Node("a"), Identity: other.Identity}}
	answer := b.namingBuffers(func(http.ResponseWriter, *http.Request) error { return nil })
	for owner, want := range []string{"https://a:1 https://b:1", "https://b:1 https://a:1"} {
		live.Set(mapWith(owner))
		w, r := httptest.NewRecorder(), httptest.NewRequestWithContext(t.Context(), http.MethodPut, "/", nil)
		r.SetPathValue("stream", "s000")
		err := answer(w, r)
		if h := w.Header(); err != nil || h.Get(client.BuffersHeader) != want {
			t.Errorf("with map %d it gave %v, and the headers %v", owner, err, h)
		} else if self := h.Get(client.BufferHeader); self != "https://a:1" {
			t.Errorf("it calls itself %q", self)
		}
	}
}
