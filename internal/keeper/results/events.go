package results

import (
	"maps"
	"slices"
)

// The ledger keeps the log of events as named values, which are in every backup. Package events gives them meaning.

// EventHead names the value that every change of the log writes.
const EventHead = "head"

// EventValues are the log's values at one moment, by name.
type EventValues map[string]Record

// Revision is that of the log's last change, or 0.
func (v EventValues) Revision() int64 { return v[EventHead].Revision }

// EventValue reads one of the log's values. It is zero if there is none of that name.
func EventValue[T any](v EventValues, name string) (T, error) {
	r, found := v[name]
	if !found {
		return *new(T), nil
	}
	value, err := inflate[T](r.Value)
	if err != nil {
		return value, unreadable(r, err)
	}
	return value, nil
}

// EventValues is a copy of the log's values.
func (c *Core) EventValues() EventValues { return maps.Clone(c.events) }

// EventRevision is EventValues().Revision(), without the copy.
func (c *Core) EventRevision() int64 { return c.events[EventHead].Revision }

// EventOps writes some of the log's values. The EventHead must be among them.
func EventOps(values map[string]any) (ops []Op) {
	for _, name := range slices.Sorted(maps.Keys(values)) {
		ops = append(ops, Op{Key: nodeKey(kindEvents, name), Value: deflate(values[name])})
	}
	return ops
}

// SwapEvents returns the transaction that makes EventOps, unless the log has changed since a revision.
func (c *Core) SwapEvents(revision int64, ops []Op) *Txn {
	return c.guarded(Txn{If: []Condition{writtenAt(nodeKey(kindEvents, EventHead), revision)}, Then: ops})
}

// Restores counts the ledgers that this one has replaced.
func (c *Core) Restores() int { return len(c.origin.Replaces) }
