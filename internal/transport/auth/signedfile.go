package auth

import (
	"crypto"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"path/filepath"
)

// SignFile signs a cluster file with the authority's key, which is in a secrets directory. The number must be above
// that of every earlier signature, so that an old file cannot pass for the newest.
// The admin token could not stand in for that key, since every keeper is shown the token.
func SignFile(secrets string, text []byte, number int64) ([]byte, error) {
	authority, err := authorityIn(secrets)
	if err != nil {
		return nil, err
	}
	key := authority.PrivateKey.(crypto.Signer)
	return crypto.SignMessage(key, rand.Reader, fileMessage(text, number), crypto.SHA256)
}

// CheckFile verifies what SignFile returned.
func (id *Identity) CheckFile(text []byte, number int64, signature []byte) error {
	return checkFile(id.authority, text, number, signature)
}

// CheckFileIn is CheckFile for the authority of a secrets directory.
func CheckFileIn(secrets string, text []byte, number int64, signature []byte) error {
	authority, err := authorityIn(secrets)
	if err != nil {
		return err
	}
	return checkFile(authority.Leaf, text, number, signature)
}

func authorityIn(secrets string) (tls.Certificate, error) {
	path := filepath.Join(secrets, authorityFile)
	return tls.LoadX509KeyPair(path, path)
}

func checkFile(authority *x509.Certificate, text []byte, number int64, signature []byte) error {
	if authority.CheckSignature(x509.ECDSAWithSHA256, fileMessage(text, number), signature) != nil {
		return errors.New("the file was not signed by this cluster's authority")
	}
	return nil
}

// fileMessage begins unlike a certificate or a token, so that its signature cannot pass for theirs.
// Earlier releases have saved signatures with no number.
func fileMessage(text []byte, number int64) []byte {
	if number == 0 {
		return append([]byte("Butterfly cluster file, version 1:\n"), text...)
	}
	return fmt.Appendf(nil, "Butterfly cluster file, version 2, number %d:\n%s", number, text)
}
