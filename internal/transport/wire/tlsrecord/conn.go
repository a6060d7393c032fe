// Package tlsrecord carries the bytes of a TLS 1.3 connection once crypto/tls has made the handshake. It seals records
// from the writer's memory and opens them into the reader's, many to a system call. The peer sees standard TLS.
//
// AES-GCM is OpenSSL's in a build with the tag "openssl", which scripts/build makes, and otherwise Go's.
// See journal/own-tls-records.md.
package tlsrecord

import (
	"cmp"
	"crypto/tls"
	"net"
	"sync"
	"sync/atomic"
	"time"
)

// The layout of a record, from section 5 of RFC 8446: a header, and then the sealed content, its type and a tag.
const (
	headerSize = 5
	tagSize    = 16
	overhead   = headerSize + 1 + tagSize
	maxContent = 16 << 10
	maxRecord  = headerSize + maxContent + 256 // the longest that a peer may send

	typeAlert     = 21
	typeHandshake = 22
	typeData      = 23
)

const (
	alertCloseNotify       tls.AlertError = 0
	alertUnexpectedMessage tls.AlertError = 10
	alertBadRecordMAC      tls.AlertError = 20
	alertRecordOverflow    tls.AlertError = 22
	alertIllegalParameter  tls.AlertError = 47
	alertDecodeError       tls.AlertError = 50
	alertUserCanceled      tls.AlertError = 90
)

// The handshake messages that may follow the handshake.
const (
	messageSessionTicket = 4
	messageKeyUpdate     = 24
)

// alertTimeout bounds the wait for a peer to take an alert. crypto/tls has the same.
const alertTimeout = 5 * time.Second

// A Conn is a TLS connection whose handshake is over. It behaves as a tls.Conn does: a read that has timed out can be
// repeated, and after any other failure that direction stays broken.
type Conn struct {
	net.Conn
	state tls.ConnectionState

	reading sync.Mutex
	in      receiver

	writing  sync.Mutex
	out      *trafficKey
	writeErr error

	// updateOwed says that the peer has asked for a new key, which the next write must announce.
	updateOwed atomic.Bool
}

// ConnectionState gives net/http the TLS field of a server's requests.
func (c *Conn) ConnectionState() tls.ConnectionState { return c.state }

// NetConn is the connection beneath.
func (c *Conn) NetConn() net.Conn { return c.Conn }

// CloseWrite tells the peer that nothing more will be written. Reading goes on.
func (c *Conn) CloseWrite() error {
	c.writing.Lock()
	defer c.writing.Unlock()
	return c.endWriting(alertCloseNotify)
}

// Close tells the peer that the stream is whole, unless it has to interrupt a write.
func (c *Conn) Close() error {
	alertErr := c.endWritingIfIdle(alertCloseNotify)
	return cmp.Or(c.Conn.Close(), alertErr)
}

// endWritingIfIdle does not wait for a write in progress, which may be waiting for the peer.
func (c *Conn) endWritingIfIdle(alert tls.AlertError) error {
	if !c.writing.TryLock() {
		return nil
	}
	defer c.writing.Unlock()
	return c.endWriting(alert)
}
