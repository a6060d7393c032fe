package client

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strings"
	"time"

	"github.com/halcyon-daq/butterfly/internal/flow/pacing"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
)

// turnAfter is how long a buffer may show no progress before its frame is offered to the next.
const turnAfter = time.Second

// longestHeader cuts attributes short that a buffer will refuse anyway. It might not answer a header of any length.
const longestHeader = 8 << 10

// A delivery brings one frame to any of its stream's buffers. A standby can only help: if none takes
// the frame, the answer of the stream's own buffer counts, as if that were the only one.
type delivery struct {
	client *Client
	route  *route
	name   Name
	data   []byte
	about  string // its attributes
	sum    string
	wait   time.Duration
	query  url.Values
	queued time.Duration // how long it waited for its turn

	hastened  bool     // it was late at one buffer, and has been offered to a quicker one
	declining []string // the buffers that have declined it in this round
	// revoked are the buffers that have acknowledged the frame with a revoked key.
	revoked []string
}

// A receipt says which buffer has a frame, and whether a second machine has it too.
type receipt struct {
	buffer string
	copied bool
	trip   *pacing.Trip // has ended if the frame is copied
}

func (c *Client) newDelivery(f Outgoing, query url.Values) *delivery {
	if f.Wait > 0 {
		query.Set("wait", f.Wait.String())
	}
	if f.Spare {
		query.Set("spare", "true")
	}
	query.Set("progress", "true")
	return &delivery{
		client: c, route: c.route(f.Name.Stream), name: f.Name, data: f.Data, about: f.Attributes,
		sum: frame.SumOf(f.Data).String(), wait: f.Wait, query: query, queued: f.Queued,
	}
}

// check refuses what could not be put in a request.
func (d *delivery) check() error {
	if strings.ContainsFunc(d.about, func(r rune) bool { return r < ' ' && r != '\t' || r == 0x7f }) {
		return malformed(errors.New("the attributes must be one line, with control characters escaped"))
	}
	return malformed(d.name.key().Check())
}

// run goes round the buffers until the frame has a final answer.
func (d *delivery) run(ctx context.Context) (receipt, error) {
	if err := d.check(); err != nil {
		return receipt{}, err
	}
	began, longest, ownIsFull := time.Now(), d.client.stall+d.wait, false
	for b, repeated := new(backoff), false; ; {
		// The limit grows, so that buffers which are all slow still get the frame.
		silence := min(max(time.Since(began), turnAfter), longest)
		taken, hasty, err := d.round(ctx, silence, ownIsFull)
		ownIsFull = isBusy(err)
		switch {
		case err == nil:
			return taken, nil
		case len(d.revoked) > 0 && !isFinal(err) && !ownIsFull:
			return d.lookBeyond(ctx, silence)
		case isRefusal(err):
			return taken, givenUp(err)
		case StatusOf(err) == http.StatusServiceUnavailable && !repeated:
			repeated = true
			continue // to learn whether it was a refusal, however little patience there is
		case isTransient(err) && !ownIsFull:
			d.askTheWay(ctx)
		}
		if hasty && mayPassWithTime(err, silence < longest) {
			continue // the stream's own buffer has not had its full chance, so this costs no patience
		}
		if err := b.wait(ctx, d.client.Patience, err); err != nil {
			return taken, err
		}
	}
}

// mayPassWithTime reports whether a buffer was full, or was silent for a limit that can still grow.
func mayPassWithTime(err error, limitGrows bool) bool {
	return isBusy(err) || errors.Is(err, errStalled) && limitGrows
}

// round offers the frame to each buffer once. It waits for room only at the stream's own, and only
// once all have been found full or away. hasty says that it has not waited there.
func (d *delivery) round(ctx context.Context, silence time.Duration, ownIsFull bool) (_ receipt, hasty bool, _ error) {
	p := d.plan(ctx, ownIsFull)
	hasty = p.hasChoice && !ownIsFull
	var verdict error = &Error{
		Status: http.StatusNotFound, Detail: fmt.Sprintf("the cluster has no stream %q", d.name.Stream),
	}
	d.declining = nil
	for _, buffer := range p.order {
		limit := silence
		if buffer == p.own && !hasty {
			limit = 0
		}
		taken, err := d.offer(ctx, buffer, limit)
		if err == nil || isFinal(err) || ctx.Err() != nil {
			return taken, false, err
		}
		if buffer == p.own {
			verdict = err
		}
	}
	if !hasty || !isBusy(verdict) { // or else the stream's own buffer is first to be asked to wait
		if taken, err := d.insist(ctx, silence, verdict); err == nil || isFinal(err) {
			return taken, false, err
		}
	}
	return receipt{}, hasty, verdict
}

// insist offers the frame again to the buffers that have declined it. One that is draining, or without its disk,
// now takes it. If none has declined, it returns the error so far.
func (d *delivery) insist(ctx context.Context, silence time.Duration, err error) (taken receipt, _ error) {
	d.query.Set("declined", "true")
	defer d.query.Del("declined")
	for _, buffer := range d.declining {
		if taken, err = d.offer(ctx, buffer, silence); err == nil || isFinal(err) {
			break
		}
	}
	return taken, err
}

// lookBeyond is for a frame that only revoked keys have acknowledged. Their buffers hear of no new map.
func (d *delivery) lookBeyond(ctx context.Context, silence time.Duration) (receipt, error) {
	d.askTheWay(ctx)
	for _, buffer := range without(d.route.plan(len(d.data), d.queued).order, d.revoked...) {
		if taken, err := d.offer(ctx, buffer, silence); err == nil || isFinal(err) {
			return taken, err
		}
	}
	return receipt{}, ErrRevoked
}

func (d *delivery) plan(ctx context.Context, ownIsFull bool) plan {
	p := d.route.plan(len(d.data), d.queued)
	if p.own == "" { // the stream may be newer than the connection file
		d.askTheWay(ctx)
		p = d.route.plan(len(d.data), d.queued)
	}
	switch {
	case p.own != "" && d.query.Has("spare"): // it is in no hurry, and leaves the standbys' room alone
		return plan{own: p.own, order: []string{p.own}}
	case ownIsFull:
		p.order = append([]string{p.own}, without(p.order, p.own)...)
	}
	return p
}

// askTheWay lets some other buffer say which ones take the stream now.
func (d *delivery) askTheWay(ctx context.Context) {
	if other, ok := d.route.anyOther(); ok {
		_, _, _ = d.client.askCopies(ctx, other, d.name, []CopyQuestion{}, turnAfter) // only its headers are wanted
	}
}

// offer gives one buffer its chance. With a limit on silence, a full buffer neither waits nor records a loss.
func (d *delivery) offer(ctx context.Context, buffer string, silence time.Duration) (receipt, error) {
	timed := d.route.paces.Begin(buffer, len(d.data), time.Now())
	// A wait for room says nothing of the buffer's speed. Nor does a frame that a store may be fetching from a slow
	// one.
	if silence == 0 || d.hastened {
		timed.End()
	}
	taken, err := d.putInCompany(ctx, buffer, silence)
	if errors.Is(err, ErrRevoked) { // the connection may be older than the buffer's new certificate
		d.client.http.CloseIdleConnections()
		anew := *d.client
		anew.http = anew.fresh
		if taken, err = d.put(ctx, &anew, buffer, silence); errors.Is(err, ErrRevoked) {
			d.revoked = append(d.revoked, buffer)
		}
	}
	if taken.trip = timed; err == nil {
		timed.See(time.Now())
	}
	if err != nil || taken.copied {
		timed.End()
	}
	if err == nil || isFinal(err) {
		d.route.trust(buffer)
	} else if ctx.Err() == nil {
		d.route.shun(buffer)
	}
	if StatusOf(err) == http.StatusInsufficientStorage && silence > 0 && !d.query.Has("declined") {
		d.declining = append(d.declining, buffer)
	}
	return taken, err
}

// terms is the query of an offer.
func (d *delivery) terms(silence time.Duration) string {
	if silence > 0 {
		return d.query.Encode() + "&elsewhere=true"
	}
	return d.query.Encode()
}

func (d *delivery) put(ctx context.Context, c *Client, buffer string, silence time.Duration) (receipt, error) {
	do, header := c.do, http.Header{checksumHeader: {d.sum}}
	if silence > 0 {
		do = c.doOnce
	}
	if d.about != "" {
		header.Set(frame.AttributesHeader, d.about[:min(len(d.about), longestHeader)])
	}
	streamExists := false
	resp, err := do(ctx, request{
		method: http.MethodPut, url: buffer + "/v1/" + d.name.String() + "?" + d.terms(silence),
		header: header, body: d.data, wait: d.wait, silence: silence,
		heard: func(answer http.Header) {
			d.route.learn(buffer, answer)
			streamExists = answer.Get(BuffersHeader) != ""
		},
	})
	if streamExists && StatusOf(err) == http.StatusNotFound { // it has moved
		err = transient{err}
	}
	if err != nil {
		return receipt{}, err
	}
	_, _ = io.Copy(io.Discard, resp.Body) // only so that the connection is used again
	resp.Body.Close()
	return receipt{buffer: buffer, copied: resp.StatusCode != http.StatusAccepted}, c.checkSource(resp)
}

// checkSource fails unless an answer is a buffer's own, and its key is not revoked.
func (c *Client) checkSource(resp *http.Response) error {
	switch {
	case resp.Request.Response != nil:
		return errors.New("the frame was answered with a redirect, which no buffer gives")
	case resp.TLS != nil && c.lookout.revoked(c.http, resp.TLS.PeerCertificates[0].Raw):
		return ErrRevoked
	}
	return nil
}

// isFinal reports whether an answer ends a delivery, whichever buffer gave it.
func isFinal(err error) bool {
	switch StatusOf(err) {
	case http.StatusBadRequest, http.StatusForbidden, http.StatusConflict, http.StatusRequestEntityTooLarge:
		return true
	}
	return false
}

// isBusy reports whether a buffer might take the frame if it were asked to wait.
func isBusy(err error) bool {
	return StatusOf(err) == http.StatusInsufficientStorage || StatusOf(err) == http.StatusTooManyRequests
}

// isRefusal reports whether a buffer has recorded a frame as lost. A 503 may be anybody's, such as a proxy's,
// so it is repeated. If it was the buffer's refusal, the next answer is 410.
func isRefusal(err error) bool { return StatusOf(err) == http.StatusGone }

// A CopyQuestion asks a buffer what has become of a frame that it has acknowledged.
type CopyQuestion struct {
	Frame    uint32 `json:"frame"`
	Checksum string `json:"checksum"`
}

// A CopyState answers a CopyQuestion.
type CopyState string

// The answers to a CopyQuestion.
const (
	Copied   CopyState = "copied" // a second machine has the frame
	OnlyHere CopyState = "here"   // it is durable in this buffer alone
	Absent   CopyState = "absent" // this buffer does not have it
)

// askCopies asks a buffer about frames of one run and stream, and gives its answer's headers too.
func (c *Client) askCopies(
	ctx context.Context, buffer string, of Name, frames []CopyQuestion, silence time.Duration,
) (states []CopyState, said http.Header, _ error) {
	body, err := json.Marshal(frames)
	if err != nil {
		return nil, nil, err
	}
	resp, err := c.doOnce(ctx, request{
		method: http.MethodPost, url: fmt.Sprintf("%s/v1/%s/copies", buffer, of.key().Series()),
		header: http.Header{"Content-Type": {"application/json"}}, body: body, silence: silence,
		heard: func(answer http.Header) { c.route(of.Stream).learn(buffer, answer) },
	})
	if err != nil {
		return nil, nil, err
	}
	body, err = io.ReadAll(resp.Body)
	if resp.Body.Close(); err != nil {
		return nil, nil, err
	}
	if json.Unmarshal(body, &states) != nil || len(states) != len(frames) {
		return nil, nil, fmt.Errorf("%s did not say what has become of each frame", buffer)
	}
	if err = c.checkSource(resp); errors.Is(err, ErrRevoked) {
		c.http.CloseIdleConnections() // the connection may be older than the buffer's new certificate
	}
	return states, resp.Header, err
}
