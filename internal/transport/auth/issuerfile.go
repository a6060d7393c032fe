package auth

import (
	"context"
	"encoding/json"
	"io"
	"log/slog"
	"os"
	"strings"
	"time"

	"github.com/go-jose/go-jose/v4"

	"github.com/halcyon-daq/butterfly/internal/base/clock"
	"github.com/halcyon-daq/butterfly/internal/base/statefile"
)

// A node keeps the issuer's keys on its disks, so that it can check tokens after a restart while the issuer is away.
const (
	issuerKeysFile = "issuer-keys"
	// keyRefresh is how long a node may go on trusting a key that an issuer within reach has withdrawn.
	keyRefresh = 10 * time.Minute
)

// savedKeys is the first line of issuerKeysFile. The second is its checksum.
type savedKeys struct {
	Issuer string            `json:"issuer"`
	Keys   []jose.JSONWebKey `json:"keys"`
}

// Follow fetches the keys now, and from time to time until ctx ends.
func (k *IssuerKeys) Follow(ctx context.Context, log *slog.Logger) {
	for ctx.Err() == nil {
		if err := k.refresh(ctx); err != nil && ctx.Err() == nil {
			log.Warn("the tokens' issuer does not answer; going on with those of its keys that are known", "error", err)
		}
		clock.Sleep(ctx, keyRefresh)
	}
}

// A Claim reserves a data directory until its result is closed.
type Claim = func(*os.Root) (io.Closer, error)

// OnDisk wraps a Claim. The node then learns the keys in each directory that it claims, and keeps them up to date.
func (k *IssuerKeys) OnDisk(claim Claim, log *slog.Logger) Claim {
	if k == nil {
		return claim
	}
	return func(dir *os.Root) (io.Closer, error) {
		lock, err := claim(dir)
		if err != nil {
			return nil, err
		}
		ctx, stop := context.WithCancel(context.Background())
		go k.keepSaved(ctx, dir, k.load(dir), log) // never waited for, since its disk may hang
		return claimed{lock, stop}, nil
	}
}

type claimed struct {
	lock       io.Closer
	stopSaving func()
}

func (c claimed) Close() error {
	c.stopSaving()
	return c.lock.Close()
}

// load passes over a file that is missing, damaged or another issuer's. It gives the file's text.
func (k *IssuerKeys) load(dir *os.Root) string {
	text, _ := dir.ReadFile(issuerKeysFile)
	line, _, _ := strings.Cut(string(text), "\n")
	var saved savedKeys
	sound := statefile.WithChecksum(line+"\n") == string(text) && json.Unmarshal([]byte(line), &saved) == nil
	if sound && saved.Issuer == k.config.Issuer {
		k.learn(saved.Keys, false)
	}
	return string(text)
}

func (k *IssuerKeys) keepSaved(ctx context.Context, dir *os.Root, saved string, log *slog.Logger) {
	save := func(keys []jose.JSONWebKey) error {
		line, err := json.Marshal(savedKeys{k.config.Issuer, keys})
		text := statefile.WithChecksum(string(line) + "\n")
		if err != nil || keys == nil || text == saved {
			return err
		}
		if err = statefile.Write(dir, issuerKeysFile, text); err == nil {
			saved = text
		}
		return err
	}
	for ctx.Err() == nil {
		keys, changed := k.known()
		if err := save(keys); err != nil {
			log.Warn("cannot save the issuer's keys; after a restart this node must fetch them", "error", err)
		}
		clock.Await(ctx, changed)
	}
}
