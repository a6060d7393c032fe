package lab

import (
	"net/http"
	"slices"
)

// failOver destroys a buffer that has frames which no site has. Their sender was told to keep them, and turns to the
// standby. The frames that it was told to forget must survive by themselves.
func failOver(s *stage, _, _ string) {
	const check = "standby"
	stream := s.Client.StreamNames()[0]
	own, standbys := s.Client.Streams[stream], s.Client.Standbys[stream]
	if !s.require(check, len(standbys) > 0, "%s has a standby", stream) {
		return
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
	forgotten := s.send(check, 200_000)
	awaitCopied(own, forgotten[0])

	heal := s.cut(readout)
	kept := s.send(check, 200_000)
	status := put(own, kept[0])
	s.require(check, status == http.StatusAccepted, "a frame that no site can have gets 202, not %d", status)
	revive := s.wipe(slices.DeleteFunc(s.all("buffer"), func(n *node) bool { return n.URL() != own }))
	status = put(standbys[0], kept[0])
	s.require(check, status == http.StatusAccepted, "the standby takes it with no keeper, and says 202, not %d", status)
	heal()
	awaitCopied(standbys[0], kept[0])
	frames := append(forgotten, kept...)
	s.awaitSaved(check, frames)
	revive()
	s.awaitAtBothSites(check, frames)
}
