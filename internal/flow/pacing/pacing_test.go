package pacing

import (
	"slices"
	"testing"
	"time"
)

// A bench is a Table with a clock, for frames of one size.
type bench struct {
	Table
	now time.Time
}

const size = 1000

var buffers = []string{"own", "standby"}

func (b *bench) first(queued time.Duration) string { return b.Rank(buffers, size, queued, b.now)[0] }

// pass has one frame reach a second machine after some time.
func (b *bench) pass(buffer string, takes time.Duration) {
	trip := b.Begin(buffer, size, b.now)
	b.now = b.now.Add(takes)
	trip.See(b.now)
	trip.End()
}

func TestAStreamLeavesItsBufferOnlyForOneThatIsTwiceAsQuick(t *testing.T) {
	for _, c := range []struct {
		standby, own time.Duration
		want         string
	}{
		{time.Millisecond, Late - 1, "own"},
		{time.Millisecond, Late, "standby"},
		{3 * time.Second, 5 * time.Second, "own"},
		{3 * time.Second, 7 * time.Second, "standby"},
	} {
		b := bench{now: time.Now()}
		b.pass("standby", c.standby)
		if b.pass("own", c.own); b.first(0) != c.want {
			t.Errorf("%+v: it goes to %s", c, b.first(0))
		}
	}
}

func TestALateBufferIsTriedAgainWithOneFrame(t *testing.T) {
	b := bench{now: time.Now()}
	b.pass("own", 3*time.Second)
	if b.now = b.now.Add(14 * time.Second); b.first(0) == "own" {
		t.Fatal("it is tried too soon")
	}
	if b.now = b.now.Add(time.Second); b.first(0) != "own" || b.IsQuick("own", b.now) {
		t.Fatal("it must get a new frame, and none that is late elsewhere")
	}
	trial := b.Begin("own", size, b.now)
	if b.first(0) == "own" {
		t.Fatal("it gets a second frame during its trial")
	}
	trial.See(b.now.Add(time.Second))
	if trial.End(); b.first(0) != "own" || !b.IsQuick("own", b.now) {
		t.Fatal("the stream does not come back")
	}
}

func TestASenderThatIsSlowToAskBlamesNoBuffer(t *testing.T) {
	b := bench{now: time.Now()}
	b.Begin("own", size, b.now).See(b.now)
	if b.now = b.now.Add(time.Minute); b.first(0) != "own" {
		t.Error("the stream has left")
	}
}

func TestFramesThatAreLateInTheQueueGoToTheFewestUploads(t *testing.T) {
	b := bench{now: time.Now()}
	var got []string
	for _, queued := range []time.Duration{0, Late - 1, Late, Late, Late} {
		got = append(got, b.first(queued))
		b.Begin(got[len(got)-1], size, b.now)
	}
	if !slices.Equal(got, []string{"own", "own", "standby", "standby", "own"}) {
		t.Errorf("they go to %v", got)
	}
}
