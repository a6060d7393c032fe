package wan

import (
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"

	"github.com/halcyon-daq/butterfly/lab/drill/rig/namespace"
)

const (
	// tunQueue is how many packets wait in a TUN device for a mover that is late.
	tunQueue = 1 << 14
	// detourTable is the routing table that sends a location's own traffic to the mover.
	detourTable = 100
	// hostCard is a host's end of its cable. The router's end is named after the host's address.
	hostCard = "eth0"
)

var (
	everywhere = &net.IPNet{IP: net.IPv4zero, Mask: net.CIDRMask(0, 32)}
	// gateway is what every host calls its router. It has no address of its own.
	gateway = net.IPv4(169, 254, 0, 1)
	// Each cable joins just two interfaces, so all can have the same hardware addresses.
	routerMAC, hostMAC = net.HardwareAddr{2, 0, 0, 0, 0, 1}, net.HardwareAddr{2, 0, 0, 0, 0, 2}
)

// Host n of location l has the address 10.(l+1).x.y, where x.y is n+1.
func hostAddr(location, n int) netip.Addr {
	return netip.AddrFrom4([4]byte{10, byte(location + 1), byte((n + 1) >> 8), byte(n + 1)})
}

func subnet(location int) *net.IPNet {
	return &net.IPNet{IP: net.IPv4(10, byte(location+1), 0, 0), Mask: net.CIDRMask(16, 32)}
}

func tunName(location int) string { return fmt.Sprint("wan", location) }

// A router is a location's own namespace. It forwards between the location's
// hosts inside the kernel, and sends all else to the TUN device for its
// destination. The device for its own location takes detours, and brings all that arrives.
type router struct {
	net   *namespace.Net
	tuns  []*os.File // by location
	hosts []*Host
	// detoured is whether traffic between its hosts passes through the mover too.
	detoured bool
}

func newRouter(s Settings, location int) (*router, error) {
	ns, err := namespace.NewNet()
	if err != nil {
		return nil, err
	}
	r := &router{net: ns}
	if err := ns.Do(func() error { return r.configure(s, location) }); err != nil {
		return nil, errors.Join(err, r.close())
	}
	return r, nil
}

func (r *router) configure(s Settings, own int) error {
	for _, setting := range [][2]string{
		{"ip_forward", "1"},
		{"conf/all/rp_filter", "0"}, {"conf/default/rp_filter", "0"},
		{"conf/all/send_redirects", "0"}, {"conf/default/send_redirects", "0"},
	} {
		if err := os.WriteFile("/proc/sys/net/ipv4/"+setting[0], []byte(setting[1]), 0); err != nil {
			return err
		}
	}
	for location := range s.Links {
		if err := r.addTUN(location, s.MTU); err != nil {
			return err
		}
	}
	link, err := netlink.LinkByName(tunName(own))
	if err != nil {
		return err
	}
	// What comes back from a detour must not take it again.
	returning := netlink.NewRule()
	returning.Priority, returning.IifName, returning.Table = 1, tunName(own), unix.RT_TABLE_MAIN
	return errors.Join(
		netlink.RouteAdd(&netlink.Route{LinkIndex: link.Attrs().Index, Dst: subnet(own), Table: detourTable}),
		netlink.RuleAdd(returning),
	)
}

// addTUN makes the device that takes the packets for a location.
func (r *router) addTUN(location, mtu int) error {
	tun, err := openTUN(tunName(location))
	if err != nil {
		return fmt.Errorf("making a TUN device (needs /dev/net/tun and CAP_NET_ADMIN): %w", err)
	}
	r.tuns = append(r.tuns, tun)
	link, err := netlink.LinkByName(tunName(location))
	if err != nil {
		return err
	}
	return errors.Join(
		netlink.LinkSetMTU(link, mtu),
		netlink.LinkSetTxQLen(link, tunQueue),
		// The default discipline may reorder or drop; only the model should.
		netlink.QdiscReplace(&netlink.GenericQdisc{QdiscType: "noqueue",
			QdiscAttrs: netlink.QdiscAttrs{LinkIndex: link.Attrs().Index, Parent: netlink.HANDLE_ROOT}}),
		netlink.LinkSetUp(link),
		netlink.RouteAdd(&netlink.Route{LinkIndex: link.Attrs().Index, Dst: subnet(location)}),
	)
}

func openTUN(name string) (*os.File, error) {
	request, err := unix.NewIfreq(name)
	if err != nil {
		return nil, err
	}
	request.SetUint16(unix.IFF_TUN | unix.IFF_NO_PI)
	fd, err := unix.Open("/dev/net/tun", unix.O_RDWR|unix.O_CLOEXEC, 0)
	if err != nil {
		return nil, err
	}
	// The file is made first, while it blocks, so that Go's poller does not
	// take it up and wake this process for every packet.
	tun := os.NewFile(uintptr(fd), name)
	return tun, errors.Join(unix.IoctlIfreq(fd, unix.TUNSETIFF, request), unix.SetNonblock(fd, true))
}

// plug runs a cable from the router to a host.
func (r *router) plug(h *Host, mtu int) error {
	own := &net.IPNet{IP: h.Addr.AsSlice(), Mask: net.CIDRMask(32, 32)}
	cable := &netlink.Veth{
		LinkAttrs: netlink.LinkAttrs{Name: h.Addr.String(), MTU: mtu, HardwareAddr: routerMAC, Flags: net.FlagUp},
		PeerName:  hostCard, PeerHardwareAddr: hostMAC, PeerNamespace: netlink.NsFd(h.Fd()),
	}
	err := r.net.Do(func() error {
		if err := netlink.LinkAdd(cable); err != nil {
			return err
		}
		return errors.Join(
			addNeighbour(cable, own.IP, hostMAC),
			netlink.RouteAdd(&netlink.Route{LinkIndex: cable.Index, Dst: own, Scope: netlink.SCOPE_LINK}),
		)
	})
	if err != nil {
		return err
	}
	return h.Do(func() error {
		link, err := netlink.LinkByName(cable.PeerName)
		if err != nil {
			return err
		}
		return errors.Join(
			netlink.LinkSetUp(&netlink.Device{LinkAttrs: netlink.LinkAttrs{Name: "lo"}}),
			netlink.AddrAdd(link, &netlink.Addr{IPNet: own}),
			netlink.LinkSetUp(link),
			addNeighbour(link, gateway, routerMAC),
			netlink.RouteAdd(&netlink.Route{LinkIndex: link.Attrs().Index, Dst: everywhere, Gw: gateway, Flags: int(netlink.FLAG_ONLINK)}),
		)
	})
}

// addNeighbour spares the link ARP, whose table all the machine's namespaces
// share, and which by default has room for only 1,024 learnt entries.
func addNeighbour(link netlink.Link, ip net.IP, mac net.HardwareAddr) error {
	return netlink.NeighAdd(&netlink.Neigh{LinkIndex: link.Attrs().Index, IP: ip, HardwareAddr: mac, State: netlink.NUD_PERMANENT})
}

// detour sends the traffic between the router's own hosts through the mover,
// where a cut can stop it, or no longer does.
func (r *router) detour(on bool) error {
	if on == r.detoured {
		return nil
	}
	r.detoured = on
	rule := netlink.NewRule()
	rule.Priority, rule.Table = 2, detourTable
	return r.net.Do(func() error {
		if on {
			return netlink.RuleAdd(rule)
		}
		return netlink.RuleDel(rule)
	})
}

// splitBy reports whether a cut passes between two of the router's hosts.
func (r *router) splitBy(i *Impairment) bool {
	for _, a := range r.hosts {
		for _, b := range r.hosts {
			if a != b && i.Cut.stops(a.Addr, b.Addr) {
				return true
			}
		}
	}
	return false
}

func (r *router) close() error {
	err := r.net.Close()
	for _, tun := range r.tuns {
		err = errors.Join(err, tun.Close())
	}
	for _, h := range r.hosts {
		err = errors.Join(err, h.Close())
	}
	return err
}
