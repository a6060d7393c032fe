package cluster

import (
	"cmp"
	"net"
	"os"
	"path/filepath"
	"strings"

	"github.com/halcyon-daq/butterfly/internal/base/bytesize"
	"github.com/halcyon-daq/butterfly/internal/base/strictyaml"
)

// Size is a number of bytes, written in a file as 50MB or 4GiB.
type Size = bytesize.Size

// Rate is a number of bytes a second.
type Rate = bytesize.Rate

// Load reads and checks a cluster file, and makes its paths absolute.
// The error lists every mistake found, each with its line and key.
func Load(path string) (*Config, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	file, err := os.Stat(path)
	if err != nil {
		return nil, err
	}
	c, err := Parse(path, text)
	if err == nil {
		c.written = file.ModTime()
	}
	return c, err
}

// Parse is Load for text that is, or will be, at path.
func Parse(path string, text []byte) (*Config, error) {
	base, err := filepath.Abs(filepath.Dir(path))
	if err != nil {
		return nil, err
	}
	c := Defaults()
	c.path, c.text = filepath.Join(base, filepath.Base(path)), text
	f := strictyaml.Decode(path, text, c)
	if f.Err() == nil {
		c.complete(base)
		check(f, c)
	}
	if err := f.Err(); err != nil {
		return nil, err
	}
	return c, nil
}

// complete fills in what depends on other keys, or on where the file is.
func (c *Config) complete(base string) {
	c.Secrets = resolve(base, c.Secrets)
	if c.OIDC != nil {
		c.OIDC.CA = resolve(base, c.OIDC.CA)
	}
	for _, a := range []*Archive{c.Archive, c.Retention.Archives[c.Sites[0]], c.Retention.Archives[c.Sites[1]]} {
		if a != nil {
			a.Credential, a.CA = resolve(base, a.Credential), resolve(base, a.CA)
		}
	}
	for _, n := range c.Nodes {
		n.Machine = cmp.Or(n.Machine, machineOf(n))
		n.Dir = resolve(base, n.Dir)
		for i, disk := range n.Disks {
			n.Disks[i] = resolve(cmp.Or(n.Dir, base), disk)
		}
		if n.Role == Worker {
			n.Slots = cmp.Or(n.Slots, 1)
		}
	}
	for name, p := range c.Programs {
		if len(p.Command) > 0 && strings.Contains(p.Command[0], "/") { // a bare name is for $PATH
			p.Command[0] = resolve(base, p.Command[0])
		}
		p.Dir = resolve(base, p.Dir)
		c.Programs[name] = p
	}
}

// machineOf tells a node's machine from its address. Nodes on loopback are a
// rehearsal on one computer, in which each plays a machine.
func machineOf(n *Node) string {
	host, _, _ := net.SplitHostPort(strings.ToLower(n.Addr))
	if host == "" || host == "localhost" || net.ParseIP(host).IsLoopback() {
		return n.Name
	}
	return host
}

func resolve(base, path string) string {
	if path == "" || filepath.IsAbs(path) {
		return path
	}
	return filepath.Join(base, path)
}
