package client

import (
	"crypto"
	"crypto/ecdsa"
	"crypto/ed25519"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/base64"
	"fmt"
	"math/big"
	"slices"
	"testing"

	"github.com/halcyon-daq/butterfly/internal/base/assert"
	"github.com/halcyon-daq/butterfly/internal/transport/auth/adminsig"
)

// Bug 6060. python/tests/test_thief.py plays it with every client, on a cluster.
func TestOnlyAnAdminsSignatureRevokesAKeeper(t *testing.T) {
	newKey := func() *ecdsa.PrivateKey { return assert.Must(ecdsa.GenerateKey(elliptic.P256(), rand.Reader)) }
	authority := newKey()
	chain := []*x509.Certificate{
		{SerialNumber: big.NewInt(7), Subject: pkix.Name{CommonName: "keeper", Organization: []string{"test"}}},
		{PublicKey: authority.Public()},
	}
	proof := func(by *ecdsa.PrivateKey, cluster, name string, signed, claimed int64) string {
		public, private, _ := ed25519.GenerateKey(nil)
		certificate := assert.Must(crypto.SignMessage(by, rand.Reader, adminsig.KeyMessage(public), crypto.SHA256))
		signature := ed25519.Sign(private, adminsig.RevocationMessage(cluster, name, signed))
		text := base64.StdEncoding.EncodeToString(slices.Concat(signature, []byte(public), certificate))
		return fmt.Sprint(claimed, " ", text)
	}
	for _, serial := range []int64{7, 8} {
		if !provesRevoked(proof(authority, "test", "keeper", serial, serial), chain) {
			t.Errorf("a revocation up to the serial %d is passed over", serial)
		}
	}
	for name, value := range map[string]string{
		"no signature":            "7 ",
		"another authority's":     proof(newKey(), "test", "keeper", 7, 7),
		"another node's":          proof(authority, "test", "thief", 7, 7),
		"one from before a wipe":  proof(authority, "earlier", "keeper", 7, 7),
		"an older certificate's":  proof(authority, "test", "keeper", 6, 6),
		"one with a false serial": proof(authority, "test", "keeper", 6, 7),
	} {
		if provesRevoked(value, chain) {
			t.Errorf("%s shuts the client out of a keeper", name)
		}
	}
}
