package wan

import (
	"errors"
	"fmt"
	"net/netip"
	"os"
	"slices"
	"sync"

	"github.com/halcyon-daq/butterfly/lab/drill/rig/namespace"
)

// A WAN is a running network. It is safe for concurrent use.
type WAN struct {
	settings Settings

	mu          sync.Mutex
	mover       *moverProcess
	traffic     []Traffic // as last told
	routers     []*router // by location
	impairments []*Impairment
}

// A Host is one machine: a network namespace with one address.
type Host struct {
	*namespace.Net
	Addr   netip.Addr
	router *router
}

// New starts a WAN with no hosts.
func New(s Settings) (*WAN, error) {
	w := &WAN{settings: s}
	var tuns []*os.File
	for location := range s.Links {
		r, err := newRouter(s, location)
		if err != nil {
			return nil, errors.Join(err, w.Close())
		}
		w.routers, tuns = append(w.routers, r), append(tuns, r.tuns...)
	}
	var err error
	if w.mover, err = startMover(s, tuns); err == nil {
		err = w.order()
	}
	if err != nil {
		return nil, errors.Join(err, w.Close())
	}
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
	h := &Host{Net: ns, Addr: hostAddr(location, len(r.hosts)), router: r}
	r.hosts = append(r.hosts, h)
	if err := r.plug(h, w.settings.MTU); err != nil {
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

func (w *WAN) impair(impairments []*Impairment) error {
	w.impairments = impairments
	err := w.order()
	for _, r := range w.routers {
		err = errors.Join(err, r.detour(slices.ContainsFunc(impairments, r.splitBy)))
	}
	return err
}

func (w *WAN) order() error {
	traffic, err := w.mover.send(order{w.impairments})
	if err == nil {
		w.traffic = traffic
	}
	return err
}

// Traffic is what each location's link has seen so far.
func (w *WAN) Traffic() []Traffic {
	w.mu.Lock()
	defer w.mu.Unlock()
	_ = w.order() // if the mover has gone, its last word stands, and Close says why
	return w.traffic
}

// Close stops the WAN and lets its namespaces go.
func (w *WAN) Close() (err error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.mover != nil {
		err = w.mover.stop()
	}
	for _, r := range w.routers {
		err = errors.Join(err, r.close())
	}
	return err
}
