package sim

import (
	"bytes"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/fxamacker/cbor/v2"

	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/internal/model/inventory"
	"github.com/halcyon-daq/butterfly/internal/storage/disk"
	"github.com/halcyon-daq/butterfly/lab/memfs"
)

// A copy takes two syncs, or three if it needs a new file.
const (
	syncTime     = 4 * time.Millisecond
	slowSyncTime = time.Second
)

// A volume is one data disk: a filesystem that forgets what was not synced, and the copies that are durable in it.
type volume struct {
	*machine
	slot     int // its place among the machine's disks
	fs       *memfs.FS
	opened   *disk.Disk // by the machine's latest process
	auditing bool       // the checkers are reading, which no fault may hinder
	holdings map[frame.Series]frame.Holding
	bytes    int64                      // in all of those
	copies   map[frame.Key][]frame.Copy // those with bytes
	rotten   map[frame.Key]bool         // corrupt, and not yet found to be
}

// disks are all the volumes of one machine.
type disks []*volume

func newVolume(m *machine, slot int) *volume {
	return &volume{
		machine: m, slot: slot, fs: memfs.New(),
		holdings: map[frame.Series]frame.Holding{}, copies: map[frame.Key][]frame.Copy{}, rotten: map[frame.Key]bool{},
	}
}

// afterPowerCut is a copy of the disks in which each unsynced sector and name has survived with the given chance.
func (d disks) afterPowerCut(chance float64) (after disks) {
	for _, v := range d {
		after = append(after, &volume{
			machine: v.machine, slot: v.slot, fs: v.fs.PowerCut(chance, rand.New(rand.NewPCG(rand.Uint64(), 0))),
			holdings: maps.Clone(v.holdings), copies: maps.Clone(v.copies), rotten: maps.Clone(v.rotten),
			bytes: v.bytes,
		})
	}
	return after
}

// marked is the frames of a series that have a copy with a mark.
func (d disks) marked(s frame.Series, marks ...frame.Mark) (frames frame.Set) {
	for _, v := range d {
		for _, mark := range marks {
			frames = frames.Union(v.holdings[s].Marked[mark])
		}
	}
	return frames
}

// anyCopies gives a series of which the disks have bytes.
func (d disks) anyCopies() (_ frame.Series, found bool) {
	for _, v := range d {
		for name, h := range v.holdings {
			if h.Bytes > 0 {
				return name, true
			}
		}
	}
	return frame.Series{}, false
}

// twice is the frames of a series that are on more than one of the disks.
func (d disks) twice(s frame.Series) (frames frame.Set) {
	var once frame.Set
	for _, v := range d {
		good := v.holdings[s].Good()
		frames, once = frames.Union(once.Intersect(good)), once.Union(good)
	}
	return frames
}

// openDisk is the real disk.Open, with the checkers listening to what it makes durable.
func (m *machine) openDisk(dir string, opt disk.Options) (*disk.Disk, error) {
	v := m.disks[slices.Index(m.DataDirs(), dir)]
	v.opened, v.fs.Before = nil, v.step
	v.fs.Unreadable = func(string, int64) bool { return !v.auditing && v.step("read", "") != nil }
	v.fs.SetFull(m.full > 0)
	tell := opt.Changed
	opt.FS, opt.Changed = v.paced(), func(s frame.Series, h frame.Holding) {
		v.changed(s, h, false)
		tell(s, h)
	}
	d, err := disk.Open(dir, opt)
	if err != nil {
		return nil, err
	}
	v.opened = d
	found := d.Holdings()
	for s := range maps.Clone(v.holdings) {
		found[s] = found[s] //nolint:staticcheck // a series that has vanished is a change too
	}
	for s, h := range found {
		v.changed(s, h, true)
	}
	return d, nil
}

// step comes before each call of the filesystem, and makes it take time, hang or fail.
func (v *volume) step(step, _ string) error {
	if v.auditing {
		return nil
	}
	for v.hung[v.slot] > 0 {
		time.Sleep(50 * time.Millisecond)
	}
	switch {
	case v.failed[v.slot] > 0:
		return syscall.EIO
	case !strings.HasPrefix(step, "sync"):
	case v.slow > 0:
		time.Sleep(about(slowSyncTime))
	default:
		time.Sleep(about(syncTime))
	}
	return nil
}

// changed brings the copies up to date with a holding, and tells the checkers of each difference.
func (v *volume) changed(s frame.Series, now frame.Holding, atStart bool) {
	w, before := v.world, v.holdings[s]
	v.auditing = true
	defer func() { v.auditing, v.bytes = false, v.bytes+v.holdings[s].Bytes-before.Bytes }()
	empty := !slices.ContainsFunc(v.disks, func(v *volume) bool { return v.bytes > 0 })
	if p := v.life; empty && v.savedMap != nil && p != nil && p.node != nil && p.node.Config.Node(v.Name) != nil {
		v.filledUnder = v.savedMap.Epoch
	}
	if s.Parity() {
		v.paritiesChanged(s, now)
		return
	}
	if w.byName[s.Stream] == nil {
		if s.Stream != frame.PackStream && w.Passes != nil { // a group's outputs, which are judged only in calm
			v.holdings[s] = now
		}
		return
	}
	v.holdings[s] = now
	// A second attempt's output changes no mark's set, and nor do other bytes under a name that the disk has.
	touched := now.Marked[frame.Pending].Union(now.Doubled).Union(before.Doubled)
	for mark := range now.Marked {
		touched = touched.Union(differ(before.Marked[mark], now.Marked[mark]))
	}
	for n := range touched.All() {
		key := s.At(n)
		old := v.copies[key]
		v.copies[key] = slices.DeleteFunc(value(v.opened.Select(key.Series(), frame.SetOf(key.N))), func(c frame.Copy) bool { return c.Mark == frame.Released })
		for _, c := range v.copies[key] {
			if !slices.Contains(old, c) {
				w.written(v.machine, c)
			}
		}
		for _, c := range old {
			if !v.has(key, c.Sum) {
				w.erased(v, c, atStart)
				if c.Mark != frame.Pending { // a rival's output has the same key, and the corrupt copy outlasts it
					delete(v.rotten, key)
				}
			}
		}
	}
}

func (v *volume) has(key frame.Key, sum frame.Sum) bool {
	return slices.ContainsFunc(v.copies[key], func(c frame.Copy) bool { return c.Sum == sum })
}

// rot flips a bit in a quarter of the copies, pending outputs aside.
func (v *volume) rot() {
	files := map[string][]byte{}
	for _, name := range value(v.fs.List("data")) {
		files["data/"+name] = v.fs.Bytes("data/" + name)
	}
	for key, copies := range v.copies {
		if len(copies) != 1 || copies[0].Mark == frame.Pending || !chance(0.25) {
			continue
		}
		v.rotten[key] = true
		for name, data := range files {
			// A copy that was written twice has left a dead record too, and either may come last.
			head := v.world.heads[copies[0].Sum]
			for at := bytes.LastIndex(data, head); at >= 0 && len(head) > 0; at = bytes.LastIndex(data[:at], head) {
				v.fs.Flip(name, int64(at))
			}
		}
	}
}

// records is what is durable beside the copies, as the machine's latest process left it.
func (d disks) records() *inventory.Inventory {
	inv := inventory.New()
	for _, v := range d {
		if v.opened == nil {
			continue
		}
		for name, note := range v.opened.Notes() {
			var records inventory.Records
			if strings.HasPrefix(name, "records/") {
				must(cbor.Unmarshal(note, &records))
				inv.Merge(records)
			}
		}
	}
	return inv
}
