package archiving

import (
	"errors"
	"net/http"
	"testing"

	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/model/bundle"
	"github.com/halcyon-daq/butterfly/internal/node"
	"github.com/halcyon-daq/butterfly/lab/archivetest"
)

func TestTheReadingAfterACopyProvesOnlyAFileThatHadLeftTheDisk(t *testing.T) {
	for locality, proves := range map[string]bool{"TAPE": true, "DISK_AND_TAPE": false, "UNAVAILABLE": false} {
		tape := archivetest.Start(t, true)
		v, sh := unevicted(t, tape.Archive)
		tape.Do(func() { tape.Files[sh.parcels[0].Path].Locality = locality })
		err := v.deliverStream(t.Context(), sh, sh.parcels)
		if errors.Is(err, bundle.ErrStaging) {
			err = v.deliverStream(t.Context(), sh, sh.parcels)
		}
		if err != nil || (sh.next.FromTape != 0) != proves {
			t.Errorf("a file that was %s came from tape at %d: %v", locality, sh.next.FromTape, err)
		}
	}
}

// Bug 6440. The archive's disk server is down for a moment, and comes back with the file.
func TestAFileThatWasUnavailableHasNotComeFromTape(t *testing.T) {
	tape := archivetest.Start(t, true)
	v, sh := unevicted(t, tape.Archive)
	tape.Do(func() { tape.Files[sh.parcels[0].Path].Locality = "UNAVAILABLE" })
	if _, err := v.readFromTape(t.Context(), sh.parcels, 1); err == nil || passing(err) {
		t.Errorf("no failure is reported: %v", err)
	}
	tape.Do(func() { tape.Files[sh.parcels[0].Path].Locality = "DISK_AND_TAPE" })
	if _, err := v.readFromTape(t.Context(), sh.parcels, 1); !errors.Is(err, errAwaitsTape) {
		t.Errorf("a reading from disk gives %v", err)
	}
}

func TestARunThatAwaitsTheTapeDoesNotKeepTheNextFromAsking(t *testing.T) {
	s, due := &Service{jobs: map[chore]*job{}}, []run{{id: 1}, {id: 2}, {id: 3}, {id: 4}, {id: 5}}
	s.Node = &node.Node{Config: cluster.NewLive(cluster.Defaults()), Self: &cluster.Node{}}
	for _, want := range []uint64{1, 2, 3, 4, 0} {
		r, j := s.next(proving, due, func() {})
		if r.id != want {
			t.Fatalf("run %d is tried in the place of %d", r.id, want)
		} else if j != nil {
			j.err = bundle.ErrStaging
		}
	}
}

// Bug 6500. The archive calls a file lost in one answer, and has it on disk again in the next.
func TestAFileThatWasCalledLostHasNotComeFromTape(t *testing.T) {
	tape := archivetest.Start(t, true)
	v, sh := unevicted(t, tape.Archive)
	tape.Do(func() {
		file := tape.Files[sh.parcels[0].Path]
		file.Locality = "LOST"
		tape.Before = func(r *http.Request) int {
			if r.Method == http.MethodHead {
				tape.Do(func() { file.Locality = "DISK_AND_TAPE" })
			}
			return 0
		}
	})
	for range 2 {
		if lost, err := v.readFromTape(t.Context(), sh.parcels, 1); lost.cause == nil && err == nil {
			t.Error("a reading from disk passes for the tape's")
		}
	}
}
