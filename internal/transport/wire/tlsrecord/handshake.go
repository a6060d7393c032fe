package tlsrecord

import (
	"bytes"
	"context"
	"crypto/sha256"
	"crypto/tls"
	"encoding/binary"
	"encoding/hex"
	"net"
	"strings"
)

// A Secured connection is a *Conn or a *tls.Conn.
type Secured interface {
	net.Conn
	ConnectionState() tls.ConnectionState
	NetConn() net.Conn
	CloseWrite() error
}

// Client makes a client's handshake. If that fails, the caller closes raw.
func Client(ctx context.Context, raw net.Conn, config *tls.Config) (Secured, error) {
	t := &tap{Conn: raw}
	return t.handshake(ctx, tls.Client(t, t.configure(config)), true)
}

// Server makes a server's handshake. If that fails, it also returns the *tls.Conn, which repeats the error when it is
// used. Callbacks find raw in a ClientHelloInfo's Conn.
func Server(ctx context.Context, raw net.Conn, config *tls.Config) (Secured, error) {
	t := &tap{Conn: raw}
	config = t.configure(config)
	if forClient := config.GetConfigForClient; forClient != nil {
		config.GetConfigForClient = func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
			hello.Conn = raw
			chosen, err := forClient(hello)
			if chosen != nil {
				chosen = t.configure(chosen)
			}
			return chosen, err
		}
	}
	return t.handshake(ctx, tls.Server(t, config), false)
}

// A tap lies beneath crypto/tls. During the handshake it learns the secrets, and ends each read at a record's end,
// so that crypto/tls takes nothing that follows the handshake.
type tap struct {
	net.Conn
	secrets secrets
	over    bool   // the handshake has ended
	unread  []byte // read from the connection, and held back

	header [headerSize]byte // of the latest record
	passed int              // how much of that record crypto/tls has had
}

// configure turns session tickets off: crypto/tls would seal them with the key whose records are counted here.
func (t *tap) configure(config *tls.Config) *tls.Config {
	config = config.Clone()
	config.KeyLogWriter, config.SessionTicketsDisabled = &t.secrets, true
	return config
}

// handshake leaves with crypto/tls a connection that has another cipher, or whose protocol is not HTTP/1.1:
// net/http hands only a *tls.Conn to other protocols.
func (t *tap) handshake(ctx context.Context, conn *tls.Conn, isClient bool) (Secured, error) {
	if err := Check(); err != nil {
		t.Close()
		return conn, err
	}
	err := conn.HandshakeContext(ctx)
	state, secrets := conn.ConnectionState(), t.secrets
	t.over, t.secrets = true, [2][]byte{}
	suitable := state.CipherSuite == tls.TLS_AES_128_GCM_SHA256 &&
		(state.NegotiatedProtocol == "" || state.NegotiatedProtocol == "http/1.1")
	if err != nil || !suitable {
		return conn, err
	}
	theirs, ours := secrets[0], secrets[1]
	if isClient {
		theirs, ours = ours, theirs
	}
	if len(theirs) != sha256.Size || len(ours) != sha256.Size {
		panic("crypto/tls did not log the secrets of a handshake")
	}
	c := newConn(t.Conn, theirs, ours, isClient)
	c.state, c.in.sealed, c.in.more = state, t.unread, len(t.unread) > 0
	return c, nil
}

func newConn(raw net.Conn, theirs, ours []byte, isClient bool) *Conn {
	in := receiver{key: newTrafficKey(theirs), isClient: isClient, own: make([]byte, firstRoom)}
	return &Conn{Conn: raw, in: in, out: newTrafficKey(ours)}
}

// NetConn is the connection beneath.
func (t *tap) NetConn() net.Conn { return t.Conn }

func (t *tap) Read(p []byte) (int, error) {
	if len(t.unread) > 0 {
		n := t.pass(p[:copy(p, t.unread)])
		t.unread = t.unread[n:]
		return n, nil
	}
	read, err := t.Conn.Read(p)
	n := t.pass(p[:read])
	if t.unread = nil; n < read {
		t.unread, err = bytes.Clone(p[n:read]), nil // an error will come again
	}
	return n, err
}

// pass says how many of the next bytes crypto/tls may have.
func (t *tap) pass(p []byte) int {
	if t.over {
		return len(p)
	}
	copy(t.header[min(t.passed, headerSize):], p)
	size := headerSize + int(binary.BigEndian.Uint16(t.header[3:])) // if the header is not whole, p is shorter
	n := min(len(p), size-t.passed)
	if t.passed += n; t.passed == size {
		t.passed = 0
	}
	return n
}

// secrets takes the client's and the server's first traffic secret from a key log.
type secrets [2][]byte

func (s *secrets) Write(line []byte) (_ int, err error) {
	fields := strings.Fields(string(line))
	switch fields[0] {
	case "CLIENT_TRAFFIC_SECRET_0":
		s[0], err = hex.DecodeString(fields[2])
	case "SERVER_TRAFFIC_SECRET_0":
		s[1], err = hex.DecodeString(fields[2])
	}
	return len(line), err
}
