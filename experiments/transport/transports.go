//go:build linux

package main

import (
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"io"
	"net"
	"syscall"
	"time"

	"github.com/quic-go/quic-go"
)

type transport interface {
	dial(address string) (io.Writer, error)
	// listen returns at once, and calls serve for each connection.
	listen(address string, serve func(io.Reader)) error
}

var (
	transportNames = []string{"tcp-bbr", "tcp-cubic", "quic"}
	transports     = map[string]transport{"tcp-bbr": tcp("bbr"), "tcp-cubic": tcp("cubic"), "quic": quicGo{}}
)

// tlsConfig suits both ends. They are alone in their network, so neither checks the other.
func tlsConfig() *tls.Config {
	public, private, _ := ed25519.GenerateKey(nil)
	template := &x509.Certificate{NotAfter: time.Now().Add(time.Hour)}
	der, _ := x509.CreateCertificate(rand.Reader, template, template, public, private)
	return &tls.Config{
		Certificates:       []tls.Certificate{{Certificate: [][]byte{der}, PrivateKey: private}},
		InsecureSkipVerify: true, MinVersion: tls.VersionTLS13, NextProtos: []string{"frames"},
	}
}

// tcp is TLS over TCP, with the congestion control that it names.
type tcp string

func (congestion tcp) dial(address string) (io.Writer, error) {
	dialer := &net.Dialer{Control: func(_, _ string, raw syscall.RawConn) error {
		var err error
		return errors.Join(raw.Control(func(fd uintptr) {
			err = syscall.SetsockoptString(int(fd), syscall.IPPROTO_TCP, syscall.TCP_CONGESTION, string(congestion))
		}), err)
	}}
	return tls.DialWithDialer(dialer, "tcp", address, tlsConfig())
}

func (tcp) listen(address string, serve func(io.Reader)) error {
	listener, err := tls.Listen("tcp", address, tlsConfig())
	if err != nil {
		return err
	}
	go func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			go serve(conn)
		}
	}()
	return nil
}

// quicGo gets as many connections as TCP, each with its own congestion window,
// full-sized packets from the start, and flow control that never binds.
type quicGo struct{}

var quicConfig = &quic.Config{
	InitialPacketSize:          1452,
	InitialStreamReceiveWindow: 16 << 20, MaxStreamReceiveWindow: 16 << 20,
	InitialConnectionReceiveWindow: 16 << 20, MaxConnectionReceiveWindow: 16 << 20,
}

func (quicGo) dial(address string) (io.Writer, error) {
	conn, err := quic.DialAddr(context.Background(), address, tlsConfig(), quicConfig)
	if err != nil {
		return nil, err
	}
	return conn.OpenUniStream()
}

func (quicGo) listen(address string, serve func(io.Reader)) error {
	listener, err := quic.ListenAddr(address, tlsConfig(), quicConfig)
	if err != nil {
		return err
	}
	ctx := context.Background()
	go func() {
		for conn, err := listener.Accept(ctx); err == nil; conn, err = listener.Accept(ctx) {
			go func(conn *quic.Conn) {
				if stream, err := conn.AcceptUniStream(ctx); err == nil {
					serve(stream)
				}
			}(conn)
		}
	}()
	return nil
}
