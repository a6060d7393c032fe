package buffer

import (
	"runtime"
	gometrics "runtime/metrics"
	"time"
)

const (
	// For each processor, refusals go in batches of refusalBatch, once no more than fewRunnable goroutines wait for it.
	refusalBatch, fewRunnable = 32, 8
	// A batch waits for that in at most maxPauses of leisurePause, so that refusals go on however busy the buffer is.
	leisurePause, maxPauses = 200 * time.Microsecond, 50
)

// leisure keeps refusals to the time that the processors have to spare. Otherwise the stores' reads would wait in the
// scheduler behind thousands of them. The stores would take that delay for a full link, and all but stop fetching.
type leisure chan int // has the number that have passed in this batch, unless one is passing

func newLeisure() leisure {
	l := make(leisure, 1)
	l <- 0
	return l
}

// await returns when a refusal may be answered, and its connection may bring the next request.
func (l leisure) await() {
	passed := <-l + 1
	if processors := runtime.GOMAXPROCS(0); passed >= refusalBatch*processors {
		passed = 0
		for range maxPauses {
			if time.Sleep(leisurePause); runnable() <= fewRunnable*processors {
				break
			}
		}
	}
	l <- passed
}

func runnable() int {
	sample := []gometrics.Sample{{Name: "/sched/goroutines/runnable:goroutines"}}
	gometrics.Read(sample)
	return int(sample[0].Value.Uint64())
}
