package lab

import (
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/halcyon-daq/butterfly/lab/verification/api"
)

// mending is docs/promises.md's "a few seconds" for a copy to be made.
const mending = 5 * time.Second

// holder waits until a site has just one copy of a frame, and returns its store.
func (s *stage) holder(check, site string, f sample) *node {
	var holders []*node
	if !s.eventually(check, fmt.Sprintf("%s has one copy of %s", site, f.Key), func() bool {
		type copy struct{ Node string }
		var story struct{ Copies []copy }
		s.getJSON(s.Client.Sites[site][0], f.path()+"/story", &story)
		holders = slices.DeleteFunc(s.at(site, "store"), func(n *node) bool { return !slices.Contains(story.Copies, copy{n.Name}) })
		return len(holders) == 1
	}) {
		return nil
	}
	return holders[0]
}

// rotUnread flips a bit in each of some frames that nobody will read, so that only a scrubber can find it. The flips are spread
// over a round of scrubbing, so that some come just behind the scrubber. It returns a function that waits for the verdicts.
func (s *stage) rotUnread(site string) func() {
	const check = "scrub"
	sent := time.Now().Add(-time.Second) // a file's time is coarse
	var frames []sample
	for _, size := range []int{20_000, 200_000, 1_100_000, 20_000} { // each of the disk's layouts
		row := s.send(check, size)
		s.awaitSaved(check, row)
		frames = append(frames, row...)
	}
	s.requireOK(check, "prompt", frames)
	var verdicts sync.WaitGroup
	for _, f := range frames {
		store := s.holder(check, site, f)
		if store == nil {
			break
		}
		places := store.volume.find(f.data[s.rng.IntN(len(f.data)-32):][:32], sent)
		s.require(check, len(places) > 0 && !store.volume.hasSetAside(s.quiet.number, f.Key), "%s is on the disk of %s", f.Key, store.Name)
		for _, p := range places {
			s.try(flipBit(p))
		}
		flipped := time.Now()
		verdicts.Go(func() { s.requireScrubbed(check, store, f, flipped) })
		api.Sleep(s.ctx, scrubPeriod/2/time.Duration(len(frames)))
	}
	return verdicts.Wait
}

// requireScrubbed allows no time beyond the period for the finding. The one read comes as the period ends, unless the finding was only just in time.
func (s *stage) requireScrubbed(check string, store *node, f sample, flipped time.Time) {
	due := flipped.Add(scrubPeriod)
	found := false
	for !found && time.Now().Before(due) && api.Sleep(s.ctx, min(100*time.Millisecond, time.Until(due))) {
		found = store.volume.hasSetAside(s.quiet.number, f.Key)
	}
	took := time.Since(flipped).Round(100 * time.Millisecond)
	s.require(check, found, "%s has set %s aside %v after it rotted", store.Name, f.Key, took)
	if found {
		api.Sleep(s.ctx, max(mending, time.Until(due)))
	}
	s.require(check, s.servesItself(store.Location, f), "%s serves %s itself %.1f s after it rotted", store.Location, f.Key, time.Since(flipped).Seconds())
}

// outlastGrace keeps a store away until its site has replaced its copies.
func (s *stage) outlastGrace(site string, meanwhile func([]sample)) {
	const check = "store-grace"
	frames := append(s.send(check, 20_000), s.send(check, 20_000)...)
	s.awaitSaved(check, frames)
	store := s.holder(check, site, frames[0])
	if store == nil {
		return
	}
	defer s.kill([]*node{store})()
	graceEnds := time.Now().Add(storeGrace)
	s.require(check, !s.servesItself(site, frames[0]), "%s had its site's only copy of %s", store.Name, frames[0].Key)
	meanwhile(frames)
	api.Sleep(s.ctx, time.Until(graceEnds))
	s.eventually(check, site+" serves every frame itself, without "+store.Name, func() bool { return s.servesAll(site, frames) })
}
