package custody

import (
	"testing"
	"time"

	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/flow/link"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/internal/model/timing"
)

// bothLate makes frame 0 late at both sites.
func (s *story) bothLate() {
	s.frame(0, 1)
	s.wait(timing.FrameLate + moment)
	s.wait(moment)
}

// lateForAWhile has the buffer late for so long that all new frames are sent once, and then on time again.
func (s *story) lateForAWhile() {
	s.bothLate()
	s.wait(onceRises)
	s.lands(0, "ridgeway", frame.Primary)
	s.lands(0, "corbel", frame.Primary)
}

// sentOnce adds a frame, has both sites take it, and reports whether it left the buffer only once.
func (s *story) sentOnce(n uint32) bool {
	s.frame(n, 1)
	once := len(s.open) == 1
	for len(s.open) > 0 {
		s.lands(n, s.open[0].To.Location, frame.Primary)
	}
	return once
}

func (s *story) storesAreFull() {
	for n := range s.stores {
		s.StoreSays(s.now, n, Load{Busy: true, Full: true})
	}
}

func TestSitesWhoseLinksAreBothShortTakeDifferentFrames(t *testing.T) {
	s := withoutPins(t)
	s.bothLate()
	s.hasOnOrder(0, "ridgeway live")
	s.frame(1, 1)
	s.hasOnOrder(1, "corbel live") // Ridgeway lags
}

func TestALateBufferSendsAFrameOnceAndKeepsItsPinUntilTheOtherSiteAnswers(t *testing.T) {
	s := newStory(t)
	s.bothLate()
	s.frame(1, 1)
	s.lands(1, "corbel", frame.Primary)
	s.expect("1", "")
	if from := s.open[len(s.open)-1].From; from == nil || from.Location != "corbel" {
		t.Fatalf("the second copy comes from %v", from)
	}
	s.lands(1, "ridgeway", frame.Primary)
	s.expect("1", "1")
}

// The sites may be cut off from each other.
func TestASecondCopyThatFailsComesFromTheBufferOnceItIsOnTime(t *testing.T) {
	s := withoutPins(t)
	s.bothLate()
	s.frame(1, 1)
	s.lands(1, "corbel", frame.Primary)
	s.Broke(s.now, s.order(1, "ridgeway", frame.Primary))
	s.wait(retryAfter)
	s.hasOnOrder(1, "")
	s.lands(0, "corbel", frame.Primary)
	if s.wait(moment); s.order(1, "ridgeway", frame.Primary).From != nil {
		t.Fatal("the other site was tried again")
	}
}

func TestABufferThatKeepsUpAgainSendsEverMoreFramesTwice(t *testing.T) {
	s := withoutPins(t)
	s.lateForAWhile()
	var once [3]int
	for n := range uint32(30) {
		if s.wait(onceFades / 20); s.sentOnce(n + 1) {
			once[n/10]++
		}
	}
	if once[0] <= once[1] || once[1] == 0 || once[2] > 0 {
		t.Errorf("of each ten frames, %v are sent once", once)
	}
}

// Bug 3063.
func TestFramesThatAreLateAtFullStoresAreSentTwice(t *testing.T) {
	s := withoutPins(t)
	s.storesAreFull()
	s.bothLate()
	s.frame(1, 1)
	s.hasOnOrder(0, "corbel live, ridgeway live")
	s.hasOnOrder(1, "corbel live, ridgeway live")
}

// Bug 1440.
func TestFullStoresEndTheSendingOnceOnlyIfTheUplinkIsNotToBlame(t *testing.T) {
	const once, twice = "ridgeway live", "corbel live, ridgeway live"
	for _, c := range []struct {
		fullSite        string // or both
		outpaced, ample bool
		want            string
	}{
		{"", false, false, twice},
		{"", true, false, once},
		{"corbel", false, false, once},
		{"corbel", true, true, twice},
	} {
		s := withoutPins(t)
		for n := uint32(1); c.ample && n < 5; n++ {
			s.sentOnce(n)
		}
		for _, n := range s.config.Select(c.fullSite, cluster.Store) {
			s.StoreSays(s.now, n, Load{Busy: true, Full: true, Outpaced: c.outpaced})
		}
		s.bothLate()
		s.hasOnOrder(0, c.want)
	}
}

// Bug 6581.
func TestDisksThatAreBehindEndTheSendingOnceButOneSlowStoreDoesNot(t *testing.T) {
	for behind, want := range map[int]string{1: "ridgeway live", 99: "corbel live, ridgeway live"} {
		s := withoutPins(t)
		s.frame(0, 1)
		s.wait(time.Second)
		for i, n := range s.config.Select("corbel", cluster.Store) {
			s.StoreSays(s.now, n, Load{Outpaced: true, Behind: i < behind})
		}
		s.wait(time.Second + moment)
		s.wait(moment)
		s.hasOnOrder(0, want)
	}
}

func TestAFrameThatCrawlsToOneSiteIsSentToTheOtherToo(t *testing.T) {
	s := withoutPins(t)
	s.lateForAWhile()
	s.frame(1, 50)
	crawl := func(seconds int) {
		for range seconds {
			s.Read(s.now, frame.Key{Stream: "s", N: 1}, 1, s.config.Node("ridgeway0"))
			s.wait(time.Second)
		}
	}
	crawl(5)
	s.hasOnOrder(1, "ridgeway live")
	crawl(5)
	s.hasOnOrder(1, "corbel live, ridgeway live")
}

func TestTheDetectorDoesNotWaitLongForASecondSiteToFetchARelayedFrame(t *testing.T) {
	s := withoutPins(t)
	s.lateForAWhile()
	s.Reserve(1)
	s.Relay(s.now, frame.Copy{Key: frame.Key{Stream: "s", N: 1}, Size: 1, Mark: frame.Unpinned})
	s.wait(0)
	s.lands(1, "ridgeway", frame.Primary)
	s.wait(timing.FrameLate + moment)
	s.hasOnOrder(1, "corbel second, ridgeway extra")
}

func TestASiteThatComesBackDoesNotTakeWhatItMissedFromAScarceUplink(t *testing.T) {
	s := withoutPins(t)
	s.lateForAWhile()
	s.siteIs("corbel", 0)
	s.frame(1, 1)
	s.lands(1, "ridgeway", frame.Primary)
	s.siteIs("corbel", 1)
	s.wait(moment)
	missed := s.order(1, "corbel", frame.Primary)
	if missed.From == nil {
		t.Error("it comes from the buffer")
	}
	if missed.Rank <= link.Stranded {
		t.Error("it goes before the second copies of new frames")
	}
}
