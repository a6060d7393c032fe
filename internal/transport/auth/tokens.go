package auth

import (
	"context"
	"crypto"
	"crypto/rand"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"encoding/base64"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"sync"

	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/transport/auth/adminsig"
)

// A Scope is something that a bearer token allows.
type Scope string

// The scopes. None implies another.
const (
	None    Scope = ""        // needs no token: the handler checks for itself
	Read    Scope = "read"    // catalogs, frames, results, status and metrics
	Write   Scope = "write"   // sending frames
	Control Scope = "control" // opening and ending runs, controlling the passes that every run gets
	Declare Scope = "declare" // stating a stream's extent, which whoever may write or control may do
	Process Scope = "process" // beginning and controlling any other pass
	Admin   Scope = "admin"   // deleting runs, revoking, profiling nodes
)

// ForPass is the scope that a request needs when its path names a pass. Those
// that belong to data taking are for those who control runs.
func (s Scope) ForPass(config *cluster.Config, pass string) Scope {
	if s == Process && config.TakesData(pass) {
		return Control
	}
	return s
}

// ErrOutOfScope is a genuine token's refusal. Any other error from
// Tokens.Check means that the token is not known to be genuine.
var ErrOutOfScope = errors.New("the token does not allow this")

// The static tokens that Init makes.
const (
	AdminToken     = "admin"
	PhysicistToken = "physicist"
	ReaderToken    = "reader"
	DetectorToken  = "detector"
)

// TokenPrefix comes before a static token's name wherever a node's name could stand too.
const TokenPrefix = "token:"

var staticScopes = map[string][]Scope{
	AdminToken:     {Read, Write, Control, Declare, Process, Admin},
	PhysicistToken: {Read, Process},
	ReaderToken:    {Read},
	DetectorToken:  {Write, Control, Declare},
}

// A static token is NAME-SERIAL-SIGNATURE. The authority signs it as it does a certificate,
// so a new one works at every node at once, and no node holds anything that could forge one.
func signToken(name string, serial int64, authority *tls.Certificate) (string, error) {
	digest := sha256.Sum256(tokenMessage(name, serial))
	signature, err := authority.PrivateKey.(crypto.Signer).Sign(rand.Reader, digest[:], crypto.SHA256)
	return fmt.Sprintf("%s-%d-%s", name, serial, base64.RawURLEncoding.EncodeToString(signature)), err
}

// tokenMessage is text, so its signature cannot pass for a certificate's.
func tokenMessage(name string, serial int64) []byte {
	return fmt.Appendf(nil, "Butterfly token, version 2: %s %d", name, serial)
}

var errForeignToken = errors.New("the token is not one of this cluster's")

func verifyToken(token string, authority *x509.Certificate) (Credential, error) {
	key, isKey := adminKeyIn(token)
	token, _, marked := strings.Cut(token, keyMark)
	if marked && (!isKey || !adminsig.Certifies(authority, key.public(), key.certificate)) {
		return Credential{}, errForeignToken
	}
	parts := strings.SplitN(token, "-", 3)
	if len(parts) != 3 || staticScopes[parts[0]] == nil {
		return Credential{}, errForeignToken
	}
	name := parts[0]
	serial, badSerial := strconv.ParseInt(parts[1], 10, 64)
	signature, badSignature := base64.RawURLEncoding.Strict().DecodeString(parts[2])
	// Each token has one spelling, or its holder could fill a node's memory of verified ones.
	if badSerial != nil || badSignature != nil || strconv.FormatInt(serial, 10) != parts[1] {
		return Credential{}, errForeignToken
	}
	if authority.CheckSignature(x509.ECDSAWithSHA256, tokenMessage(name, serial), signature) != nil {
		return Credential{}, errForeignToken
	}
	return Credential{TokenPrefix + name, serial}, nil
}

// Tokens checks clients' bearer tokens.
type Tokens struct {
	authority *x509.Certificate
	verified  sync.Map // a static token's hash to its Credential: a signature is slow to check
	issuer    *issuer  // nil unless the cluster file names one
}

// NewTokens accepts the static tokens of a node's authority, and those of its cluster's issuer.
func NewTokens(id *Identity) (t *Tokens, err error) {
	t = &Tokens{authority: id.authority}
	if id.config.OIDC != nil && id.self != nil && id.self.Addr != "" { // others serve no clients
		t.issuer, err = newIssuer(id.config.OIDC)
	}
	return t, err
}

// IssuerKeys gives nil if this node takes no issuer's tokens.
func (t *Tokens) IssuerKeys() *IssuerKeys {
	if t.issuer == nil {
		return nil
	}
	return t.issuer.keys
}

// Check verifies a token, and that it has the scope at a URL's path. It leaves
// revocations to the caller. An issuer's token has the name user:SUBJECT.
func (t *Tokens) Check(ctx context.Context, token string, scope Scope, path string) (Credential, error) {
	if t.issuer != nil && strings.Count(token, ".") == 2 {
		subject, err := t.issuer.check(ctx, token, scope, path)
		return Credential{Name: "user:" + subject}, err
	}
	credential, err := t.verify(token)
	if err == nil && !slices.Contains(staticScopes[strings.TrimPrefix(credential.Name, TokenPrefix)], scope) {
		err = fmt.Errorf("%w: it needs the %s scope", ErrOutOfScope, scope)
	}
	return credential, err
}

func (t *Tokens) verify(token string) (Credential, error) {
	// Comparing hashes in variable time tells an attacker nothing of the tokens.
	hash := sha256.Sum256([]byte(token))
	if known, ok := t.verified.Load(hash); ok {
		return known.(Credential), nil
	}
	credential, err := verifyToken(token, t.authority)
	if err == nil {
		t.verified.Store(hash, credential)
	}
	return credential, err
}
