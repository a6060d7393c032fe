package wire

import (
	"math"
	"net/http"
	"slices"
	"strings"
	"sync"

	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/transport/auth"
	"github.com/halcyon-daq/butterfly/internal/transport/wire/tlsrecord"
)

// A request holds memory for as long as it is in progress, and its sender decides how long that is. So those
// who are not trusted have only so many places at a node, over all their connections. A request takes
// one, and one more for each placeSize of its headers and of a message that is read whole.
const (
	placeSize = 16 << 10
	// Everybody has basePlaces, which is twice what the largest message needs.
	basePlaces = 512
	// placesPerSlot covers a worker process of one slot, with all its calls and its hedged transfers.
	placesPerSlot = 4
	// storePlaces bounds a worker's places at a store, whatever its slots. Its jobs all wait at a keeper, but they
	// need a store only during a transfer, and those spread over the site's stores.
	storePlaces = 2048
	// crowdedAt is how many places all readers together may have. Beyond, an identity gets only its first fewPlaces.
	crowdedAt, fewPlaces = 2048, 4

	// lineSize is what a line of the headers takes besides its text.
	lineSize = 96
)

// places counts the places that are taken, by the name of a worker or a reader.
type places struct {
	mu    sync.Mutex
	taken map[account]int
}

// A quota is some places that a request needs, and the most that their account may have.
type quota struct {
	account
	need, most int
}

// take reports whether a request has found room in all its quotas. It then keeps its places until it is finished.
// The first quota is that of the request's sender.
func (p *places) take(w *response, quotas ...quota) bool {
	p.mu.Lock()
	for _, q := range quotas {
		excused := q.kind == allReaders && p.taken[quotas[0].account]+q.need <= fewPlaces
		if p.taken[q.account]+q.need > q.most && !excused {
			p.mu.Unlock()
			return false
		}
	}
	for _, q := range quotas {
		p.taken[q.account] += q.need
	}
	p.mu.Unlock()
	w.onFinish(w.visitor.attend(quotas[0].identity, sentSize(w.request)))
	w.onFinish(func() {
		p.mu.Lock()
		defer p.mu.Unlock()
		for _, q := range quotas {
			if p.taken[q.account] -= q.need; p.taken[q.account] == 0 {
				delete(p.taken, q.account)
			}
		}
	})
	return true
}

// headerSize is the length of a request's headers, if each line takes so much besides its text.
func headerSize(r *http.Request, eachLine int) int {
	size := len(r.RequestURI) + len(r.Host) + 2*eachLine
	for name, values := range r.Header {
		for _, value := range values {
			size += len(name) + len(value) + eachLine
		}
	}
	return size
}

// sentSize is a little more than the bytes in which a request came, TLS included.
func sentSize(r *http.Request) int64 {
	if r.ContentLength < 0 {
		return math.MaxInt64
	}
	return int64(headerSize(r, len(": \r\n"))) + 128 + min(r.ContentLength, 1<<40)*101/100
}

func isBulk(r *http.Request) bool { return strings.HasPrefix(r.URL.Path, "/bulk/") }

func placesFor(r *http.Request) int {
	size := headerSize(r, lineSize)
	switch {
	case isBulk(r): // its body passes through to a disk
	case r.ContentLength < 0:
		size += maxWorkerMessage
	default:
		size += int(min(r.ContentLength, maxWorkerMessage))
	}
	return 1 + size/placeSize
}

// welcome reports whether a request may keep its connection. On a channel even a refusal holds memory until
// the caller reads it, so there is no answer for a stranger who has one, or a worker without a place.
func (s *Server) welcome(w *response, r *http.Request) bool {
	from, isNode := auth.PeerOf(r.TLS)
	if from.Role == cluster.Worker {
		w.untrusted = true
		worker := s.config.Node(from.Name)
		return worker != nil && s.places.take(w, s.quotasOf(worker, from, placesFor(r))...)
	}
	if isNode {
		w.visitor.leave()
	}
	return isNode || w.http1
}

// quotasOf says what a worker's request counts against. Its jobs share its places, since its key can make any number
// of them, but one job cannot take them all. Slots earn places only where work is done, and none for long messages.
func (s *Server) quotasOf(worker *cluster.Node, from Peer, need int) []quota {
	self, perSlot := s.identity.Self(), 0
	if self.Location == from.Location && (self.Role == cluster.Keeper || self.Role == cluster.Store) {
		perSlot = placesPerSlot
	}
	most := basePlaces + perSlot*worker.SlotsInAll()
	if self.Role == cluster.Store {
		most = min(most, storePlaces)
	}
	quotas := []quota{
		{account{identity: from.Name}, need, most},
		{account{from.Name, longMessages}, need - 1, 2 * basePlaces},
	}
	if from.Job != "" {
		ofJob := basePlaces + perSlot*worker.Now().Slots
		quotas = slices.Insert(quotas, 0, quota{account{identity: from.String()}, need, ofJob})
	}
	return quotas
}

// hangUp closes a request's connection beneath TLS, whose goodbye would wait for the caller to read it.
func hangUp(r *http.Request) { r.Context().Value(connKey{}).(tlsrecord.Secured).NetConn().Close() }
