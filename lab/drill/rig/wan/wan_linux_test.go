package wan

import (
	"encoding/binary"
	"errors"
	"io"
	"io/fs"
	"net"
	"net/netip"
	"os"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// These tests use the real kernel, on a machine that may be busy, so they assert
// only what load cannot change: never early, never too much. The model's tests
// have the exact figures, and the benchmark says how close the real thing comes.

func start(t testing.TB, s Settings) *WAN {
	w, err := New(s)
	if errors.Is(err, fs.ErrPermission) || errors.Is(err, fs.ErrNotExist) {
		t.Skip(err)
	}
	check(t, err)
	t.Cleanup(func() { check(t, w.Close()) })
	return w
}

func check(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

type peer struct {
	*net.UDPConn
	host *Host
}

func newPeer(t testing.TB, w *WAN, location int) peer {
	host, err := w.AddHost(location)
	check(t, err)
	p := peer{host: host}
	check(t, host.Do(func() (err error) {
		p.UDPConn, err = net.ListenUDP("udp4", &net.UDPAddr{Port: 9})
		return err
	}))
	t.Cleanup(func() { _ = p.Close() })
	control(p.UDPConn, func(fd int) { check(t, unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_TIMESTAMPNS, 1)) })
	return p
}

// reaches sends a datagram, and says how long it took if it came within patience.
func (p peer) reaches(t testing.TB, to peer, patience time.Duration) (time.Duration, bool) {
	sent := time.Now()
	_, err := p.WriteToUDPAddrPort([]byte("hello"), netip.AddrPortFrom(to.host.Addr, 9))
	check(t, err)
	check(t, to.SetReadDeadline(sent.Add(patience)))
	stamp := make([]byte, 64)
	if _, _, _, _, err := to.ReadMsgUDP(make([]byte, 16), stamp); err != nil {
		return 0, false
	}
	// The kernel's stamp leaves out how long this goroutine took to wake.
	var arrived unix.Timespec
	_, err = binary.Decode(stamp[unix.CmsgLen(0):], binary.NativeEndian, &arrived)
	check(t, err)
	return time.Unix(arrived.Unix()).Sub(sent), true
}

func TestOnlyPacketsBetweenLocationsAreDelayedAndCounted(t *testing.T) {
	w := start(t, settings())
	a, b, c := newPeer(t, w, ridgeway), newPeer(t, w, ridgeway), newPeer(t, w, corbel)
	if _, ok := a.reaches(t, b, time.Minute); !ok || w.Traffic()[ridgeway] != (Traffic{}) {
		t.Errorf("inside a location: arrived %v, counted %+v", ok, w.Traffic()[ridgeway])
	}
	if took, ok := a.reaches(t, c, time.Minute); !ok || took < 25*time.Millisecond {
		t.Errorf("between locations: arrived %v after %s", ok, took)
	}
	const datagram = 20 + 8 + 5
	if out, in := w.Traffic()[ridgeway], w.Traffic()[corbel]; out != (Traffic{Out: datagram}) || in != (Traffic{In: datagram}) {
		t.Errorf("counted %+v and %+v", out, in)
	}
}

func TestCutInsideALocationIsSilentAndHeals(t *testing.T) {
	w := start(t, settings())
	a, b, c, far := newPeer(t, w, corbel), newPeer(t, w, corbel), newPeer(t, w, corbel), newPeer(t, w, readout)
	undo, err := w.Impair(Impairment{Cut: Cut{Inside: map[netip.Addr]bool{a.host.Addr: true}, OneWay: true}})
	check(t, err)
	for _, to := range []peer{b, far} {
		if _, ok := a.reaches(t, to, 300*time.Millisecond); ok {
			t.Errorf("%s heard from behind the cut", to.host.Addr)
		}
	}
	for _, pair := range [][2]peer{{b, a}, {b, c}, {b, far}, {far, b}} {
		if _, ok := pair[0].reaches(t, pair[1], time.Minute); !ok {
			t.Errorf("%s no longer reaches %s", pair[0].host.Addr, pair[1].host.Addr)
		}
	}
	dial := func(patience time.Duration) error {
		return a.host.Do(func() error {
			_, err := net.DialTimeout("tcp", netip.AddrPortFrom(b.host.Addr, 9).String(), patience)
			return err
		})
	}
	if err := dial(300 * time.Millisecond); !os.IsTimeout(err) {
		t.Errorf("a dial through the cut got an answer: %v", err)
	}
	check(t, undo())
	if err := dial(time.Minute); !errors.Is(err, syscall.ECONNREFUSED) {
		t.Errorf("a dial to a closed port, after the cut: %v", err)
	}
}

func TestRerouteDelaysRealPackets(t *testing.T) {
	w := start(t, settings())
	a, b := newPeer(t, w, readout), newPeer(t, w, corbel)
	_, err := w.Impair(Impairment{Delay: map[int]time.Duration{corbel: 200 * time.Millisecond}})
	check(t, err)
	if took, ok := a.reaches(t, b, time.Minute); !ok || took < 200*time.Millisecond {
		t.Errorf("arrived %v after %s", ok, took)
	}
}

func TestHostsKnowTheMTU(t *testing.T) {
	p := newPeer(t, start(t, settings()), corbel)
	check(t, p.host.Do(func() error {
		link, err := net.InterfaceByName("eth0")
		if err == nil && link.MTU != 1500 {
			t.Errorf("MTU %d", link.MTU)
		}
		return err
	}))
}

func TestTCPGetsNoMoreThanASaggingLinkHas(t *testing.T) {
	s := settings()
	s.Links[corbel] = Link{10e6, 10e6}
	w := start(t, s)
	began := time.Now()
	_, err := w.Impair(Impairment{Sag: map[int]float64{corbel: 0.4}})
	check(t, err)
	goodput, err := w.Goodput(t.Context(), readout, corbel)
	check(t, err)
	if rate := float64(w.Traffic()[corbel].In) / time.Since(began).Seconds(); goodput == 0 || rate > 4e6 {
		t.Errorf("the link carried %.0f bytes a second, with a goodput of %.0f", rate, goodput)
	}
}

func TestOneConnectionCarriesOneWindowARoundTrip(t *testing.T) {
	t.Parallel()
	s := settings()
	s.Links[corbel], s.Window = Link{}, 100_000
	w := start(t, s)
	conns, err := w.Flood(t.Context(), readout, corbel, 1, func(conn net.Conn) {
		_ = conn.(*net.TCPConn).SetReadBuffer(4 << 20) // asking for more must not help
		// A fixed buffer stops the kernel from raising its own limit on the window, which may be below the path's.
		control(conn.(*net.TCPConn), func(fd int) { _ = unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_WINDOW_CLAMP, 4<<20) })
		_, _ = io.Copy(io.Discard, conn)
	})
	check(t, err)
	began, widest := time.Now(), uint32(0)
	for delivered(conns) < 4e6 && time.Since(began) < time.Minute {
		time.Sleep(10 * time.Millisecond)
		control(conns[0], func(fd int) {
			info, err := unix.GetsockoptTCPInfo(fd, unix.IPPROTO_TCP, unix.TCP_INFO)
			check(t, err)
			widest = max(widest, info.Snd_wnd)
		})
	}
	rate := float64(delivered(conns)) / time.Since(began).Seconds()
	t.Logf("%.0f bytes a second", rate)
	if widest > 100_000 || widest < 98_000 || rate > 2e6 || delivered(conns) < 4e6 {
		t.Errorf("%.0f bytes a second, and a window of up to %d; want 100 kB in each 50 ms", rate, widest)
	}
}

func TestGoodputOfNarrowConnectionsIsNoMoreThanTheLinkHas(t *testing.T) {
	t.Parallel()
	s := settings()
	s.Links[corbel], s.MTU, s.Window = Link{10e6, 10e6}, 9000, 30_000
	goodput, err := start(t, s).Goodput(t.Context(), readout, corbel)
	check(t, err)
	// The 2% are for what arrives around the two readings.
	if t.Logf("%.0f bytes a second", goodput); goodput > 1.02*10e6 {
		t.Error("that is more than the link's 10 MB/s")
	}
}

// BenchmarkAgainstSettings fills one link with TCP, and times datagrams on another.
func BenchmarkAgainstSettings(b *testing.B) {
	for name, s := range map[string]Settings{
		"18MBps-mtu9000":     {MTU: 9000, Links: []Link{{}, {}, {18e6, 18e6}}},
		"100MBps-mtu9000":    {MTU: 9000, Links: []Link{{}, {}, {100e6, 100e6}}},
		"225MBps-mtu9000":    {MTU: 9000, Links: []Link{{}, {}, {225e6, 225e6}}},
		"36MBps-window100kB": {MTU: 9000, Window: 100_000, Links: []Link{{}, {}, {36e6, 36e6}}},
		"18MBps-mtu1500":     {MTU: 1500, Links: []Link{{}, {}, {18e6, 18e6}}},
		"100MBps-mtu1500":    {MTU: 1500, Links: []Link{{}, {}, {100e6, 100e6}}},
	} {
		b.Run(name, func(b *testing.B) {
			s.Delay, s.Queue, s.Loss = 25*time.Millisecond, 50*time.Millisecond, 0.001
			w := start(b, s)
			from, to := newPeer(b, w, readout), newPeer(b, w, ridgeway)
			late := make(chan []time.Duration)
			go func() {
				var lates []time.Duration
				for range 180 {
					if took, ok := from.reaches(b, to, time.Second); ok {
						lates = append(lates, took-s.Delay)
					}
				}
				late <- lates
			}()
			goodput, err := w.Goodput(b.Context(), readout, corbel)
			check(b, err)
			lates := slices.Sorted(slices.Values(<-late))
			mover, err := procfs.NewProc(w.mover.cmd.Process.Pid)
			check(b, err)
			stat, err := mover.Stat()
			check(b, err)
			b.ReportMetric(stat.CPUTime()/b.Elapsed().Seconds(), "cores")
			const headers = 52 // IP, and TCP with timestamps
			b.ReportMetric(100*goodput/(s.Links[corbel].In*float64(s.MTU-headers)/float64(s.MTU)), "%-of-cap")
			b.ReportMetric(lates[len(lates)/2].Seconds()*1e3, "ms-late-p50")
			b.ReportMetric(lates[len(lates)-1].Seconds()*1e3, "ms-late-worst")
		})
	}
}
