package retention

import (
	"testing"

	"github.com/halcyon-daq/butterfly/internal/model/frame"
)

func TestALateRequestDoesNotLowerAMark(t *testing.T) {
	if Raised(frame.Primary, frame.Extra) != frame.Primary || Raised(frame.Pending, frame.Extra) != frame.Extra {
		t.Error("a mark must rise, and never fall")
	}
}

func TestACopyIsNeedlessOnlyOnTheWordOfTwoPrimaries(t *testing.T) {
	one := func(mark frame.Mark, sum byte) []frame.Copy { return []frame.Copy{{Mark: mark, Sum: frame.Sum{sum}}} }
	primary, extra := one(frame.Primary, 1), one(frame.Extra, 1)
	for name, c := range map[string]struct {
		own, here, there   []frame.Copy
		draining, needless bool
	}{
		"both sites have it":            {own: extra, here: primary, there: primary, needless: true},
		"the other site lacks it":       {own: extra, here: primary},
		"the other site's is an extra":  {own: extra, here: primary, there: extra},
		"this site's has other bytes":   {own: extra, here: one(frame.Primary, 2), there: primary},
		"it is a primary":               {own: primary, here: primary, there: primary},
		"a primary on a draining store": {own: primary, here: primary, there: primary, draining: true, needless: true},
	} {
		if got := len(Needless(c.own, c.here, c.there, c.draining)) > 0; got != c.needless {
			t.Errorf("%s: needless is %t", name, got)
		}
	}
}
