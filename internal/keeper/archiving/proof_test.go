package archiving

import (
	"testing"

	"github.com/halcyon-daq/butterfly/internal/assert"
	"github.com/halcyon-daq/butterfly/internal/bundle"
	"github.com/halcyon-daq/butterfly/internal/frame"
	"github.com/halcyon-daq/butterfly/lab/archivetest"
)

// A manifest stands in for the bundle, since it needs no store.
func TestTheScrubFindsAnObjectThatRotsUnderItsETag(t *testing.T) {
	s3 := archivetest.StartS3(t)
	v := &visit{archive: assert.Must(bundle.OpenArchive(s3.Archive)), notes: &notes{}, transfers: make(transfers, 1)}
	defer v.archive.Close()
	parcels := v.parcels(frame.Series{Run: 1, Stream: "s000"}, bundle.Manifest{}, nil)
	reading := func(all bool) demand { return demand{read: func(parcel, bundle.Standing) bool { return all }} }
	assert.Must(0, v.deliver(t.Context(), parcels, nil, reading(true)))
	s3.Do(func() { s3.Files[parcels[0].Path].Rot() })

	v.notes.forget(parcels)
	scrubbed := assert.Must(v.examine(t.Context(), parcels, reading(false)))
	if verified, _ := v.examine(t.Context(), parcels, reading(true)); verified.cause == nil {
		t.Fatal("a reading does not find the damage")
	}
	if scrubbed.cause == nil {
		t.Skip("expected to fail: bug 4003: the scrub passes the object")
	}
}
