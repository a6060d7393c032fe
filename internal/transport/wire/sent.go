package wire

import (
	"net"
	"net/http"
)

// AwaitSent returns once the kernel has sent all that the handler of a Bulk request has written. A write alone says
// nothing of the network, since a socket's buffer takes some megabytes at once.
func AwaitSent(w http.ResponseWriter) error {
	r := w.(*response)
	if err := r.FlushError(); err != nil || !r.http1 {
		return err
	}
	r.dog.add(1)
	defer r.dog.add(-1)
	return awaitSent(r.socket())
}

func awaitSent(conn net.Conn) error {
	switch conn := beneath(conn).(type) {
	case interface{ AwaitSent() error }: // the simulation's
		return conn.AwaitSent()
	case *net.TCPConn:
		return awaitKernel(conn)
	}
	return nil
}
