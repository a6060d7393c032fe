package client

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"strings"
	"time"
)

var (
	// ErrUnreachable says that no node answered within the client's Patience.
	// A request that changes something may still have taken effect.
	ErrUnreachable = errors.New("no answer")
	// ErrRefused says that a buffer had no room for a frame and has recorded it as lost.
	ErrRefused = errors.New("frame refused")
	// ErrRevoked says that a frame was delivered, but acknowledged with a key that is revoked. The true buffer
	// keeps it, and a thief does not. Keep the frame until the catalog calls it saved, and go on sending.
	ErrRevoked = errors.New("acknowledged with a revoked key")
	// ErrIncomplete says that a pass's results are not, or not yet, all those of its run.
	ErrIncomplete = errors.New("not complete")
	// ErrBehind says that every keeper that answered is cut off from the other locations, or from the ledger's majority.
	// It is an ErrIncomplete. What such a keeper knows is returned with it, but the cluster may have more.
	ErrBehind error = behind{}
	// ErrChecksum says that the bytes read are not the bytes stored. Discard them.
	ErrChecksum = errors.New("checksum mismatch")
)

type behind struct{}

func (behind) Error() string { return "the answer may be short or out of date" }
func (behind) Unwrap() error { return ErrIncomplete }

// An Error is a node's answer, when that is not a success.
type Error struct {
	Status int    `json:"status"`
	Detail string `json:"detail"`
	// RetryAfter is how long the node asked to be left alone, if it did.
	RetryAfter time.Duration `json:"-"`

	version string // the answer's VersionHeader
}

func (e *Error) Error() string {
	return fmt.Sprintf("%s (%d %s)", e.Detail, e.Status, http.StatusText(e.Status))
}

// StatusOf is the HTTP status that caused an error, or 0 if no node answered.
func StatusOf(err error) int {
	if e, ok := errors.AsType[*Error](err); ok {
		return e.Status
	}
	return 0
}

// malformed refuses a bad name as a node would, before it can become part of a URL. It keeps nil.
func malformed(err error) error {
	if err == nil {
		return nil
	}
	return &Error{Status: http.StatusBadRequest, Detail: err.Error()}
}

// problem reads an application/problem+json body, or what a proxy sent in its place.
func problem(resp *http.Response) *Error {
	body, _ := io.ReadAll(io.LimitReader(resp.Body, 4096)) // the status alone will do
	var p struct{ Title, Detail string }
	if json.Unmarshal(body, &p) != nil {
		p.Detail = strings.TrimSpace(string(body))
	}
	seconds, _ := strconv.Atoi(resp.Header.Get("Retry-After")) // nodes never send a date
	return &Error{
		Status: resp.StatusCode, Detail: cmp.Or(p.Detail, p.Title, "the request failed"),
		RetryAfter: time.Duration(seconds) * time.Second, version: resp.Header.Get(VersionHeader),
	}
}

// A denial is a node's 401 for the token.
type denial struct {
	error
	mayBeRenewed bool
}

func (d denial) Unwrap() error { return d.error }

// A transient error may not happen again, at another node or a moment later.
type transient struct{ error }

func (t transient) Unwrap() error { return t.error }

func isTransient(err error) bool {
	t, ok := errors.AsType[transient](err)
	return ok && t.error != nil
}
