package watch

import (
	"context"
	"log/slog"
	"net"
	"testing"
	"time"

	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/keeper/catalog"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/internal/model/inventory"
	"github.com/halcyon-daq/butterfly/internal/node"
	"github.com/halcyon-daq/butterfly/internal/transport/auth"
	"github.com/halcyon-daq/butterfly/internal/transport/protocol"
	"github.com/halcyon-daq/butterfly/internal/transport/wire"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// keeperAmong makes the keeper a, and has the test answer for its peer b and for a buffer.
func keeperAmong(t *testing.T, streams []string, answer func(*Watcher, *wire.Server)) *Watcher {
	config := &cluster.Config{Name: "test", Secrets: t.TempDir(), Sites: [2]string{"ridgeway", "corbel"}}
	config.Nodes = []*cluster.Node{
		{Name: "buffer", Location: "readout", Role: cluster.Buffer, Streams: streams},
		{Name: "b", Location: "corbel", Role: cluster.Keeper},
		{Name: "a", Location: "corbel", Role: cluster.Keeper, Addr: "127.0.0.1:1"},
	}
	var listeners []net.Listener
	for i, n := range config.Nodes[:2] {
		listeners = append(listeners, must(wire.Listen(t.Context(), "127.0.0.1:0")))
		n.Addr = listeners[i].Addr().String()
	}
	must(auth.Init(config, false))
	live, quiet := cluster.NewLive(config), slog.New(slog.DiscardHandler)
	client := wire.NewClient(must(auth.LoadIdentity(config, config.Node("a"))), wire.TCP{})
	t.Cleanup(client.Close)
	w := New(t.Context(), &node.Node{Config: live, Self: live.Node("a"), Log: quiet, Client: client})
	w.Connect(nil, Listeners{Changed: func([]frame.Series) func() { return func() {} }, SharedOut: func(int) {}})
	w.keepers.Store(&[]*cluster.Node{live.Node("a"), live.Node("b")})
	for i, listener := range listeners {
		id := must(auth.LoadIdentity(config, config.Nodes[i]))
		server := wire.NewServer(id, must(auth.NewTokens(id)), quiet)
		answer(w, server)
		go server.Serve(t.Context(), listener)
	}
	return w
}

// Bug 6810. The buffer has acknowledged frame 0 of two streams, and its news is late. The keeper hears of one loss
// record while it asks its peer, and of the other while it asks the buffer.
func TestALossRecordThatComesDuringARequestHidesNoAcknowledgedFrame(t *testing.T) {
	hearLoss := func(w *Watcher, stream string) {
		losses := inventory.Losses(frame.SetOf(0), inventory.NeverReceived, time.Unix(1, 0))
		record := inventory.Record{Seen: frame.Span(1, 50), Losses: losses}
		entry := inventory.Entry{Series: frame.Series{Run: 1, Stream: stream}, Record: record}
		w.Change(func(view *catalog.View) {
			view.Hear(time.Now(), view.Sources()[0], inventory.Update{Boot: 1, Entries: []inventory.Entry{entry}})
		})
	}
	w := keeperAmong(t, []string{"s0", "s1"}, func(w *Watcher, server *wire.Server) {
		shown.Serve(server, func(context.Context, wire.Peer, catalog.Shown) (catalog.Shown, error) {
			hearLoss(w, "s0")
			return catalog.Shown{}, nil
		})
		protocol.Had.Serve(server,
			func(_ context.Context, _ wire.Peer, req protocol.SavedRequest) (map[string]frame.Set, error) {
				hearLoss(w, "s1")
				had := map[string]frame.Set{}
				for _, stream := range req.Streams {
					had[stream] = frame.SetOf(0, 1)
				}
				return had, nil
			})
	})

	for tries := 1; w.CatchUpWithPeers(t.Context(), 1) != nil; tries++ { // a crowded machine may be too slow for one
		if tries == 30 {
			t.Fatal("the keeper does not catch up")
		}
	}
	view := w.Snapshot(1)
	if lost := view.WithUnreceived(1); len(lost) > 0 || len(view.RawSeries(1)) != 2 {
		t.Errorf("of the series %v, %v have an acknowledged frame that is called lost", view.RawSeries(1), lost)
	}
}
