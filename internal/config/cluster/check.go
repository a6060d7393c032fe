package cluster

import (
	"maps"
	"net"
	"net/url"
	"path/filepath"
	"reflect"
	"slices"
	"strconv"
	"strings"

	"github.com/halcyon-daq/butterfly/internal/base/strictyaml"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
)

// roleKeys says which of a node's keys, beyond name, location, role and machine, each role takes.
var roleKeys = map[Role]struct{ required, optional []string }{
	Buffer: {required: []string{"addr", "dir", "capacity"}, optional: []string{"streams"}},
	Store:  {required: []string{"addr"}, optional: []string{"dir", "disks", "draining"}},
	Keeper: {required: []string{"addr", "dir"}},
	Ledger: {required: []string{"addr", "dir", "etcd_peer", "etcd_client"}},
	Worker: {optional: []string{"addr", "dir", "slots", "max_slots", "memory", "resources"}},
}

// index is the key of an item of a list.
var index = strictyaml.Index

// A checker finds what makes no sense in a file that has the right form.
type checker struct {
	*strictyaml.File
	config *Config
	taken  map[[2]string]string // the key that first used each name, stream and address
}

func check(f *strictyaml.File, config *Config) {
	c := checker{f, config, map[[2]string]string{}}
	c.settings()
	c.issuer()
	c.archive()
	c.limits()
	for i, n := range config.Nodes {
		c.node(index("nodes", i), n)
	}
	c.machines()
	if f.Err() == nil {
		c.shape()
		c.passes()
		c.standbys()
		c.networks()
	}
}

func (c checker) must(ok bool, key, format string, args ...any) {
	if !ok {
		c.Errorf(key, format, args...)
	}
}

func (c checker) name(key, name string) {
	if name == "" {
		c.Errorf(key, "missing")
	} else if err := frame.CheckName(name); err != nil {
		c.Errorf(key, "%v", err)
	}
}

func (c checker) unique(key, kind, value string) {
	if first, ok := c.taken[[2]string{kind, value}]; ok {
		c.Errorf(key, "the %s %s is already used on line %d", kind, value, c.Line(first))
		return
	}
	c.taken[[2]string{kind, value}] = key
}

func (c checker) settings() {
	config := c.config
	c.name("name", config.Name)
	for i, site := range config.Sites {
		c.name(index("sites", i), site)
		c.must(site != Readout, index("sites", i), "%s is the buffers' location, not a site", Readout)
	}
	c.must(config.Sites[0] == "" || config.Sites[0] != config.Sites[1], "sites", "the two sites have the same name")
	c.must(config.Secrets != "", "secrets", "must not be empty")
	c.must(config.MaxFrame > 0, "max_frame", "must be more than 0")
	c.must(slices.Contains(holds, config.Hold), "hold", "must be auto, copy, parity or two_parities")
	c.must(config.PinShare >= 0 && config.PinShare <= 1, "pin_share", "must be from 0 to 1")
	c.must(config.FileShare >= 0 && config.FileShare <= 1, "file_share", "must be from 0 to 1")
	c.must(config.Deadline > 0, "deadline", "must be more than 0")
	c.must(config.ScrubPeriod > 0, "scrub_period", "must be more than 0")
	c.must(config.StoreGrace > 0, "store_grace", "must be more than 0")
	c.must(config.DeleteGrace > 0, "delete_grace", "must be more than 0")
	for _, site := range slices.Sorted(maps.Keys(config.MaxRate)) {
		c.must(slices.Contains(config.Sites[:], site), "max_rate."+site, "is not one of the sites")
		c.must(config.MaxRate[site] >= frame.MiB, "max_rate."+site, "must be at least 1MiB/s")
	}
	for _, name := range slices.Sorted(maps.Keys(config.Programs)) {
		c.program("programs."+name, name)
	}
}

func (c checker) program(key, name string) {
	p := c.config.Programs[name]
	c.name(key, name)
	c.declarations(key, p)
	c.needs(key, p)
	c.must(c.config.MaxOutput(name) <= int64(c.config.MaxFrame), key+".max_output", "must be at most max_frame")
	c.must(p.ID == "" || programID.MatchString(p.ID), key+".id", "must be a program_id, of 16 hexadecimal digits")
	c.must(p.Timeout >= 0, key+".timeout", "must not be negative")
	c.must(p.Slots >= 0, key+".slots", "must not be negative")
	c.must(p.Slots <= 1 || slices.ContainsFunc(c.config.Nodes, func(n *Node) bool { return n.Slots >= p.Slots }),
		key+".slots", "a task of %d slots is too large for any worker", p.Slots)
	paths := []string{InputVariable, InputListVariable, OutputVariable, OutputDirVariable}
	c.must(!p.Resident && !p.Shared || !slices.ContainsFunc(paths, p.Mentions),
		key+".command", "a resident or shared program is started once for many tasks, so their paths cannot be on its command line")
}

func (c checker) issuer() {
	if oidc := c.config.OIDC; oidc != nil {
		issuer, err := url.Parse(oidc.Issuer)
		c.must(err == nil && issuer.Scheme == "https" && issuer.Host != "", "oidc.issuer", "must be an https:// address")
		c.must(oidc.Audience != "", "oidc.audience", "missing; without it, a token meant for any other service would do here")
	}
}

func (c checker) archive() {
	c.must(c.config.BundleSize > 0, "bundle_size", "must be more than 0")
	if a := c.config.Archive; a != nil {
		c.archiveAt("archive", a)
	}
	c.retention()
}

func (c checker) archiveAt(key string, a *Archive) {
	address, err := url.Parse(a.URL)
	c.must(err == nil && address.Scheme == "https" && address.Host != "" && !strings.ContainsAny(a.URL, "?#@"),
		key+".url", "must be an https:// address, with no query or password")
	c.must(a.S3Region == "" || a.DiskOnly,
		key+".disk_only", "must be true for S3, which cannot say whether a file is on tape")
	c.must(a.S3Region == "" || a.Credential != "",
		key+".credential", "missing; S3 needs a file with ACCESS_KEY:SECRET_KEY")
}

func (c checker) node(key string, n *Node) {
	c.name(key+".name", n.Name)
	c.unique(key+".name", "name", strings.ToLower(n.Name)) // as certificates and some file systems see it
	if _, ok := roleKeys[n.Role]; !ok {
		c.Errorf(key+".role", "must be buffer, store, keeper, ledger or worker")
		return
	}
	c.keys(key, n)
	c.local(key+".dir", n.Dir)
	locations := c.config.Sites[:]
	switch n.Role {
	case Buffer:
		locations = []string{Readout}
	case Store:
		c.disks(key, n)
	case Ledger:
		locations = c.config.Locations()
	case Worker:
		c.must(n.Slots > 0, key+".slots", "must be more than 0")
		c.must(n.SlotsInAll() >= n.Slots, key+".max_slots", "must be at least slots, which is %d", n.Slots)
		c.must(n.Resources.Problem() == "", key+".resources", "%s", n.Resources.Problem())
	}
	c.must(slices.Contains(locations, n.Location), key+".location", "a %s is at %s, not at %q", n.Role, strings.Join(locations, " or "), n.Location)
	c.address(key+".addr", n.Addr)
	c.address(key+".etcd_peer", n.EtcdPeer)
	c.address(key+".etcd_client", n.EtcdClient)
	for i, stream := range n.Streams {
		c.name(index(key+".streams", i), stream)
		c.unique(index(key+".streams", i), "stream", stream)
	}
}

// local refuses an address where a directory is wanted. It has been taken for a relative path, and cleaned.
func (c checker) local(key, dir string) {
	c.must(!strings.Contains(dir, ":/"), key, "must be a local directory; name a bucket under retention.archives")
}

func (c checker) disks(key string, n *Node) {
	c.must(len(n.DataDirs()) > 0, key+".dir", "missing; a store needs it, or disks")
	for i, disk := range n.Disks {
		key := index(key+".disks", i)
		c.must(disk != "", key, "must not be empty")
		c.local(key, disk)
		c.must(n.Dir == "" || within(n.Dir, disk), key, "%s is outside the store's dir; leave dir out, and list it among the disks if it holds data", disk)
		for _, other := range n.Disks[:i] {
			c.must(!within(other, disk) && !within(disk, other), key, "%s overlaps the disk %s", disk, other)
		}
	}
}

// within reports whether a path is dir, or lies below it.
func within(dir, path string) bool {
	rel, err := filepath.Rel(dir, path)
	return err == nil && filepath.IsLocal(rel)
}

// machines checks that two stores, or a store and a buffer, are always two
// machines. Everything else can then count copies by the nodes that have them.
func (c checker) machines() {
	first := map[string]*Node{}
	for i, n := range c.config.Nodes {
		if n.Role != Store && n.Role != Buffer {
			continue
		}
		machine := canonicalHost(n.Machine)
		other := first[machine]
		if other == nil {
			first[machine] = n
		} else if n.Role == Store || other.Role == Store {
			c.Errorf(index("nodes", i)+".machine",
				"%s and %s are both on the machine %s, so a copy on each would be lost together; "+
					"run one store on a machine, with all its disks under `disks`", other.Name, n.Name, machine)
		}
	}
}

// canonicalHost spells a host's name or IP address in one way.
func canonicalHost(host string) string {
	if ip := net.ParseIP(host); ip != nil {
		return ip.String()
	}
	return strings.TrimSuffix(strings.ToLower(host), ".")
}

func (c checker) keys(key string, n *Node) {
	keys, v := roleKeys[n.Role], reflect.ValueOf(*n)
	for i, name := range strictyaml.KeysOf(v.Type()) {
		switch given := !v.Field(i).IsZero(); {
		case name == "name" || name == "location" || name == "role" || name == "machine":
		case slices.Contains(keys.required, name):
			c.must(given, key+"."+name, "missing; a %s needs it", n.Role)
		case !slices.Contains(keys.optional, name):
			c.must(!given, key+"."+name, "a %s does not take this key", n.Role)
		}
	}
}

func (c checker) address(key, addr string) {
	if addr == "" {
		return
	}
	host, port, err := net.SplitHostPort(addr)
	number, _ := strconv.ParseUint(port, 10, 64)
	if err != nil || host == "" || strings.ContainsAny(host, "/@ ") || net.ParseIP(host).IsUnspecified() || number < 1 || number > 65535 {
		c.Errorf(key, "%.80q is not a HOST:PORT at which other machines can reach the node", addr)
		return
	}
	c.unique(key, "address", addr)
}

// shape checks that the nodes together make a butterfly.
func (c checker) shape() {
	config := c.config
	c.must(len(config.Streams()) > 0, "nodes", "there is no buffer with a stream")
	for _, site := range config.Sites {
		open := slices.ContainsFunc(config.Select(site, Store), func(n *Node) bool { return !n.Draining })
		c.must(open, "nodes", "%s has no store to take frames", site)
		c.must(len(config.Select(site, Keeper)) > 0, "nodes", "%s has no keeper", site)
	}
	all := len(config.Select("", Ledger))
	c.must(all == 0 || all%2 == 1, "nodes", "the ledger needs an odd number of members, not %d", all)
	for _, location := range config.Locations() {
		here := len(config.Select(location, Ledger))
		c.must(here > 0, "nodes", "%s has no ledger member; all three locations need one", location)
		c.must(here == 0 || 2*here < all, "nodes", "%s has %d of the %d ledger members, so there is no majority without it", location, here, all)
	}
}
