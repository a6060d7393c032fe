package gossip

import (
	"context"
	"fmt"
	"maps"

	"github.com/halcyon-daq/butterfly/internal/auth"
)

// An order is an admin's word that a name's credentials are revoked, up to and including a serial.
type order struct {
	Serial    int64  `cbor:"1,keyasint" json:"serial"`
	Signature []byte `cbor:"2,keyasint" json:"signature"`
}

// orders has the newest order for each of some names. Nodes pass on nothing else, so no node's key revokes anything.
type orders map[string]order

// message is what an order's signature is of. It begins unlike all else that an admin's key signs.
func (s *Service) message(name string, serial int64) []byte {
	return fmt.Appendf(nil, "Butterfly revocation, version 1: %q %q %d", s.config.Name, name, serial)
}

func (all orders) serials() auth.Serials {
	serials := auth.Serials{}
	for name, o := range all {
		serials[name] = o.Serial
	}
	return serials
}

// beyond picks those that would be news to a node.
func (all orders) beyond(known auth.Serials) orders {
	news := maps.Clone(all)
	maps.DeleteFunc(news, func(name string, o order) bool { return o.Serial <= known[name] })
	return news
}

// orders returns those that the node has, and a channel that is closed once more is revoked.
func (s *Service) orders() (orders, <-chan struct{}) {
	_, changed := s.identity.Revocations.List() // first, so that no change is missed
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.signed, changed
}

// genuine returns what another node has sent, or nothing if any of it is forged.
func (s *Service) genuine(sent orders) orders {
	own, _ := s.orders()
	for name, o := range sent.beyond(own.serials()) {
		if !s.identity.CheckAdmin(s.message(name, o.Serial), o.Signature) {
			s.complain.Do(func() { s.log.Error("passing over a revocation that no admin has signed") })
			return nil
		}
	}
	return sent
}

// heed revokes what some genuine orders name.
func (s *Service) heed(more orders) {
	s.mu.Lock()
	if news := more.beyond(s.signed.serials()); len(news) > 0 {
		s.signed = maps.Clone(s.signed)
		maps.Copy(s.signed, news)
	}
	s.mu.Unlock()
	s.identity.Revocations.Add(more.serials())
}

func (s *Service) sign(sign auth.AdminSigner, revoked auth.Serials) orders {
	signed := orders{}
	for name, serial := range revoked {
		signed[name] = order{serial, sign(s.message(name, serial))}
	}
	return signed
}

// unsigned is the revocations that an earlier release saved on this node's disks, and that have no order yet.
func (s *Service) unsigned() auth.Serials {
	revoked, _ := s.identity.Revocations.List()
	signed, _ := s.orders()
	revoked = maps.Clone(revoked)
	maps.DeleteFunc(revoked, func(name string, serial int64) bool { return serial <= signed[name].Serial })
	return revoked
}

// Endorse makes orders of the revocations that an earlier release saved here, so that they reach empty disks again.
func (s *Service) Endorse(ctx context.Context, sign auth.AdminSigner) {
	if inherited := s.unsigned(); len(inherited) > 0 {
		s.spread(ctx, s.sign(sign, inherited))
	}
}
