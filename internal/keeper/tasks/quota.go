package tasks

import (
	"fmt"
	"maps"

	"github.com/halcyon-daq/butterfly/internal/model/frame"
)

// SetAtQuota names the owners whose outputs have reached their quotas, and has their passes stop or go on.
func (b *Board) SetAtQuota(owners map[string]bool) {
	before := *b.atQuota.Swap(&owners)
	if maps.Equal(before, owners) {
		return
	}
	for _, run := range b.db.Runs() {
		for _, p := range b.db.Passes(run) {
			if before[p.Owner] != owners[p.Owner] {
				b.Dispatcher.Changed(frame.Series{Run: run, Pass: p.Name})
			}
		}
	}
}

// HeldByQuota says why its owner's quota stops a pass, or is empty. It stops no redo that mends results.
func (b *Board) HeldByQuota(run uint64, pass string) string {
	owners := *b.atQuota.Load()
	if len(owners) == 0 {
		return ""
	}
	if owner := b.limitedOwner(run, pass); owners[owner] {
		return QuotaReached(owner)
	}
	return ""
}

// limitedOwner is the owner whose limits bind a pass. A redo that mends results has none.
func (b *Board) limitedOwner(run uint64, pass string) string {
	if p, _ := b.db.Pass(run, pass); p.Redoes == "" || p.Optional {
		return p.Owner
	}
	return ""
}

// SetOwnersParts says how much of all later passes' outputs belongs to each owner.
func (b *Board) SetOwnersParts(parts map[string]float32) { b.parts.Store(&parts) }

func (s site) OwnersPart(run uint64, pass string) float32 {
	if pass == frame.Prompt {
		return 0
	}
	return (*s.parts.Load())[s.limitedOwner(run, pass)]
}

// QuotaReached is what an owner at that quota is told.
func QuotaReached(owner string) string {
	return fmt.Sprintf("the outputs of %s have reached their quota: discard a pass that `butterfly owners %[1]s` "+
		"lists, or ask an admin to raise `output_bytes` under `limits` in the cluster file", owner)
}
