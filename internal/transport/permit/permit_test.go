package permit

import (
	"errors"
	"testing"
	"time"

	"github.com/halcyon-daq/butterfly/internal/model/frame"
)

var (
	raw    = frame.Series{Run: 1, Stream: "s000"}
	sample = Permit{
		Worker: "w", Attempt: "a", Output: raw.At(4).InPass("prompt"), MaxOutput: 10,
		Inputs: []Input{{Series: raw, Frames: frame.Span(4, 6)}},
	}
	// The two machines' clocks are a day apart.
	atKeeper = time.Unix(1e9, 0)
	atStore  = atKeeper.Add(-24 * time.Hour)
)

func TestAPermitLapsesByItsKeepersClock(t *testing.T) {
	issuer, store := NewIssuer(atKeeper.Add(-time.Hour)), new(Checker)
	token := issuer.Issue(atKeeper, sample)
	want := func(after time.Duration, want error) {
		t.Helper()
		if _, err := store.Check(atStore.Add(after), token, "w"); !errors.Is(err, want) {
			t.Errorf("after %s the answer is %v, not %v", after, err, want)
		}
	}
	want(0, ErrStale)
	store.Trust(atStore, issuer.Key(atKeeper))
	want(Life-time.Second, nil) // though the keeper has been silent since
	want(Life+time.Second, ErrStale)

	// A restarted store does not give it a new life.
	store = new(Checker)
	store.Trust(atStore.Add(Life/2), issuer.Key(atKeeper.Add(Life/2)))
	want(Life-time.Second, nil)
	want(Life+time.Second, ErrStale)
}

func TestAPermitCoversNothingElse(t *testing.T) {
	issuer, store := NewIssuer(atKeeper), new(Checker)
	store.Trust(atStore, issuer.Key(atKeeper))
	token := issuer.Issue(atKeeper, sample)
	p, err := store.Check(atStore, token, "w")
	if err != nil || !p.Reads(raw.At(5)) || !p.Writes(sample.Output) {
		t.Fatalf("%+v, %v", p, err)
	}
	if p.Reads(raw.At(6)) || p.Reads(sample.Output) || p.Writes(raw.At(4)) || p.Writes(raw.At(5).InPass("prompt")) {
		t.Error("it covers more than its lease")
	}
	if _, err := store.Check(atStore, token, "another"); !errors.Is(err, ErrForged) {
		t.Errorf("another worker got %v", err)
	}
	for i := range len(token) - 1 { // the last letter has spare bits
		changed := []byte(token)
		changed[i] ^= 1
		for _, forged := range []Token{Token(changed), token[:i]} {
			if _, err := store.Check(atStore, forged, "w"); err == nil {
				t.Fatalf("%s passes for %s", forged, token)
			}
		}
	}
}

func BenchmarkIssueAndCheck(b *testing.B) {
	issuer, store := NewIssuer(atKeeper), new(Checker)
	store.Trust(atStore, issuer.Key(atKeeper))
	for b.Loop() {
		store.Check(atStore, issuer.Issue(atKeeper, sample), "w")
	}
}
