// Package auth says who a caller is, and what it may do.
//
// A node has a certificate from the cluster's own authority, which names it and its role
// (identity.go). A client has a bearer token with scopes: either a static one that the cluster has
// signed, or one from an OpenID Connect issuer (tokens.go). A client that a keeper redirects to a
// store gets a short-lived ticket for that one key (tickets.go). Certificates and static tokens can be
// revoked; this package enforces the list, and package gossip spreads it.
//
// secrets.go makes all of these for `butterfly init`. docs/security.md says what each protects against.
package auth

import (
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/halcyon-daq/butterfly/internal/base/clock"
	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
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

// PeerOf reads the certificate at the other end of a connection that Listener or
// Connect made. It reports false if that end showed no node's.
func PeerOf(state *tls.ConnectionState) (Peer, bool) {
	if state == nil {
		return Peer{}, false
	}
	return peerInChain(state.PeerCertificates)
}

// CredentialsOf is what the other end of such a connection showed.
func CredentialsOf(state *tls.ConnectionState) []Credential {
	if state == nil {
		return nil
	}
	return credentialsIn(state.PeerCertificates)
}

// peerInChain reads a node's certificate, or a job's followed by its node's.
func peerInChain(chain []*x509.Certificate) (Peer, bool) {
	switch len(chain) {
	case 1:
		return peerIn(chain[0])
	case 2:
		job := chain[0].Subject.CommonName
		if peer, ok := peerIn(chain[1]); ok && frame.CheckName(job) == nil {
			peer.Job = job
			return peer, true
		}
	}
	return Peer{}, false
}

// credentialsIn lists what a chain depends on: its node's certificate, and then its job's.
func credentialsIn(chain []*x509.Certificate) []Credential {
	peer, _ := peerInChain(chain)
	credentials := []Credential{{peer.Name, chain[len(chain)-1].SerialNumber.Int64()}}
	if peer.Job != "" {
		credentials = append(credentials, Credential{peer.String(), JobSerial})
	}
	return credentials
}

func peerIn(cert *x509.Certificate) (Peer, bool) {
	s := cert.Subject
	if len(s.Locality) != 1 || len(s.OrganizationalUnit) != 1 {
		return Peer{}, false
	}
	switch role := cluster.Role(s.OrganizationalUnit[0]); role {
	case cluster.Buffer, cluster.Store, cluster.Keeper, cluster.Ledger, cluster.Worker:
		return Peer{Name: s.CommonName, Location: s.Locality[0], Role: role}, true
	}
	return Peer{}, false
}

// An Identity is one node's certificate, and whom that node trusts.
type Identity struct {
	// Revocations starts empty. Package gossip keeps it up to date.
	Revocations *Revocations
	// Cluster lists the nodes that are trusted. It starts as the node's own file.
	Cluster *cluster.Live

	config        *cluster.Config
	name, dir     string        // the node's; empty for a job
	self          *cluster.Node // nil for a job
	authority     *x509.Certificate
	roots         *x509.CertPool
	issuedAtStart Serials      // see Doubt
	turnedDown    atomic.Int64 // the serial of a certificate that the cluster refuses, or 0

	mu   sync.Mutex
	cert *tls.Certificate
	file os.FileInfo // of cert, to notice a renewal
}

func newIdentity(c *cluster.Config, authority *x509.Certificate) *Identity {
	id := &Identity{Revocations: newRevocations(), config: c, authority: authority, roots: x509.NewCertPool()}
	id.Cluster = cluster.NewLive(c)
	id.roots.AddCert(authority)
	return id
}

// LoadIdentity reads a node's secrets, and checks that they are that node's.
func LoadIdentity(c *cluster.Config, self *cluster.Node) (*Identity, error) {
	dir := nodeDir(c, self.Name)
	text, err := os.ReadFile(filepath.Join(dir, caFile))
	authorities := parseCertificates(text)
	if err == nil && len(authorities) != 1 {
		err = fmt.Errorf("%s should hold one certificate", caFile)
	}
	if err != nil {
		return nil, fmt.Errorf("%w (run `butterfly init`, and copy %s to this machine)", err, dir)
	}
	id := newIdentity(c, authorities[0])
	id.self, id.name, id.dir = self, self.Name, dir
	cert, err := id.certificate()
	if err != nil {
		return nil, err
	}
	if err := checkFit(cert.Leaf, c, self, id.roots); err != nil {
		return nil, fmt.Errorf("the certificate in %s: %w (run `butterfly init` again)", id.dir, err)
	}
	id.issuedAtStart, _ = id.Issued() // damage to the list is no reason to refuse frames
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

// Self is the node as its certificate describes it.
func (id *Identity) Self() Peer {
	if id.self == nil {
		return Peer{}
	}
	return peerFor(id.self)
}

// Authority is the fingerprint of the cluster's authority.
func (id *Identity) Authority() string {
	return fmt.Sprintf("%x", sha256.Sum256(id.authority.RawSubjectPublicKeyInfo))
}

// Leaf is the node's current certificate.
func (id *Identity) Leaf() *x509.Certificate {
	cert, _ := id.certificate() // fails only before the first success
	return cert.Leaf
}

// certificate rereads the file if it has changed. A file that is missing, half
// copied, another node's or another authority's does not displace a certificate that works.
func (id *Identity) certificate() (*tls.Certificate, error) {
	id.mu.Lock()
	defer id.mu.Unlock()
	if id.dir == "" {
		return id.cert, nil
	}
	path := filepath.Join(id.dir, pairFile)
	file, err := os.Stat(path)
	if err == nil && (id.cert == nil || !os.SameFile(file, id.file) || !file.ModTime().Equal(id.file.ModTime())) {
		var cert tls.Certificate
		cert, err = tls.LoadX509KeyPair(path, path)
		if err == nil && (id.cert == nil || id.isRenewal(cert.Leaf)) {
			id.cert, id.file = &cert, file
		}
	}
	if id.cert == nil {
		return nil, fmt.Errorf("reading the certificate %s: %w", path, err)
	}
	return id.cert, nil
}

// isRenewal reports whether a certificate can take the place of the one in use.
func (id *Identity) isRenewal(cert *x509.Certificate) bool {
	return checkFit(cert, id.config, id.self, id.roots) == nil
}

// Revoked fails while this node knows that its own certificate is revoked, or is turned down as if it were.
func (id *Identity) Revoked() error {
	const cure = "run `butterfly init --renew %[1]s`, and copy the new node.pem to its machine"
	covers := func(serial int64) bool { return serial != 0 && serial >= id.Leaf().SerialNumber.Int64() }
	switch revoked, _ := id.Revocations.List(); {
	case covers(revoked[id.name]):
		return fmt.Errorf("the certificate of %s was revoked: "+cure, id.name)
	case covers(id.turnedDown.Load()):
		return fmt.Errorf("the cluster takes the certificate of %s for revoked or expired: "+cure, id.name)
	}
	return nil
}

// SetTurnedDown notes whether the cluster refuses this node's certificate with a serial.
func (id *Identity) SetTurnedDown(serial int64, refused bool) {
	if !refused {
		serial = 0
	}
	if id.turnedDown.Swap(serial) != serial {
		id.Revocations.announce()
	}
}

// Identify verifies a static token, or a node's certificate in PEM, and says which it is.
func (id *Identity) Identify(text string) (Credential, error) {
	chain := parseCertificates([]byte(text))
	if len(chain) != 1 {
		return verifyToken(strings.TrimSpace(text), id.authority)
	}
	return credentialsIn(chain)[0], verifyNode(chain[0], id.config, id.roots, clock.Now())
}

// CredentialIn says which credential a certificate in PEM claims to be. It verifies nothing.
func CredentialIn(text string) (_ Credential, ok bool) {
	chain := parseCertificates([]byte(text))
	if len(chain) != 1 {
		return Credential{}, false
	}
	return credentialsIn(chain)[0], true
}

// Issued reads the serial of each credential that Init last issued. Only keepers have the list.
func (id *Identity) Issued() (Serials, error) {
	list, err := readIssued(filepath.Join(id.dir, issuedFile))
	return list.Serials, err
}

// Replaced has the serial up to which `init` has replaced each token.
func (id *Identity) Replaced() (Serials, error) {
	list, err := readIssued(filepath.Join(id.dir, issuedFile))
	return list.Replaced, err
}

// ErrUnheard puts a request off until the node has heard from the cluster.
var ErrUnheard = errors.New("this node has not yet heard from the cluster")

// Doubt fails for a token that had been replaced when the node's secrets were made, until the node has heard from the
// cluster. Only then does it know whether the token was revoked too. The tokens that can write are never revoked
// without being replaced, so a new node that reaches nobody can still take frames, and takes no forged one.
func (id *Identity) Doubt(c Credential) error {
	if c.Serial < id.issuedAtStart[c.Name] && id.Cluster.Now().Origin().Serial == 0 && id.Revocations.Check(c) == nil {
		return fmt.Errorf("the token cannot be checked: %s has been renewed, and %w whether the old one was revoked",
			c.Name, ErrUnheard)
	}
	return nil
}

// Listed fails unless the cluster has a node.
func (id *Identity) Listed(peer Peer) error {
	config, isPeer := id.Cluster.Now(), func(n *cluster.Node) bool {
		return n != nil && n.Name == peer.Name && n.Role == peer.Role && n.Location == peer.Location
	}
	if !isPeer(config.Node(peer.Name)) && !slices.ContainsFunc(config.Origin().Vouched, isPeer) {
		return fmt.Errorf("this node's cluster map has no %s named %s at %s", peer.Role, peer.Name, peer.Location)
	}
	return nil
}

func peerFor(n *cluster.Node) Peer { return Peer{Name: n.Name, Location: n.Location, Role: n.Role} }
