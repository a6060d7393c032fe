package wan

import (
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"sync"
	"time"

	"github.com/halcyon-daq/butterfly/internal/drill/rig/namespace"
)

// A WAN is a running network. It is safe for concurrent use.
type WAN struct {
	mtu   int
	mover *mover

	mu          sync.Mutex
	routers     []*router // by location
	impairments []*Impairment
}

// A Host is one machine: a network namespace with one address.
type Host struct {
	*namespace.Net
	Addr netip.Addr
}

// New starts a WAN with no hosts.
func New(s Settings) (*WAN, error) {
	w := &WAN{mtu: s.MTU}
	var tuns []int
	for range s.Links {
		r, err := newRouter(s.MTU)
		if err != nil {
			return nil, errors.Join(err, w.Close())
		}
		w.routers, tuns = append(w.routers, r), append(tuns, r.tun)
	}
	w.mover = newMover(s, tuns)
	namespace.Spawn(w.mover.run)
	return w, nil
}

// AddHost puts a new host in a location. It lasts as long as the WAN.
func (w *WAN) AddHost(location int) (*Host, error) {
	ns, err := namespace.NewNet()
	if err != nil {
		return nil, err
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	r := w.routers[location]
	h := &Host{Net: ns, Addr: hostAddr(location, len(r.hosts))}
	r.hosts = append(r.hosts, h)
	if err := r.plug(h, w.mtu); err != nil {
		return nil, fmt.Errorf("plugging in host %s: %w", h.Addr, err)
	}
	return h, nil
}

// Impair makes the WAN worse until undo is called. Impairments may overlap.
func (w *WAN) Impair(i Impairment) (undo func() error, err error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	undo = func() error {
		w.mu.Lock()
		defer w.mu.Unlock()
		return w.impair(slices.DeleteFunc(slices.Clone(w.impairments), func(other *Impairment) bool { return other == &i }))
	}
	return undo, w.impair(append(slices.Clone(w.impairments), &i))
}

func (w *WAN) impair(impairments []*Impairment) (err error) {
	w.impairments = impairments
	w.mover.mu.Lock()
	w.mover.model.advance(time.Since(w.mover.start))
	w.mover.model.impair(impairments)
	w.mover.mu.Unlock()
	for _, r := range w.routers {
		err = errors.Join(err, r.detour(slices.ContainsFunc(impairments, r.splitBy)))
	}
	return err
}

// Traffic is what a location's link has seen so far.
func (w *WAN) Traffic(location int) Traffic {
	w.mover.mu.Lock()
	defer w.mover.mu.Unlock()
	return w.mover.model.traffic(location)
}

// Close stops the WAN and lets its namespaces go.
func (w *WAN) Close() (err error) {
	if w.mover != nil {
		w.mover.stop.Store(true)
		<-w.mover.stopped
	}
	for _, r := range w.routers {
		err = errors.Join(err, r.close())
	}
	return err
}
