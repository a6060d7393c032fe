package auth

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/coreos/go-oidc/v3/oidc"

	"github.com/halcyon-daq/butterfly/internal/base/clock"
	"github.com/halcyon-daq/butterfly/internal/config/cluster"
)

// basePath is what the paths in WLCG scopes are relative to.
const basePath = "/v1"

// RevokedPath is where a sender checks who acknowledges its frames, wherever it may send them.
const RevokedPath = basePath + "/revoked"

// wlcgScopes says what each scope in an issuer's token allows here. The WLCG
// profile has no scope for run control, so that one is our own.
// None of them gives Admin, so no outside issuer can have a run deleted.
var wlcgScopes = map[string][]Scope{
	"storage.read":      {Read},
	"storage.create":    {Write, Declare},
	"storage.modify":    {Write, Declare}, // the profile makes it a superset of create
	"compute.create":    {Process},
	"butterfly.control": {Control, Declare},
}

// An issuer checks JSON Web Tokens.
type issuer struct {
	claims *oidc.IDTokenVerifier // checks all but the signature
	keys   *IssuerKeys
}

func newIssuer(config *cluster.OIDC) (*issuer, error) {
	keys, err := newIssuerKeys(config)
	return &issuer{keys: keys, claims: oidc.NewVerifier(config.Issuer, nil, &oidc.Config{
		ClientID:                   config.Audience,
		SupportedSigningAlgs:       []string{oidc.RS256, oidc.ES256}, // the two that the profile names
		Now:                        clock.Now,
		InsecureSkipSignatureCheck: true,
	})}, err
}

// check looks at the claims before the signature, so that a token which no key could save needs no issuer.
func (i *issuer) check(ctx context.Context, token string, scope Scope, path string) (subject string, err error) {
	unverified, err := i.claims.Verify(ctx, token)
	if err != nil {
		return "", err
	}
	var claims wlcgClaims
	if err := unverified.Claims(&claims); err != nil {
		return "", err
	}
	if err := claims.check(); err != nil {
		return "", err
	}
	if err := i.keys.verify(ctx, token); err != nil {
		return "", err
	}
	if !grants(claims.Scope, scope, path) {
		return "", fmt.Errorf("%w: its scopes do not give %s at %.200s", ErrOutOfScope, scope, path)
	}
	return claims.Subject, nil
}

type wlcgClaims struct {
	Subject string `json:"sub"`
	Scope   string `json:"scope"`
	Version string `json:"wlcg.ver"` // an issuer outside the grid gives none
}

// check refuses what the WLCG token profile has every service refuse.
func (c wlcgClaims) check() error {
	if c.Subject == "" {
		return errors.New("the token has no subject")
	}
	if major, _, _ := strings.Cut(c.Version, "."); c.Version != "" && major != "1" {
		return fmt.Errorf("the token follows version %.20q of the WLCG profile, and this node knows only 1", c.Version)
	}
	for field := range strings.FieldsSeq(c.Scope) {
		name, path, _ := strings.Cut(field, ":")
		if strings.HasPrefix(name, "storage.") && !strings.HasPrefix(path, "/") {
			return fmt.Errorf("the token's scope %.50q needs a path, as in storage.read:/", field)
		}
	}
	return nil
}

// grants reports whether a scope claim, such as "storage.read:/runs/12", allows
// a scope at a URL's path. A claim covers its own path and all below it, and also RevokedPath.
func grants(claim string, scope Scope, path string) bool {
	anywhere := path == RevokedPath
	if below, ok := strings.CutPrefix(path, basePath+"/"); ok {
		path = "/" + below
	}
	for field := range strings.FieldsSeq(claim) {
		name, root, hasPath := strings.Cut(field, ":")
		if !hasPath && strings.HasPrefix(name, "compute.") {
			root = "/" // the profile gives its compute scopes no path
		}
		if slices.Contains(wlcgScopes[name], scope) && strings.HasPrefix(root, "/") &&
			(anywhere || strings.HasPrefix(path+"/", strings.TrimSuffix(root, "/")+"/")) {
			return true
		}
	}
	return false
}
