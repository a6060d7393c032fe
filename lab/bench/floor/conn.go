package floor

import (
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/binary"
	"io"
	"net"
	"time"

	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/internal/transport/wire"
	"github.com/halcyon-daq/butterfly/internal/transport/wire/batch"
	"github.com/halcyon-daq/butterfly/internal/transport/wire/tlsrecord"
)

const serverName = "floor"

// An Identity is the one self-signed certificate that all receivers share.
type Identity struct {
	Certificate []byte
	Key         ed25519.PrivateKey
}

// NewIdentity makes an Identity for one benchmark.
func NewIdentity() (Identity, error) {
	public, key, err := ed25519.GenerateKey(nil)
	if err != nil {
		return Identity{}, err
	}
	template := &x509.Certificate{DNSNames: []string{serverName}, NotAfter: time.Now().Add(24 * time.Hour)}
	certificate, err := x509.CreateCertificate(rand.Reader, template, template, public, key)
	return Identity{certificate, key}, err
}

func (id Identity) config() (*tls.Config, error) {
	certificate, err := x509.ParseCertificate(id.Certificate)
	if err != nil {
		return nil, err
	}
	roots := x509.NewCertPool()
	roots.AddCert(certificate)
	return &tls.Config{
		Certificates:                []tls.Certificate{{Certificate: [][]byte{id.Certificate}, PrivateKey: id.Key}},
		RootCAs:                     roots,
		ServerName:                  serverName,
		MinVersion:                  tls.VersionTLS13,
		DynamicRecordSizingDisabled: true,
	}, nil
}

// A Conn sends frames to a receiver.
type Conn struct{ tls net.Conn }

// Dial connects to a receiver.
func Dial(id Identity, addr string) (*Conn, error) {
	config, err := id.config()
	if err != nil {
		return nil, err
	}
	raw, err := batch.Dial(wire.TCP{})(context.Background(), "tcp", addr)
	if err != nil {
		return nil, err
	}
	secure, err := tlsrecord.Client(context.Background(), raw, config)
	if err != nil {
		_ = raw.Close()
		return nil, err
	}
	return &Conn{secure}, nil
}

// Send sends a frame, which must not be empty. It waits only for room in the socket.
func (c *Conn) Send(data []byte) error {
	if err := c.begin(uint64(len(data))); err != nil {
		return err
	}
	return c.write(data)
}

func (c *Conn) begin(size uint64) error { return binary.Write(c.tls, binary.LittleEndian, size) }

func (c *Conn) write(data []byte) error {
	_, err := c.tls.Write(data)
	return err
}

// Finish waits until every frame is durable, and returns the checksum of their checksums. More may follow.
func (c *Conn) Finish() (frame.Sum, error) {
	var sum frame.Sum
	if err := c.Send(nil); err != nil {
		return sum, err
	}
	_, err := io.ReadFull(c.tls, sum[:])
	return sum, err
}

// Close ends the connection.
func (c *Conn) Close() error { return c.tls.Close() }
