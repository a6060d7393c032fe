package auth

import (
	"crypto"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"path/filepath"
)

// SignFile signs a cluster file with the authority's key, which is in a secrets directory.
// The admin token could not stand in for that key, since every keeper is shown the token.
func SignFile(secrets string, text []byte) ([]byte, error) {
	authority, err := authorityIn(secrets)
	if err != nil {
		return nil, err
	}
	return crypto.SignMessage(authority.PrivateKey.(crypto.Signer), rand.Reader, fileMessage(text), crypto.SHA256)
}

// CheckFile verifies what SignFile returned.
func (id *Identity) CheckFile(text, signature []byte) error {
	return checkFile(id.authority, text, signature)
}

// CheckFileIn is CheckFile for the authority of a secrets directory.
func CheckFileIn(secrets string, text, signature []byte) error {
	authority, err := authorityIn(secrets)
	if err != nil {
		return err
	}
	return checkFile(authority.Leaf, text, signature)
}

func authorityIn(secrets string) (tls.Certificate, error) {
	path := filepath.Join(secrets, authorityFile)
	return tls.LoadX509KeyPair(path, path)
}

func checkFile(authority *x509.Certificate, text, signature []byte) error {
	if authority.CheckSignature(x509.ECDSAWithSHA256, fileMessage(text), signature) != nil {
		return errors.New("the file was not signed by this cluster's authority")
	}
	return nil
}

// fileMessage begins unlike a certificate or a token, so that its signature cannot pass for theirs.
func fileMessage(text []byte) []byte {
	return append([]byte("Butterfly cluster file, version 1:\n"), text...)
}
