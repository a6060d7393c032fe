package auth

import (
	"crypto"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"encoding/base64"
	"errors"
	"slices"
	"strings"

	"github.com/halcyon-daq/butterfly/internal/transport/auth/adminsig"
)

// The admin's token ends in a signing key, which the authority has certified. A keeper has that key only while it
// serves an admin's request. So its signature shows any node what an admin has asked for, and does not show the token.

// keyMark comes between a token and its key.
const keyMark = "."

// ErrNoAdminKey refuses a token that an earlier release issued.
var ErrNoAdminKey = errors.New("this token has no key with which to sign the request for other nodes: " +
	"run `butterfly init`, which adds one to tokens/admin")

type adminKey struct {
	ed25519.PrivateKey
	certificate []byte // the authority's signature of the public half
}

// withAdminKey ends a token in a new key.
func withAdminKey(token string, authority *tls.Certificate) (string, error) {
	public, private, err := ed25519.GenerateKey(nil)
	if err != nil {
		return "", err
	}
	signer := authority.PrivateKey.(crypto.Signer)
	certificate, err := crypto.SignMessage(signer, rand.Reader, adminsig.KeyMessage(public), crypto.SHA256)
	return token + keyMark + base64.RawURLEncoding.EncodeToString(slices.Concat(private.Seed(), certificate)), err
}

func adminKeyIn(token string) (_ adminKey, ok bool) {
	_, text, _ := strings.Cut(token, keyMark)
	key, err := base64.RawURLEncoding.Strict().DecodeString(text)
	if err != nil || len(key) <= ed25519.SeedSize {
		return adminKey{}, false
	}
	return adminKey{ed25519.NewKeyFromSeed(key[:ed25519.SeedSize]), key[ed25519.SeedSize:]}, true
}

func (k adminKey) public() ed25519.PublicKey { return k.Public().(ed25519.PublicKey) }

// An AdminSigner signs a message for CheckAdmin.
type AdminSigner func(message []byte) []byte

// SignerOf signs with the key in an admin's token. It gives the signature, the public key, and then its certificate.
func SignerOf(token string) (AdminSigner, error) {
	key, ok := adminKeyIn(token)
	if !ok {
		return nil, ErrNoAdminKey
	}
	return func(message []byte) []byte {
		return slices.Concat(ed25519.Sign(key.PrivateKey, message), []byte(key.public()), key.certificate)
	}, nil
}

// CheckAdmin reports whether a message was signed with an admin's token of this node's authority.
func (id *Identity) CheckAdmin(message, signed []byte) bool {
	return adminsig.Check(id.authority, message, signed)
}
