package disk

import (
	"testing"
	"testing/synctest"

	"github.com/halcyon-daq/butterfly/internal/model/frame"
)

func TestASurveyReadsByTheChunkAndVouchesOnlyForSoundCopies(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := newMachine(t, "a")
		all := smalls(300) // 4.5 MB
		m.PutSmall(all, func([]Outcome) {})
		survey := m.volumes[0].NewSurvey()
		copies, err := survey.Select(raw, m.on(0))
		must(t, err)
		var rotten frame.Set
		for i, c := range copies {
			if straddles := c.at.Offset/chunkSize != c.at.end()/chunkSize; i == 7 || straddles && c.chunk() == 1 {
				m.drives["a"].Flip(dataName(c.at.File), c.at.Offset+c.Size-1)
				rotten = rotten.With(c.Key.N)
			}
		}
		reads := 0
		for _, c := range copies {
			if !survey.HasRead(c) {
				survey.Read(c)
				reads++
			}
			if survey.Vouches(c) == rotten.Has(c.Key.N) {
				t.Errorf("%s: vouched for is %v, and so is rotten", c.Key, survey.Vouches(c))
			}
		}
		if len(copies) != len(all) || rotten.Len() != 2 || reads != 5 {
			t.Errorf("%d copies, of which %d are rotten, took %d reads", len(copies), rotten.Len(), reads)
		}
	})
}
