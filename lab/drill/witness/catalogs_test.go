package witness

import (
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/halcyon-daq/butterfly/client"
	"github.com/halcyon-daq/butterfly/lab/drill/history"
)

// A replayer rebuilds each keeper's last answer from the changes, as the judge does.
type replayer struct {
	entries map[int]history.Entry
	answers [2]map[string]history.Entry
}

func (r *replayer) Record(e history.Event) {
	for _, change := range e.Catalog.Changes {
		if change.Entry != nil {
			r.entries[change.ID] = *change.Entry
		}
		for stream := range strings.FieldsSeq(change.Streams) {
			r.answers[e.Catalog.Keeper][stream] = r.entries[change.ID]
		}
	}
}

func TestChangesLoseNothing(t *testing.T) {
	r := &replayer{map[int]history.Entry{}, [2]map[string]history.Entry{{}, {}}}
	cs, random := newCatalogs(&Session{Recorder: r}), rand.New(rand.NewPCG(1, 1))
	streams := []string{"a", "b", "c"}
	for round := range 2 * maxIDs {
		var answer []client.StreamCatalog
		want := map[string]history.Entry{}
		for _, stream := range streams[:random.IntN(len(streams)+1)] {
			s := client.StreamCatalog{Stream: stream, Known: uint32(round / 2), Missing: []client.Gap{{To: random.Uint32N(2)}}}
			answer, want[stream] = append(answer, s), history.Entry{Known: s.Known, Missing: gaps(s.Missing)}
		}
		keeper := random.IntN(2)
		cs.record(history.Catalog{Source: history.Source{Keeper: keeper}, Exchange: history.Exchange{Status: 200}}, answer)
		for _, stream := range streams {
			if got := r.answers[keeper][stream]; !equal(got, want[stream]) {
				t.Fatalf("round %d: %s replays as %+v, and was %+v", round, stream, got, want[stream])
			}
		}
	}
}
