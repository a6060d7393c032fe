package results

import (
	"context"
	"errors"
	"testing"

	"github.com/halcyon-daq/butterfly/internal/model/frame"
)

// emptiedArchive has no pack, and knows only of those that it is told to expect.
type emptiedArchive struct {
	Archive
	expected map[frame.Key]bool
}

func (a emptiedArchive) Expect(key frame.Key) { a.expected[key] = true }

func (a emptiedArchive) Get(_ context.Context, key frame.Key, _ frame.Sum) ([]byte, error) {
	if a.expected[key] {
		return nil, ErrPackLost
	}
	return nil, errors.New("no store has it")
}

// Bug 929.
func TestAPackThatNoStoreRemembersIsLost(t *testing.T) {
	packs := PackSet{unindexed: []section{{Object: 0, End: 10}}, archived: 1}
	_, err := NewPackLoader(nil, emptiedArchive{expected: map[frame.Key]bool{}}).From(t.Context(), packs, 0)
	if gap, ok := errors.AsType[GapError](err); !ok || gap != (GapError{0, 10}) {
		t.Errorf("its results give %v", err)
	}
}
