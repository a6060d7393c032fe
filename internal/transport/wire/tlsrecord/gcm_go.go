//go:build !openssl

package tlsrecord

import (
	"crypto/aes"
	"crypto/cipher"

	"github.com/halcyon-daq/butterfly/internal/base/assert"
)

// Library says whose AES-GCM this build has.
func Library() string { return "Go" }

type gcm struct{ aead cipher.AEAD }

func newGCM(key []byte) *gcm {
	return &gcm{assert.Must(cipher.NewGCM(assert.Must(aes.NewCipher(key))))}
}

// seal fills a record whose header is written. Go takes the content and its type only in one piece, so they are copied.
func (g *gcm) seal(record []byte, nonce *[nonceSize]byte, content []byte, kind byte) {
	inner := append(append(record[headerSize:headerSize], content...), kind)
	g.aead.Seal(inner[:0], nonce[:], inner, record[:headerSize])
}

func (g *gcm) open(out []byte, nonce *[nonceSize]byte, record []byte) bool {
	_, err := g.aead.Open(out[:0], nonce[:], record[headerSize:], record[:headerSize])
	return err == nil
}
