package auth

import (
	"fmt"
	"maps"
	"sync"
)

// A Credential is one issue of a certificate or a static token.
type Credential struct {
	// Name is NODE, NODE/JOB or token:NAME.
	Name string
	// Serial is higher in each later issue. The authority alone chooses it, so
	// credentials can be put in order without asking any node what time it is.
	Serial int64
}

// Serials gives a serial for each of some names. As a list of revocations, it
// shuts out each name's credentials up to and including that serial.
type Serials map[string]int64

// Covers reports whether s has each of the other's names, with at least its serial.
func (s Serials) Covers(other Serials) bool {
	for name, serial := range other {
		if s[name] < serial {
			return false
		}
	}
	return true
}

// Revocations is what one node knows to be revoked, and the credentials that are
// in use at that node. The list only grows, so lists can be merged in any order.
type Revocations struct {
	mu      sync.Mutex
	revoked Serials // replaced, never changed, so that List can hand it out
	changed chan struct{}
	allCut  chan struct{} // closed once all that the list shuts out has been cut off
	inUse   map[*use]struct{}
	newest  Serials // of the nodes and tokens that were ever admitted
}

// A use is a connection or a request that was admitted on some credentials.
type use struct {
	credentials []Credential
	cut         func()
}

func newRevocations() *Revocations {
	r := &Revocations{revoked: Serials{}, changed: make(chan struct{}), allCut: make(chan struct{}), inUse: map[*use]struct{}{}, newest: Serials{}}
	close(r.allCut)
	return r
}

// List returns the revocations, and a channel that is closed once there may be more.
func (r *Revocations) List() (Serials, <-chan struct{}) {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.revoked, r.changed
}

// announce wakes those who wait for more revocations, when the node's own standing has changed.
func (r *Revocations) announce() {
	r.mu.Lock()
	defer r.mu.Unlock()
	close(r.changed)
	r.changed = make(chan struct{})
}

// Add merges in more revocations, and returns once it has cut off whoever was admitted on one of them.
func (r *Revocations) Add(more Serials) { <-r.merge(more) } // not under the lock, since a cut releases its use

func (r *Revocations) merge(more Serials) (allCut <-chan struct{}) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.revoked.Covers(more) {
		return r.allCut
	}
	var cuts sync.WaitGroup
	r.revoked = maps.Clone(r.revoked)
	for name, serial := range more {
		r.revoked[name] = max(r.revoked[name], serial)
	}
	close(r.changed)
	r.changed = make(chan struct{})
	for u := range r.inUse {
		if r.check(u.credentials) != nil {
			delete(r.inUse, u)
			cuts.Go(u.cut)
		}
	}
	earlier, done := r.allCut, make(chan struct{})
	r.allCut = done
	go func() {
		cuts.Wait()
		<-earlier
		close(done)
	}()
	return done
}

// Check fails if a credential is revoked.
func (r *Revocations) Check(credentials ...Credential) error {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.check(credentials)
}

func (r *Revocations) check(credentials []Credential) error {
	for _, c := range credentials {
		if c.Serial <= r.revoked[c.Name] {
			return fmt.Errorf("this credential of %s was revoked", c.Name)
		}
	}
	return nil
}

// Admit is Check for a connection or request that lasts. If one of its credentials
// is revoked before release is called, cut is called. A job's come after its node's.
func (r *Revocations) Admit(cut func(), credentials ...Credential) (release func(), err error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if err := r.check(credentials); err != nil {
		return nil, err
	}
	// Jobs come and go without end, so they are known only while they are in use.
	first := credentials[0]
	r.newest[first.Name] = max(r.newest[first.Name], first.Serial)
	u := &use{credentials, cut}
	r.inUse[u] = struct{}{}
	return func() {
		r.mu.Lock()
		defer r.mu.Unlock()
		delete(r.inUse, u)
	}, nil
}

// Newest is the highest serial that this node has admitted under a name, or 0.
func (r *Revocations) Newest(name string) int64 {
	r.mu.Lock()
	defer r.mu.Unlock()
	newest := r.newest[name]
	for u := range r.inUse {
		for _, c := range u.credentials {
			if c.Name == name {
				newest = max(newest, c.Serial)
			}
		}
	}
	return newest
}
