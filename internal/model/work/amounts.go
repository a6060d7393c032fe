package work

import "time"

// Amounts say how much a task needs, or a worker has, of Memory and of each resource that the cluster file names.
type Amounts map[string]int64

// Memory is counted in bytes. A worker that does not know its own leaves it out, and any task then fits.
const Memory = "memory"

// Fit is how many more tasks with some needs fit these amounts beside those in use, up to a limit.
func (a Amounts) Fit(needs, inUse Amounts, limit int) int {
	for name, need := range needs {
		if has, known := a[name]; known || name != Memory {
			limit = int(min(int64(limit), (has-inUse[name])/need))
		}
	}
	return max(limit, 0)
}

// Add adds other amounts, so many times. It subtracts them if times is negative.
func (a Amounts) Add(other Amounts, times int) {
	for name, amount := range other {
		a[name] += amount * int64(times)
	}
}

// Usage is what a worker has measured of a task's processes, or the total of many tasks.
type Usage struct {
	_ struct{} `cbor:",toarray"`
	// CPUMillis is user and system time. PeakKiB is the most memory that was resident at once.
	CPUMillis, PeakKiB uint64
}

// UsageOf rounds to the nearest millisecond, so that the sum of many brief tasks is right.
func UsageOf(cpu time.Duration, peakBytes int64) Usage {
	return Usage{CPUMillis: uint64(cpu.Round(time.Millisecond).Milliseconds()), PeakKiB: uint64(peakBytes >> 10)}
}

// maxUsage bounds both figures of one task, so that a false report cannot make a total overflow.
const maxUsage = 1 << 36

// Plus adds the times, and keeps the higher peak.
func (u Usage) Plus(other Usage) Usage {
	return Usage{CPUMillis: u.CPUMillis + other.CPUMillis, PeakKiB: max(u.PeakKiB, other.PeakKiB)}
}

// CPUSeconds is the time as users are told it.
func (u Usage) CPUSeconds() float64 { return float64(u.CPUMillis) / 1000 }

// PeakBytes is the peak as users are told it.
func (u Usage) PeakBytes() int64 { return int64(u.PeakKiB << 10) }
