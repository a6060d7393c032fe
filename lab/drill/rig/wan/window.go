package wan

import (
	"encoding/binary"
	"net/netip"
	"time"
)

const (
	ipv4Header, tcpHeader, udpHeader = 20, 20, 8

	protocolTCP, protocolUDP = 6, 17

	tcpSYN                                      = 0x02
	optionEnd, optionNothing, optionWindowScale = 0, 1, 3
)

// A direction is one way of a TCP connection or a UDP flow.
type direction struct{ from, to netip.AddrPort }

// A window limits the bytes that each connection or flow has in flight.
//
// For TCP it lowers the receive window that each segment advertises, so the
// sender holds back by itself, and sees no loss or delay that the path lacks.
// UDP has no such field, so what goes beyond the window in a round trip is dropped.
type window struct {
	bytes     int // 0 is no limit
	roundTrip time.Duration

	scales map[direction]uint8 // as announced in each SYN
	sent   []datagram          // within the last round trip, oldest first
	flying map[direction]int   // the sum of those
}

type datagram struct {
	direction
	at    time.Duration
	bytes int
}

func newWindow(s Settings) *window {
	return &window{bytes: s.Window, roundTrip: 2 * s.Delay, scales: map[direction]uint8{}, flying: map[direction]int{}}
}

// admits reports whether a packet may pass, and may rewrite it.
func (w *window) admits(now time.Duration, p *packet) bool {
	if w.bytes == 0 {
		return true
	}
	segment := p.data[min(int(p.data[0]&0x0f)*4, len(p.data)):]
	laterFragment := binary.BigEndian.Uint16(p.data[6:])&0x1fff != 0
	if laterFragment || len(segment) < udpHeader {
		return true
	}
	d := direction{
		from: netip.AddrPortFrom(p.src, binary.BigEndian.Uint16(segment)),
		to:   netip.AddrPortFrom(p.dst, binary.BigEndian.Uint16(segment[2:])),
	}
	switch protocol := p.data[9]; {
	case protocol == protocolUDP:
		// This length covers all its fragments, which are of no use without the first.
		return w.hasRoom(datagram{d, now, int(binary.BigEndian.Uint16(segment[4:])) - udpHeader})
	case protocol == protocolTCP && len(segment) >= tcpHeader:
		w.clamp(d, segment)
	}
	return true
}

func (w *window) hasRoom(next datagram) bool {
	for ; len(w.sent) > 0 && w.sent[0].at+w.roundTrip <= next.at; w.sent = w.sent[1:] {
		old := w.sent[0]
		w.flying[old.direction] -= old.bytes
	}
	if w.flying[next.direction]+next.bytes > w.bytes {
		return false
	}
	w.flying[next.direction] += next.bytes
	w.sent = append(w.sent, next)
	return true
}

func (w *window) clamp(d direction, segment []byte) {
	most := w.bytes >> w.scales[d]
	if segment[13]&tcpSYN != 0 { // its own window is never scaled
		w.scales[d], most = announcedScale(segment), w.bytes
	}
	advertised := int(binary.BigEndian.Uint16(segment[14:]))
	if most = max(most, 1); advertised <= most {
		return
	}
	binary.BigEndian.PutUint16(segment[14:], uint16(most))
	// The checksum is the complement of a sum, so it gains what the field lost (RFC 1624).
	sum := int(binary.BigEndian.Uint16(segment[16:])) + advertised - most
	binary.BigEndian.PutUint16(segment[16:], uint16(sum+sum>>16))
}

// announcedScale reads a SYN's window scale option.
func announcedScale(segment []byte) uint8 {
	options := segment[tcpHeader:min(max(int(segment[12]>>4)*4, tcpHeader), len(segment))]
	for len(options) >= 3 && options[0] != optionEnd {
		length := 1
		if options[0] == optionWindowScale {
			return options[2]
		}
		if options[0] != optionNothing {
			length = max(int(options[1]), 2)
		}
		options = options[min(length, len(options)):]
	}
	return 0
}
