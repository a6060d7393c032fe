package results

// A memo is what a keeper has worked out, and leaves in the ledger for keepers that start with no memory. Memos are in
// no backup, since they may not hold of a restored ledger. Keepers write them again.

// Memo reads a memo. It reports false if there is none that this build can read.
func Memo[T any](c *Core, name string) (_ T, found bool) {
	data, found := c.memos[nodeKey(kindMemo, name)]
	if !found {
		return *new(T), false
	}
	memo, err := inflate[T](data)
	return memo, err == nil
}

// SetMemo returns the transaction that writes a memo, or nil if it is too long to keep.
func (c *Core) SetMemo(name string, memo any) *Txn {
	value := deflate(memo)
	if len(value) > maxPass {
		return nil
	}
	return c.guarded(Txn{Then: []Op{{Key: nodeKey(kindMemo, name), Value: value}}})
}
