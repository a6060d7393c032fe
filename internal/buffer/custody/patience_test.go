package custody

import (
	"testing"
	"time"
)

// Bugs 301 and 304. The detector offers 1,000 bytes a second.
func TestAFrameWaitsUntilTheSitesHaveFallenBehind(t *testing.T) {
	for _, want := range []struct{ capacity, clearedEachSecond, seconds int64 }{
		{90_000, 0, 4}, {90_000, 500, 8}, {90_000, 750, 16}, {90_000, 1_200, 30}, {12_000, 1_200, 9},
	} {
		c, now, seconds := &Custody{capacity: want.capacity}, time.Now(), int64(0)
		c.asked, c.moved = 1e6, now // they have long been losing ground
		c.level.at = now.Add(-time.Minute)
		for w := c.BeginWait(now, 0); seconds == 0 || c.WaitLeft(now, w) > 0; seconds++ {
			now = now.Add(time.Second)
			c.moved = now
			c.BeginWait(now, 1_000)
			c.credit(&entry{}, want.clearedEachSecond)
		}
		if seconds != want.seconds {
			t.Errorf("%+v: the wait ends after %d s", want, seconds)
		}
	}
}

func TestSitesThatHaveJustReturnedGetTimeToBegin(t *testing.T) {
	c, began := &Custody{capacity: 90_000}, time.Now()
	c.move(began)
	w := c.BeginWait(began, 1_000)
	c.moved = began.Add(6 * time.Second)
	soon, stalled := c.WaitLeft(began.Add(10*time.Second), w), c.WaitLeft(began.Add(11*time.Second), w)
	c.moved = began.Add(unsteady)
	if late := c.WaitLeft(c.moved, w); soon <= 0 || stalled > 0 || late > 0 {
		t.Errorf("left: %v soon, %v once nothing moves, and %v late", soon, stalled, late)
	}
}
