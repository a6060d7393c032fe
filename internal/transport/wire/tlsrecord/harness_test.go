package tlsrecord

import (
	"bytes"
	"crypto/tls"
	"crypto/x509"
	"math/rand/v2"
	"net"
	"net/http/httptest"
	"sync"
	"testing"
	"time"

	"github.com/halcyon-daq/butterfly/internal/base/assert"
	"github.com/halcyon-daq/butterfly/internal/transport/wire/batch"
)

// certificate is net/http's own, for 127.0.0.1.
var certificate = sync.OnceValue(func() tls.Certificate {
	server := httptest.NewTLSServer(nil)
	defer server.Close()
	return server.TLS.Certificates[0]
})

func configs() (client, server *tls.Config) {
	roots := x509.NewCertPool()
	roots.AddCert(certificate().Leaf)
	return &tls.Config{RootCAs: roots, ServerName: "127.0.0.1", DynamicRecordSizingDisabled: true},
		&tls.Config{Certificates: []tls.Certificate{certificate()}, DynamicRecordSizingDisabled: true}
}

func listen(t testing.TB) net.Listener {
	l := batch.Listener{Listener: assert.Must(net.Listen("tcp", "127.0.0.1:0"))}
	t.Cleanup(func() { l.Close() })
	return l
}

func sockets(t testing.TB) (dialled, accepted net.Conn) {
	l := listen(t)
	dialled = assert.Must(batch.Dial(&net.Dialer{})(t.Context(), "tcp", l.Addr().String()))
	accepted = assert.Must(l.Accept())
	t.Cleanup(func() { dialled.Close(); accepted.Close() })
	return dialled, accepted
}

// connect joins one of this package's connections to one of crypto/tls, which sends session tickets if it is a server.
func connect(t testing.TB, ownIsClient bool) (*Conn, *tls.Conn) {
	ours, theirs := sockets(t)
	client, server := configs()
	secure, config, standard := Server, server, tls.Client(theirs, client)
	if ownIsClient {
		client.ClientSessionCache = tls.NewLRUClientSessionCache(1)
		secure, config, standard = Client, client, tls.Server(theirs, server)
	}
	done := make(chan error)
	go func() { done <- standard.Handshake() }()
	own := assert.Must(secure(t.Context(), ours, config)).(*Conn)
	assert.Must(0, <-done)
	return own, standard
}

func inBothRoles(t *testing.T, test func(*testing.T, *Conn, *tls.Conn)) {
	for name, isClient := range map[string]bool{"client": true, "server": false} {
		t.Run(name, func(t *testing.T) {
			own, standard := connect(t, isClient)
			test(t, own, standard)
		})
	}
}

func randomBytes(n int) []byte {
	p := make([]byte, n)
	_, _ = rand.NewChaCha8([32]byte{}).Read(p)
	return p
}

// A tape is a connection that plays what it is given, at most step bytes a read, and keeps what is written.
type tape struct {
	net.Conn
	in, out bytes.Buffer
	step    int
}

func (c *tape) Read(p []byte) (int, error)       { return c.in.Read(p[:min(len(p), c.step)]) }
func (c *tape) Write(p []byte) (int, error)      { return c.out.Write(p) }
func (c *tape) SetWriteDeadline(time.Time) error { return nil }

// A script writes the records of a peer who has the key, and need not keep to the rules.
type script struct {
	tape
	key *trafficKey
}

var theirSecret, ourSecret = bytes.Repeat([]byte{1}, 32), bytes.Repeat([]byte{2}, 32)

func newScript() *script { return &script{tape{step: 1 << 30}, newTrafficKey(theirSecret)} }

// record adds content, its type and some padding.
func (s *script) record(kind byte, content []byte, padding int) *script {
	inner := append(append(bytes.Clone(content), kind), make([]byte, padding)...)
	room := make([]byte, len(inner)+overhead)
	s.in.Write(room[:s.key.seal(room, inner[:len(inner)-1], inner[len(inner)-1])])
	return s
}

func (s *script) data(text string) *script        { return s.record(typeData, []byte(text), 0) }
func (s *script) message(content ...byte) *script { return s.record(typeHandshake, content, 0) }
func (s *script) nextKey() *script                { s.key = s.key.next(); return s }
func (s *script) raw(p ...byte) *script           { s.in.Write(p); return s }
func (s *script) client() *Conn                   { return newConn(&s.tape, theirSecret, ourSecret, true) }

// peer reads what the client has written.
func (s *script) peer() *Conn {
	return newConn(&tape{in: s.out, step: 1 << 30}, ourSecret, theirSecret, false)
}
