package wan

import (
	"encoding/binary"
	"testing"
	"time"
)

func udpPacket(port uint16, payload int) *packet {
	data := make([]byte, ipv4Header+udpHeader+payload)
	data[0], data[9] = 0x45, protocolUDP
	binary.BigEndian.PutUint16(data[ipv4Header:], port)
	binary.BigEndian.PutUint16(data[ipv4Header+4:], uint16(udpHeader+payload))
	return &packet{data: data}
}

func TestEachUDPFlowGetsOneWindowARoundTrip(t *testing.T) {
	s := settings()
	s.Window = 10_000
	w := newWindow(s)
	var passed [2]int
	for now := time.Duration(0); now < time.Second; now += time.Millisecond {
		for port := range passed {
			if w.admits(now, udpPacket(uint16(port), 1000)) {
				passed[port] += 1000
			}
		}
	}
	if passed != [2]int{200_000, 200_000} {
		t.Errorf("in twenty round trips, two flows sent %v bytes", passed)
	}
}

// onesSum adds up 16-bit words, as the Internet checksum does.
func onesSum(data []byte) (sum int) {
	for i, b := range data {
		sum += int(b) << (8 * (1 - i%2))
	}
	return sum % 0xffff
}

// FuzzWindow checks that no packet crashes the window, and that a rewritten one still adds up.
func FuzzWindow(f *testing.F) {
	syn := make([]byte, ipv4Header+tcpHeader+4)
	syn[0], syn[9] = 0x45, protocolTCP
	copy(syn[ipv4Header+12:], []byte{6 << 4, tcpSYN, 0xff, 0xf0, 0xf0, 0, 0, 0, optionNothing, optionWindowScale, 3, 7})
	f.Add(syn)
	f.Fuzz(func(t *testing.T, data []byte) {
		if len(data) < ipv4Header {
			return
		}
		p := &packet{data: append([]byte{}, data...)}
		newWindow(Settings{Window: 1500}).admits(0, p)
		if onesSum(p.data) != onesSum(data) {
			t.Errorf("%x became %x", data, p.data)
		}
	})
}
