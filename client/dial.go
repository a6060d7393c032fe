package client

import (
	"context"
	"net"
)

// A dialer gives each address connectTimeout, and does not count the name's lookup in that.
// While one name server is silent, every lookup takes longer.
type dialer struct {
	lookUp func(ctx context.Context, host string) ([]string, error)
}

func (d dialer) DialContext(ctx context.Context, network, addr string) (conn net.Conn, _ error) {
	host, port, err := net.SplitHostPort(addr)
	if err != nil {
		return nil, err
	}
	addresses, err := d.lookUp(ctx, host)
	for _, address := range addresses {
		conn, err = (&net.Dialer{Timeout: connectTimeout}).DialContext(ctx, network, net.JoinHostPort(address, port))
		if err == nil {
			break
		}
	}
	return conn, err
}
