package lab

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/halcyon-daq/butterfly/lab/verification/record"
)

// scratch is in memory, so that another program's use of the disk cannot stall the cluster. A filesystem on it
// still has a cache of its own, which a power cut drops.
const scratch = "/run/volumes"

func subnet(location string) string { return fmt.Sprintf("10.9.%d", slices.Index(locations, location)) }

// buildNetwork makes this namespace a router, with an interface named for each location.
// Its mounts are shared, so that a volume that is unmounted does not live on in the namespaces of nodes and programs.
func buildNetwork() error {
	err := shell(`mount --make-rshared /; mount -t tmpfs -o size=24g tmpfs /run; ip link set lo up; echo 1 >/proc/sys/net/ipv4/ip_forward
		nft 'add table ip lab; add chain ip lab wan { type filter hook forward priority 0; }'`)
	for _, location := range locations {
		err = errors.Join(err, shell(`l=%s net=%s
			ip netns add $l; ip link add $l type veth peer name wan netns $l
			ip addr add $net.1/24 dev $l; ip link set $l up
			ip -n $l addr add $net.2/24 dev wan; ip -n $l link set wan up; ip -n $l link set lo up
			ip -n $l route add default via $net.1`, location, subnet(location)))
	}
	return err
}

// dropPackets drops what passes between locations and matches any of the nftables expressions.
func dropPackets(matches ...string) error {
	rules := ""
	for _, match := range matches {
		rules += "add rule ip lab wan " + match + " drop;"
	}
	return execute("nft", rules)
}

func passPackets() error { return execute("nft", "flush chain ip lab wan") }

// A volume is the mount point of a node's own XFS filesystem.
type volume string

func (v volume) dir() string { return filepath.Join(string(v), "node") }

func (v volume) create() error {
	return shell(`v=%s; mkdir -p $v; truncate -s 4G $v.img; mkfs.xfs -q $v.img; fallocate --dig-holes $v.img
		mount -o loop,discard $v.img $v; mkdir $v/node`, v)
}

// cutPower drops all that was not synced. It proves that on a file of its own, so that a cut that does nothing is an error.
func (v volume) cutPower() error {
	return errors.Join(shell(`v=%s; echo unsynced >$v/canary; xfs_io -x -c shutdown $v`, v), v.remount(),
		shell(`if grep -qs unsynced %s/canary; then echo an unsynced write survived; exit 1; fi`, v))
}

// fail makes every call on the filesystem end in an I/O error, until it is remounted.
func (v volume) fail() error {
	return shell(`v=%s; xfs_io -x -c shutdown $v; ! touch $v/canary 2>/dev/null`, v)
}

// remount waits until the filesystem has gone from every namespace. Mounted sooner, it would still be the one that was shut down.
func (v volume) remount() error {
	return shell(`v=%s; loop=/sys/block/$(basename $(findmnt -no SOURCE $v))/loop; umount $v
		for i in $(seq 300); do grep -qsx $v.img $loop/backing_file || break; sleep 0.1; done
		mount -o loop,discard $v.img $v; ls $v >/dev/null`, v)
}

// dataBytes is the room that the data files take.
func (v volume) dataBytes() (total int64) {
	paths, _ := filepath.Glob(filepath.Join(v.dir(), "data", "*")) // the pattern is sound
	for _, path := range paths {
		if info, err := os.Stat(path); err == nil {
			total += info.Size()
		}
	}
	return total
}

// dataSums identifies the bytes of each data file.
func (v volume) dataSums() map[string]string {
	sums := map[string]string{}
	paths, _ := filepath.Glob(filepath.Join(v.dir(), "data", "*")) // the pattern is sound
	for _, path := range paths {
		if data, err := os.ReadFile(path); err == nil {
			sums[path] = record.Sum(data)
		}
	}
	return sums
}

// hang holds up every write until the filesystem is thawed.
func (v volume) hang() error { return execute("fsfreeze", "--freeze", string(v)) }
func (v volume) thaw() error { return execute("fsfreeze", "--unfreeze", string(v)) }

func (v volume) wipe() error { return shell(`v=%s; rm -rf $v/node; mkdir $v/node`, v) }

func (v volume) snapshot() error {
	return shell(`v=%s; rm -rf $v/old; cp -a --reflink=always $v/node $v/old; sync -f $v`, v)
}

func (v volume) rollBack() error { return shell(`v=%s; rm -rf $v/node; mv $v/old $v/node`, v) }

// fill leaves no room. Its filler is allocated and never written, so it takes no memory.
func (v volume) fill() error {
	return shell(`v=%s; i=0; for size in 256M 16M 1M 64K 4K; do
		while i=$((i+1)); fallocate -l $size $v/filler$i 2>/dev/null; do :; done; done`, v)
}

func (v volume) unfill() error { return shell(`rm %s/filler*`, v) }

// flipBits damages data files at random places.
func (v volume) flipBits(rng *rand.Rand, count int) error {
	paths, err := filepath.Glob(filepath.Join(v.dir(), "data", "*"))
	if len(paths) == 0 {
		return errors.Join(err, fmt.Errorf("%s has no data files", v))
	}
	for range count {
		path := paths[rng.IntN(len(paths))]
		info, err := os.Stat(path)
		if err == nil && info.Size() > 0 {
			err = flipBit(place{path, rng.Int64N(info.Size())})
		}
		if err != nil && !errors.Is(err, os.ErrNotExist) {
			return err
		}
	}
	return nil
}

// damage flips a bit in each file of a stopped node, in a byte that is not zero, since much of a file may be room to grow.
func (v volume) damage(rng *rand.Rand) error {
	return filepath.WalkDir(v.dir(), func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() || entry.Name() == "owner" {
			return err
		}
		data, err := os.ReadFile(path)
		if data = bytes.TrimRight(data, "\x00"); err != nil || len(data) == 0 {
			return err
		}
		at := rng.IntN(len(data))
		for data[at] == 0 {
			at++
		}
		return flipBit(place{path, int64(at)})
	})
}

type place struct {
	path   string
	offset int64
}

// find looks for bytes in the data files that have been written since some time.
func (v volume) find(want []byte, since time.Time) []place {
	var places []place
	paths, _ := filepath.Glob(filepath.Join(v.dir(), "data", "*")) // the pattern is sound
	for _, path := range paths {
		if info, err := os.Stat(path); err != nil || info.ModTime().Before(since) {
			continue
		}
		data, _ := os.ReadFile(path) // it may have gone meanwhile
		if at := bytes.LastIndex(data, want); at >= 0 {
			places = append(places, place{path, int64(at)})
		}
	}
	return places
}

// hasSetAside says whether damaged/ has a raw frame, under the name that docs/formats.md gives it.
func (v volume) hasSetAside(run int64, k record.Key) bool {
	paths, _ := filepath.Glob(filepath.Join(v.dir(), "damaged", fmt.Sprintf("%d..%s.%d.*", run, k.Stream, k.Frame)))
	return len(paths) > 0
}

func flipBit(p place) error {
	file, err := os.OpenFile(p.path, os.O_RDWR|os.O_SYNC, 0)
	if err != nil {
		return err
	}
	defer file.Close()
	b := []byte{0}
	if _, err := file.ReadAt(b, p.offset); err != nil {
		return err
	}
	_, err = file.WriteAt([]byte{b[0] ^ 0x10}, p.offset)
	return err
}
