package auth

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/halcyon-daq/butterfly/internal/cluster"
	"github.com/halcyon-daq/butterfly/internal/frame"
)

// A Scope is something that a bearer token allows.
type Scope string

// The scopes. None implies another.
const (
	None    Scope = ""        // needs no token: the handler checks for itself
	Read    Scope = "read"    // catalogs, frames, results, status and metrics
	Write   Scope = "write"   // sending frames
	Control Scope = "control" // opening and ending runs, controlling the prompt pass
	Process Scope = "process" // beginning and controlling any other pass
	Admin   Scope = "admin"   // deleting runs, profiling nodes
)

// ForPass is the scope that a request needs when its path names a pass. The prompt
// pass belongs to data taking, so it is for those who control runs.
func (s Scope) ForPass(pass string) Scope {
	if s == Process && pass == frame.Prompt {
		return Control
	}
	return s
}

// ErrOutOfScope is a genuine token's refusal. Any other error from
// Tokens.Check means that the token is not known to be genuine.
var ErrOutOfScope = errors.New("the token does not allow this")

type staticToken struct {
	Name   string  `json:"name"`
	SHA256 string  `json:"sha256"`
	Scopes []Scope `json:"scopes"`
}

func hashToken(token string) string {
	sum := sha256.Sum256([]byte(token))
	return hex.EncodeToString(sum[:])
}

// Tokens checks clients' bearer tokens.
type Tokens struct {
	static []staticToken
	issuer *issuer // nil unless the cluster file names one
}

// LoadTokens reads the hashes that a node knows tokens by.
func LoadTokens(c *cluster.Config, self *cluster.Node) (*Tokens, error) {
	path := filepath.Join(nodeDir(c, self.Name), hashesFile)
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	t := &Tokens{}
	if err := json.Unmarshal(text, &t.static); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	if c.OIDC != nil {
		t.issuer, err = newIssuer(c.OIDC)
	}
	return t, err
}

// Check returns nil if the token has the scope at a URL's path.
func (t *Tokens) Check(ctx context.Context, token string, scope Scope, path string) error {
	// Comparing hashes in variable time tells an attacker nothing of the tokens.
	hash := hashToken(token)
	for _, known := range t.static {
		if known.SHA256 != hash {
			continue
		}
		if !slices.Contains(known.Scopes, scope) {
			return fmt.Errorf("%w: it needs the %s scope", ErrOutOfScope, scope)
		}
		return nil
	}
	if t.issuer != nil && strings.Count(token, ".") == 2 {
		return t.issuer.check(ctx, token, scope, path)
	}
	return errors.New("the token is not one of this cluster's")
}
