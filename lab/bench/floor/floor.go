// Package floor does the least that moving a frame to both sites can cost: three
// TLS hops, and a checksum and a durable write at the end of each.
//
//	sender ──▶ relay ──▶ sink ──▶ worker
//	                 └─▶ sink
//
// The worker belongs to the whole job, and only takes a checksum.
// Each receiver is a process. There is no HTTP, no index and no acknowledgement
// for each frame; bytes are passed on while they are in the cache; and each
// connection appends to one preallocated file, past the page cache. The sockets,
// the TLS records and the cipher are Butterfly's own.
//
// On a connection a frame is its length, in 8 bytes, and its bytes. A length of
// zero ends them, and is answered with a checksum of their checksums once all
// are durable here and downstream.
package floor

import (
	"context"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"os"

	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/internal/transport/wire"
	"github.com/halcyon-daq/butterfly/internal/transport/wire/batch"
	"github.com/halcyon-daq/butterfly/internal/transport/wire/tlsrecord"
)

// A Spec tells a receiver what to do.
type Spec struct {
	Identity Identity
	// Dir is where to write. If it is empty, nothing is written.
	Dir string
	// Reserve is how many bytes to preallocate for each connection.
	Reserve int64
	// Next are the receivers to relay to.
	Next []string
}

// Receive is a receiver's whole process. It reads a Spec from `in`, writes its
// address to `out`, and serves until `in` is closed.
func Receive(in io.Reader, out io.Writer) error {
	var spec Spec
	if err := json.NewDecoder(in).Decode(&spec); err != nil {
		return err
	}
	listener, err := wire.Listen(context.Background(), "127.0.0.1:0")
	if err != nil {
		return err
	}
	defer listener.Close()
	if _, err := fmt.Fprintln(out, listener.Addr()); err != nil {
		return err
	}
	go func() {
		for {
			raw, err := batch.Listener{Listener: listener}.Accept()
			if err != nil {
				return
			}
			go func() {
				defer raw.Close()
				if err := spec.serve(raw); err != nil {
					fmt.Fprintln(os.Stderr, "floor:", err)
				}
			}()
		}
	}()
	_, err = io.Copy(io.Discard, in)
	return err
}

// A receiver is one connection's end.
type receiver struct {
	conn net.Conn
	disk *disk
	next []*Conn
}

func (s Spec) serve(raw net.Conn) (err error) {
	config, err := s.Identity.config()
	if err != nil {
		return err
	}
	var r receiver
	if r.conn, err = tlsrecord.Server(context.Background(), raw, config); err != nil {
		return err
	}
	if r.disk, err = newDisk(s.Dir, s.Reserve); err != nil {
		return err
	}
	defer r.disk.close()
	for _, addr := range s.Next {
		next, err := Dial(s.Identity, addr)
		if err != nil {
			return err
		}
		defer next.Close()
		r.next = append(r.next, next)
	}
	for err == nil {
		err = r.run()
	}
	if err == io.EOF { //nolint:errorlint // only the bare EOF is a clean end
		return nil
	}
	return err
}

// run takes frames up to the next length of zero.
func (r *receiver) run() error {
	all := frame.NewHasher()
	for {
		var size uint64
		if err := binary.Read(r.conn, binary.LittleEndian, &size); err != nil {
			return err
		}
		if size == 0 {
			return r.finish(all.Sum())
		}
		sum, err := r.frame(size)
		if err != nil {
			return err
		}
		_, _ = all.Write(sum[:]) // never fails
	}
}

func (r *receiver) frame(size uint64) (frame.Sum, error) {
	for _, next := range r.next {
		if err := next.begin(size); err != nil {
			return frame.Sum{}, err
		}
	}
	hasher, body := frame.NewHasher(), batch.Under(r.conn).Reader(r.conn, int64(size))
	for size > 0 {
		chunk := r.disk.next(int(min(size, batch.Size)))
		size -= uint64(len(chunk))
		if _, err := io.ReadFull(body, chunk); err != nil {
			return frame.Sum{}, err
		}
		_, _ = hasher.Write(chunk) // never fails
		for _, next := range r.next {
			if err := next.write(chunk); err != nil {
				return frame.Sum{}, err
			}
		}
	}
	return hasher.Sum(), r.disk.sync()
}

func (r *receiver) finish(sum frame.Sum) error {
	for _, next := range r.next {
		theirs, err := next.Finish()
		if err != nil {
			return err
		}
		if theirs != sum {
			return errors.New("a sink's checksum differs from the relay's")
		}
	}
	_, err := r.conn.Write(sum[:])
	return err
}
