package buffer

import (
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/halcyon-daq/butterfly/client"
	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/internal/transport/wire"
)

const postCopies = "POST /v1/runs/{run}/streams/{stream}/copies"

type handler = func(http.ResponseWriter, *http.Request) error

// takersOfMap remembers one map's Takers, which are too costly to work out for each frame.
type takersOfMap struct {
	config *cluster.Config
	takers cluster.Takers
}

// namingBuffers has every answer say which buffers take the request's stream. That is how senders learn of a new map.
func (b *buffer) namingBuffers(answer handler) handler {
	var known atomic.Pointer[takersOfMap]
	return func(w http.ResponseWriter, r *http.Request) error {
		current := known.Load()
		if config := b.Config.Now(); current == nil || current.config != config {
			current = &takersOfMap{config, config.Takers()}
			known.Store(current)
		}
		var addresses []string
		for _, n := range current.takers[r.PathValue("stream")] {
			addresses = append(addresses, "https://"+n.Now().Addr)
		}
		if len(addresses) > 0 && b.Identity.Revoked() == nil { // a revoked buffer hears of no new map
			w.Header().Set(client.BuffersHeader, strings.Join(addresses, " "))
			w.Header().Set(client.BufferHeader, "https://"+b.Self.Now().Addr)
		}
		return answer(w, r)
	}
}

// tellCopies tells a sender which frames it may forget, and which it must send again.
// It answers for any stream, since one that has moved may have left frames here.
func (b *buffer) tellCopies(w http.ResponseWriter, r *http.Request) error {
	key, err := frame.ParseKey(r.PathValue("run"), "", r.PathValue("stream"), "0")
	if err != nil {
		return wire.Errorf(http.StatusBadRequest, "%w", err)
	}
	var questions []client.CopyQuestion
	if err := wire.ReadJSON(r, &questions); err != nil {
		return err
	}
	if len(questions) > client.MaxKept {
		return wire.Errorf(http.StatusBadRequest, "ask about at most %d frames at once", client.MaxKept)
	}
	states := make([]client.CopyState, len(questions))
	for i, question := range questions {
		sum, err := frame.ParseSum(question.Checksum)
		if err != nil {
			return wire.Errorf(http.StatusBadRequest, "%w", err)
		}
		key.N = question.Frame
		copied, here := b.copied(key, b.sumWithChecksum(key, sum))
		switch deletedSum, deleted := b.deletedSums.Peek(key); {
		case copied, deleted && deletedSum == sum:
			states[i] = client.Copied
		case here:
			states[i] = client.OnlyHere
		default:
			states[i] = client.Absent
		}
	}
	if b.hasBacklog() {
		w.Header().Set(client.BacklogHeader, client.BacklogOfOutage)
	}
	b.mu.Lock()
	taking, heard := b.sitesAreTaking(), b.custody.HearsAStore()
	b.mu.Unlock()
	if taking {
		w.Header().Set(client.SitesHeader, client.SitesTaking)
	}
	if heard {
		w.Header().Set(client.StoresHeader, client.StoresHeard)
	}
	return wire.WriteJSON(w, http.StatusOK, states)
}

// sumWithChecksum finds the Sum of a frame whose sender knows only the checksum of its bytes.
func (b *buffer) sumWithChecksum(key frame.Key, checksum frame.Sum) frame.Sum {
	copies, _ := b.storage.Disk.Stat(key) // a disk that cannot say has nothing to rely on
	if relayed, ok := b.relayedSums.Peek(key); ok {
		copies = append(copies, relayed)
	}
	for _, c := range slices.Backward(copies) {
		if c.Checksum() == checksum {
			return c.Sum
		}
	}
	return checksum
}

// sitesAreTaking lets a sender tell copies that are slow, for which it waits, from an outage. The caller holds mu.
func (b *buffer) sitesAreTaking() bool {
	return b.custody.HearsAStore() && b.custody.Patience(time.Now()) > 0
}

// noteIfDeleted reports whether a deletion removes a frame. If so, its sender will be told to forget it.
func (b *buffer) noteIfDeleted(c frame.Copy) bool {
	deleted := b.storage.Destroys(c)
	if deleted {
		b.deletedSums.Add(c.Key, c.Checksum())
	}
	return deleted
}

// frameLimit is the size beyond which an upload gets 413, and its sender gives the frame up. A small standby must not
// cause that while the stream's own buffer may yet take the frame: it declines it instead.
func (b *buffer) frameLimit(r *http.Request) cluster.Size {
	if !b.owns(r.PathValue("stream")) && r.ContentLength >= 0 && r.URL.Query().Get("elsewhere") == "true" {
		return b.Config.Now().MaxFrame
	}
	return min(b.Config.Now().MaxFrame, b.Self.Capacity)
}
