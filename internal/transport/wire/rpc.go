// Package wire carries all traffic between nodes, and from clients. Each node has one TLS port:
//
//	/rpc/...   calls between nodes: CBOR over one connection a peer (channel.go)
//	/bulk/...  frame bytes between nodes: HTTP/1.1 on a pool of connections, or a Duplex
//	the rest   the public interface, with bearer tokens
//
// A call between nodes is declared once, as a Method, which also names the roles that may make it.
// Nothing here limits the total time of a request: it fails only when it stops making progress.
package wire

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"net/http"
	"strconv"
	"time"

	"github.com/fxamacker/cbor/v2"

	"github.com/halcyon-daq/butterfly/internal/base/assert"
	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/model/timing"
	"github.com/halcyon-daq/butterfly/internal/transport/auth"
)

const (
	maxMessage = 64 << 20 // a store's whole inventory must fit
	// Workers run other people's programs on borrowed machines, and have little to say.
	maxWorkerMessage = 4 << 20
	maxElements      = 1 << 23
	// An element of one byte may decode to hundreds, so a worker's arrays are shorter too. No real message of its size has longer ones.
	maxWorkerElements = 1 << 16
	decodedSize       = 256 // of one byte, at worst
	// readWithin is how long a worker has to read a long answer. By then an honest one has given its poll up.
	readWithin = timing.WorkerBeat + timing.KeeperAnswer
)

var (
	encoding       = assert.Must(cbor.EncOptions{Time: cbor.TimeRFC3339NanoUTC}.UserBufferEncMode())
	decoding       = decoder(maxElements)
	workerDecoding = decoder(maxWorkerElements)
)

func decoder(maxElements int) cbor.DecMode {
	return assert.Must(cbor.DecOptions{
		MaxArrayElements: maxElements,
		MaxMapPairs:      maxElements,
		UTF8:             cbor.UTF8DecodeInvalid, // a program's last words may be any bytes
	}.DecMode())
}

// A Peer is the node that made a request, as its certificate describes it.
type Peer = auth.Peer

// A Method is one call between nodes, and the roles that may make it.
// Declare each once, as a package variable, for both ends to use.
type Method[Req, Resp any] struct {
	Name    string
	Callers []cluster.Role
	// Limit is the most bytes in a request or an answer, if that is not the usual 64 MiB.
	Limit int64
	// Unlisted lets in callers that the cluster's map does not list.
	Unlisted bool

	unhurried bool
}

// Unhurried is the method for a caller that makes many calls side by side. If they come
// in quick succession, they and their answers may wait a few milliseconds to share a write.
func (m Method[Req, Resp]) Unhurried() Method[Req, Resp] {
	m.unhurried = true
	return m
}

// Call waits for as long as the peer's handler takes. A peer that is dead,
// paused or cut off fails it within about four seconds.
func (m Method[Req, Resp]) Call(ctx context.Context, c *Client, to *cluster.Node, req Req) (Resp, error) {
	var resp Resp
	terms := terms{cmp.Or(m.Limit, maxMessage), m.unhurried}
	if err := c.peer(to).call(ctx, m.Name, terms, req, &resp); err != nil {
		return *new(Resp), fmt.Errorf("%s at %s: %w", m.Name, to.Name, err)
	}
	return resp, nil
}

func (p *peer) call(ctx context.Context, method string, terms terms, req, resp any) error {
	request := bytes.NewBuffer(append(append(make([]byte, 0, 256), byte(len(method))), method...))
	if err := encoding.MarshalToBuffer(req, request); err != nil {
		return err
	}
	conn, err := p.callConn(ctx)
	if err != nil {
		return err
	}
	answer, err := conn.call(ctx, p.name, request.Bytes(), terms)
	if err != nil {
		return err
	}
	return decoding.Unmarshal(answer, resp)
}

// Serve answers the method with fn, whose context ends if the caller goes away.
// If Req has a method Check() error, fn sees only requests that pass it.
func (m Method[Req, Resp]) Serve(s *Server, fn func(ctx context.Context, from Peer, req Req) (Resp, error)) {
	route := s.Bulk
	if m.Unlisted {
		route = s.toNodes
	}
	route("POST /rpc/"+m.Name, m.Callers, func(w http.ResponseWriter, r *http.Request, from Peer) error {
		var req Req
		exchange := w.(*response)
		if exchange.untrusted {
			exchange.claim = claim{budget: s.decodings, name: from.Name}
		}
		if err := readRequest(r, from, cmp.Or(m.Limit, maxMessage), &req); err != nil {
			return err
		}
		if exchange.untrusted {
			exchange.claim = claim{budget: s.answers, name: from.String()}
		}
		ended := func(error) {}
		if s.Observe != nil {
			ended = s.Observe(req)
		}
		resp, err := fn(r.Context(), from, req)
		ended(err)
		if err != nil {
			return err
		}
		message, err := encoding.Marshal(resp)
		if err != nil {
			return err
		}
		if err := exchange.keep(len(message)); err != nil {
			return err
		}
		if exchange.claim.bytes+exchange.spare.bytes > 0 {
			// Other workers may be waiting for this memory, so its holder does not decide how long it is held.
			unread := time.AfterFunc(readWithin, func() { hangUp(r) })
			exchange.onFinish(func() { unread.Stop() })
		}
		w.Header().Set("Content-Type", "application/cbor")
		w.Header().Set("Content-Length", strconv.Itoa(len(message)))
		_, err = w.Write(message)
		return err
	})
}

// readRequest reads a message. A worker's is then decoded in its turn, for which a slow sender therefore keeps nobody waiting.
func readRequest(r *http.Request, from Peer, limit int64, req any) error {
	decoding := decoding
	if from.Role == cluster.Worker {
		limit, decoding = maxWorkerMessage, workerDecoding
	}
	message, err := readBounded(r.Body, limit)
	if err != nil {
		return err
	}
	if w, ok := limited(r.Context()); ok {
		if !w.claim.resize(r.Context(), decodedSize*int64(len(message)), true) {
			return r.Context().Err()
		}
		defer w.claim.shrink(0)
	}
	err = decoding.Unmarshal(message, req)
	if checker, ok := req.(interface{ Check() error }); ok && err == nil {
		err = checker.Check()
	}
	if err != nil {
		return Errorf(http.StatusBadRequest, "%w", err)
	}
	return nil
}
