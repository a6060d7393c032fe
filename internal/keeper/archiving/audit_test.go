package archiving

import (
	"errors"
	"testing"

	"github.com/halcyon-daq/butterfly/internal/model/bundle"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/internal/model/inventory"
)

// Bug 3561.
func TestOnlyTheLossOfItsBundleDeniesAFrame(t *testing.T) {
	only := bundle.Contents{Stream: "s", Range: frame.Range{To: 1}, Copies: []frame.Copy{{}}}
	manifest := bundle.Manifest{Bundles: []bundle.Contents{only}}
	for i, p := range new(visit).parcels(frame.Series{Stream: "s"}, manifest, nil) {
		var lost loss
		lost.add(p, errors.New("it is absent"))
		a := lost.noteIn(inventory.Archived{Frames: frame.SetOf(0)})
		if isManifest := i == 1; a.Has().Has(0) || a.MayHave().Has(0) != isManifest {
			t.Errorf("without %s, the record is %+v", p.Path, a)
		}
	}
}

// Bug 3567.
func TestADamagedBundleDeniesNoFrame(t *testing.T) {
	var lost loss
	lost.add(parcel{frames: frame.SetOf(0, 1)}, bundle.ErrDiffers)
	lost.add(parcel{frames: frame.SetOf(2)}, errors.New("it is absent"))
	a := lost.noteIn(inventory.Archived{Frames: frame.Span(0, 3)})
	if !a.Has().Empty() || !a.MayHave().Equal(frame.SetOf(0, 1)) {
		t.Errorf("the record is %+v", a)
	}
}
