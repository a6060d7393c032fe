package lab

import (
	"net/http"
	"slices"
)

// failOver destroys a buffer that has frames which no site has. Their sender was told to keep them, and turns to the
// standby. The frames that it was told to forget must survive by themselves.
func failOver(s *stage, _, _ string) {
	const check = "standby"
	doomed := s.all("buffer")[:1]
	own := doomed[0].URL()
	ownFrames := func() []sample {
		row := s.send(check, 200_000)
		return slices.DeleteFunc(row, func(f sample) bool { return s.Client.Streams[f.Stream] != own })
	}
	put := func(buffer string, f sample) int {
		return s.Client.Do(s.ctx, http.MethodPut, s.quietURL(buffer, f.path()+"?until=copied"), f.data).Status
	}
	awaitCopied := func(buffer string, f sample) {
		s.eventually(check, buffer+" calls "+f.path()+" copied", func() bool {
			return slices.Contains([]int{http.StatusOK, http.StatusCreated}, put(buffer, f))
		})
	}
	s.awaitBuffers()
	forgotten := ownFrames()
	for _, f := range forgotten {
		if !s.require(check, len(s.Client.Standbys[f.Stream]) > 0, "%s has a standby", f.Stream) {
			return
		}
		awaitCopied(own, f)
	}

	heal := s.cut(readout)
	kept := ownFrames()
	status := put(own, kept[0])
	s.require(check, status == http.StatusAccepted, "a frame that no site can have gets 202: %d", status)
	revive := s.wipe(doomed)
	status = put(s.Client.Standbys[kept[0].Stream][0], kept[0])
	s.require(check, status == http.StatusAccepted, "the standby takes it with no keeper, and says 202: %d", status)
	heal()
	for _, f := range kept {
		awaitCopied(s.Client.Standbys[f.Stream][0], f)
	}
	frames := slices.Concat(forgotten, kept)
	s.awaitSaved(check, frames)
	revive()
	s.awaitAtBothSites(check, frames)
}
