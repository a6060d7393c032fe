// Package resultstest has a ledger and an archive in memory, for simulations that
// drive results.Core in virtual time.
package resultstest

import (
	"context"
	"maps"
	"slices"
	"strings"

	"github.com/halcyon-daq/butterfly/internal/keeper/results"
)

// A Ledger does what etcd does with the transactions of package results. Delays,
// losses and the expiry of sessions are its caller's to play. The zero value is
// empty. It is not safe for concurrent use.
type Ledger struct {
	revision    int64
	keys        map[string]results.Record
	history     []results.Record // of the mirrored keys
	sessions    map[int64]bool
	lastSession int64
}

// Write makes a transaction unless a condition refuses it, or it names a session that is over.
func (l *Ledger) Write(t results.Txn) (made bool) {
	for _, c := range t.If {
		if !l.holds(c) {
			return false
		}
	}
	if slices.ContainsFunc(t.Then, func(op results.Op) bool { return op.Session != 0 && !l.sessions[op.Session] }) {
		return false
	}
	// As in etcd, a transaction that changes no key takes no revision.
	if slices.ContainsFunc(t.Then, func(op results.Op) bool { return !op.Delete || l.between(op.Key, op.End) != nil }) {
		l.revision++
	}
	for _, op := range t.Then {
		if !op.Delete {
			l.put(op)
			continue
		}
		for _, key := range l.between(op.Key, op.End) {
			l.delete(key)
		}
	}
	return true
}

func (l *Ledger) holds(c results.Condition) bool {
	keys := l.between(c.Key, c.End)
	for _, key := range keys {
		if revision := l.keys[key].Revision; revision < c.Min || revision > c.Max {
			return false
		}
	}
	return len(keys) > 0 || c.Min == 0
}

func (l *Ledger) between(from, end string) (keys []string) {
	if end == "" {
		if _, ok := l.keys[from]; ok {
			return []string{from}
		}
		return nil
	}
	for key := range l.keys {
		if from <= key && key < end {
			keys = append(keys, key)
		}
	}
	slices.Sort(keys)
	return keys
}

func (l *Ledger) put(op results.Op) {
	r := results.Record{Key: op.Key, Value: op.Value, Created: l.revision, Revision: l.revision, Session: op.Session}
	if old, ok := l.keys[op.Key]; ok {
		r.Created = old.Created
	}
	if l.keys == nil {
		l.keys = map[string]results.Record{}
	}
	l.keys[op.Key] = r
	l.publish(r)
}

func (l *Ledger) delete(key string) {
	delete(l.keys, key)
	l.publish(results.Record{Key: key, Revision: l.revision, Deleted: true})
}

func (l *Ledger) publish(r results.Record) {
	if strings.HasPrefix(r.Key, results.Mirrored) {
		l.history = append(l.history, r)
	}
}

// Snapshot is the arguments of Core.Load.
func (l *Ledger) Snapshot() (revision int64, records []results.Record) {
	for _, key := range l.between(results.Mirrored, results.Mirrored+"\xff") {
		records = append(records, l.keys[key])
	}
	return l.revision, records
}

// Changes is the argument of Core.Apply that takes it from one revision to another.
func (l *Ledger) Changes(after, through int64) []results.Record {
	above := func(revision int64) int {
		i, _ := slices.BinarySearchFunc(l.history, revision+1, func(r results.Record, want int64) int { return int(r.Revision - want) })
		return i
	}
	return l.history[above(after):above(through)]
}

// Revision counts the changes so far.
func (l *Ledger) Revision() int64 { return l.revision }

// Keys lists every key.
func (l *Ledger) Keys() []string { return slices.Sorted(maps.Keys(l.keys)) }

// Read makes the ledger a results.Reader.
func (l *Ledger) Read(_ context.Context, key string) ([]byte, error) { return l.keys[key].Value, nil }

// Grant opens a session.
func (l *Ledger) Grant() (session int64) {
	if l.sessions == nil {
		l.sessions = map[int64]bool{}
	}
	l.lastSession++
	l.sessions[l.lastSession] = true
	return l.lastSession
}

// Expire ends a session, and deletes the keys that hang on it.
func (l *Ledger) Expire(session int64) {
	if !l.sessions[session] {
		return
	}
	delete(l.sessions, session)
	l.revision++
	for _, key := range l.Keys() {
		if l.keys[key].Session == session {
			l.delete(key)
		}
	}
}

// Empty loses every key and session. As in etcd, no session's number is used again.
func (l *Ledger) Empty() { *l = Ledger{lastSession: l.lastSession} }

// Clone is a backup, to play a ledger that has gone backwards.
func (l *Ledger) Clone() *Ledger {
	c := *l
	c.keys, c.history, c.sessions = maps.Clone(l.keys), slices.Clone(l.history), maps.Clone(l.sessions)
	return &c
}
