package tlsrecord

import (
	"bytes"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"io"
	"net"

	"github.com/halcyon-daq/butterfly/internal/transport/wire/batch"
)

const (
	// firstRoom holds a usual request, so a connection that never carries more stays small.
	firstRoom = 2 << 10

	// maxIdleRecords is how many records in a row may bring no data. Without a bound, a peer could keep a reader busy.
	maxIdleRecords = 32
)

// A receiver is the state of the reading direction.
type receiver struct {
	key      *trafficKey
	isClient bool
	err      error

	// Between reads, sealed and plain lie in own. Together they are never longer than maxRecord.
	own    []byte
	sealed []byte // read from the socket, and not yet opened
	plain  []byte // opened, and not yet taken
	more   bool   // the last read of the socket was filled, so it likely has more

	message     []byte // the start of a handshake message: at most its header, and a key update's one byte
	skip        int    // how much of a session ticket is still to come
	idleRecords int
}

// Read may use all of p as scratch space. It never leaves bytes there that have failed their check.
func (c *Conn) Read(p []byte) (n int, err error) {
	if len(p) == 0 {
		return 0, nil
	}
	c.reading.Lock()
	defer c.reading.Unlock()
	for n = c.deliver(p); n == 0 && err == nil; {
		if c.in.err != nil {
			return 0, c.in.err
		}
		n, err = c.receive(p)
	}
	return n, err
}

// receive reads the socket once, and delivers what that completes.
// It borrows a batch only if bytes are likely to be waiting, so a read that waits for long holds little memory.
func (c *Conn) receive(p []byte) (int, error) {
	in := &c.in
	var lent *batch.Buffer
	if in.more && len(p) >= batch.Large {
		lent = batch.Borrow()
	}
	if lent == nil {
		if in.more && len(in.own) < maxRecord {
			in.own = make([]byte, maxRecord)
		}
		return c.receiveThrough(in.own, p)
	}
	defer batch.GiveBack(lent)
	// This is enough to fill p, and leaves no more than own can take.
	n, err := c.receiveThrough(lent[:min(len(lent), len(p)+maxRecord)], p)
	if len(in.own) < maxRecord {
		in.own = make([]byte, maxRecord)
	}
	in.plain = in.own[:copy(in.own, in.plain)]
	rest := in.own[len(in.plain):]
	in.sealed = rest[:copy(rest, in.sealed)]
	return n, err
}

func (c *Conn) receiveThrough(room, p []byte) (int, error) {
	in := &c.in
	kept := copy(room, in.sealed)
	n, err := c.Conn.Read(room[kept:])
	in.sealed, in.more = room[:kept+n], kept+n == len(room)
	if n > 0 || err == nil {
		return c.deliver(p), nil
	}
	// As in crypto/tls, a stream may end between records without an alert. HTTP's lengths show what is missing.
	if err == io.EOF && kept > 0 {
		err = io.ErrUnexpectedEOF
	}
	if failure, ok := errors.AsType[net.Error](err); !ok || !failure.Timeout() {
		in.err = err
	}
	return 0, err
}

// deliver fills p from the whole records that have been received.
func (c *Conn) deliver(p []byte) (n int) {
	in := &c.in
	n = copy(p, in.plain)
	in.plain = in.plain[n:]
	for n < len(p) && in.err == nil && len(in.sealed) >= headerSize {
		size, alert := recordSize(in.sealed)
		if alert == nil && len(in.sealed) < size {
			break
		}
		if alert == nil {
			var delivered int
			record := in.sealed[:size]
			in.sealed = in.sealed[size:]
			delivered, alert = c.open(record, p[n:])
			n += delivered
		}
		if alert != nil {
			in.err = &net.OpError{Op: "local error", Err: alert}
			_ = c.endWritingIfIdle(alert.(tls.AlertError)) // the reader hears of the cause
		}
	}
	return n
}

// recordSize reads a header. Here and below, an error is the tls.AlertError to send to the peer.
func recordSize(header []byte) (int, error) {
	size := headerSize + int(binary.BigEndian.Uint16(header[3:]))
	switch {
	case header[0] != typeData || header[1] != 3 || header[2] != 3:
		return 0, alertUnexpectedMessage
	case size > maxRecord:
		return 0, alertRecordOverflow
	case size < overhead:
		return 0, alertBadRecordMAC
	}
	return size, nil
}

// open puts a record's data into p, and keeps in plain what does not fit.
func (c *Conn) open(record, p []byte) (int, error) {
	in := &c.in
	content := record[headerSize : len(record)-tagSize]
	direct := len(content) <= len(p)
	if direct {
		content = p[:len(content)]
	}
	if !in.key.open(content, record) {
		return 0, alertBadRecordMAC
	}
	if len(content) > maxContent+1 {
		return 0, alertRecordOverflow
	}
	if content = bytes.TrimRight(content, "\x00"); len(content) == 0 { // it was all padding
		return 0, alertUnexpectedMessage
	}
	kind, content := content[len(content)-1], content[:len(content)-1]
	if kind != typeHandshake && (len(in.message) > 0 || in.skip > 0) {
		return 0, alertUnexpectedMessage
	}
	if kind != typeData || len(content) == 0 {
		return 0, c.control(kind, content)
	}
	in.idleRecords = 0
	if direct {
		return len(content), nil
	}
	n := copy(p, content)
	in.plain = content[n:]
	return n, nil
}

// control acts on a record that has no data.
func (c *Conn) control(kind byte, content []byte) error {
	c.in.idleRecords++
	switch {
	case c.in.idleRecords > maxIdleRecords:
		return alertUnexpectedMessage
	case kind == typeData:
		return nil
	case kind == typeHandshake && len(content) > 0:
		return c.takeMessages(content)
	case kind != typeAlert || len(content) != 2:
		return alertUnexpectedMessage
	}
	switch alert := tls.AlertError(content[1]); alert {
	case alertCloseNotify:
		c.in.err = io.EOF
	case alertUserCanceled: // a close_notify follows
	default:
		c.in.err = &net.OpError{Op: "remote error", Err: alert}
	}
	return nil
}

// takeMessages follows the handshake messages, which may be cut anywhere. It drops session tickets.
func (c *Conn) takeMessages(content []byte) error {
	const messageHeader = 4 // a type, and three bytes of length
	in := &c.in
	for len(content) > 0 {
		if in.skip > 0 {
			n := min(in.skip, len(content))
			in.skip, content = in.skip-n, content[n:]
			continue
		}
		in.message, content = append(in.message, content[0]), content[1:]
		if len(in.message) < messageHeader {
			continue
		}
		kind, length := in.message[0], int(binary.BigEndian.Uint32(in.message)&0xffffff)
		switch {
		case kind == messageSessionTicket && in.isClient:
			in.message, in.skip = in.message[:0], length
		case kind != messageKeyUpdate:
			return alertUnexpectedMessage
		case length != 1:
			return alertDecodeError
		case len(in.message) > messageHeader:
			return c.updateKey(in.message[messageHeader], content)
		}
	}
	return nil
}

// updateKey takes the peer's next key. The message must end its record, since all that follows it has the new key.
func (c *Conn) updateKey(requested byte, following []byte) error {
	switch {
	case len(following) > 0:
		return alertUnexpectedMessage
	case requested > 1:
		return alertIllegalParameter
	case requested == 1:
		c.updateOwed.Store(true)
	}
	c.in.key, c.in.message = c.in.key.next(), c.in.message[:0]
	return nil
}
