package archiving

import (
	"strings"
	"testing"

	"github.com/halcyon-daq/butterfly/client"
	"github.com/halcyon-daq/butterfly/internal/assert"
	"github.com/halcyon-daq/butterfly/internal/bundle"
	"github.com/halcyon-daq/butterfly/internal/cluster"
	"github.com/halcyon-daq/butterfly/internal/frame"
	"github.com/halcyon-daq/butterfly/internal/node"
	"github.com/halcyon-daq/butterfly/lab/archivetest"
)

// Bug 3201. The file is only on a tape that brings nothing.
func TestPressedStoresProveAnUnreadStreamWithoutStagingIt(t *testing.T) {
	tape := archivetest.Start(t, true)
	v := &visit{archive: assert.Must(bundle.OpenArchive(tape.Archive)), notes: &notes{}, transfers: make(transfers, 1)}
	defer v.archive.Close()
	sh := &shipment{parcels: v.parcels(frame.Series{Run: 1, Stream: "s000"}, bundle.Manifest{}, nil)}
	sh.stored, sh.next.Frames, sh.parcels[0].frames = frame.SetOf(0), frame.SetOf(0), frame.SetOf(0)
	assert.Must(0, v.archive.Put(t.Context(), sh.parcels[0].File, sh.parcels[0].send))
	tape.Do(func() { tape.Busy, tape.Files[sh.parcels[0].Path].Locality = true, "TAPE" })

	if err := v.prove(t.Context(), sh, false); err == nil {
		t.Fatal("a file that was never read back passed")
	}
	if err := v.sendUnreadAgain(t.Context(), sh); err != nil {
		t.Fatal(err)
	}
	if err := v.prove(t.Context(), sh, false); err != nil {
		t.Errorf("it was sent again, and still: %v", err)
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

// Bug 3722. The object was read back once, and has since changed and gone cold.
func TestPressedStoresReplaceAChangedColdObject(t *testing.T) {
	s3 := archivetest.StartS3(t)
	v := &visit{archive: assert.Must(bundle.OpenArchive(s3.Archive)), notes: &notes{}, transfers: make(transfers, 1)}
	defer v.archive.Close()
	sh := &shipment{parcels: v.parcels(frame.Series{Run: 1, Stream: "s000"}, bundle.Manifest{}, nil)}
	sh.stored, sh.next.Frames, sh.parcels[0].frames = frame.SetOf(0), frame.SetOf(0), frame.SetOf(0)
	assert.Must(0, v.sendUnreadAgain(t.Context(), sh))
	v.notes = &notes{} // the eviction is another job than the copy
	s3.Do(func() {
		s3.Busy, s3.Files[sh.parcels[0].Path].Locality = true, "TAPE"
		s3.Files[sh.parcels[0].Path].Spoil()
	})

	if err := v.prove(t.Context(), sh, false); err == nil {
		t.Fatal("an object with other bytes passed")
	}
	assert.Must(0, v.sendUnreadAgain(t.Context(), sh))
	if err := v.prove(t.Context(), sh, false); err != nil {
		t.Errorf("it was sent again, and still: %v", err)
	}
}
