package auth

import (
	"context"
	"crypto/tls"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/coreos/go-oidc/v3/oidc"
	"golang.org/x/sync/singleflight"
	"golang.org/x/time/rate"

	"github.com/halcyon-daq/butterfly/internal/clock"
	"github.com/halcyon-daq/butterfly/internal/cluster"
)

const (
	issuerTimeout = 5 * time.Second
	// Any forged token sends us to the issuer for new keys. This keeps a flood
	// of them from being passed on.
	issuerGap   = time.Second
	issuerBurst = 4

	// basePath is what the paths in WLCG scopes are relative to.
	basePath = "/v1"
)

// wlcgScopes says what each scope in an issuer's token allows here. The WLCG
// profile has no scope for run control, so that one is our own.
// None of them gives Admin, so no outside issuer can have a run deleted.
var wlcgScopes = map[string][]Scope{
	"storage.read":      {Read},
	"storage.create":    {Write},
	"storage.modify":    {Write}, // the profile makes it a superset of create
	"compute.create":    {Process},
	"butterfly.control": {Control},
}

// An issuer checks JSON Web Tokens. It is first contacted when one arrives,
// so its being down stops neither a node nor the static tokens.
type issuer struct {
	config    *cluster.OIDC
	client    *http.Client
	discovery singleflight.Group
	verifier  atomic.Pointer[oidc.IDTokenVerifier]
}

func newIssuer(config *cluster.OIDC) (*issuer, error) {
	transport := &http.Transport{Proxy: http.ProxyFromEnvironment}
	if config.CA != "" {
		roots, err := LoadCA(config.CA)
		if err != nil {
			return nil, fmt.Errorf("oidc.ca: %w", err)
		}
		transport.TLSClientConfig = &tls.Config{RootCAs: roots}
	}
	paced := pacedTransport{transport, rate.NewLimiter(rate.Every(issuerGap), issuerBurst)}
	return &issuer{config: config, client: &http.Client{Transport: paced, Timeout: issuerTimeout}}, nil
}

type pacedTransport struct {
	next    http.RoundTripper
	limiter *rate.Limiter
}

func (t pacedTransport) RoundTrip(r *http.Request) (*http.Response, error) {
	if err := t.limiter.Wait(r.Context()); err != nil {
		return nil, err
	}
	return t.next.RoundTrip(r)
}

func (i *issuer) check(ctx context.Context, token string, scope Scope, path string) (subject string, err error) {
	if i.verifier.Load() == nil {
		select {
		case found := <-i.discovery.DoChan("", func() (any, error) { return nil, i.discover() }):
			if found.Err != nil {
				return "", fmt.Errorf("the token's issuer cannot be reached: %w", found.Err)
			}
		case <-ctx.Done():
			return "", ctx.Err()
		}
	}
	verified, err := i.verifier.Load().Verify(ctx, token)
	if err != nil {
		return "", err
	}
	var claims struct {
		Scope string `json:"scope"`
	}
	if err := verified.Claims(&claims); err != nil {
		return "", err
	}
	if !grants(claims.Scope, scope, path) {
		return "", fmt.Errorf("%w: its scopes do not give %s at %.200s", ErrOutOfScope, scope, path)
	}
	return verified.Subject, nil
}

func (i *issuer) discover() error {
	provider, err := oidc.NewProvider(oidc.ClientContext(context.Background(), i.client), i.config.Issuer)
	if err != nil {
		return err
	}
	i.verifier.Store(provider.Verifier(&oidc.Config{
		ClientID:             i.config.Audience,
		SupportedSigningAlgs: []string{oidc.RS256, oidc.ES256}, // the two that the profile names
		Now:                  clock.Now,
	}))
	return nil
}

// grants reports whether a scope claim, such as "storage.read:/runs/12", allows
// a scope at a URL's path. A claim covers its own path and all below it.
func grants(claim string, scope Scope, path string) bool {
	if below, ok := strings.CutPrefix(path, basePath+"/"); ok {
		path = "/" + below
	}
	for field := range strings.FieldsSeq(claim) {
		name, root, hasPath := strings.Cut(field, ":")
		if !hasPath && strings.HasPrefix(name, "compute.") {
			root = "/" // the profile gives its compute scopes no path
		}
		if slices.Contains(wlcgScopes[name], scope) && strings.HasPrefix(root, "/") &&
			strings.HasPrefix(path+"/", strings.TrimSuffix(root, "/")+"/") {
			return true
		}
	}
	return false
}
