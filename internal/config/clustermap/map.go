// Package clustermap is the cluster's map: the one cluster file that all nodes go by, with its epoch.
//
// Keepers put maps in order in the ledger (package keeper/membership), and hand the newest to every node (package
// gossip). Each node has a Holder, which keeps the map on the node's disks, and sets the node's cluster.Live from it.
package clustermap

import (
	"cmp"
	"slices"
	"time"

	"github.com/halcyon-daq/butterfly/client"
	"github.com/halcyon-daq/butterfly/internal/config/cluster"
)

// A Map is one epoch of a cluster. It is never changed.
type Map struct {
	// Epoch counts the maps from 1.
	Epoch uint64 `json:"epoch"`
	// Serial puts maps in order. It is above the one before, and no less than the time in microseconds. So it also
	// orders two maps with one epoch, which a ledger that has lost its last writes can make.
	Serial int64 `json:"serial"`
	// Founded is the Serial of the cluster's first map, or 0 if an earlier release made that. It tells the maps of two
	// clusters with one name and the same secrets apart.
	Founded int64 `json:"founded,omitempty"`
	// Applied is the Serial of the last map that `butterfly cluster apply` made, or 0.
	Applied int64 `json:"applied,omitempty"`
	// File is the text of the cluster file.
	File []byte `json:"file"`
	// Closed names the buffers that take no frame, since they are about to be removed.
	Closed []string `json:"closed,omitempty"`
	// Maintenance may have ended: see MaintenanceAt.
	Maintenance *client.Maintenance `json:"maintenance,omitempty"`

	// Declared is the Serial of the first map, or of the last that released programs. It is 0 while all are held.
	// Held names those that are still held after a release. See held.go.
	Declared int64    `json:"declared,omitempty"`
	Held     []string `json:"held,omitempty"`

	// Signature, if set, is the authority's, of the last file that it signed. That is SignedFile, or else File.
	// Workers take programs from no other, so whoever has a keeper's key cannot have them run a command.
	Signature  []byte `json:"signature,omitempty"`
	SignedFile []byte `json:"signed_file,omitempty"`
	// SignatureNumber is signed with the file, and puts signatures in order.
	SignatureNumber int64 `json:"signature_number,omitempty"`

	// Digests are those of all epochs' files, in order. They tell a file that is out of date from one that is new.
	Digests []string `json:"digests"`
	// EverTook lists, for each stream, those of today's buffers that any epoch has let take it.
	EverTook map[string][]string `json:"ever_took"`
	// BufferLeft is the Serial of the last map that removed a buffer, or 0. No buffer can speak for what that one took.
	BufferLeft int64 `json:"buffer_left,omitempty"`
	// FirstGrace is the earliest delete_grace that is known. It stands in for that of a deletion which records none.
	// It is 0 in a map of an earlier release, whose own File then has it.
	FirstGrace time.Duration `json:"first_grace,omitempty"`
}

// Next is the map that follows m, which may be the zero Map. The signature is the file's, if it has one.
func (m *Map) Next(file *cluster.Config, signature []byte, now time.Time) *Map {
	next := &Map{
		Epoch: m.Epoch + 1, Serial: max(m.Serial+1, now.UnixMicro()), Applied: m.Applied,
		File: file.Text(), Signature: signature,
		Digests: append(slices.Clip(m.Digests), file.Settings().Digest()), EverTook: map[string][]string{},
	}
	if next.Founded, next.Declared, next.Held = m.Founded, m.Declared, m.Held; m.Epoch == 0 {
		next.Founded, next.Declared = next.Serial, next.Serial
	}
	next.FirstGrace, next.BufferLeft, next.Maintenance = file.DeleteGrace, m.BufferLeft, m.Maintenance
	if before, err := file.ParseBeside(m.File); err == nil {
		next.FirstGrace = cmp.Or(m.FirstGrace, before.DeleteGrace)
		leaves := func(n *cluster.Node) bool { return !file.Lists(n) }
		if slices.ContainsFunc(before.Select("", cluster.Buffer), leaves) {
			next.BufferLeft = next.Serial
		}
	}
	if signature == nil && m.Signature != nil {
		next.Signature, next.SignedFile, next.SignatureNumber = m.Signature, m.Signed(), m.SignatureNumber
	}
	for stream, takers := range file.Takers() {
		next.EverTook[stream] = cluster.Names(takers)
	}
	for stream, buffers := range m.EverTook {
		for _, name := range buffers {
			if file.Node(name) != nil && !slices.Contains(next.EverTook[stream], name) {
				next.EverTook[stream] = append(next.EverTook[stream], name)
			}
		}
	}
	return next
}

// Closing is a later map of the same epoch, in which just these buffers are closed.
func (m *Map) Closing(buffers []string, now time.Time) *Map {
	next := *m
	next.Serial, next.Closed = max(m.Serial+1, now.UnixMicro()), buffers
	if m.Applied == m.Serial {
		next.Applied = next.Serial
	}
	return &next
}

// MaintenanceAt is the one that goes on at some time, or nil.
func (m *Map) MaintenanceAt(now time.Time) *client.Maintenance {
	if m.Maintenance == nil || !now.Before(m.Maintenance.Until) {
		return nil
	}
	return m.Maintenance
}

// Signed is the file that Signature is of.
func (m *Map) Signed() []byte {
	if m.SignedFile != nil {
		return m.SignedFile
	}
	return m.File
}

// Has reports whether the map's own file has a digest.
func (m *Map) Has(digest string) bool {
	return len(m.Digests) > 0 && m.Digests[len(m.Digests)-1] == digest
}
