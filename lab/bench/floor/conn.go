package floor

import (
	"bufio"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/binary"
	"io"
	"net"
	"time"

	"github.com/halcyon-daq/butterfly/internal/frame"
)

// batchSize is how many bytes of TLS records go into one system call. Left to
// itself crypto/tls makes one for every 16 KiB.
const batchSize = 256 << 10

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

type readAhead struct {
	net.Conn
	reader *bufio.Reader
}

func (c readAhead) Read(p []byte) (int, error) { return c.reader.Read(p) }

type writeBehind struct {
	net.Conn
	writer io.Writer
}

func (c *writeBehind) Write(p []byte) (int, error) { return c.writer.Write(p) }

// A Conn sends frames to a receiver.
type Conn struct {
	tls   *tls.Conn
	batch *bufio.Writer
}

// Dial connects to a receiver.
func Dial(id Identity, addr string) (*Conn, error) {
	config, err := id.config()
	if err != nil {
		return nil, err
	}
	raw, err := net.Dial("tcp", addr)
	if err != nil {
		return nil, err
	}
	under := &writeBehind{raw, raw}
	c := &Conn{tls.Client(under, config), bufio.NewWriterSize(raw, batchSize)}
	if err := c.tls.Handshake(); err != nil {
		_ = raw.Close()
		return nil, err
	}
	under.writer = c.batch
	return c, nil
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
	if _, err := c.tls.Write(data); err != nil {
		return err
	}
	return c.batch.Flush()
}

// Finish waits until every frame is durable, and returns the checksum of their checksums.
func (c *Conn) Finish() (frame.Sum, error) {
	var sum frame.Sum
	if err := c.Send(nil); err != nil {
		return sum, err
	}
	_, err := io.ReadFull(c.tls, sum[:])
	return sum, err
}

// Close ends the connection.
func (c *Conn) Close() error { return c.tls.NetConn().Close() }
