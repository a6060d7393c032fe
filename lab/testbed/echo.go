package testbed

import (
	"context"
	"fmt"
	"io"
	"net"
	"slices"
	"sync"
	"time"

	"github.com/halcyon-daq/butterfly/internal/base/clock"
	"github.com/halcyon-daq/butterfly/internal/command/cli"
	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/lab/drill/history"
	"github.com/halcyon-daq/butterfly/lab/scenario"
)

// The operator's faults reach many hosts only over some time. So each host sends datagrams to a host of each other
// location, which sends them back, and records how long it has gone without an answer.

const (
	echoEvery = 200 * time.Millisecond
	// cutAfter is the silence that counts as a cut. A full queue drops some datagrams, but seldom ten in a row.
	cutAfter = 10 * echoEvery
	// silentFor is the figure, in seconds. A location's name and a space come before it.
	silentFor = "silent_seconds"
)

// echoes has when each other location last answered.
type echoes struct {
	mu    sync.Mutex
	heard map[string]time.Time
	// silences has the readings of each location so far.
	silences map[string]series
}

// run answers other hosts' datagrams and sends this host's own, until ctx ends.
func (e *echoes) run(ctx context.Context, p *Plan, me *Host) error {
	conn, err := net.ListenPacket("udp", me.Addr)
	if err != nil {
		return err
	}
	defer conn.Close()
	go e.receive(conn)
	peers := map[string]net.Addr{}
	for location, h := range p.echoPeers(me) {
		if peers[location], err = net.ResolveUDPAddr("udp", h.Addr); err != nil {
			return err
		}
	}
	for clock.Sleep(ctx, echoEvery) {
		for location, addr := range peers {
			_, _ = conn.WriteTo([]byte("?"+location), addr) // a failure shows as silence
		}
	}
	return nil
}

// echoPeers picks a host of each other location, so that the hosts spread over them.
func (p *Plan) echoPeers(me *Host) map[string]*Host {
	there := map[string][]*Host{}
	for _, h := range p.Hosts {
		if h.Location != me.Location {
			there[h.Location] = append(there[h.Location], h)
		}
	}
	peers := map[string]*Host{}
	for location, hosts := range there {
		peers[location] = hosts[slices.Index(p.Hosts, me)%len(hosts)]
	}
	return peers
}

func (e *echoes) receive(conn net.PacketConn) {
	message := make([]byte, 256)
	for n, from, err := conn.ReadFrom(message); err == nil; n, from, err = conn.ReadFrom(message) {
		switch {
		case n == 0:
		case message[0] == '?':
			message[0] = '!'
			_, _ = conn.WriteTo(message[:n], from)
		case message[0] == '!':
			e.mu.Lock()
			e.heard[string(message[1:n])] = time.Now()
			e.mu.Unlock()
		}
	}
}

func (e *echoes) read(into sample) {
	e.mu.Lock()
	defer e.mu.Unlock()
	for location, at := range e.heard {
		into[location+" "+silentFor] = time.Since(at).Round(time.Millisecond).Seconds()
		e.silences[location] = append(e.silences[location], reading{into[sampledAt], into[location+" "+silentFor]})
	}
}

// played tells when each of a scenario's cuts reached this host and left it, for the judge to go by. A cut is any
// silence of a location on its other side that overlaps its times.
func (e *echoes) played(faults []scenario.Fault, c *cluster.Config, own string, start history.Time) []history.Fault {
	at := func(seconds float64, off time.Duration) history.Time {
		return start + history.Time((time.Duration(seconds*float64(time.Second)) + off).Microseconds())
	}
	var parts []history.Fault
	for i, f := range faults {
		if f.Do != scenario.Cut {
			continue
		}
		both := sides(f, c)
		others := both[0]
		if slices.Contains(others, own) {
			others = both[1]
		} else if !slices.Contains(both[1], own) {
			continue
		}
		for _, location := range others {
			for _, cut := range cutsIn(e.silences[location]) {
				if cut[0] < (f.At+f.For).Seconds() && cut[1] > f.At.Seconds() {
					parts = append(parts, history.Fault{Index: i, From: at(cut[0], 0), Done: at(cut[0], echoEvery),
						Undoing: at(cut[1], -time.Second-echoEvery), To: at(cut[1], 0)})
				}
			}
		}
	}
	return parts
}

// cutsIn lists the spans of silence in a series of silentFor. One that never ends is left out, since hosts stop in
// turn.
func cutsIn(s series) (cuts [][2]float64) {
	for i := 1; i < len(s); i++ {
		before, now := s[i-1], s[i]
		if heard := now.at - now.value; before.value > cutAfter.Seconds() && heard > before.at {
			cuts = append(cuts, [2]float64{before.at - before.value, heard})
		}
	}
	return cuts
}

// printCuts says when the hosts saw each cut begin and end. The ends are late by up to a second.
func (r *Records) printCuts(w io.Writer) {
	fmt.Fprintln(w, "The cuts that hosts saw, with the earliest and the latest host's time.")
	cli.Row(w, "FROM", "TO", "HOSTS", "BEGAN", "ENDED")
	for _, from := range r.locations() {
		for _, to := range r.locations() {
			var all [][2]float64
			for _, h := range r.hosts {
				if h.Location == from {
					all = append(all, cutsIn(r.figures[h][to+" "+silentFor])...)
				}
			}
			for _, cut := range overlapping(all) {
				began := each(cut, func(c [2]float64) float64 { return c[0] })
				ended := each(cut, func(c [2]float64) float64 { return c[1] })
				cli.Row(w, from, to, len(cut), fmt.Sprintf("%.1f to %.1f s", began.least(), began.most()),
					fmt.Sprintf("%.1f to %.1f s", ended.least(), ended.most()))
			}
		}
	}
}

// overlapping sorts spans into groups that are apart in time.
func overlapping(spans [][2]float64) (groups [][][2]float64) {
	slices.SortFunc(spans, func(a, b [2]float64) int { return slices.Compare(a[:], b[:]) })
	var end float64
	for _, span := range spans {
		if len(groups) == 0 || span[0] > end {
			groups = append(groups, nil)
		}
		groups[len(groups)-1], end = append(groups[len(groups)-1], span), max(end, span[1])
	}
	return groups
}
