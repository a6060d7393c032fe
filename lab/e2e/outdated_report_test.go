package e2e

import (
	"slices"
	"testing"

	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/model/work"
)

// Bug 2304. A worker repeats a report until it is told to drop it.
func TestAReportThatAnEarlierMapAllowedEndsOnlyItsAttempt(t *testing.T) {
	u := newUser(t, leanShape())
	u.each("", cluster.Worker, u.Kill)
	u.expect(0, "run start 1")
	u.send(1, "s000", 0, 2)
	r := u.rogue(1)
	for _, outdate := range []func(*work.Report){
		func(report *work.Report) { report.Store = "a-removed-store" },
		func(report *work.Report) { report.Size = int64(u.Config.MaxFrame) + 1 },
	} {
		job := r.awaitLease()
		report := finished(job, outputOf(job.Lease.Key, noise(10)), "ridgeway-store-0")
		outdate(&report)
		if answer, err := r.poll(0, report); err != nil || !slices.Contains(answer.Drop, job.Lease.Attempt) {
			t.Fatalf("the report %+v is answered with %+v, %v", report, answer, err)
		}
	}
	if listed := u.expect(0, "results 1 --json"); listed != "" {
		t.Errorf("a result was committed: %s", listed)
	}
}
