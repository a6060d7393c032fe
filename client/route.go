package client

import (
	"maps"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/halcyon-daq/butterfly/internal/flow/pacing"
)

const (
	// BuffersHeader is in a buffer's answers to a sender. It has the addresses of the stream's
	// own buffer and then of its standbys, with spaces between them.
	BuffersHeader = "Butterfly-Buffers"
	// BufferHeader goes with it, and has the address of the buffer that answers.
	BufferHeader = "Butterfly-Buffer"
	// SitesHeader is SitesTaking in the answer to a CopyQuestion while any site is taking frames from that buffer.
	SitesHeader, SitesTaking = "Butterfly-Sites", "taking"
	// StoresHeader is StoresHeard in that answer while a store answers the buffer, even if it finishes no frame.
	StoresHeader, StoresHeard = "Butterfly-Stores", "heard"
	// BacklogHeader is BacklogOfOutage in that answer while the sites have yet to take frames of an outage.
	BacklogHeader, BacklogOfOutage = "Butterfly-Backlog", "outage"

	// comeBackAfter is how long a buffer that has failed is tried last. Then one frame tries it in its turn.
	comeBackAfter = 5 * time.Second
)

// A route is the buffers that take one stream. The Python and C++ senders have the same rules.
type route struct {
	given  []string // by the connection file
	others []string // that file's other buffers, which can say where the stream has gone
	paces  pacing.Table
	lanes  lanes

	mu      sync.Mutex
	buffers []string // the stream's own first
	heard   string   // the last BuffersHeader
	failed  map[string]time.Time
}

// route gives a stream's route, which is empty if the connection file does not have the stream.
func (c *Client) route(stream string) *route {
	if known, ok := c.routes.Load(stream); ok {
		return known.(*route)
	}
	r := &route{failed: map[string]time.Time{}}
	if own, ok := c.conn.Streams[stream]; ok {
		r.given = append([]string{own}, c.conn.Standbys[stream]...)
	}
	all := slices.Compact(slices.Sorted(maps.Values(c.conn.Streams)))
	r.buffers, r.others = r.given, without(all, r.given...)
	known, _ := c.routes.LoadOrStore(stream, r)
	return known.(*route)
}

func without(buffers []string, unwanted ...string) []string {
	return slices.DeleteFunc(slices.Clone(buffers), func(b string) bool { return slices.Contains(unwanted, b) })
}

// A plan is where one frame is to be offered.
type plan struct {
	own   string
	order []string // see ranked
	// hasChoice says that the stream has a standby, or may have one of which no buffer has told yet.
	hasChoice bool
}

func (r *route) plan(size int, queued time.Duration) plan {
	r.mu.Lock()
	defer r.mu.Unlock()
	if len(r.buffers) == 0 {
		return plan{}
	}
	shunned := maps.Clone(r.failed)
	for buffer, at := range r.failed {
		if time.Since(at) >= comeBackAfter {
			delete(shunned, buffer)
			r.failed[buffer] = time.Now() // for other frames, until this one has got through
		}
	}
	order := r.ranked(shunned, size, queued)
	return plan{r.buffers[0], order, len(order) > 1 || r.heard == "" && len(r.others) > 0}
}

// ranked orders the buffers for a frame by their speed, with those that have failed lately last. The caller holds mu.
func (r *route) ranked(shunned map[string]time.Time, size int, queued time.Duration) []string {
	order := r.paces.Rank(r.buffers, size, queued, time.Now())
	slices.SortStableFunc(order, func(a, b string) int { return shunned[a].Compare(shunned[b]) })
	return order
}

// quicker names a buffer to which a frame that is late at another should be offered too, or gives "".
func (r *route) quicker(than string) string {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, buffer := range r.buffers {
		if _, failed := r.failed[buffer]; buffer != than && !failed && r.paces.IsQuick(buffer, time.Now()) {
			return buffer
		}
	}
	return ""
}

// slowUploads counts the uploads at late buffers to which new frames no longer go.
func (r *route) slowUploads() (count int) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for i, buffer := range r.ranked(r.failed, 0, 0) {
		if i > 0 {
			count += r.paces.SlowUploads(buffer, time.Now())
		}
	}
	return count
}

func (r *route) shun(buffer string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.failed[buffer] = time.Now()
}

func (r *route) trust(buffer string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	delete(r.failed, buffer)
}

// learn takes the stream's buffers from an answer. The connection file's stay as a last
// resort, and the one that answered keeps its address: the map's may be out of this machine's reach.
func (r *route) learn(from string, answer http.Header) {
	r.mu.Lock()
	defer r.mu.Unlock()
	named := answer.Get(BuffersHeader)
	if named == "" || named == r.heard {
		return
	}
	var buffers []string
	for _, buffer := range strings.Fields(named) {
		if buffer == answer.Get(BufferHeader) {
			buffers = append(buffers, from)
		} else if strings.HasPrefix(buffer, "https://") {
			buffers = append(buffers, buffer)
		}
	}
	r.heard, r.buffers = named, slices.Concat(buffers, without(r.given, buffers...))
}

// anyOther picks a buffer to ask when none of the stream's answers.
func (r *route) anyOther() (buffer string, ok bool) {
	if len(r.others) == 0 {
		return "", false
	}
	return r.others[rand.IntN(len(r.others))], true
}
