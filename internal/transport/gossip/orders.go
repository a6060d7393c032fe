package gossip

import (
	"context"
	"maps"
	"slices"

	"github.com/halcyon-daq/butterfly/internal/transport/auth"
	"github.com/halcyon-daq/butterfly/internal/transport/auth/adminsig"
)

// An order is an admin's word that a name's credentials are revoked, up to and including a serial.
type order struct {
	Serial    int64  `cbor:"1,keyasint" json:"serial"`
	Signature []byte `cbor:"2,keyasint" json:"signature"`
}

// orders has the newest order for each of some names. Nodes pass on nothing else, so no node's key revokes anything.
type orders map[string]order

// message is what an order's signature is of.
func (s *Service) message(name string, serial int64) []byte {
	return adminsig.RevocationMessage(s.config.Name, name, serial)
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

// Endorse makes orders of the revocations that an earlier release saved, so that they reach empty disks again.
func (s *Service) Endorse(ctx context.Context, sign auth.AdminSigner) {
	inherited := s.unsignedElsewhere(ctx)
	for name, serial := range s.unsigned() {
		inherited[name] = max(inherited[name], serial)
	}
	if len(inherited) > 0 {
		s.spread(ctx, s.sign(sign, inherited))
	}
}

// unsignedElsewhere is those that this keeper's disk may lack. An earlier release saved them on every node, so most
// nodes of two locations must have them. A few stolen keys thus have nothing signed.
func (s *Service) unsignedElsewhere(ctx context.Context) auth.Serials {
	ctx, cancel := context.WithTimeout(ctx, answerWait)
	defer cancel()
	known, _ := s.orders()
	held, _ := s.maps.Current()
	lists := map[string][]auth.Serials{} // by location
	for reply := range ask(ctx, s.client, s.followed(), request{Known: known.serials(), MapSerial: held.Serial}) {
		lists[reply.from.Location] = append(lists[reply.from.Location], reply.Unsigned) // a silent node has none
	}
	var ofLocations []auth.Serials
	for _, theirs := range lists {
		ofLocations = append(ofLocations, sharedBy(theirs, len(theirs)/2+1))
	}
	return sharedBy(ofLocations, 2)
}

// sharedBy is what at least so many lists revoke.
func sharedBy(lists []auth.Serials, quorum int) auth.Serials {
	serials, all := map[string][]int64{}, auth.Serials{}
	for _, list := range lists {
		for name, serial := range list {
			serials[name] = append(serials[name], serial)
		}
	}
	for name, listed := range serials {
		if slices.Sort(listed); len(listed) >= quorum {
			all[name] = listed[len(listed)-quorum]
		}
	}
	return all
}
