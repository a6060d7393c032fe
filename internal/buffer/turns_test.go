package buffer

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestOnlyLargeUploadsWaitAndNeverForLong(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		all := make(turns, maxTurns)
		waits := func(size int64, want time.Duration) (end func()) {
			t.Helper()
			start := time.Now()
			if end = all.take(t.Context(), size); time.Since(start) != want {
				t.Errorf("%d bytes waited %s, not %s", size, time.Since(start), want)
			}
			return end
		}
		endFirst := waits(largeUpload, 0)
		for range maxTurns - 1 {
			waits(largeUpload, 0) // and stalls
		}
		waits(largeUpload-1, 0)()
		waits(largeUpload, turnWait)()
		time.AfterFunc(turnWait/2, endFirst)
		waits(largeUpload, turnWait/2)
	})
}
