package results

import (
	"context"
	"errors"

	"github.com/halcyon-daq/butterfly/internal/frame"
	"github.com/halcyon-daq/butterfly/internal/node"
)

var errUnwritten = errors.New("results: not written yet")

// A Book is one keeper's mirror of the ledger, and its way to write there.
type Book struct{}

// Open prepares a Book. changed is called, with no lock held, when a series' results or claims
// change; with an empty Stream when a pass begins or is forgotten.
func Open(n *node.Node, archive Archive, changed func(frame.Series)) (*Book, error) {
	return &Book{}, nil
}

func (b *Book) Run(ctx context.Context) error { <-ctx.Done(); return nil }
func (b *Book) Loaded() bool                  { return false }
func (b *Book) Problem() error                { return errUnwritten }
func (b *Book) Commit(ctx context.Context, r Result) (won bool, err error) {
	return false, errUnwritten
}
func (b *Book) Claim(ctx context.Context, keys []frame.Key) (won []frame.Key, err error) {
	return nil, errUnwritten
}
func (b *Book) Unclaim(keys []frame.Key)                       {}
func (b *Book) Claims(s frame.Series) (mine, others frame.Set) { return nil, nil }
func (b *Book) Claimant(key frame.Key) string                  { return "" }
func (b *Book) Done(s frame.Series) (done, failed frame.Set)   { return nil, nil }
func (b *Book) Lookup(ctx context.Context, key frame.Key) (Result, bool, error) {
	return Result{}, false, errUnwritten
}
func (b *Book) List(ctx context.Context, run uint64, pass, after string, follow bool, each func(r Result, cursor string) error) error {
	return errUnwritten
}
func (b *Book) Latest(run uint64, pass string, n int) []Result  { return nil }
func (b *Book) Begin(ctx context.Context, p Pass) (Pass, error) { return Pass{}, errUnwritten }
func (b *Book) Passes(run uint64) []Pass                        { return nil }
func (b *Book) Runs() []uint64                                  { return nil }
func (b *Book) Forget(ctx context.Context, run uint64) error    { return errUnwritten }
func (b *Book) Announce(value []byte)                           {}
func (b *Book) Announced() map[string][]byte                    { return nil }
