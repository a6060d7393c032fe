package clustermap

import (
	"errors"

	"github.com/halcyon-daq/butterfly/internal/config/cluster"
)

// Whoever has one keeper's key can write any map. So each keeper and store judges for itself the settings that can
// destroy data. It goes by a map's safeguards only if they are no looser than those that it trusts, or if an admin has
// vouched for them: with the authority's signature, or by putting them in the node's own file.

// A Memory is what a node has concluded from the maps that it has held. It is saved, but never spread.
type Memory struct {
	// Spent is the digest of the node's own file, once a map has had that or an `apply` has overruled it.
	Spent string `json:"spent,omitempty"`
	// Trusted is the last file whose safeguards the node has accepted.
	Trusted []byte `json:"trusted,omitempty"`
	// Number is that of the newest signature that the node has seen. An older one vouches for nothing.
	Number int64 `json:"number,omitempty"`
}

// Unwarranted says how the map loosens this node's safeguards although no admin has vouched for that, and gives the
// map's file. It is empty if the node goes by the map's safeguards.
func (h *Holder) Unwarranted() (string, *cluster.Config) {
	s := h.state.Load()
	return s.unwarranted, s.shared
}

// Missigned reports whether the map has a signature that is not this cluster's, as after the authority was replaced.
func (h *Holder) Missigned() bool { return h.state.Load().missigned }

// signedFile is the last file of a map that the authority has signed.
func (h *Holder) signedFile(m *Map) (*cluster.Config, error) {
	if m.Signature == nil {
		return nil, errors.New("no file was signed")
	}
	if err := h.identity.CheckFile(m.Signed(), m.SignatureNumber, m.Signature); err != nil {
		return nil, err
	}
	signed, err := h.Own.ParseBeside(m.Signed())
	if err == nil && signed.Name != h.Own.Name {
		return nil, errors.New("the file was signed for the cluster " + signed.Name)
	}
	return signed, err
}

// judge returns the file whose safeguards a node is to go by, and notes in the state why.
func (h *Holder) judge(s *state) *cluster.Config {
	if s.Trusted == nil || s.SignatureNumber > s.Number {
		if _, err := h.signedFile(s.Map); err == nil {
			s.Trusted, s.Number = s.Signed(), s.SignatureNumber
		}
	}
	trusted, err := h.Own.ParseBeside(s.Trusted)
	if err != nil { // the node's disk is new
		trusted = h.Own
	}
	// Once files are signed, one that has had its turn may be out of date.
	ownVouches := (s.Number == 0 || s.Spent != h.OwnDigest()) && h.Own.LoosenedBy(s.shared) == ""
	if loosened := trusted.LoosenedBy(s.shared); loosened != "" && !ownVouches {
		s.unwarranted = loosened
		return trusted
	}
	s.Trusted = s.File
	return s.shared
}
