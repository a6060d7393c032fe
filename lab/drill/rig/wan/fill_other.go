//go:build !linux

package wan

import "net"

func preferBBR(*net.TCPConn) {}
