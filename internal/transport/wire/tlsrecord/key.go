package tlsrecord

import (
	"bytes"
	"crypto/hkdf"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"sync"

	"github.com/halcyon-daq/butterfly/internal/base/assert"
)

const keySize, nonceSize = 16, 12

// A trafficKey protects one direction of a connection with TLS_AES_128_GCM_SHA256.
type trafficKey struct {
	secret    []byte
	gcm       *gcm
	iv, nonce [nonceSize]byte
	records   uint64 // how many it has sealed or opened
}

// newTrafficKey follows section 7.3 of RFC 8446.
func newTrafficKey(secret []byte) *trafficKey {
	return &trafficKey{
		secret: secret,
		gcm:    newGCM(expand(secret, "key", keySize)),
		iv:     [nonceSize]byte(expand(secret, "iv", nonceSize)),
	}
}

// next is the key that follows a key update.
func (k *trafficKey) next() *trafficKey {
	return newTrafficKey(expand(k.secret, "traffic upd", sha256.Size))
}

// expand is HKDF-Expand-Label with no context.
func expand(secret []byte, label string, size int) []byte {
	label = "tls13 " + label
	info := string([]byte{0, byte(size), byte(len(label))}) + label + "\x00"
	return assert.Must(hkdf.Expand(sha256.New, secret, info, size))
}

func (k *trafficKey) nextNonce() *[nonceSize]byte {
	k.nonce = k.iv
	binary.BigEndian.PutUint64(k.nonce[4:], binary.BigEndian.Uint64(k.iv[4:])^k.records)
	k.records++
	return &k.nonce
}

// seal puts a record at the start of room, and returns its size.
func (k *trafficKey) seal(room, content []byte, kind byte) int {
	record := room[:len(content)+overhead]
	record[0], record[1], record[2] = typeData, 3, 3
	binary.BigEndian.PutUint16(record[3:], uint16(len(record)-headerSize))
	k.gcm.seal(record, k.nextNonce(), content, kind)
	return len(record)
}

// open decrypts a record's content, type and padding into out, which is either their own place or clear of the record.
// If the record is not genuine, out is zeroed.
func (k *trafficKey) open(out, record []byte) bool {
	return k.gcm.open(out[:len(record)-headerSize-tagSize], k.nextNonce(), record)
}

// Check is a known-answer test of this build's AES-GCM on this processor. No connection is made if it fails.
var Check = sync.OnceValue(func() error {
	const want = "b483fb61d434eded554cb51ad3db936280f2a8e9d296d64f48b58f59fac4edce" // from Python's cryptography
	secret, content := bytes.Repeat([]byte{1}, sha256.Size), bytes.Repeat([]byte("frame"), maxContent)[:maxContent]
	record, out := make([]byte, maxContent+overhead), make([]byte, maxContent+1)
	newTrafficKey(secret).seal(record, content, typeData)
	sealed := fmt.Sprintf("%x", sha256.Sum256(record)) == want
	opened := newTrafficKey(secret).open(out, record) && bytes.Equal(out, append(content, typeData))
	record[len(record)/2] ^= 1
	if !sealed || !opened || newTrafficKey(secret).open(out, record) {
		return fmt.Errorf("the AES-GCM of %s gives wrong answers on this machine", Library())
	}
	return nil
})
