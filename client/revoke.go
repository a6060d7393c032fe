package client

import (
	"context"
	"net/http"
	"slices"
	"strconv"
	"time"
)

// A RevokeRequest names the credentials to shut out.
type RevokeRequest struct {
	// Name is NODE, NODE/JOB or token:NAME. Its present credential and all earlier ones are revoked.
	Name string `json:"name"`
	// Keep, if set, is a newer token, or a newer certificate in PEM without its key.
	// Only those that were issued before it are revoked.
	Keep string `json:"keep,omitempty"`
	// Serial, if set, names the newest credential to revoke. It is needed once an earlier one of that name is revoked.
	Serial int64 `json:"serial,omitempty"`
	// DryRun asks what would happen, and changes nothing.
	// It has no gain to measure, and is off because a request is meant to revoke. Turn it on first, since a revocation is for good.
	// journal/revocation.md is about revocation, but not about this switch.
	DryRun bool `json:"dry_run,omitempty"`
}

// Revoked says that a name's credentials are shut out, up to and including one serial.
type Revoked struct {
	Name   string `json:"name"`
	Serial int64  `json:"serial"`
	// Issued is about when that one was issued. It is zero for a job.
	Issued time.Time `json:"issued,omitzero"`
}

// A Revocation is the outcome of a RevokeRequest.
type Revocation struct {
	Revoked
	// Already says that it was revoked before.
	Already bool `json:"already"`
	// Warning says what the cluster lacks without that credential, if anything.
	Warning string `json:"warning,omitempty"`
	// Sites are those at which a keeper has heard of it.
	Sites []string `json:"sites"`
	// Unreached are the nodes that have not confirmed it. Each hears of it when it is back.
	Unreached []string `json:"unreached"`
}

// Revoke shuts credentials out at every node. It needs the admin token.
func (c *Client) Revoke(ctx context.Context, req RevokeRequest) (Revocation, error) {
	const path = "/v1/revocations"
	if req.Name == "token:admin" && req.Keep != "" {
		// The old token would not outlast its own revocation, should the request be repeated.
		successor := *c
		successor.bearer = &bearer{token: req.Keep}
		c = &successor
	}
	var outcome Revocation
	if err := c.call(ctx, http.MethodPost, path, req, &outcome); err != nil || req.DryRun {
		return outcome, err
	}
	// A site that is cut off from the other may still be within our reach.
	for _, site := range c.Sites() {
		if slices.Contains(outcome.Sites, site) {
			continue
		}
		var there Revocation
		at := c.At(site)
		at.Patience = 0
		ctx, cancel := context.WithTimeout(ctx, 2*connectTimeout)
		if at.callAs(ctx, &command{version: strconv.FormatInt(outcome.Serial, 10)}, http.MethodPost, path, req, &there) == nil {
			outcome.Sites = append(outcome.Sites, site)
			outcome.Unreached = slices.DeleteFunc(outcome.Unreached, func(node string) bool { return !slices.Contains(there.Unreached, node) })
		}
		cancel()
	}
	return outcome, nil
}

// Revocations lists all that has been revoked. It needs the admin token.
func (c *Client) Revocations(ctx context.Context) ([]Revoked, error) {
	return get[[]Revoked](ctx, c, "/v1/revocations")
}
