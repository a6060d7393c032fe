package wire

import (
	"crypto/tls"
	"net/http"
	"strings"
	"sync"

	"github.com/halcyon-daq/butterfly/internal/auth"
	"github.com/halcyon-daq/butterfly/internal/cluster"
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
)

// places counts the places that are taken, by the name of a worker or a reader.
type places struct {
	mu    sync.Mutex
	taken map[account]int
}

// take reports whether a request has found room. It then keeps its places until it is finished.
func (p *places) take(w *response, holder account, extra int) bool {
	need := placesFor(w.request)
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.taken[holder]+need > basePlaces+extra {
		return false
	}
	p.taken[holder] += need
	w.leave = func() {
		p.mu.Lock()
		defer p.mu.Unlock()
		if p.taken[holder] -= need; p.taken[holder] == 0 {
			delete(p.taken, holder)
		}
	}
	return true
}

func placesFor(r *http.Request) int {
	size := len(r.RequestURI) + len(r.Host)
	for name, values := range r.Header {
		size += len(name) + len(strings.Join(values, ", "))
	}
	switch {
	case strings.HasPrefix(r.URL.Path, "/bulk/"): // its body passes through to a disk
	case r.ContentLength < 0:
		size += maxWorkerMessage
	default:
		size += int(min(r.ContentLength, maxWorkerMessage))
	}
	return 1 + size/placeSize
}

// welcome reports whether a request may keep its connection. Over HTTP/2 even a refusal holds memory until
// the caller makes room for it, so there is no answer for a stranger who speaks that, or a worker without a place.
func (s *Server) welcome(w *response, r *http.Request) bool {
	from, isNode := auth.PeerOf(r.TLS)
	if from.Role == cluster.Worker { // its jobs share its places, since its key can make any number of them
		w.untrusted = true
		return s.places.take(w, account{identity: from.Name}, placesPerSlot*s.config.Node(from.Name).SlotsInAll())
	}
	return isNode || w.http1
}

// hangUp closes a request's connection beneath TLS, whose goodbye would wait for the caller to read it.
func hangUp(r *http.Request) { r.Context().Value(connKey{}).(*tls.Conn).NetConn().Close() }
