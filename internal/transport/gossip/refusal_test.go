package gossip

import (
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"os"
	"path/filepath"
	"testing"

	"github.com/halcyon-daq/butterfly/internal/transport/auth"
)

// postdate gives a node the certificate that others would see if their clocks were a year behind.
func (s *Service) postdate() {
	secrets := s.config.Now().Secrets
	path := filepath.Join(secrets, "nodes", s.self.Name, "node.pem")
	authority := must(tls.LoadX509KeyPair(filepath.Join(secrets, "ca.pem"), filepath.Join(secrets, "authority.pem")))
	own := must(tls.LoadX509KeyPair(path, path))
	own.Leaf.NotBefore = own.Leaf.NotBefore.AddDate(1, 0, 0)
	leaf := own.Leaf
	cert := must(x509.CreateCertificate(rand.Reader, leaf, authority.Leaf, leaf.PublicKey, authority.PrivateKey))
	text := pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: cert})
	key := &pem.Block{Type: "PRIVATE KEY", Bytes: must(x509.MarshalPKCS8PrivateKey(own.PrivateKey))}
	must(0, os.WriteFile(path+".new", append(text, pem.EncodeToMemory(key)...), 0o600))
	must(0, os.Rename(path+".new", path))
}

// Bug 4021.
func TestOnlyARevocationPassesForOne(t *testing.T) {
	others := []string{"store-0", "store-1", "store-2"}
	services := newServices(t, others...)
	refusedByAll := func(s *Service) error {
		serial := s.identity.Leaf().SerialNumber.Int64()
		for _, n := range s.followed() {
			_, err := exchange.Call(t.Context(), s.client, n, request{})
			if err == nil {
				t.Errorf("%s accepts %s", n.Name, s.self.Name)
			}
			s.noteOutcome(n, serial, err)
		}
		return s.identity.Revoked()
	}
	sound, revoked := services["keeper"], services["keeper-1"]
	sound.postdate()
	if err := refusedByAll(sound); err != nil {
		t.Errorf("beside wrong clocks, %v", err)
	}
	for _, name := range others {
		services[name].identity.Revocations.Add(auth.Serials{revoked.self.Name: forever})
	}
	if refusedByAll(revoked) == nil {
		t.Error("a revoked keeper does not act so")
	}
}
