package wan

import (
	"errors"
	"fmt"
	"time"

	"github.com/vishvananda/netlink"
)

const (
	// A capped host may send or receive cardBurst's worth at once, and cardQueue's worth more waits. The rest is
	// dropped.
	cardBurst, cardQueue = 4 * time.Millisecond, 50 * time.Millisecond
	// At a low rate those hold too few packets for TCP, so they are at least this many.
	leastBurst, leastQueue = 2, 8
)

// Cap limits a host's own network to a rate, in bytes of packets a second, in each direction. A rate of 0 lifts the
// limit. Unlike a sag, it also applies to the traffic inside the host's location.
func (h *Host) Cap(rate float64) error {
	err := errors.Join(
		h.Do(func() error { return capEgress(hostCard, rate) }),
		h.router.net.Do(func() error { return capEgress(h.Addr.String(), rate) }),
	)
	if err != nil {
		return fmt.Errorf("capping a host's network (needs CONFIG_NET_SCH_TBF): %w", err)
	}
	return nil
}

// capEgress puts a token bucket on what an interface sends, or takes it away.
func capEgress(name string, rate float64) error {
	link, err := netlink.LinkByName(name)
	if err != nil {
		return err
	}
	bucket := &netlink.Tbf{QdiscAttrs: netlink.QdiscAttrs{
		LinkIndex: link.Attrs().Index, Handle: netlink.MakeHandle(1, 0), Parent: netlink.HANDLE_ROOT,
	}}
	if rate == 0 {
		return netlink.QdiscDel(bucket)
	}
	packet := float64(link.Attrs().MTU)
	burst := max(rate*cardBurst.Seconds(), leastBurst*packet)
	bucket.Rate = uint64(max(rate, 1))
	bucket.Buffer = netlink.Xmittime(bucket.Rate, uint32(burst))
	bucket.Limit = uint32(burst + max(rate*cardQueue.Seconds(), leastQueue*packet))
	return netlink.QdiscReplace(bucket)
}
