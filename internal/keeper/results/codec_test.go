package results

import (
	"math"
	"slices"
	"testing"
	"time"

	"github.com/halcyon-daq/butterfly/internal/base/assert"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/internal/model/work"
)

var testPass = passID{1, frame.Prompt}

func sample() []*Result {
	return []*Result{
		{Key: testPass.series("s1").At(frame.MaxN), Attempt: "a", Site: "s", Worker: "w", ProgramID: "b", Sum: frame.SumOf(nil), Adler: 7, Size: 9, Closed: 5, Committed: 2, Work: time.Second},
		{Key: testPass.series("s0").At(0), Failed: true, Error: "not UTF-8: \xff\xfe", Closed: math.MinInt64, Committed: math.MaxInt64},
	}
}

func equalResults(a, b []*Result) bool {
	return slices.EqualFunc(a, b, func(a, b *Result) bool { return *a == *b })
}

func TestScopesSurviveEncoding(t *testing.T) {
	results := sample()
	results[0].Scope, results[1].Scope = work.Scope{Length: 4, Without: "4-7"}, work.Scope{Length: 1, Instead: "again=0", Joined: "s9"}
	if got, err := decodeResults(testPass, encodeResults(results)); err != nil || !equalResults(got, results) {
		t.Fatalf("got %v, %v", got, err)
	}
}

func TestSuspectsSurviveEncodingInAPackAndInItsSummary(t *testing.T) {
	results, summary := sample(), doneSet{}
	results[1].Suspect = true
	if got, err := decodeResults(testPass, encodeResults(results)); err != nil || !equalResults(got, results) {
		t.Fatalf("got %v, %v", got, err)
	}
	err := summary.addDeflated(deflate(doneSetOf(results)))
	if err != nil || !summary["s0"].Suspect.Has(0) || !summary["s1"].Suspect.Empty() || !summary.has(results[0].Key) {
		t.Fatalf("got %v, %v", summary, err)
	}
}

func TestLateResultsAreCountedInEverySummary(t *testing.T) {
	results, summary := sample(), doneSet{}
	results[1].Late = true
	if got, err := decodeResults(testPass, encodeResults(results)); err != nil || !equalResults(got, results) {
		t.Fatalf("got %v, %v", got, err)
	}
	for packs := 1; packs <= 2; packs++ {
		err := summary.addDeflated(deflate(doneSetOf(results)))
		if err != nil || summary["s0"].Late != packs || summary["s1"].Late != 0 {
			t.Fatalf("got %v, %v", summary, err)
		}
	}
}

func TestResultsSurviveEncoding(t *testing.T) {
	if got, err := decodeResults(testPass, encodeResults(sample())); err != nil || !equalResults(got, sample()) {
		t.Fatalf("got %v, %v", got, err)
	}
}

// FuzzColumns goes behind the compression, whose checksum would stop nearly every input.
func FuzzColumns(f *testing.F) {
	seed := assert.Must(decode[table](encodeResults(sample())))
	f.Add(seed.Checksums, assert.Must(inflater.DecodeAll(seed.Columns, nil)))
	f.Fuzz(func(t *testing.T, checksums, columns []byte) {
		results, err := decodeResults(testPass, encode(table{Checksums: checksums, Columns: deflater.EncodeAll(columns, nil)}))
		if err != nil {
			return
		}
		for _, r := range results {
			if err := r.Key.Check(); err != nil {
				t.Fatal(err)
			}
		}
		if again, err := decodeResults(testPass, encodeResults(results)); err != nil || len(again) != len(results) {
			t.Fatalf("what was read cannot be packed: %v", err)
		}
	})
}

// FuzzRecord gives a Core any key and value, as a change and in a snapshot.
func FuzzRecord(f *testing.F) {
	begun := Record{Key: testPass.key(kindBegun), Value: deflate(Pass{Run: 1, Name: frame.Prompt}), Revision: 1}
	logged := Record{Key: testPass.key(kindLog) + "/1", Value: encodeResults(sample()), Revision: 2}
	summary := section{End: 2, Through: 2, Frames: frame.SetOf(0), Done: deflate(doneSetOf(sample()))}
	f.Add(begun.Key, begun.Value, false)
	f.Add(logged.Key, logged.Value, true)
	f.Add(testPass.key(kindLog)+"/2", logged.Value, false)
	f.Add(testPass.numbered(kindSummary, 0), encode(summary), false)
	f.Add(testPass.numbered(kindRollup, 1), encode(rollup{Indexes: []section{summary}, Done: summary.Done}), false)
	f.Add(testPass.key(kindArchived), encode(1), false)
	f.Add(nodeKey(kindClaim, "k")+"/1", deflate(partsOf([]frame.Key{sample()[0].Key})), false)
	f.Add(goneKey(1), []byte{}, false)
	f.Fuzz(func(_ *testing.T, key string, value []byte, deleted bool) {
		r := Record{Key: key, Value: value, Created: 3, Revision: 3, Deleted: deleted}
		live := Record{Key: nodeKey(kindLive, "k"), Revision: 1}
		c := NewCore("k", "i", nil, Limits{Pack: 1, Index: 1})
		c.SetSession(1)
		use := func() {
			c.Next(time.Time{})
			_, _ = c.Compactions(time.Time{})
			c.Shipments()
			c.From(1, frame.Prompt, 1)
		}
		assert.Must(c.Load(2, []Record{live, begun, logged}))
		_, _ = c.Apply([]Record{r})
		use()
		_, _ = c.Load(3, []Record{live, begun, logged, r})
		use()
	})
}
