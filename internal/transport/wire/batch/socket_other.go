//go:build !linux || race

package batch

import "net"

func newSocket(conn net.Conn) net.Conn { return conn }
