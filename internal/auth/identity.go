// Package auth says who is who: nodes by their certificates, clients by their
// bearer tokens, and redirected clients by short-lived tickets.
package auth

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync"

	"github.com/halcyon-daq/butterfly/internal/clock"
	"github.com/halcyon-daq/butterfly/internal/cluster"
)

// A Peer is a node as its certificate describes it.
type Peer struct {
	Name, Location string
	Role           cluster.Role
	// Job names a batch job that runs as this worker node with a credential of its own.
	// It is empty for a process that holds the node's key.
	Job string
}

// String is NODE, or NODE/JOB for a job. It is the name that `butterfly revoke` takes.
func (p Peer) String() string {
	if p.Job == "" {
		return p.Name
	}
	return p.Name + "/" + p.Job
}

// PeerOf reads the certificate at the other end of a connection. It reports
// false if that end showed none.
func PeerOf(state *tls.ConnectionState) (Peer, bool) {
	if state == nil || len(state.VerifiedChains) == 0 {
		return Peer{}, false
	}
	return peerIn(state.VerifiedChains[0][0])
}

func peerIn(cert *x509.Certificate) (Peer, bool) {
	s := cert.Subject
	if len(s.Locality) != 1 || len(s.OrganizationalUnit) != 1 {
		return Peer{}, false
	}
	return Peer{Name: s.CommonName, Location: s.Locality[0], Role: cluster.Role(s.OrganizationalUnit[0])}, true
}

// An Identity is one node's certificate, and the authority that it trusts.
type Identity struct {
	dir   string
	roots *x509.CertPool

	mu   sync.Mutex
	cert *tls.Certificate
	file os.FileInfo // of cert, to notice a renewal
}

// LoadIdentity reads a node's secrets, and checks that they are that node's.
func LoadIdentity(c *cluster.Config, self *cluster.Node) (*Identity, error) {
	id := &Identity{dir: nodeDir(c, self.Name)}
	var err error
	if id.roots, err = LoadCA(filepath.Join(id.dir, caFile)); err != nil {
		return nil, fmt.Errorf("%w (run `butterfly init`, and copy %s to this machine)", err, id.dir)
	}
	cert, err := id.certificate()
	if err != nil {
		return nil, err
	}
	if err := checkFit(cert.Leaf, c, self, id.roots); err != nil {
		return nil, fmt.Errorf("the certificate in %s: %w (run `butterfly init` again)", id.dir, err)
	}
	return id, nil
}

// LoadCA reads the certificates of the authorities to trust.
func LoadCA(path string) (*x509.CertPool, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	roots := x509.NewCertPool()
	if !roots.AppendCertsFromPEM(text) {
		return nil, fmt.Errorf("%s holds no certificate", path)
	}
	return roots, nil
}

// Files names the PEM files, for etcd. The certificate and its key share one,
// so that a renewal replaces both at the same instant.
func (id *Identity) Files() (ca, cert, key string) {
	pair := filepath.Join(id.dir, pairFile)
	return filepath.Join(id.dir, caFile), pair, pair
}

// Leaf is the node's current certificate.
func (id *Identity) Leaf() *x509.Certificate {
	cert, _ := id.certificate() // fails only before the first success
	return cert.Leaf
}

// certificate rereads the file if it has changed. A file that is missing or
// half copied does not displace a certificate that works.
func (id *Identity) certificate() (*tls.Certificate, error) {
	id.mu.Lock()
	defer id.mu.Unlock()
	path := filepath.Join(id.dir, pairFile)
	file, err := os.Stat(path)
	if err == nil && (id.cert == nil || !os.SameFile(file, id.file) || !file.ModTime().Equal(id.file.ModTime())) {
		var cert tls.Certificate
		if cert, err = tls.LoadX509KeyPair(path, path); err == nil {
			id.cert, id.file = &cert, file
		}
	}
	if id.cert == nil {
		return nil, fmt.Errorf("reading the certificate %s: %w", path, err)
	}
	return id.cert, nil
}

// ServerTLS accepts other nodes, and clients that show no certificate.
func (id *Identity) ServerTLS() *tls.Config {
	return &tls.Config{
		MinVersion:     tls.VersionTLS13,
		Time:           clock.Now,
		ClientAuth:     tls.VerifyClientCertIfGiven,
		ClientCAs:      id.roots,
		GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return id.certificate() },
		// Short first records suit web pages, and cost system calls on frames.
		DynamicRecordSizingDisabled: true,
	}
}

// ClientTLS accepts the given node and no other.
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
				return errors.New("the certificate is that of another node, " + peer.Name)
			}
			return nil
		},
		DynamicRecordSizingDisabled: true,
	}
}

func peerFor(n *cluster.Node) Peer { return Peer{Name: n.Name, Location: n.Location, Role: n.Role} }
