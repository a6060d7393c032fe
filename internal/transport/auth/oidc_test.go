package auth

import (
	"crypto"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"encoding/base64"
	"encoding/json"
	"errors"
	"log/slog"
	"maps"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/coreos/go-oidc/v3/oidc"
	"github.com/coreos/go-oidc/v3/oidc/oidctest"
	"github.com/go-jose/go-jose/v4"

	"github.com/halcyon-daq/butterfly/internal/base/statefile"
	"github.com/halcyon-daq/butterfly/internal/config/cluster"
)

type claims = map[string]any

type testIssuer struct {
	url    string
	key    crypto.Signer
	down   atomic.Bool
	config *cluster.Config
}

func newKey() crypto.Signer { return must(ecdsa.GenerateKey(elliptic.P256(), rand.Reader)) }

func startIssuer(t *testing.T) *testIssuer {
	i := &testIssuer{key: newKey(), config: newConfig(t)}
	handler := &oidctest.Server{PublicKeys: []oidctest.PublicKey{{PublicKey: i.key.Public(), KeyID: "k", Algorithm: oidc.ES256}}}
	server := httptest.NewTLSServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if i.down.Load() {
			panic(http.ErrAbortHandler)
		}
		handler.ServeHTTP(w, r)
	}))
	t.Cleanup(server.Close)
	i.url = server.URL
	handler.SetIssuer(i.url)
	i.config.OIDC = &cluster.OIDC{Issuer: i.url, Audience: "halcyon", CA: filepath.Join(t.TempDir(), "ca.pem")}
	must(0, os.WriteFile(i.config.OIDC.CA, encodePEM("CERTIFICATE", server.Certificate().Raw), 0o600))
	return i
}

func (i *testIssuer) token(key crypto.Signer, changes claims) string {
	all := claims{"iss": i.url, "aud": "halcyon", "sub": "ada", "exp": time.Now().Add(time.Hour).Unix(), "scope": "storage.read:/"}
	maps.Copy(all, changes)
	maps.DeleteFunc(all, func(_ string, v any) bool { return v == nil })
	return oidctest.SignIDToken(key, "k", oidc.ES256, string(must(json.Marshal(all))))
}

func TestJWTs(t *testing.T) {
	i := startIssuer(t)
	tokens := tokensOf(i.config)
	good := i.token(i.key, nil)
	if _, err := tokens.Check(t.Context(), good, Read, "/v1/runs/1"); err != nil {
		t.Fatal(err)
	}
	if _, err := tokens.Check(t.Context(), good, Write, "/v1/runs/1"); !errors.Is(err, ErrOutOfScope) {
		t.Errorf("a reader that writes: %v", err)
	}

	parts, other := strings.Split(good, "."), strings.Split(i.token(i.key, claims{"sub": "eve"}), ".")
	for name, token := range map[string]string{
		"expired":          i.token(i.key, claims{"exp": time.Now().Add(-time.Minute).Unix()}),
		"never expiring":   i.token(i.key, claims{"exp": nil}),
		"not yet valid":    i.token(i.key, claims{"nbf": time.Now().Add(time.Hour).Unix()}),
		"forged":           i.token(newKey(), nil),
		"altered":          parts[0] + "." + other[1] + "." + parts[2],
		"unsigned":         base64.RawURLEncoding.EncodeToString([]byte(`{"alg":"none"}`)) + "." + parts[1] + ".",
		"another audience": i.token(i.key, claims{"aud": "other"}),
		"no audience":      i.token(i.key, claims{"aud": nil}),
		"no subject":       i.token(i.key, claims{"sub": nil}),
		"a later profile":  i.token(i.key, claims{"wlcg.ver": "2.0"}),
		"a pathless scope": i.token(i.key, claims{"scope": "storage.read:/ storage.create"}),
		"another issuer":   i.token(i.key, claims{"iss": "https://other.example"}),
	} {
		if _, err := tokens.Check(t.Context(), token, Read, "/v1/runs/1"); err == nil || errors.Is(err, ErrOutOfScope) {
			t.Errorf("%s: passed for genuine (%v)", name, err)
		}
	}
}

func TestIssuerDown(t *testing.T) {
	i := startIssuer(t)
	i.down.Store(true)
	tokens := tokensOf(i.config)
	check := func(token string) error {
		_, err := tokens.Check(t.Context(), token, Read, "/v1/status")
		return err
	}
	if err := check(must(ReadToken(i.config, ReaderToken))); err != nil {
		t.Errorf("a static token: %v", err)
	}
	if err := check(i.token(i.key, nil)); !errors.Is(err, ErrIssuerAway) {
		t.Errorf("with no key to check it by: %v", err)
	}
	if err := check(i.token(i.key, claims{"exp": 1})); err == nil || errors.Is(err, ErrIssuerAway) {
		t.Errorf("an expired token needs no key to be denied: %v", err)
	}
	i.down.Store(false)
	if err := check(i.token(i.key, nil)); err != nil {
		t.Errorf("once the issuer is up: %v", err)
	}
	i.down.Store(true)
	if err := check(i.token(i.key, nil)); err != nil {
		t.Errorf("with its key known: %v", err)
	}
	if err := check(i.token(newKey(), nil)); !errors.Is(err, errBadSignature) {
		t.Errorf("a forgery under a known key's name: %v", err)
	}
}

func TestSavedKeysServeOnlyTheirIssuerUntilItWithdrawsThem(t *testing.T) {
	i, withdrawn, dir := startIssuer(t), newKey(), must(os.OpenRoot(t.TempDir()))
	defer dir.Close()
	i.down.Store(true)
	fileOf := func(issuer string) string {
		saved := savedKeys{issuer, []jose.JSONWebKey{{Key: withdrawn.Public(), KeyID: "k"}}}
		return statefile.WithChecksum(string(must(json.Marshal(saved))) + "\n")
	}
	var tokens *Tokens
	check := func() error {
		_, err := tokens.Check(t.Context(), i.token(withdrawn, nil), Read, "/v1/status")
		return err
	}
	for _, c := range []struct {
		file string
		want error
	}{{fileOf("https://other.example"), ErrIssuerAway}, {" " + fileOf(i.url), ErrIssuerAway}, {fileOf(i.url), nil}} {
		must(0, dir.WriteFile(issuerKeysFile, []byte(c.file), 0o600))
		tokens = tokensOf(i.config)
		if tokens.IssuerKeys().load(dir); !errors.Is(check(), c.want) {
			t.Errorf("with the file %q: %v", c.file, check())
		}
	}
	i.down.Store(false)
	go tokens.IssuerKeys().Follow(t.Context(), slog.New(slog.DiscardHandler))
	for check() == nil {
		time.Sleep(time.Millisecond)
	}
}

func TestGrants(t *testing.T) {
	for _, c := range []struct {
		claim string
		scope Scope
		path  string
		want  bool
	}{
		{"storage.read:/", Read, "/metrics", true},
		{"openid storage.read:/runs/1", Read, "/v1/runs/1", true},
		{"storage.read:/runs/1/", Read, "/v1/runs/1/catalog", true},
		{"storage.read:/runs/1", Read, "/v1/runs/12/catalog", false},
		{"storage.read:/runs/1", Read, "/v1/runs", false},
		{"storage.read", Read, "/v1/runs", false},
		{"storage.read:", Read, "/v1/runs", false},
		{"storage.stage:/", Read, "/v1/runs", false}, // the profile's first version had it include reading
		{"storage.create:/", Read, "/v1/runs", false},
		{"storage.read:/ storage.create:/runs/2", Write, "/v1/runs/1/streams/a/frames/0", false},
		{"storage.read:/ storage.create:/runs/2", Write, "/v1/runs/2/streams/a/frames/0", true},
		{"storage.create:/ storage.modify:/ compute.create", Control, "/v1/runs/2/end", false},
		{"storage.create:/runs/2", Write, "/v1/revoked", true}, // bug 3721
		{"storage.read:/", Write, "/v1/revoked", false},
		{"butterfly.control:/runs", Control, "/v1/runs/2/end", true},
		{"storage.create:/ storage.modify:/", Process, "/v1/runs/2/passes/p", false},
		{"compute.create", Process, "/v1/runs/2/passes/p", true},
		{"compute.create:/runs/1", Process, "/v1/runs/2/passes/p", false},
		{"storage.modify:/ storage.create:/ admin:/", Admin, "/v1/runs/2", false},
	} {
		if got := grants(c.claim, c.scope, c.path); got != c.want {
			t.Errorf("grants(%q, %s, %s) = %v", c.claim, c.scope, c.path, got)
		}
	}
}

func FuzzGrants(f *testing.F) {
	f.Add("storage.read:/runs/1 storage.create:/", "/v1/runs/1")
	f.Fuzz(func(t *testing.T, claim, path string) {
		if grants(claim, Admin, path) || grants(claim, Read, path) && !strings.Contains(claim, "storage.read:/") {
			t.Error("granted what the claim does not name")
		}
	})
}
