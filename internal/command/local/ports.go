package local

import (
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/netip"

	"github.com/halcyon-daq/butterfly/internal/config/cluster"
)

// Ports are taken from below the kernel's ephemeral range, where no outgoing
// connection can land on one while its node is down.
const (
	lowestPort = 12000
	blockSize  = 32
	blocks     = (32768 - lowestPort) / blockSize
)

// ports reserves TCP ports in blocks. Holding the UDP port with a block's first
// number tells other clusters on the machine to keep out, even while nodes are
// down, and ends with the process.
type ports struct {
	guards []io.Closer
	free   []int
}

func (p *ports) next() (int, error) {
	if len(p.free) == 0 {
		for _, block := range rand.Perm(blocks) {
			if first := lowestPort + block*blockSize; p.guard(loopback(first)) {
				if p.free = unused(first); len(p.free) > 0 {
					break
				}
			}
		}
	}
	if len(p.free) == 0 {
		return 0, errors.New("there is no free port on this machine")
	}
	port := p.free[0]
	p.free = p.free[1:]
	return port, nil
}

// resume reserves the blocks that a cluster already uses. If one was taken
// meanwhile, the node that cannot listen will say so.
func (p *ports) resume(c *cluster.Config) {
	for _, n := range c.Nodes {
		for _, addr := range addresses(n) {
			p.guard(*addr)
		}
	}
}

// GuardPorts keeps new clusters out of an address's block of ports, or fails if somebody does already.
func GuardPorts(addr string) (io.Closer, error) {
	a, err := netip.ParseAddrPort(addr)
	if err != nil {
		return nil, err
	}
	return net.ListenPacket("udp", loopback(int(a.Port())/blockSize*blockSize))
}

func (p *ports) guard(addr string) bool {
	conn, err := GuardPorts(addr)
	if err == nil {
		p.guards = append(p.guards, conn)
	}
	return err == nil
}

func loopback(port int) string { return fmt.Sprintf("127.0.0.1:%d", port) }

func unused(first int) (free []int) {
	for port := first; port < first+blockSize; port++ {
		if l, err := net.Listen("tcp", loopback(port)); err == nil {
			l.Close()
			free = append(free, port)
		}
	}
	return free
}

func (p *ports) release() {
	for _, guard := range p.guards {
		guard.Close()
	}
	p.guards = nil
}
