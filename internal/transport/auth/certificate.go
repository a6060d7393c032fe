package auth

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"errors"
	"fmt"
	"math/big"
	"net"
	"slices"
	"time"

	"github.com/halcyon-daq/butterfly/internal/config/cluster"
)

const (
	day          = 24 * time.Hour
	backdate     = 30 * day // so that a machine whose clock is behind accepts a new certificate
	nodeLifetime = 2 * 365 * day
	caLifetime   = 20 * 365 * day
)

func caTemplate(c *cluster.Config, now time.Time) *x509.Certificate {
	return &x509.Certificate{
		Subject:               pkix.Name{CommonName: "Butterfly authority", Organization: []string{c.Name}},
		NotBefore:             now.Add(-backdate),
		NotAfter:              now.Add(caLifetime),
		KeyUsage:              x509.KeyUsageCertSign,
		IsCA:                  true,
		BasicConstraintsValid: true,
		MaxPathLenZero:        true,
	}
}

func nodeTemplate(c *cluster.Config, n *cluster.Node, serial int64, now time.Time) *x509.Certificate {
	t := &x509.Certificate{
		SerialNumber: big.NewInt(serial),
		Subject: pkix.Name{
			CommonName:         n.Name,
			Organization:       []string{c.Name},
			OrganizationalUnit: []string{string(n.Role)},
			Locality:           []string{n.Location},
		},
		NotBefore:   now.Add(-backdate),
		NotAfter:    now.Add(nodeLifetime),
		KeyUsage:    x509.KeyUsageDigitalSignature,
		ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth},
		DNSNames:    []string{n.Name},
	}
	if n.Addr != "" {
		t.ExtKeyUsage = append(t.ExtKeyUsage, x509.ExtKeyUsageServerAuth)
	}
	for _, host := range hostsOf(n) {
		if ip := net.ParseIP(host); ip != nil {
			t.IPAddresses = append(t.IPAddresses, ip)
		} else if host != n.Name {
			t.DNSNames = append(t.DNSNames, host)
		}
	}
	return t
}

func hostsOf(n *cluster.Node) []string {
	var hosts []string
	for _, addr := range []string{n.Addr, n.EtcdPeer, n.EtcdClient} {
		if host, _, err := net.SplitHostPort(addr); err == nil && !slices.Contains(hosts, host) {
			hosts = append(hosts, host)
		}
	}
	return hosts
}

// sign makes a new key and its certificate, together in PEM. With no authority,
// the certificate signs itself.
func sign(template *x509.Certificate, authority *tls.Certificate) ([]byte, error) {
	private, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return nil, err
	}
	if authority == nil {
		authority = &tls.Certificate{Leaf: template, PrivateKey: private}
	}
	cert, err := x509.CreateCertificate(rand.Reader, template, authority.Leaf, private.Public(), authority.PrivateKey)
	if err != nil {
		return nil, err
	}
	key, err := x509.MarshalPKCS8PrivateKey(private)
	if err != nil {
		return nil, err
	}
	return append(encodePEM("CERTIFICATE", cert), encodePEM("PRIVATE KEY", key)...), nil
}

func encodePEM(kind string, der []byte) []byte {
	return pem.EncodeToMemory(&pem.Block{Type: kind, Bytes: der})
}

// parseCertificates returns the certificates in some PEM text, and skips all else.
func parseCertificates(text []byte) (certs []*x509.Certificate) {
	for block, rest := pem.Decode(text); block != nil; block, rest = pem.Decode(rest) {
		if cert, err := x509.ParseCertificate(block.Bytes); err == nil {
			certs = append(certs, cert)
		}
	}
	return certs
}

// verifyNode checks that the authority issued a certificate to a node of this cluster, and that it is valid at a time.
// A wipe gives the cluster a new name and keeps its authority, so only the name keeps out a machine that missed it.
func verifyNode(cert *x509.Certificate, c *cluster.Config, roots *x509.CertPool, at time.Time) error {
	if !slices.Equal(cert.Subject.Organization, []string{c.Name}) {
		return fmt.Errorf("it is for cluster %v, not %s", cert.Subject.Organization, c.Name)
	}
	_, err := cert.Verify(x509.VerifyOptions{Roots: roots, CurrentTime: at, KeyUsages: []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth}})
	if err == nil && !cert.SerialNumber.IsInt64() {
		return errors.New("it has a random serial number, so it could not be revoked")
	}
	return err
}

// checkFit says why a certificate cannot serve a node as the cluster file now
// describes it. It leaves expiry aside, which is for peers to judge.
func checkFit(cert *x509.Certificate, c *cluster.Config, n *cluster.Node, roots *x509.CertPool) error {
	if err := verifyNode(cert, c, roots, cert.NotBefore.Add(backdate)); err != nil {
		return err
	}
	if peer, _ := peerIn(cert); peer != peerFor(n) {
		return fmt.Errorf("it is for %s, a %s at %s", peer.Name, peer.Role, peer.Location)
	}
	for _, host := range hostsOf(n) {
		if err := cert.VerifyHostname(host); err != nil {
			return err
		}
	}
	return nil
}
