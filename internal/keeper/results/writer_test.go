package results_test

import (
	"testing"
	"time"

	"github.com/halcyon-daq/butterfly/internal/keeper/results"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
)

func TestFewCommitsGoAtOnceAndManyInBatches(t *testing.T) {
	w := newWorld(t, 1)
	k, offered := w.keepers[0], uint32(0)
	const roundTrip = 100 * time.Millisecond
	onTheirWay := map[time.Time]*results.Write{} // by when each is answered
	// offer makes commits some time apart, and counts the writes.
	offer := func(commits int, apart time.Duration) (writes int) {
		for range commits {
			if write := onTheirWay[w.now]; write != nil {
				k.Finished(write, w.ledger.Write(write.Txn))
			}
			key := frame.Key{Run: 1, Pass: frame.Prompt, Stream: "s", N: offered}
			k.Commit(results.Result{Key: key, Attempt: "a", Site: "x"})
			if write := k.Next(w.now); write != nil {
				onTheirWay[w.now.Add(roundTrip)] = write
				writes++
			}
			offered, w.now = offered+1, w.now.Add(apart)
		}
		return writes
	}
	if writes := offer(80, roundTrip/2); writes != 80 {
		t.Fatalf("%d of 80 commits went at once", writes)
	}
	if writes := offer(3000, time.Millisecond); writes != 60 {
		t.Errorf("three seconds of commits took %d writes, and not two for each round trip", writes)
	}
}
