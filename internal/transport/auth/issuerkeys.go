package auth

import (
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"sync"
	"time"

	"github.com/coreos/go-oidc/v3/oidc"
	"github.com/go-jose/go-jose/v4"
	"golang.org/x/sync/singleflight"
	"golang.org/x/time/rate"

	"github.com/halcyon-daq/butterfly/internal/config/cluster"
)

const (
	issuerTimeout = 5 * time.Second
	// Any forged token sends us to the issuer for new keys. This keeps a flood
	// of them from being passed on.
	issuerGap   = time.Second
	issuerBurst = 4
	maxKeySet   = 1 << 20
)

// ErrIssuerAway says that a token may be genuine or not: its key is unknown here, and its issuer cannot be asked.
var ErrIssuerAway = errors.New("this node cannot check the token now, since its issuer does not answer")

var (
	errUnknownKey   = errors.New("the token's key is not one of the issuer's")
	errBadSignature = errors.New("the token's signature is wrong")
)

// IssuerKeys is the public keys of the cluster's issuer, as far as a node knows them.
type IssuerKeys struct {
	config   *cluster.OIDC
	fetching singleflight.Group
	pace     *rate.Limiter

	mu      sync.Mutex
	keys    []jose.JSONWebKey
	changed chan struct{} // closed when keys is replaced
}

func newIssuerKeys(config *cluster.OIDC) (*IssuerKeys, error) {
	pace := rate.NewLimiter(rate.Every(issuerGap), issuerBurst)
	k := &IssuerKeys{config: config, pace: pace, changed: make(chan struct{})}
	_, err := k.client()
	return k, err
}

func (k *IssuerKeys) known() (_ []jose.JSONWebKey, changed <-chan struct{}) {
	k.mu.Lock()
	defer k.mu.Unlock()
	return k.keys, k.changed
}

// learn takes keys from the issuer, or from a disk if none are known.
func (k *IssuerKeys) learn(keys []jose.JSONWebKey, fromIssuer bool) {
	k.mu.Lock()
	defer k.mu.Unlock()
	if fromIssuer || k.keys == nil {
		close(k.changed)
		k.keys, k.changed = keys, make(chan struct{})
	}
}

// verify checks a token's signature. If no known key fits, it asks the issuer for new ones.
func (k *IssuerKeys) verify(ctx context.Context, token string) error {
	signed, err := jose.ParseSignedCompact(token, []jose.SignatureAlgorithm{jose.RS256, jose.ES256})
	if err != nil {
		return err
	}
	if k.verifyByKnown(signed) == nil {
		return nil
	}
	outage := k.refresh(ctx)
	if err = k.verifyByKnown(signed); outage != nil && errors.Is(err, errUnknownKey) {
		return fmt.Errorf("%w: %.300s", ErrIssuerAway, outage.Error())
	}
	return err
}

func (k *IssuerKeys) verifyByKnown(signed *jose.JSONWebSignature) error {
	keys, _ := k.known()
	id, verdict := signed.Signatures[0].Header.KeyID, errUnknownKey
	for _, key := range keys {
		if id != "" && id != key.KeyID {
			continue
		}
		if _, err := signed.Verify(key); err == nil {
			return nil
		}
		verdict = errBadSignature
	}
	return verdict
}

// refresh replaces the known keys by those that the issuer publishes now.
func (k *IssuerKeys) refresh(ctx context.Context) error {
	shared := k.fetching.DoChan("", func() (any, error) {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), issuerTimeout)
		defer cancel()
		if err := k.pace.Wait(ctx); err != nil {
			return nil, err
		}
		keys, err := k.fetch(ctx)
		if err == nil {
			k.learn(keys, true)
		}
		return nil, err
	})
	select {
	case outcome := <-shared:
		return outcome.Err
	case <-ctx.Done():
		return ctx.Err()
	}
}

// client reads oidc.ca anew, since that too may be renewed.
func (k *IssuerKeys) client() (*http.Client, error) {
	transport := &http.Transport{Proxy: http.ProxyFromEnvironment, DisableKeepAlives: true}
	if k.config.CA != "" {
		roots, err := LoadCA(k.config.CA)
		if err != nil {
			return nil, fmt.Errorf("oidc.ca: %w", err)
		}
		transport.TLSClientConfig = &tls.Config{RootCAs: roots}
	}
	return &http.Client{Transport: transport}, nil
}

// fetch does not use package oidc's own key set, which neither shows its keys nor tells an outage from a forgery.
func (k *IssuerKeys) fetch(ctx context.Context) ([]jose.JSONWebKey, error) {
	client, err := k.client()
	if err != nil {
		return nil, err
	}
	provider, err := oidc.NewProvider(oidc.ClientContext(ctx, client), k.config.Issuer)
	if err != nil {
		return nil, err
	}
	var discovered oidc.ProviderConfig
	if err := provider.Claims(&discovered); err != nil {
		return nil, err
	}
	req, err := http.NewRequestWithContext(ctx, http.MethodGet, discovered.JWKSURL, nil)
	if err != nil {
		return nil, err
	}
	req.Header.Set("Cache-Control", "no-cache")
	resp, err := client.Do(req)
	if err != nil {
		return nil, err
	}
	defer resp.Body.Close()
	keys := decodeKeys(io.LimitReader(resp.Body, maxKeySet))
	if resp.StatusCode != http.StatusOK || keys == nil {
		return nil, fmt.Errorf("%s answered %s, and gave no set of keys", discovered.JWKSURL, resp.Status)
	}
	return keys, nil
}

// decodeKeys reads a JSON Web Key Set, or gives nil. It skips keys of unknown kinds, as RFC 7517 asks.
func decodeKeys(from io.Reader) []jose.JSONWebKey {
	var set struct{ Keys []json.RawMessage }
	if json.NewDecoder(from).Decode(&set) != nil || set.Keys == nil {
		return nil
	}
	keys := []jose.JSONWebKey{}
	for _, text := range set.Keys {
		var key jose.JSONWebKey
		if json.Unmarshal(text, &key) == nil {
			keys = append(keys, key)
		}
	}
	return keys
}
