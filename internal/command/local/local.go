// Package local runs a whole cluster on one machine, a process a node, in one directory:
//
//	cluster.yaml    the cluster file
//	cluster.json    how to reach the cluster; there only while it is up
//	unfounded       there from before a new cluster's first start until it has been founded
//	secrets/        as `butterfly init` makes it
//	data/NODE/      with disk-0, disk-1, ... in it if the node is a store with several disks
//	logs/NODE.log
package local

import (
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"syscall"

	"github.com/google/renameio/v2"

	"github.com/halcyon-daq/butterfly/client"
	"github.com/halcyon-daq/butterfly/internal/base/strictyaml"
	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/transport/auth"
	"github.com/halcyon-daq/butterfly/internal/worker/sandbox"
)

// A Cluster is a prepared directory, and the processes started from it.
// It is safe for concurrent use.
type Cluster struct {
	Config *cluster.Config
	// Wrap, if set, may change each node's command before it starts.
	Wrap func(*cluster.Node, *exec.Cmd)
	// Exited, if set, hears of each node that ends without Kill or Stop.
	Exited func(name string, state *os.ProcessState)

	dir, binary, token string
	lock               *os.File
	ports              ports
	stopped            sync.Once

	mu        sync.Mutex
	processes map[string]*process // the latest of each node
}

// Info is the content of cluster.json.
type Info struct {
	client.Connection
	Nodes []NodeInfo `json:"nodes"`
}

// NodeInfo is what it takes to break a node and start it again.
type NodeInfo struct {
	Name     string       `json:"name"`
	Location string       `json:"location"`
	Role     cluster.Role `json:"role"`
	Addr     string       `json:"addr,omitempty"`
	PID      int          `json:"pid"`
	Dir      string       `json:"dir"`
	Argv     []string     `json:"argv"`
}

// Prepare writes a cluster's files, starts nothing, and holds the directory and
// the ports until Stop. If dir already has a cluster, it is resumed as it is,
// and only the shape's Programs count, if it has any.
func Prepare(dir string, shape Shape, binary string) (_ *Cluster, err error) {
	c := &Cluster{processes: map[string]*process{}}
	if c.dir, err = filepath.Abs(dir); err != nil {
		return nil, err
	}
	if c.binary, err = filepath.Abs(binary); err != nil {
		return nil, err
	}
	if err := c.lockDir(); err != nil {
		return nil, err
	}
	if err := c.writeFiles(shape); err != nil {
		c.release()
		return nil, err
	}
	return c, nil
}

// Exists reports whether Prepare would resume a cluster in dir.
func Exists(dir string) bool {
	_, err := os.Stat(ConfigPath(dir))
	return !errors.Is(err, fs.ErrNotExist)
}

// ConfigPath is the file of the cluster in dir.
func ConfigPath(dir string) string { return filepath.Join(dir, "cluster.yaml") }

func (c *Cluster) lockDir() (err error) {
	if err := os.MkdirAll(filepath.Join(c.dir, "logs"), 0o755); err != nil {
		return err
	}
	if c.lock, err = os.Open(c.dir); err != nil {
		return err
	}
	if err := syscall.Flock(int(c.lock.Fd()), syscall.LOCK_EX|syscall.LOCK_NB); err != nil {
		c.lock.Close()
		return fmt.Errorf("%s is in use by another process: %w", c.dir, err)
	}
	return nil
}

func (c *Cluster) writeFiles(shape Shape) error {
	if err := os.RemoveAll(c.InfoPath()); err != nil {
		return err
	}
	text, err := c.configText(shape)
	if err != nil {
		return err
	}
	if c.Config, err = cluster.Parse(c.ConfigPath(), text); err != nil {
		return err
	}
	if !Exists(c.dir) {
		if err := c.markNew(); err != nil {
			return err
		}
	}
	if err := renameio.WriteFile(c.ConfigPath(), text, 0o644, renameio.WithTempDir(c.dir)); err != nil {
		return err
	}
	c.ports.resume(c.Config)
	if _, err := auth.Init(c.Config, false); err != nil {
		return err
	}
	c.token, err = auth.ReadToken(c.Config, auth.AdminToken)
	return err
}

func (c *Cluster) configText(shape Shape) ([]byte, error) {
	if !Exists(c.dir) {
		config, err := shape.config(c.dir, &c.ports)
		if err != nil {
			return nil, err
		}
		return marshal(config)
	}
	text, err := os.ReadFile(c.ConfigPath())
	if err != nil || len(shape.Programs) == 0 {
		return text, err
	}
	if _, err := cluster.Parse(c.ConfigPath(), text); err != nil {
		return nil, err
	}
	config := cluster.Defaults() // decoded again, to keep relative paths relative
	if err := strictyaml.Decode(c.ConfigPath(), text, config).Err(); err != nil {
		return nil, err
	}
	if config.Programs == nil {
		config.Programs = map[string]cluster.Program{}
	}
	maps.Copy(config.Programs, shape.Programs)
	return marshal(config)
}

// marshal makes the text of a cluster file whose workers can start on this machine. Where that has no sandbox,
// programs run unconfined. Little is lost, since any program could read the admin token from cluster.json.
func marshal(config *cluster.Config) ([]byte, error) {
	s, _ := sandbox.New()
	config.Programs = maps.Clone(config.Programs) // they may be the caller's
	for name, p := range config.Programs {
		p.Unconfined, p.Unwatched = p.Unconfined || s.Kind == sandbox.None, p.Unwatched || !s.CanWatch
		p.WeakSandbox = p.WeakSandbox || s.Kind == sandbox.Landlock
		config.Programs[name] = p
	}
	return strictyaml.Marshal(config)
}

// ConfigPath is the cluster file.
func (c *Cluster) ConfigPath() string { return ConfigPath(c.dir) }

// InfoPath is cluster.json, which Start writes and Stop removes.
func (c *Cluster) InfoPath() string { return filepath.Join(c.dir, "cluster.json") }

// LogPath is the file that has all that a node's processes have printed.
func (c *Cluster) LogPath(name string) string { return filepath.Join(c.dir, "logs", name+".log") }

// Argv is the command that starts a node, from any directory.
func (c *Cluster) Argv(n *cluster.Node) []string {
	return []string{c.binary, string(n.Role), "--cluster", c.ConfigPath(), "--node", n.Name}
}

// Info describes the cluster as it is now. A node that is not running has the PID 0.
func (c *Cluster) Info() Info {
	info := Info{Connection: auth.Connection(c.Config)}
	info.Token = c.token
	for _, n := range c.Config.Nodes {
		node := NodeInfo{Name: n.Name, Location: n.Location, Role: n.Role, Addr: n.Addr, Dir: n.Dir, Argv: c.Argv(n)}
		if p := c.running(n.Name); p != nil {
			node.PID = p.cmd.Process.Pid
		}
		info.Nodes = append(info.Nodes, node)
	}
	return info
}
