package sim

import "testing"

func capped(t *testing.T, first, second float64) (Outcome, Moment) {
	s := point("streams=3,stores=3,workers=2,size=4e6,buffer=20,outage=0,after=30").setup()
	s.MaxRate = [2]float64{first, second}
	o := play(t, s)
	if o.Refused > 0 || o.Taken != s.Streams*int(s.Frames) {
		t.Errorf("%d frames were taken, and %d refused", o.Taken, o.Refused)
	}
	last := o.Timeline[len(o.Timeline)-1]
	t.Logf("the fullest buffer %.2f; %.1f s of data crossed in %d s", o.PeakFill, last.Crossed, last.At)
	return o, last
}

func TestASiteTakesItsMaxRateAndNoMore(t *testing.T) {
	t.Parallel()
	_, last := capped(t, 0, 0.5)
	if rate := last.Crossed[1] / float64(last.At); rate < 0.4 || rate > 0.55 {
		t.Errorf("it took %.2f of the data rate", rate)
	}
}

func TestMaxRatesYieldBeforeAFrameIsRefused(t *testing.T) {
	t.Parallel()
	capped(t, 0.1, 0.1)
}
