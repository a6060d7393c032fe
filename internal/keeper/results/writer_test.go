package results_test

import (
	"testing"
	"time"

	"github.com/halcyon-daq/butterfly/internal/frame"
	"github.com/halcyon-daq/butterfly/internal/keeper/results"
)

func TestFewCommitsGoAtOnceAndManyInBatches(t *testing.T) {
	w := newWorld(t, 1)
	k, offered := w.keepers[0], uint32(0)
	// offer makes commits a millisecond apart, and counts the writes that they bring about at once.
	offer := func(commits int) (writes int) {
		for range commits {
			k.Commit(results.Result{Key: frame.Key{Run: 1, Pass: frame.Prompt, Stream: "s", N: offered}, Attempt: "a", Site: "x"})
			if write := k.Next(w.now); write != nil {
				k.Finished(write, w.ledger.Write(write.Txn))
				writes++
			}
			offered, w.now = offered+1, w.now.Add(time.Millisecond)
		}
		return writes
	}
	for range 10 {
		w.now = w.now.Add(time.Second)
		if writes := offer(8); writes != 8 {
			t.Fatalf("%d of 8 commits went at once", writes)
		}
	}
	if writes := offer(3000); writes > 40 {
		t.Errorf("three seconds of commits took %d writes", writes)
	}
}
