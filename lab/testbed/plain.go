package testbed

import (
	"context"
	"errors"
	"fmt"
	"math"
	"net"
	"os"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/halcyon-daq/butterfly/internal/base/clock"
	"github.com/halcyon-daq/butterfly/internal/base/statefile"
	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/lab/drill/history"
	"github.com/halcyon-daq/butterfly/lab/drill/rig/wan"
)

const plainFile = "plain.json"

// A plainResult is what plain TCP brought to one store's host.
type plainResult struct {
	Start  history.Time `json:"start"`
	Site   string       `json:"site"`
	Hosts  int          `json:"hosts"` // how many results make the site's
	Capped bool         `json:"capped"`
	Rate   float64      `json:"bytes_per_s"`
}

// Plain is one host's part in measuring the links with none of Butterfly. The buffers' hosts send
// TCP as fast as they can to the stores' hosts of one site and then of the other, for a turn each.
// The sites take turns so that a link without a cap cannot use up the senders while the other is measured.
func (p *Plan) Plain(ctx context.Context, o Options, turn time.Duration) error {
	if err := errors.Join(os.RemoveAll(o.record(plainFile)), os.MkdirAll(o.record(""), 0o755)); err != nil {
		return err
	}
	for i, site := range p.scenario.Sites {
		var err error
		begins := time.UnixMicro(int64(o.Start)).Add(time.Duration(i) * turn)
		if o.Host.runs(cluster.Buffer) {
			err = p.send(ctx, o.Host, site.Name, begins, turn)
		} else if o.Host.runs(cluster.Store) && o.Host.Location == site.Name {
			err = p.receive(ctx, o, begins, turn)
		}
		if err != nil {
			return fmt.Errorf("plain TCP into %s: %w", site.Name, err)
		}
	}
	return ctx.Err()
}

// send opens enough connections to fill the link, and spreads them evenly over the site's stores.
func (p *Plan) send(ctx context.Context, from *Host, site string, begins time.Time, turn time.Duration) error {
	s, stores, sender := p.scenario, p.running(site, cluster.Store), p.share(from, cluster.Buffer)
	enough := wan.Enough(max(s.WAN.Link, 1)*s.Load.Rate/float64(sender.Of), 2*s.WAN.Delay, s.WAN.Window)
	connections := max(enough, int(math.Ceil(float64(len(stores))/float64(sender.Of))))
	clock.Sleep(ctx, time.Until(begins))
	ctx, cancel := context.WithDeadline(ctx, begins.Add(turn))
	defer cancel()
	var senders errgroup.Group
	for i := range connections {
		senders.Go(func() error {
			conn, err := new(net.Dialer).DialContext(ctx, "tcp", stores[(sender.Index*connections+i)%len(stores)].Addr)
			if err == nil {
				wan.Fill(ctx, conn.(*net.TCPConn))
			}
			return err
		})
	}
	return senders.Wait()
}

// receive counts what arrives in a turn.
func (p *Plan) receive(ctx context.Context, o Options, begins time.Time, turn time.Duration) error {
	listener, err := net.Listen("tcp", o.Host.Addr)
	if err != nil {
		return err
	}
	defer listener.Close()
	var arrived atomic.Int64
	go accept(listener, func(conn net.Conn) { drain(conn, &arrived) })
	site := o.Host.Location
	result := plainResult{Start: o.Start, Site: site, Hosts: len(p.running(site, cluster.Store)), Capped: p.capped(site)}
	if result.Rate = rateInTurn(ctx, &arrived, begins, turn); ctx.Err() != nil {
		return ctx.Err()
	}
	fmt.Fprintf(o.Progress, "%.0f MB/s into %s\n", result.Rate/1e6, site)
	clock.Sleep(ctx, time.Until(begins.Add(turn)))
	return os.WriteFile(o.record(plainFile), statefile.JSON(result), 0o644)
}

// drain counts what a connection brings, until it ends.
func drain(conn net.Conn, arrived *atomic.Int64) {
	defer conn.Close()
	room := make([]byte, 256<<10)
	for n, err := conn.Read(room); err == nil; n, err = conn.Read(room) {
		arrived.Add(int64(n))
	}
}

// rateInTurn is how fast a count rises in the middle of a turn. The first third lets the
// connections leave their slow start, and the last tenth allows for the hosts' clocks.
func rateInTurn(ctx context.Context, count *atomic.Int64, begins time.Time, turn time.Duration) float64 {
	clock.Sleep(ctx, time.Until(begins.Add(turn/3)))
	since, before := time.Now(), count.Load()
	clock.Sleep(ctx, time.Until(begins.Add(turn*9/10)))
	return ratio(float64(count.Load()-before), time.Since(since).Seconds())
}

// plainInto adds up a site's results. Some alone would understate the link, and so flatter Butterfly's use of it.
func plainInto(site string, results []plainResult) (sum plainResult, complete bool) {
	results = slices.DeleteFunc(slices.Clone(results), func(r plainResult) bool { return r.Site != site })
	if len(results) == 0 {
		return sum, false
	}
	sum = results[0]
	for _, r := range results[1:] {
		if r.Start != sum.Start {
			return sum, false
		}
		sum.Rate += r.Rate
	}
	return sum, len(results) == sum.Hosts
}
