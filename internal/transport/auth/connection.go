package auth

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"net"
	"slices"
	"sync"
	"time"

	"github.com/halcyon-daq/butterfly/internal/base/clock"
	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/transport/wire/tlsrecord"
)

// Listener makes a listener's connections TLS, with the given ALPN protocols. If roles
// are given, only nodes with one of them get through. Otherwise any node does, and
// so does a client. A certificate that does not claim to be a node's, such as a grid proxy, counts as none.
func (id *Identity) Listener(l net.Listener, protocols []string, roles ...cluster.Role) net.Listener {
	return tls.NewListener(revocableListener{l}, id.serverTLS(protocols, roles))
}

// BulkListener is Listener for an http.Server that moves frames, and admits everybody. A handshake has the timeout.
func (id *Identity) BulkListener(l net.Listener, protocols []string, timeout time.Duration) net.Listener {
	return tlsrecord.NewListener(revocableListener{l}, id.serverTLS(protocols, nil), timeout)
}

// serverTLS is for connections from a revocableListener.
func (id *Identity) serverTLS(protocols []string, roles []cluster.Role) *tls.Config {
	base := &tls.Config{
		MinVersion: tls.VersionTLS13,
		Time:       clock.Now,
		NextProtos: protocols,
		// The chain is checked below, because package tls would not take a job's.
		ClientAuth:     tls.RequestClientCert,
		ClientCAs:      id.roots, // so that a browser does not offer its user's certificates
		GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return id.certificate() },
		// Short first records suit web pages, and cost system calls on frames.
		DynamicRecordSizingDisabled: true,
	}
	forClient := func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		config := base.Clone()
		config.VerifyConnection = func(state tls.ConnectionState) error {
			// Whatever PeerOf would take for a node's must be verified.
			peer, claimsNode := PeerOf(&state)
			if !claimsNode && len(roles) == 0 {
				return nil
			}
			if err := id.checkCaller(state.PeerCertificates, roles); err != nil {
				// The caller would take the alert for its revocation, though the fault may be this location's clock or
				// files. So none is sent. A worker may have it, since it is of no use without its own site.
				if len(roles) == 0 && peer.Role != cluster.Worker {
					_ = hello.Conn.SetWriteDeadline(time.Unix(1, 0)) // to close it would keep the reason from the log
				}
				return err
			}
			return hello.Conn.(*revocableConn).admit(id.Revocations, state.PeerCertificates)
		}
		return config, nil
	}
	return &tls.Config{Time: clock.Now, GetConfigForClient: forClient}
}

// checkCaller verifies a node's certificate, or a job's followed by its node's.
func (id *Identity) checkCaller(chain []*x509.Certificate, roles []cluster.Role) error {
	peer, ok := peerInChain(chain)
	if !ok {
		return errors.New("the caller showed neither a node's certificate nor a job's")
	}
	if err := verifyNode(chain[len(chain)-1], id.config, id.roots, clock.Now()); err != nil {
		return fmt.Errorf("the certificate of %s: %w", peer, err)
	}
	if peer.Job != "" {
		if err := verifyJob(chain[0], chain[1], clock.Now()); err != nil {
			return fmt.Errorf("the credential of %s: %w", peer, err)
		}
	}
	// A machine that is being added, or has been removed, gets as far as asking for the revocations and the map.
	if err := id.Listed(peer); err != nil && (len(roles) > 0 || peer.Role == cluster.Worker) {
		return err
	}
	if len(roles) > 0 && !slices.Contains(roles, peer.Role) {
		return fmt.Errorf("%s is a %s, which may not use this port", peer, peer.Role)
	}
	return nil
}

// Connect makes the TLS handshake with the given node, and accepts no other.
// If it fails, it closes the raw connection.
func (id *Identity) Connect(ctx context.Context, raw net.Conn, to *cluster.Node, protocols ...string) (*tls.Conn, error) {
	revocable := &revocableConn{Conn: raw}
	config := id.ClientTLS(to)
	config.NextProtos = protocols
	conn := tls.Client(revocable, config)
	if err := id.admitServer(revocable, conn, conn.HandshakeContext(ctx)); err != nil {
		return nil, err
	}
	return conn, nil
}

// ConnectBulk is Connect for HTTP/1.1 that moves frames.
func (id *Identity) ConnectBulk(ctx context.Context, raw net.Conn, to *cluster.Node) (net.Conn, error) {
	revocable := &revocableConn{Conn: raw}
	conn, err := tlsrecord.Client(ctx, revocable, id.ClientTLS(to))
	if err := id.admitServer(revocable, conn, err); err != nil {
		return nil, err
	}
	return conn, nil
}

// admitServer takes a handshake's outcome. It closes the connection if that failed, or the server is revoked.
func (id *Identity) admitServer(raw *revocableConn, conn tlsrecord.Secured, err error) error {
	if err == nil {
		err = raw.admit(id.Revocations, conn.ConnectionState().PeerCertificates)
	}
	if err != nil {
		raw.Close()
	}
	return err
}

// ClientTLS accepts the given node and no other. Nodes use Connect, which also heeds revocations.
func (id *Identity) ClientTLS(to *cluster.Node) *tls.Config {
	return &tls.Config{
		MinVersion:           tls.VersionTLS13,
		Time:                 clock.Now,
		RootCAs:              id.roots,
		ServerName:           to.Name,
		GetClientCertificate: func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return id.certificate() },
		// ServerName is not enough: one node's host may bear another node's name.
		VerifyConnection: func(state tls.ConnectionState) error {
			if peer, _ := PeerOf(&state); peer != peerFor(to) {
				return fmt.Errorf("the certificate is that of another node, %s", peer)
			}
			return nil
		},
		DynamicRecordSizingDisabled: true,
	}
}

type revocableListener struct{ net.Listener }

func (l revocableListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return &revocableConn{Conn: conn}, nil
}

// A revocableConn lies under TLS, and closes itself when the credential at its other
// end is revoked or, for a job, expires. That ends every request in progress on it.
type revocableConn struct {
	net.Conn

	mu      sync.Mutex
	closed  bool
	release func()
	expiry  *time.Timer
}

func (c *revocableConn) admit(revocations *Revocations, chain []*x509.Certificate) (err error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.closed {
		return net.ErrClosed
	}
	cut := func() { c.Close() }
	c.release, err = revocations.Admit(cut, credentialsIn(chain)...)
	if err == nil && len(chain) > 1 {
		c.expiry = time.AfterFunc(chain[0].NotAfter.Sub(clock.Now()), cut)
	}
	return err
}

// NetConn is the connection beneath.
func (c *revocableConn) NetConn() net.Conn { return c.Conn }

func (c *revocableConn) Close() error {
	c.mu.Lock()
	c.closed = true
	if c.release != nil {
		c.release()
	}
	if c.expiry != nil {
		c.expiry.Stop()
	}
	c.mu.Unlock()
	return c.Conn.Close()
}
