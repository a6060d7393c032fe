package e2e

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/halcyon-daq/butterfly/client"
	"github.com/halcyon-daq/butterfly/internal/base/clock"
	"github.com/halcyon-daq/butterfly/internal/command/local"
	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
)

// dataNodes is a site's stores and keepers.
func (s *shift) dataNodes(site string) []*cluster.Node {
	return slices.Concat(s.Config.Select(site, cluster.Store), s.Config.Select(site, cluster.Keeper))
}

// replaceBuffer gives the buffer an empty disk, and a clock that is off by the given time.
func (s *shift) replaceBuffer(skew time.Duration) {
	buffer, offset := s.Config.Select("", cluster.Buffer)[0], filepath.Join(s.t.TempDir(), "clock")
	must(0, os.WriteFile(offset, []byte(skew.String()), 0o600))
	s.destroy(buffer)
	s.Wrap = func(_ *cluster.Node, cmd *exec.Cmd) { cmd.Env = append(cmd.Environ(), clock.OffsetFileEnv+"="+offset) }
	s.start(buffer)
	s.Wrap = nil
}

// awaitServed waits until both sites list frame 0 of s000 in run 2 as a conflict, and serve the given bytes.
func (s *shift) awaitServed(first []byte) {
	for _, site := range s.Config.Sites {
		s.eventually(0, "where 2 s000 0 --site "+site, "all are kept")
		until(s.t, func() error {
			if s.pipe(nil, "get 2 s000 0 --local --site "+site).out != string(first) {
				return fmt.Errorf("%s does not serve the bytes that were saved first", site)
			}
			return nil
		})
	}
}

// sendApart leaves each site with other bytes as frame 0 of s000 in run 2. Ridgeway has those that were saved first, and is down.
// The buffer's machine is replaced in between, by one whose clock is off by the given time.
func (s *shift) sendApart(skew time.Duration, beforeFirst ...func()) (first, second []byte) {
	s.expect(0, "run start 2")
	s.kill(s.dataNodes(local.Corbel)...)
	for _, step := range beforeFirst {
		step()
	}
	first = s.send(2, "s000", 0, 1)
	s.eventually(0, "where 2 s000 0 --site ridgeway", "is saved")
	s.kill(s.dataNodes(local.Ridgeway)...)
	s.replaceBuffer(skew)
	s.start(s.dataNodes(local.Corbel)...)
	second = s.send(2, "s000", 0, 1)
	s.eventually(0, "get 2 s000 0 --local --site corbel")
	return first, second
}

// Bug 102: checksums were compared only once a stream had been still for two seconds.
// Bug 103: the bytes with the earlier time were served, whichever were saved first.
func TestBothContentsOfANameReachBothSitesWhileTheRunIsLive(t *testing.T) {
	s := newShift(t, leanShape())
	first, second := s.sendApart(-5 * time.Minute)

	var detector sync.WaitGroup
	live, stop := context.WithCancel(t.Context())
	defer detector.Wait()
	defer stop()
	detector.Go(func() {
		for name := (client.Name{Run: 2, Stream: "s000", Frame: 1}); clock.Sleep(live, loadPeriod); name.Frame++ {
			_ = s.client.Send(live, name, content(name), 0) // these frames only keep the stream from resting
		}
	})
	s.start(s.dataNodes(local.Ridgeway)...)
	s.awaitAtBothSites(2, "s000", 0, first)
	s.awaitAtBothSites(2, "s000", 0, second)
	s.awaitServed(first)
}

// Bug 103. Neither life of the buffer can vouch for the name, so only the stores know which bytes came first.
func TestBytesFromASlowClockDoNotDisplaceWhatAStoreHas(t *testing.T) {
	s := newShift(t, leanShape())
	keepers := s.Config.Select("", cluster.Keeper)
	s.kill(keepers...)
	s.replaceBuffer(0)
	first := s.send(2, "s000", 0, 1)
	s.awaitAtBothSites(2, "s000", 0, first)
	s.replaceBuffer(-5 * time.Minute)
	s.awaitAtBothSites(2, "s000", 0, s.send(2, "s000", 0, 1))
	s.start(keepers...)
	s.awaitServed(first)
}

// Bug 115: a deletion knew frames only by their names, and by a span of closing times.
func TestADeletionSparesOtherBytesUnderANameThatItSaw(t *testing.T) {
	s := newShift(t, leanShape())
	s.expect(0, "run start 2")
	s.awaitAtBothSites(2, "s000", 1, s.send(2, "s000", 1, 1)) // so that the span begins before both contents
	sent := s.send(2, "s001", 0, 2)                           // a run with unknown frames is not purged
	s.awaitAtBothSites(2, "s001", 0, sent[:frameSize])
	s.awaitAtBothSites(2, "s001", 1, sent[frameSize:])
	first, _ := s.sendApart(0)
	s.eventually(0, "run end 2 --frames 2 --site corbel")
	s.eventually(0, "run delete 2 --force --site corbel")
	s.expect(0, "run delete 2 --now --force --site corbel")

	s.start(s.dataNodes(local.Ridgeway)...)
	until(t, func() error {
		if run, err := s.client.At(local.Ridgeway).Run(t.Context(), 2); err != nil || !run.Purged {
			return fmt.Errorf("the purge has not reached ridgeway: %+v, %v", run, err)
		}
		return nil
	})
	s.awaitAtBothSites(2, "s000", 0, first)
}

// Bug 106: the sentence went by names, and so was said while each site had another content, and the only copy of it.
func TestTheSitesAreNotUpToDateWhileEachHasAnotherContent(t *testing.T) {
	s := newShift(t, leanShape())
	s.kill(s.Config.Select("", cluster.Worker)...) // an output that is owed would put the sentence off
	first, second := s.sendApart(0)
	s.replaceBuffer(0) // it would bring the second to Ridgeway
	s.start(s.dataNodes(local.Ridgeway)...)
	s.eventually(0, "status --site corbel", "Both sites are up to date")
	s.kill(s.Config.Select("", cluster.Keeper)...)
	s.awaitAtBothSites(2, "s000", 0, first)
	s.awaitAtBothSites(2, "s000", 0, second)
}

// Bug 103. Neither life of the buffer can vouch for the name, and no store sees both contents arrive.
func TestNoClockChoosesBetweenTwoContents(t *testing.T) {
	s := newShift(t, leanShape())
	first, second := s.sendApart(-5*time.Minute, func() { s.replaceBuffer(0) })
	s.replaceBuffer(0) // it would bring the second to Ridgeway, which would then know their order
	s.start(s.dataNodes(local.Ridgeway)...)
	for _, site := range s.Config.Sites {
		get := "get 2 s000 0 --local --site " + site
		for _, content := range [][]byte{first, second} {
			sum := frame.SumOf(content).String()
			s.eventually(exitRefused, get, "nothing shows which came first", sum)
			if s.eventually(0, get+" --checksum "+sum) != string(content) {
				t.Errorf("%s gives other bytes for the checksum %s", site, sum)
			}
		}
		s.expect(exitNotFound, "get 2 s000 0 --site "+site+" --checksum "+frame.SumOf(nil).String())
	}
	s.send(2, "s000", 1, 1)
	s.eventually(exitRefused, "get 2 --dir all", "2.s000.000001", "nothing shows which came first")
	s.eventually(exitUnfinished, "verify 2", "different bytes were sent under this name")

	// Bug 1030.
	s.eventually(0, "get 2 s000 1 --pass prompt")
	s.eventually(exitUnfinished, "get 2 s000 0 --pass prompt", "may be made of either")
}
