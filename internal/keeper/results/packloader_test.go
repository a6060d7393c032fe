package results

import (
	"context"
	"errors"
	"testing"

	"github.com/halcyon-daq/butterfly/internal/model/frame"
)

// A failingArchive gives no pack.
type failingArchive struct {
	Archive
	why error
}

func (a failingArchive) Get(context.Context, frame.Key, frame.Sum) ([]byte, error) { return nil, a.why }

func TestALostPackIsAGapAndASilentStoreIsNot(t *testing.T) {
	packs := PackSet{indexes: []section{{Object: 2, End: 20}}, unindexed: []section{{Object: 3, End: 30}}, archived: 4}
	for position, want := range map[uint64]GapError{5: {5, 20}, 20: {20, 30}} {
		var gap GapError
		_, err := NewPackLoader(nil, failingArchive{why: ErrPackLost}).From(t.Context(), packs, position)
		if !errors.As(err, &gap) || gap != want {
			t.Errorf("after %d results: %v", position, err)
		}
		_, err = NewPackLoader(nil, failingArchive{why: errors.New("silence")}).From(t.Context(), packs, position)
		if err == nil || errors.As(err, &gap) {
			t.Errorf("after %d results, with a silent store: %v", position, err)
		}
	}
}

func (failingArchive) Expect(frame.Key) {}
