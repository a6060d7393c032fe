package load

import (
	"testing"
	"time"

	"github.com/halcyon-daq/butterfly/lab/verification/record"
)

func TestOnlyUnknownFramesFromBeforeTheFaultAreExcused(t *testing.T) {
	fault := time.Now()
	var l Load
	l.firstSent.Store(record.Key{Frame: 1}, fault.Add(-time.Second))
	l.firstSent.Store(record.Key{Frame: 2}, fault.Add(time.Second))
	one := func(frame int, state string) record.Range {
		return record.Range{From: frame, To: frame + 1, State: state, Reason: state}
	}
	for _, c := range []struct {
		what             string
		unsaved, missing record.Ranges
		strandedAt       time.Time
		whole            bool
	}{
		{"a stranded frame", record.Ranges{one(1, "unknown")}, record.Ranges{one(1, "unknown")}, fault, true},
		{"a lost frame behind it", record.Ranges{one(1, "unknown"), one(3, "lost")}, record.Ranges{one(3, "lost")}, fault, true},
		{"a held frame behind it", record.Ranges{one(1, "unknown"), one(3, "held")}, nil, fault, false},
		{"a missing copy behind it", record.Ranges{one(1, "unknown")}, record.Ranges{one(3, "")}, fault, false},
		{"no such fault", record.Ranges{one(1, "unknown")}, nil, time.Time{}, false},
		{"an earlier frame that is held", record.Ranges{one(1, "held")}, nil, fault, false},
		{"a frame that was sent later", record.Ranges{one(2, "unknown")}, nil, fault, false},
		{"a frame that was never sent", record.Ranges{one(0, "unknown")}, nil, fault, false},
	} {
		s := record.Stream{Known: 5, SettledPrefix: c.unsaved[0].From, Unsaved: c.unsaved, Missing: c.missing}
		if whole := l.wholeStream(s, []record.Stream{s}, s.Known, c.strandedAt); whole != c.whole {
			t.Errorf("with %s, the stream is whole: %v", c.what, whole)
		}
	}
}

func TestASavedFrameIsExcusedOnlyIfNoKeeperKnowsOfACopy(t *testing.T) {
	fault := time.Now()
	var l Load
	l.firstSent.Store(record.Key{}, fault.Add(-time.Second))
	has := record.Stream{Known: 1, SettledPrefix: 1}
	lacks := has
	lacks.Missing = record.Ranges{{From: 0, To: 1, Reason: "unknown"}}
	if !l.wholeStream(lacks, []record.Stream{lacks, lacks}, 1, fault) {
		t.Error("a saved frame whose copies are both on failed disks is owed")
	}
	if l.wholeStream(lacks, []record.Stream{lacks, has}, 1, fault) {
		t.Error("a frame that the other site has is excused")
	}
	if l.wholeStream(lacks, []record.Stream{lacks, lacks}, 1, time.Time{}) {
		t.Error("a frame is excused though no disks have failed")
	}
}
