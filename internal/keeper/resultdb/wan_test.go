package resultdb_test

import (
	"fmt"
	"net"
	"net/url"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/server/v3/embed"
	"go.uber.org/zap"

	"github.com/halcyon-daq/butterfly/internal/keeper/results"
)

const oneWay = 25 * time.Millisecond

// A spread is a ledger of three members, 25 ms apart. The first leads, as the
// readout's does, and keepers are next to the other two.
type spread struct {
	testing.TB
	dir     string
	members []*embed.Etcd
	crossed atomic.Int64 // TCP payload between members
}

func newSpread(b testing.TB) *spread {
	s := &spread{TB: b, dir: b.TempDir()}
	var fronts []net.Listener
	var cluster []string
	for i := range 3 {
		front, err := net.Listen("tcp", "127.0.0.1:0")
		check(b, err)
		b.Cleanup(func() { _ = front.Close() })
		fronts, cluster = append(fronts, front), append(cluster, fmt.Sprintf("m%d=http://%s", i, front.Addr()))
	}
	for i, front := range fronts {
		c := embed.NewConfig()
		c.Name, c.Dir, c.InitialCluster = fmt.Sprint("m", i), filepath.Join(s.dir, fmt.Sprint("m", i)), strings.Join(cluster, ",")
		c.ZapLoggerBuilder, c.EnableGRPCGateway = embed.NewZapLoggerBuilder(zap.NewNop()), false
		anyPort := []url.URL{{Scheme: "http", Host: "127.0.0.1:0"}}
		c.ListenClientUrls, c.ListenPeerUrls = anyPort, anyPort
		c.AdvertisePeerUrls = []url.URL{{Scheme: "http", Host: front.Addr().String()}}
		c.AutoCompactionMode, c.AutoCompactionRetention, c.MaxTxnOps = "periodic", "1m", 4096
		member, err := embed.StartEtcd(c)
		check(b, err)
		b.Cleanup(member.Close)
		s.members = append(s.members, member)
		go s.relay(front, member.Peers[0].Addr().String())
	}
	first := s.members[0].Server
	<-first.ReadyNotify()
	for _, m := range s.members[1:] {
		if m.Server.MemberID() == first.Leader() {
			check(b, m.Server.MoveLeader(b.Context(), m.Server.Lead(), uint64(first.MemberID())))
		}
	}
	return s
}

func (s *spread) relay(front net.Listener, to string) {
	for {
		in, err := front.Accept()
		if err != nil {
			return
		}
		if out, err := net.Dial("tcp", to); err == nil {
			go s.delay(in, out)
			go s.delay(out, in)
		}
	}
}

func (s *spread) delay(from, to net.Conn) {
	type piece struct {
		data []byte
		due  time.Time
	}
	line := make(chan piece, 4096)
	defer close(line)
	go func() {
		defer to.Close()
		for p := range line {
			time.Sleep(time.Until(p.due))
			_, _ = to.Write(p.data) // the other direction's read notices a broken connection
		}
	}()
	for buffer := make([]byte, 64<<10); ; {
		n, err := from.Read(buffer)
		if err != nil {
			return
		}
		s.crossed.Add(int64(n))
		line <- piece{append([]byte(nil), buffer[:n]...), time.Now().Add(oneWay)}
	}
}

func (s *spread) client(keeper int) *clientv3.Client {
	c, err := clientv3.New(clientv3.Config{Endpoints: []string{s.members[1+keeper%2].Clients[0].Addr().String()}, Logger: zap.NewNop()})
	check(s, err)
	s.Cleanup(func() { _ = c.Close() })
	return c
}

func (s *spread) keeper(i int, archive results.Archive) *resultDB {
	k := openResultDB(s, filepath.Join(s.dir, fmt.Sprint("ridgeway-keeper-", i)), s.client(i), archive, results.ProductionLimits)
	retry(s, k.Problem)
	retry(s, func() error { return k.begin(s.Context(), 1) })
	return k
}

func (s *spread) megabytes() float64 { return float64(s.members[1].Server.Backend().Size()) / 1e6 }
