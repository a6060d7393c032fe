// Package adminsig checks what an admin's token has signed. Nodes and clients share it.
package adminsig

import (
	"crypto/ed25519"
	"crypto/x509"
	"fmt"
)

// KeyMessage is what the authority signs to certify an admin's key. It begins unlike all else that the authority signs.
func KeyMessage(key ed25519.PublicKey) []byte {
	return fmt.Appendf(nil, "Butterfly admin key, version 1: %x", key)
}

// RevocationMessage is what an admin signs to revoke a name's credentials, up to and including a serial.
// It begins unlike all else that an admin's key signs.
func RevocationMessage(cluster, name string, serial int64) []byte {
	return fmt.Appendf(nil, "Butterfly revocation, version 1: %q %q %d", cluster, name, serial)
}

// Certifies reports whether a certificate is the authority's signature of an admin's key.
func Certifies(authority *x509.Certificate, key ed25519.PublicKey, certificate []byte) bool {
	return authority.CheckSignature(x509.ECDSAWithSHA256, KeyMessage(key), certificate) == nil
}

// Check reports whether an admin of the authority has signed a message. The argument signed is the signature, the
// public key, and then that key's certificate.
func Check(authority *x509.Certificate, message, signed []byte) bool {
	const keyEnd = ed25519.SignatureSize + ed25519.PublicKeySize
	if len(signed) <= keyEnd {
		return false
	}
	signature, key := signed[:ed25519.SignatureSize], signed[ed25519.SignatureSize:keyEnd]
	return Certifies(authority, key, signed[keyEnd:]) && ed25519.Verify(key, message, signature)
}
