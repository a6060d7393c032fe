package rig

import (
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"

	"github.com/halcyon-daq/butterfly/internal/command/local"
	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/lab/drill/rig/volume"
	"github.com/halcyon-daq/butterfly/lab/scenario"
)

const (
	// Images are sparse, so a volume can be larger than any drill will fill.
	volumeSize = 256 << 30
	poolSize   = 1 << 40
)

// checkPlayable finds the faults that would come out weaker than they are written.
func checkPlayable(o Options) error {
	if local.Exists(o.Dir) {
		return fmt.Errorf("%s has an earlier cluster in it", o.Dir)
	}
	for _, f := range o.Scenario.Faults {
		var err error
		switch f.Do {
		case scenario.Sag:
			err = checkSag(f, o.Scenario.WAN)
		case scenario.SlowDisk:
			err = volume.CanThrottle()
		case scenario.Pause, scenario.SlowCPU:
			if _, err = os.Stat("/proc/thread-self/children"); err != nil {
				err = fmt.Errorf("finding a node's children (needs CONFIG_PROC_CHILDREN): %w", err)
			}
		case scenario.Corrupt:
			if len(o.Frames.Marker) == 0 {
				err = errors.New("there is no way to tell frames on a disk")
			}
		}
		if err != nil {
			return fmt.Errorf("line %d, %s: %w", f.Line, f, err)
		}
	}
	return nil
}

func checkSag(f scenario.Fault, w scenario.WAN) error {
	for _, t := range f.Targets {
		capacity := w.Link
		if t.Location == cluster.Readout {
			capacity = w.ReadoutLink
		}
		if capacity == 0 && f.To > 0 {
			return fmt.Errorf("%s's link is uncapped, and so is any share of it", t)
		}
	}
	return nil
}

// prepareCluster writes the cluster's files, with each node at an address of its own.
func (r *Rig) prepareCluster(o Options) error {
	shape := r.scenario.Shape()
	shape.Programs = o.Programs
	tune := shape.Tune
	var placing error
	shape.Tune = func(c *cluster.Config) {
		tune(c)
		grownBy := r.addSpareWorkers(c)
		for _, n := range c.Nodes {
			if placing == nil {
				placing = r.addMachine(n, grownBy[n])
			}
		}
	}
	var err error
	if r.Cluster, err = local.Prepare(r.dir, shape, o.Binary); placing != nil || err != nil {
		return errors.Join(placing, err)
	}
	for _, m := range r.machines {
		m.Node = r.Cluster.Config.Node(m.Name) // as the node itself will read it
		for _, dir := range m.DataDirs() {
			if err := os.MkdirAll(dir, 0o755); err != nil {
				return err
			}
		}
	}
	return nil
}

// addSpareWorkers puts the workers that grow faults will bring into the cluster
// file. A fault with several targets brings its count in all, taking turns.
func (r *Rig) addSpareWorkers(c *cluster.Config) map[*cluster.Node]*scenario.Fault {
	grownBy := map[*cluster.Node]*scenario.Fault{}
	for _, f := range r.scenario.Faults {
		for i := 0; f.Do == scenario.Grow && i < f.Count; i++ {
			site := r.scenario.Sites[r.location(f.Targets[i%len(f.Targets)].Location)-1]
			name := fmt.Sprintf("%s-worker-%d", site.Name, len(c.Select(site.Name, cluster.Worker)))
			n := &cluster.Node{Name: name, Location: site.Name, Role: cluster.Worker, Slots: site.Slots,
				Dir: filepath.Join(r.dir, "data", name)}
			c.Nodes, grownBy[n] = append(c.Nodes, n), &f
		}
	}
	return grownBy
}

func (r *Rig) addMachine(n *cluster.Node, grownBy *scenario.Fault) error {
	host, err := r.wan.AddHost(r.location(n.Location))
	if err != nil {
		return err
	}
	for _, addr := range []*string{&n.Addr, &n.EtcdPeer, &n.EtcdClient} {
		if _, port, err := net.SplitHostPort(*addr); err == nil {
			*addr = net.JoinHostPort(host.Addr.String(), port)
		}
	}
	r.machines = append(r.machines, &machine{
		Node: n, rig: r, host: host, grownBy: grownBy,
		condition: conditionOf(nil, grownBy != nil), snapshots: map[uint64][]*volume.Snapshot{},
	})
	return nil
}

// makeCPUGroups makes an empty group for each slow_cpu fault.
func (r *Rig) makeCPUGroups() (err error) {
	if !r.scenario.Has(scenario.SlowCPU) {
		return nil
	}
	if r.homeGroup, err = homeGroup(); err != nil {
		return err
	}
	r.cpuGroups = map[uint64]cpuGroup{}
	for _, f := range r.scenario.Faults {
		if f.Do != scenario.SlowCPU {
			continue
		}
		group, err := r.homeGroup.newChild(f.To)
		if err != nil {
			return err
		}
		r.cpuGroups[f.Seed] = group
	}
	return nil
}

// mountVolumes gives volumes only to the nodes that have several disks, or that
// a fault may need one for. The others use the host's file system, which is cheaper.
func (r *Rig) mountVolumes() error {
	exposed := r.exposedTo(scenario.PowerLoss, scenario.FillDisk, scenario.SlowDisk, scenario.FailDisk, scenario.HangDisk, scenario.Rollback)
	mounted := r.where(func(m *machine) bool { return len(m.DataDirs()) > 1 || slices.Contains(exposed, m) })
	rolled := r.exposedTo(scenario.Rollback)
	// The disks of a pool share one journal and one device, so a rollback stalls them all. It must
	// not reach the nodes of another role or location: a ledger member's would delay the saving of frames.
	group := func(m *machine) string { return m.Location + "-" + string(m.Role) }
	pool, snapshotPools := volume.NewPool(r.mounts, r.dir), map[string]*volume.Pool{}
	r.disks = map[string]string{"disk": r.dir}
	for _, m := range rolled {
		if snapshotPools[group(m)] != nil {
			continue
		}
		dir := filepath.Join(r.dir, "faults", "images", group(m))
		err := os.MkdirAll(dir, 0o755)
		if err == nil {
			snapshotPools[group(m)], err = volume.NewSnapshotPool(r.mounts, dir, poolSize)
		}
		if err != nil {
			return fmt.Errorf("preparing for a rollback: %w", err)
		}
		r.disks[group(m)+" disks"] = r.mounts.Path(dir)
	}
	return each(mounted, func(m *machine) error {
		images := pool
		if slices.Contains(rolled, m) {
			images = snapshotPools[group(m)]
		}
		for _, dir := range m.DataDirs() {
			v, err := images.Mount(dir, volumeSize)
			if err != nil {
				return err
			}
			m.volumes = append(m.volumes, v)
		}
		return nil
	})
}

// Disks names a directory on each file system that lies beneath the nodes' data.
func (r *Rig) Disks() map[string]string { return r.disks }

// exposedTo lists the machines that a fault of one of the kinds might strike.
func (r *Rig) exposedTo(kinds ...scenario.Kind) []*machine {
	return r.where(func(m *machine) bool {
		return slices.ContainsFunc(r.scenario.Faults, func(f scenario.Fault) bool { return f.Is(kinds...) && m.exposedTo(f) })
	})
}
