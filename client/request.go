package client

import (
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"net/http/httptrace"
	"net/textproto"
	"net/url"
	"strconv"
	"sync/atomic"
	"time"

	"github.com/halcyon-daq/butterfly/internal/base/clock"
	"github.com/halcyon-daq/butterfly/internal/transport/wire/batch"
)

// BehindHeader is in every answer of a keeper that may be behind, and says why it may be.
const BehindHeader = "Butterfly-Behind"

// DoubtHeader is true in a request whose sender heeds BehindHeader.
// Others get a 503 in place of a listing that may be short, or of an opening that may not be honoured.
// It gains an answer from a site that is cut off, which was not measured. It is off for plain HTTP because such a caller would take a short
// listing for the whole. Send it if you heed those marks, as the clients do. See journal/bugs/bug-207-keeper-behind.md.
const DoubtHeader = "Butterfly-Accept-Doubt"

// A keeper is one address at which a site answers.
type keeper struct {
	site, url string
	failed    atomic.Pointer[time.Time]
	// apart says that it was silent or cut off when it was last asked for a frame's bytes.
	apart atomic.Bool
	// lastResort says that its answer is taken although it may be behind.
	lastResort bool
}

// at addresses a request to the keeper.
func (k *keeper) at(path string, r request) request {
	r.url, r.lastResort = k.url+path, k.lastResort
	return r
}

// isAt reports whether an address is on the keeper's host and port.
func (k *keeper) isAt(address *url.URL) bool {
	own, err := url.Parse(k.url)
	return err == nil && own.Host == address.Host
}

// A behindAt is the error of a keeper that may be behind.
type behindAt struct {
	keeper *keeper
	error
}

func (b behindAt) Unwrap() error { return b.error }

// errAbsentBehind is the ErrBehind of a keeper that answered 404.
var errAbsentBehind = fmt.Errorf("it was not found, but %w", ErrBehind)

// shunFor is how long a keeper that failed is tried last, so that a dark site
// costs a timeout now and then, not on every request.
const shunFor = 30 * time.Second

// order lists the keepers to try, those that failed lately last.
func (c *Client) order() []*keeper {
	var good, shunned []*keeper
	for _, k := range c.keepers {
		if at := k.failed.Load(); at != nil && time.Since(*at) < shunFor {
			shunned = append(shunned, k)
		} else {
			good = append(good, k)
		}
	}
	return append(good, shunned...)
}

// A backoff paces the attempts at one request. Its zero value has full patience.
type backoff struct {
	first time.Time
	pause time.Duration
}

// wait returns nil when it is time to try again after err, and otherwise the error to give up with.
func (b *backoff) wait(ctx context.Context, patience time.Duration, err error) error {
	if ctx.Err() != nil {
		return context.Cause(ctx)
	}
	denied, isDenial := errors.AsType[denial](err)
	if !isTransient(err) && !denied.mayBeRenewed {
		return err
	}
	if b.first.IsZero() {
		b.first = time.Now()
	}
	if time.Since(b.first) >= patience {
		if errors.Is(err, ErrBehind) || isDenial {
			return err
		}
		return fmt.Errorf("%w: %w", ErrUnreachable, err)
	}
	b.pause = min(max(2*b.pause, 50*time.Millisecond), time.Second)
	clock.Sleep(ctx, b.pause)
	return context.Cause(ctx)
}

// ask calls try with one keeper after another, and round again, until one has the last word. A keeper that
// may be behind never has it. If no other answers, that one is tried once more for what it knows, and the error is ErrBehind.
func (c *Client) ask(ctx context.Context, b *backoff, try func(*keeper) error) error {
	for {
		err := c.round(ctx, try)
		if StatusOf(err) == http.StatusPreconditionFailed { // see connectedUnlessAlone; this costs no patience
			err = c.round(ctx, try)
		}
		if err == nil || errors.Is(err, errStopped) { // a caller that has left its loop may have ended ctx too
			return err
		}
		if err := b.wait(ctx, c.Patience, err); err != nil {
			if behind, ok := errors.AsType[behindAt](err); ok {
				if err := try(&keeper{site: behind.keeper.site, url: behind.keeper.url, lastResort: true}); errors.Is(err, errStopped) {
					return err // the caller has left its loop, and must be told nothing more
				}
				return behind.error
			}
			return err
		}
	}
}

// round asks each keeper at most once. A 404 stands only if no other keeper knows
// better: what one of them has just acknowledged, another may not have heard yet.
// One that is cut off may know of a run that was opened there alone.
// Nor does one keeper's 401, or its bad certificate, speak for the others: its clock or its files may be wrong.
func (c *Client) round(ctx context.Context, try func(*keeper) error) error {
	var notFound, behind, absentBehind, denied, silent error
	err := errors.New("the connection names no keeper there")
	for _, k := range c.order() {
		switch err = try(k); {
		case ctx.Err() != nil:
			return err
		case StatusOf(err) == http.StatusPreconditionFailed: // it is cut off, but may be all that there is
			silent = transient{err}
		case errors.Is(err, errAbsentBehind):
			k.failed.Store(new(time.Now()))
			absentBehind = err
		case errors.Is(err, ErrBehind):
			k.failed.Store(new(time.Now()))
			behind = cmp.Or(behind, error(behindAt{k, err}))
		case isTransient(err):
			k.failed.Store(new(time.Now()))
			if StatusOf(silent) == 0 || StatusOf(err) != 0 { // a keeper's reason says more than another's silence
				silent = err
			}
		case errors.As(err, new(denial)):
			denied = cmp.Or(denied, err)
		case errors.As(err, new(*tls.CertificateVerificationError)):
			k.failed.Store(new(time.Now()))
		case StatusOf(err) == http.StatusNotFound:
			notFound = cmp.Or(notFound, err)
		default:
			return err
		}
	}
	return cmp.Or(behind, notFound, absentBehind, denied, silent, err)
}

// call sends a keeper `in` as JSON and reads its answer into `out`. Either may be nil.
func (c *Client) call(ctx context.Context, method, path string, in, out any) error {
	return c.callAs(ctx, new(command), method, path, in, out)
}

// callAs is call for a request that may be one of several for the same command.
func (c *Client) callAs(ctx context.Context, cmd *command, method, path string, in, out any) error {
	req := request{method: method}
	if method != http.MethodGet {
		req.command = cmd
	}
	if in != nil {
		var err error
		if req.body, err = json.Marshal(in); err != nil {
			return err
		}
		req.header = http.Header{"Content-Type": {"application/json"}}
	}
	answer, err := c.exchange(ctx, path, req)
	if out == nil || err != nil && (answer == nil || !errors.Is(err, ErrBehind)) {
		return err
	}
	return cmp.Or(err, json.Unmarshal(answer, out))
}

// exchange makes a request of one keeper after another, and returns the first whole answer.
func (c *Client) exchange(ctx context.Context, path string, req request) (answer []byte, err error) {
	send := func(k *keeper, version string) error {
		answer, req.version = nil, version
		resp, err := c.do(ctx, k.at(path, req))
		if err != nil {
			return err
		}
		defer resp.Body.Close()
		answer, err = io.ReadAll(resp.Body)
		return err
	}
	err = c.ask(ctx, new(backoff), func(k *keeper) error {
		if req.command == nil {
			return send(k, "")
		}
		return req.command.attempt(func(version string) error { return send(k, version) })
	})
	return answer, err
}

type request struct {
	method, url string
	header      http.Header
	body        []byte
	// wait is how long the node was asked to hold its answer back.
	wait time.Duration
	// silence, if it is set, is how long the node may show no progress.
	silence time.Duration
	// heard, if it is set, is given the headers of any answer.
	heard func(http.Header)
	// onlyWhole has the keeper refuse an output that is incomplete or in doubt.
	onlyWhole bool
	// ticketed says that the address carries its own authority, so that the token is not sent.
	ticketed bool
	// lastResort is the keeper's.
	lastResort bool
	// command is set if the request may undo another, and version is then this attempt's.
	command *command
	version string
}

var errStalled = errors.New("the node stopped making progress")

// do makes one attempt, following redirects. Any answer but a success is an
// error. Errors in reading the response's body are transient.
//
// While the token is over its limit, do waits as long as it is told to, and asks the same
// node again. That node is answering, so the wait does not count against Patience.
func (c *Client) do(ctx context.Context, r request) (*http.Response, error) {
	for {
		resp, err := c.doOnce(ctx, r)
		limited, ok := errors.AsType[*Error](err)
		if !ok || limited.Status != http.StatusTooManyRequests {
			return resp, err
		}
		// Up to half as long again, so that those who share a token do not all come back at once.
		pause := max(limited.RetryAfter, time.Second)
		if !clock.Sleep(ctx, pause+rand.N(pause/2)) {
			return nil, context.Cause(ctx)
		}
	}
}

func (c *Client) doOnce(ctx context.Context, r request) (*http.Response, error) {
	ctx, cancel := context.WithCancelCause(ctx)
	limit := cmp.Or(r.silence, c.stall+r.wait)
	dog := time.AfterFunc(limit, func() { cancel(errStalled) })
	defer dog.Stop()

	// A keeper that is checking an archive sends interim answers, to show that it is alive.
	ctx = httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{Got1xxResponse: func(int, textproto.MIMEHeader) error {
		dog.Reset(limit)
		return nil
	}})
	req, err := http.NewRequestWithContext(ctx, r.method, r.url, nil)
	if err != nil {
		cancel(nil)
		return nil, err
	}
	if r.header != nil {
		req.Header = r.header.Clone()
	}
	req.Header.Set(DoubtHeader, strconv.FormatBool(!r.onlyWhole))
	if r.version != "" {
		req.Header.Set(VersionHeader, r.version)
	}
	if r.method == http.MethodGet {
		req.Header.Set("Cache-Control", "no-cache") // a keeper then confirms even a catalog
	}
	if token := c.bearer.current(); token != "" && !r.ticketed {
		req.Header.Set("Authorization", "Bearer "+token)
	}
	if len(r.body) > 0 {
		req = req.WithContext(batch.Upload(ctx))
		req.ContentLength = int64(len(r.body))
		req.Body = &upload{bytes.NewBuffer(r.body), dog, limit}
	}

	resp, err := c.http.Do(req)
	if err == nil && ctx.Err() != nil { // hanging up may itself have ended the node's handler, with an empty 200
		resp.Body.Close()
		err = context.Cause(ctx)
	}
	if err != nil {
		cancel(nil)
		return nil, noAnswer(req, err)
	}
	resp.Body = &download{resp.Body, dog, cmp.Or(r.silence, c.stall), cancel}
	return c.judge(resp, r)
}

// judge turns any answer but a success into an error.
func (c *Client) judge(resp *http.Response, r request) (*http.Response, error) {
	if r.heard != nil {
		r.heard(resp.Header)
	}
	if resp.StatusCode/100 == 2 {
		c.bearer.accepted.Store(true)
	}
	behind := resp.Header.Get(BehindHeader)
	if resp.StatusCode/100 == 2 && (behind == "" || r.lastResort) {
		return resp, nil
	}
	defer resp.Body.Close()
	// Even its refusals are in doubt. With a 5xx it has said nothing.
	if behind != "" && resp.StatusCode < 500 {
		doubt := ErrBehind
		if resp.StatusCode == http.StatusNotFound {
			doubt = errAbsentBehind
		}
		return nil, transient{fmt.Errorf("%w, since no keeper could confirm it (%s)", doubt, behind)}
	}
	// A store that no longer has what a keeper redirected to is no last word:
	// the keeper will name another.
	if redirected := resp.Request.Response != nil; redirected || resp.StatusCode >= 500 {
		return nil, transient{problem(resp)}
	}
	if resp.StatusCode == http.StatusUnauthorized {
		return nil, denial{problem(resp), c.bearer.mayBeRenewed()}
	}
	return nil, r.refusal(problem(resp))
}

func (r request) refusal(answer *Error) error {
	if r.onlyWhole && answer.Status == http.StatusConflict {
		return fmt.Errorf("the output is %w: %w", ErrIncomplete, answer)
	}
	return answer
}

// noAnswer explains a failed exchange without the URL, which may carry a redirect's authority.
func noAnswer(req *http.Request, err error) error {
	if e, ok := errors.AsType[*url.Error](err); ok {
		err = fmt.Errorf("%s: %w", req.URL.Host, e.Err)
	}
	if e, ok := errors.AsType[*tls.CertificateVerificationError](err); ok && e != nil {
		return err
	}
	return transient{err}
}

// An upload puts the watchdog off each time the node takes more. It is a tlsrecord.Lender.
type upload struct {
	body  *bytes.Buffer
	dog   *time.Timer
	limit time.Duration
}

func (u *upload) Read(p []byte) (int, error) {
	u.dog.Reset(u.limit)
	return u.body.Read(p)
}

func (u *upload) Next(n int) []byte {
	u.dog.Reset(u.limit)
	return u.body.Next(n)
}

func (u *upload) Close() error { return nil }

// A download runs the watchdog only inside Read, so a slow caller is not a stalled node.
type download struct {
	body   io.ReadCloser
	dog    *time.Timer
	limit  time.Duration
	cancel context.CancelCauseFunc
}

func (d *download) Read(p []byte) (int, error) {
	d.dog.Reset(d.limit)
	n, err := d.body.Read(p)
	// Hanging up on a node can make it end its answer in good order, though it is not whole.
	if fired := !d.dog.Stop(); fired {
		return n, transient{errStalled}
	}
	if err != nil && !errors.Is(err, io.EOF) {
		err = transient{err}
	}
	return n, err
}

func (d *download) Close() error {
	defer d.cancel(nil)
	return d.body.Close()
}
