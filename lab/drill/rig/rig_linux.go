package rig

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/halcyon-daq/butterfly/internal/base/clock"
	"github.com/halcyon-daq/butterfly/internal/command/local"
	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/transport/auth"
	"github.com/halcyon-daq/butterfly/lab/drill/rig/namespace"
	"github.com/halcyon-daq/butterfly/lab/drill/rig/wan"
	"github.com/halcyon-daq/butterfly/lab/scenario"
)

// readyPatience is how long a start may go on with no further node becoming ready.
const readyPatience = 90 * time.Second

// A Rig is a running cluster. It is safe for concurrent use.
type Rig struct {
	// Cluster describes the nodes. The rig runs them, so only Config, Info and the paths apply.
	Cluster *local.Cluster

	scenario *scenario.Scenario
	dir      string
	frames   Frames
	crashed  func(node string, err error)
	ctx      context.Context // ends with Close
	cancel   context.CancelFunc
	closing  sync.Once

	mounts    *namespace.Mounts
	wan       *wan.WAN
	clients   map[string]*wan.Host // by location
	machines  []*machine           // in the cluster file's order
	disks     map[string]string
	homeGroup cpuGroup
	cpuGroups map[uint64]cpuGroup // by their slow_cpu fault's seed
	tls       *tls.Config
	token     string
}

// Start returns once every node is ready. The error is an *Unplayable if this
// machine cannot play the scenario, and any other if Butterfly did not start.
func Start(ctx context.Context, o Options) (*Rig, error) {
	ctx, abandon := context.WithCancelCause(ctx)
	defer abandon(nil)
	r := &Rig{scenario: o.Scenario, frames: o.Frames, clients: map[string]*wan.Host{}}
	r.ctx, r.cancel = context.WithCancel(context.Background())
	r.crashed = func(node string, err error) {
		abandon(fmt.Errorf("%s ended while the cluster was starting: %w", node, err))
		if o.Crashed != nil {
			o.Crashed(node, err)
		}
	}
	err := unplayable(r.build(o))
	if err == nil {
		err = unplayable(each(r.machines, (*machine).settle))
	}
	if err == nil {
		founding, cancel := context.WithTimeout(ctx, readyPatience)
		err = r.Cluster.FoundIfNew(founding, r.Dialer(cluster.Readout))
		cancel()
	}
	if err == nil {
		err = r.awaitReady(ctx)
	}
	if err != nil {
		return nil, errors.Join(err, r.Close())
	}
	return r, nil
}

// build makes all but the processes, so that a missing privilege shows before anything runs.
func (r *Rig) build(o Options) (err error) {
	if err := checkPlayable(o); err != nil {
		return err
	}
	if r.dir, err = filepath.Abs(o.Dir); err != nil {
		return err
	}
	if err := os.MkdirAll(filepath.Join(r.dir, "faults"), 0o755); err != nil {
		return err
	}
	if r.mounts, err = namespace.NewMounts(); err != nil {
		return err
	}
	if r.wan, err = wan.New(r.wanSettings()); err != nil {
		return err
	}
	for i, location := range r.locations() {
		if r.clients[location], err = r.wan.AddHost(i); err != nil {
			return err
		}
	}
	if err := r.prepareCluster(o); err != nil {
		return err
	}
	info := r.Cluster.Info()
	roots, err := auth.LoadCA(info.CA)
	if err != nil {
		return err
	}
	r.token, r.tls = info.Token, &tls.Config{RootCAs: roots, MinVersion: tls.VersionTLS13}
	if err := r.makeCPUGroups(); err != nil {
		return err
	}
	return r.mountVolumes()
}

func (r *Rig) awaitReady(ctx context.Context) error {
	waiting := r.where(func(m *machine) bool { return m.Addr != "" && m.joined() })
	for progress := time.Now(); len(waiting) > 0; {
		if time.Since(progress) > readyPatience {
			return fmt.Errorf("%v did not become ready; see %s", names(waiting), r.Cluster.LogPath(waiting[0].Name))
		}
		if !clock.Sleep(ctx, 200*time.Millisecond) {
			return context.Cause(ctx)
		}
		still := answering(waiting, func(m *machine) bool {
			return !r.ask(ctx, m, "/readyz", func(io.Reader) bool { return true })
		})
		if len(still) < len(waiting) {
			waiting, progress = still, time.Now()
		}
	}
	return nil
}

// locations are in the WAN's order.
func (r *Rig) locations() []string {
	return []string{cluster.Readout, r.scenario.Sites[0].Name, r.scenario.Sites[1].Name}
}

func (r *Rig) location(name string) int { return slices.Index(r.locations(), name) }

func (r *Rig) wanSettings() wan.Settings {
	s := r.scenario
	site := wan.Link{In: s.WAN.Link * s.Load.Rate, Out: s.WAN.Link * s.Load.Rate}
	return wan.Settings{
		Delay: s.WAN.Delay, Loss: s.WAN.Loss, MTU: s.WAN.MTU, Queue: s.WAN.Queue, Window: s.WAN.Window, Seed: uint64(s.Seed),
		Links: []wan.Link{{Out: s.WAN.ReadoutLink * s.Load.Rate}, site, site},
	}
}

// Dialer connects from a client's machine in a location.
func (r *Rig) Dialer(location string) func(ctx context.Context, network, address string) (net.Conn, error) {
	return r.clients[location].Dial
}

// Traffic is what each location's link has seen since Start.
func (r *Rig) Traffic() map[string]Traffic {
	traffic := map[string]Traffic{}
	for location, seen := range r.wan.Traffic() {
		traffic[r.locations()[location]] = seen
	}
	return traffic
}

// Goodput measures what plain TCP carries into a site whose link has a share of
// its capacity, in bytes a second. It takes five seconds on a WAN of its own,
// with the same settings, so the cluster does not notice.
func (r *Rig) Goodput(ctx context.Context, site string, share float64) (_ float64, err error) {
	if share == 0 {
		return 0, nil
	}
	settings := r.wanSettings()
	settings.Links[0] = wan.Link{} // it is the site's link that is measured
	w, err := wan.New(settings)
	if err != nil {
		return 0, unplayable(err)
	}
	defer func() { err = unplayable(errors.Join(err, w.Close())) }()
	if _, err := w.Impair(wan.Impairment{Sag: map[int]float64{r.location(site): share}}); err != nil {
		return 0, err
	}
	return w.Goodput(ctx, r.location(cluster.Readout), r.location(site))
}

// Usage is what each role has cost since Start.
func (r *Rig) Usage() map[cluster.Role]Usage {
	usage := map[cluster.Role]Usage{}
	for _, m := range r.machines {
		usage[m.Role] = usage[m.Role].plus(m.usage())
	}
	return usage
}

// Close kills the nodes, and destroys the network and the volumes. The files in
// the rig's directory stay.
func (r *Rig) Close() (err error) {
	r.closing.Do(func() {
		r.cancel()
		err = each(r.machines, (*machine).close)
		for _, group := range r.cpuGroups {
			err = errors.Join(err, group.remove())
		}
		if r.Cluster != nil {
			r.Cluster.Stop()
		}
		if r.wan != nil {
			err = errors.Join(err, r.wan.Close())
		}
		if r.mounts != nil {
			r.mounts.Close()
		}
	})
	return err
}
