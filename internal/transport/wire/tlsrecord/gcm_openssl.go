//go:build openssl

package tlsrecord

/*
#cgo LDFLAGS: -lcrypto
#cgo noescape gcm_new
#cgo noescape gcm_seal
#cgo noescape gcm_open
#cgo nocallback gcm_new
#cgo nocallback gcm_seal
#cgo nocallback gcm_open

#include <openssl/core_names.h>
#include <openssl/crypto.h>
#include <openssl/evp.h>

#if !OPENSSL_VERSION_PREREQ(3, 2)
#error "OpenSSL 3.2 or later is needed: scripts/build fetches one"
#endif

enum { HEADER = 5, TAG = 16 };

// The host's openssl.cnf belongs to another OpenSSL, and could name modules that a static program cannot load.
// Nothing is freed at exit, when other threads may still be sealing.
static EVP_CIPHER *gcm_fetch(void) {
	if (!OPENSSL_init_crypto(OPENSSL_INIT_NO_LOAD_CONFIG | OPENSSL_INIT_NO_ATEXIT, NULL)) return NULL;
	return EVP_CIPHER_fetch(NULL, "AES-128-GCM", NULL);
}

static EVP_CIPHER_CTX *gcm_new(EVP_CIPHER *cipher, const unsigned char *key) {
	EVP_CIPHER_CTX *c = EVP_CIPHER_CTX_new();
	if (c != NULL && EVP_EncryptInit_ex2(c, cipher, key, NULL, NULL)) return c;
	EVP_CIPHER_CTX_free(c);
	return NULL;
}

static int gcm_seal(EVP_CIPHER_CTX *c, unsigned char *record, const unsigned char *nonce,
	const unsigned char *content, int size, unsigned char kind) {
	unsigned char *out = record + HEADER, *tag = out + size + 1;
	OSSL_PARAM params[] = {OSSL_PARAM_octet_string(OSSL_CIPHER_PARAM_AEAD_TAG, tag, TAG), OSSL_PARAM_END};
	int n;
	return EVP_EncryptInit_ex2(c, NULL, NULL, nonce, NULL) && EVP_EncryptUpdate(c, NULL, &n, record, HEADER) &&
		EVP_EncryptUpdate(c, out, &n, content, size) && EVP_EncryptUpdate(c, out + size, &n, &kind, 1) &&
		EVP_EncryptFinal_ex(c, tag, &n) && EVP_CIPHER_CTX_get_params(c, params);
}

static int gcm_open(EVP_CIPHER_CTX *c, unsigned char *out, int size, const unsigned char *nonce,
	unsigned char *record) {
	unsigned char *in = record + HEADER, *tag = in + size;
	OSSL_PARAM params[] = {OSSL_PARAM_octet_string(OSSL_CIPHER_PARAM_AEAD_TAG, tag, TAG), OSSL_PARAM_END};
	int n;
	return EVP_DecryptInit_ex2(c, NULL, NULL, nonce, params) && EVP_DecryptUpdate(c, NULL, &n, record, HEADER) &&
		EVP_DecryptUpdate(c, out, &n, in, size) && EVP_DecryptFinal_ex(c, tag, &n) > 0;
}
*/
import "C"

import (
	"runtime"
	"sync"
	"unsafe"
)

// Library says whose AES-GCM this build has.
func Library() string { return "OpenSSL " + C.GoString(C.OpenSSL_version(C.OPENSSL_VERSION_STRING)) }

var aes128GCM = sync.OnceValue(func() *C.EVP_CIPHER { return C.gcm_fetch() })

// A gcm serves one goroutine at a time.
type gcm struct{ context *C.EVP_CIPHER_CTX }

func newGCM(key []byte) *gcm {
	g := &gcm{C.gcm_new(aes128GCM(), start(key[:keySize]))}
	if g.context == nil {
		panic("OpenSSL could not set up AES-128-GCM")
	}
	runtime.AddCleanup(g, func(context *C.EVP_CIPHER_CTX) { C.EVP_CIPHER_CTX_free(context) }, g.context)
	return g
}

func start(p []byte) *C.uchar { return (*C.uchar)(unsafe.SliceData(p)) }

// seal fills a record whose header is written.
func (g *gcm) seal(record []byte, nonce *[nonceSize]byte, content []byte, kind byte) {
	record = record[:len(content)+overhead]
	if C.gcm_seal(g.context, start(record), start(nonce[:]), start(content), C.int(len(content)), C.uchar(kind)) == 0 {
		panic("OpenSSL could not seal a record")
	}
	runtime.KeepAlive(g)
}

func (g *gcm) open(out []byte, nonce *[nonceSize]byte, record []byte) bool {
	record = record[:headerSize+len(out)+tagSize]
	genuine := C.gcm_open(g.context, start(out), C.int(len(out)), start(nonce[:]), start(record)) != 0
	runtime.KeepAlive(g)
	if !genuine {
		clear(out)
	}
	return genuine
}
