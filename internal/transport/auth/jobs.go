package auth

import (
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/halcyon-daq/butterfly/internal/base/clock"
	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
)

// A batch job's credential is a short-lived certificate that its worker node's key has
// signed, much like a grid proxy. So the node's key stays where jobs are submitted, and
// revoking the node shuts out all its jobs. The node's certificate is no X.509 authority,
// so nothing but a Butterfly node accepts what it signs, and then only as its job.

const (
	// JobSerial is every job's serial: a job's name is used once, and stays revoked.
	JobSerial = 1
	// MaxJobLifetime leaves room for a long queue and a long job.
	MaxJobLifetime = 7 * day
)

// IssueJob makes the credential of one job of this worker node. In PEM, it has the job's
// certificate and key, the node's certificate and the authority's: all that the job needs.
func (id *Identity) IssueJob(job string, lifetime time.Duration) ([]byte, error) {
	if err := frame.CheckName(job); err != nil {
		return nil, fmt.Errorf("the job's name: %w", err)
	}
	if lifetime <= 0 || lifetime > MaxJobLifetime {
		return nil, fmt.Errorf("a job's credential lasts for more than 0s and at most %v", MaxJobLifetime)
	}
	node, err := id.certificate()
	if err != nil {
		return nil, err
	}
	now := clock.Now()
	pair, err := sign(&x509.Certificate{
		Subject:     pkix.Name{CommonName: job},
		NotBefore:   now.Add(-backdate),
		NotAfter:    now.Add(lifetime),
		KeyUsage:    x509.KeyUsageDigitalSignature,
		ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth},
	}, node)
	if err != nil {
		return nil, err
	}
	return slices.Concat(pair, encodePEM("CERTIFICATE", node.Leaf.Raw), encodePEM("CERTIFICATE", id.authority.Raw)), nil
}

// LoadJob is LoadIdentity for a job, which reads nothing from the secrets directory.
func LoadJob(c *cluster.Config, self *cluster.Node, credential []byte) (*Identity, error) {
	pair, err := tls.X509KeyPair(credential, credential)
	chain := parseCertificates(credential)
	if err != nil || len(chain) != 3 {
		return nil, errors.New("that is not a job's credential, as `butterfly credential` prints one")
	}
	job, node, authority := chain[0], chain[1], chain[2]
	id := newIdentity(c, authority)
	if err := errors.Join(checkFit(node, c, self, id.roots), verifyJob(job, node, clock.Now())); err != nil {
		return nil, fmt.Errorf("the job's credential: %w", err)
	}
	pair.Certificate = pair.Certificate[:2]
	id.cert = &pair
	return id, nil
}

// verifyJob checks a job's certificate against its node's, which the caller has verified.
func verifyJob(job, node *x509.Certificate, now time.Time) error {
	if peer, _ := peerIn(node); peer.Role != cluster.Worker {
		return errors.New("only a worker has jobs")
	}
	if len(job.Subject.Names) != 1 {
		return errors.New("it claims more than a job's name")
	}
	if err := node.CheckSignature(job.SignatureAlgorithm, job.RawTBSCertificate, job.Signature); err != nil {
		return fmt.Errorf("its node did not sign it: %w", err)
	}
	if now.After(job.NotAfter) {
		return fmt.Errorf("it expired at %s", job.NotAfter.Format(time.RFC3339))
	}
	return nil
}
