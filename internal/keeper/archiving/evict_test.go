package archiving

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/halcyon-daq/butterfly/client"
	"github.com/halcyon-daq/butterfly/internal/base/assert"
	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/model/bundle"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/internal/node"
	"github.com/halcyon-daq/butterfly/lab/archivetest"
)

// unevicted is a stream whose one file has been sent to an archive, and read back from its disk.
func unevicted(t *testing.T, archive cluster.Archive) (*visit, *shipment) {
	v := &visit{archive: assert.Must(bundle.OpenArchive(archive)), notes: &notes{}, transfers: make(transfers, 1)}
	v.Service = &Service{Node: &node.Node{Config: cluster.NewLive(cluster.Defaults())}}
	t.Cleanup(v.archive.Close)
	sh := &shipment{parcels: v.parcels(frame.Series{Run: 1, Stream: "s000"}, bundle.Manifest{}, nil)}
	sh.next.Frames, sh.next.Read, sh.parcels[0].frames = frame.SetOf(0), true, frame.SetOf(0)
	assert.Must(
		0,
		v.deliver(t.Context(), sh.parcels, nil, demand{read: func(parcel, bundle.Standing) bool { return true }}),
	)
	v.notes = &notes{} // the eviction is another job than the copy
	return v, sh
}

// Bug 3123. The file is only on a tape that brings nothing.
func TestPressedStoresEvictOnlyWhatTheTapeHasGivenBackOrIsTrustedWith(t *testing.T) {
	now, longAgo := time.Now().UnixMilli(), time.Now().AddDate(-1, 0, 0).UnixMilli()
	for _, c := range []struct {
		fromTape                int64
		trusted, urgent, evicts bool
	}{
		{urgent: true},
		{trusted: true, evicts: true},
		{fromTape: now, evicts: true},
		{fromTape: longAgo},
		{fromTape: longAgo, urgent: true, evicts: true},
	} {
		tape := archivetest.Start(t, true)
		tape.TrustTape = c.trusted
		v, sh := unevicted(t, tape.Archive)
		tape.Do(func() { tape.Busy, tape.Files[sh.parcels[0].Path].Locality = true, "TAPE" })
		if sh.next.FromTape = c.fromTape; (v.prove(t.Context(), sh, c.urgent) == nil) != c.evicts {
			t.Errorf("%+v does not hold", c)
		}
	}
}

// Bug 3123.
func TestOnlyAReadingAfterTheDiskHasDroppedItProvesAFile(t *testing.T) {
	tape := archivetest.Start(t, true)
	v, sh := unevicted(t, tape.Archive)
	try := func(generation uint32, want error) {
		t.Helper()
		if _, err := v.readFromTape(t.Context(), sh.parcels, generation); !errors.Is(err, want) {
			t.Fatalf("it gives %v, and should give %v", err, want)
		}
	}
	try(1, errAwaitsTape)
	tape.Do(func() { tape.Files[sh.parcels[0].Path].Locality = "TAPE" })
	try(1, bundle.ErrStaging)
	try(1, nil)
	try(2, errAwaitsTape) // the file on disk may be a replacement
}

func TestASlowTapeRaisesTheAlarmWhileMostOfTheRoomIsFree(t *testing.T) {
	for runs, behind := range []bool{false, false, false, false, true} {
		s := siteOf(0.8, 0, slices.Repeat([]func(*stream){func(st *stream) { st.awaitsTape = true }}, runs)...)
		for i := range s.runs {
			s.runs[i].unproven = s.runs[i].streams
		}
		if s.tapeBehind() != behind || s.evictable() > 0 {
			t.Errorf(
				"with %d%% awaiting the tape, the alarm is %t, and %d bytes may go",
				s.used,
				!behind,
				s.evictable(),
			)
		}
		if s.used = 99; len(s.toEvict()) > 0 || s.tapeBehind() != (runs > 0) {
			t.Errorf("full stores evict %v, and the alarm is %t", s.toEvict(), s.tapeBehind())
		}
	}
}

// Bug 3207.
func TestANamedPassWithSuspectFailuresStopsADeletion(t *testing.T) {
	config := cluster.Defaults()
	config.Retention.Outputs = []string{client.Prompt}
	s := &Service{Node: &node.Node{Config: cluster.NewLive(config)}}
	for name, stops := range map[string]bool{client.Prompt: true, "trial": false} {
		err := s.checkNoneSuspect(client.Run{Run: 7, Passes: []client.Pass{{Name: name, Complete: true, Suspect: 12}}})
		if stopped := err != nil && strings.Contains(err.Error(), "accept-failures 7 "+name); stopped != stops {
			t.Errorf("pass %s: %v", name, err)
		}
	}
}

// Bugs 3722 and 3123. The object was read back once, and has since gone bad and cold.
func TestPressedStoresEvictNothingToASpoiledColdObject(t *testing.T) {
	for _, spoil := range []func(*archivetest.File){(*archivetest.File).Spoil, (*archivetest.File).Rot} {
		s3 := archivetest.StartS3(t)
		v, sh := unevicted(t, s3.Archive)
		s3.Do(func() {
			s3.Files[sh.parcels[0].Path].Locality = "TAPE"
			spoil(s3.Files[sh.parcels[0].Path])
		})
		if err := v.prove(t.Context(), sh, true); !errors.Is(err, bundle.ErrStaging) {
			t.Fatalf("before it is restored: %v", err)
		}
		if err := v.prove(t.Context(), sh, true); err == nil || sh.next.Lacks.Empty() {
			t.Errorf("its loss is not noted, so it is not sent again: %v", err)
		}
	}
}
