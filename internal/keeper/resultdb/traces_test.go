package resultdb_test

import (
	"errors"
	"net/http"
	"testing"

	"github.com/halcyon-daq/butterfly/internal/keeper/resultdb"
	"github.com/halcyon-daq/butterfly/internal/keeper/results"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/internal/transport/wire"
)

// Bug 810. The backups end before the result of frame 3, and only its output tells of that.
func TestARestoreMissesTheResultOfAnOutput(t *testing.T) {
	t.Parallel()
	b := newBed(t)
	k := b.keeper("a")
	k.fill(t, frame.Span(0, 3))
	shown, _ := k.list(t, "")
	b.lose()
	outputs := func(frames frame.Set) map[frame.Series]frame.Set { return map[frame.Series]frame.Set{series: frames} }
	if _, err := b.restore(
		t,
		k,
		results.Evidence{Decided: outputs(frame.Span(0, 4))},
	); !errors.Is(
		err,
		results.ErrRefused,
	) {
		t.Fatalf("an output has no result, and the restore says: %v", err)
	}
	_, err := b.restore(t, k, results.Evidence{Decided: outputs(frame.Span(0, 3))})
	check(t, err)
	k.holds(t, shown)
}

// Bug 929.
func TestAResultOfALostPackIsGoneAndOneOfASilentStoreIsNot(t *testing.T) {
	for want, cause := range map[int]error{
		http.StatusGone: results.ErrPackLost, http.StatusServiceUnavailable: errors.New("silence"),
	} {
		if err := resultdb.Unreadable(series.At(0), cause); wire.Status(err) != want {
			t.Errorf("%v has the status %d", err, wire.Status(err))
		}
	}
}
