package watch

import (
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"slices"

	"github.com/halcyon-daq/butterfly/client"
	"github.com/halcyon-daq/butterfly/internal/base/assert"
	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/config/clustermap"
	"github.com/halcyon-daq/butterfly/internal/keeper/catalog"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/internal/model/inventory"
	"github.com/halcyon-daq/butterfly/internal/model/task"
)

// defaultsOf is a digest of what a map makes of the keys that were given for a prompt pass, which are in JSON.
func defaultsOf(config *cluster.Config, given string) string {
	var keys client.PassSpec
	_ = json.Unmarshal([]byte(given), &keys) // a keeper wrote it
	digest := sha256.Sum256(assert.Must(json.Marshal(config.Passes[frame.Prompt].Fill(keys))))
	return hex.EncodeToString(digest[:8])
}

func namedByWildcards(q inventory.RunRequest, streams []string) []string {
	wild := slices.DeleteFunc(slices.Clone(q.Patterns), func(pattern string) bool { return !task.IsWild(pattern) })
	named, _ := task.MatchStreams(wild, streams) // a pattern may match none of them
	return named
}

// UnderMap notes in an opening what it has taken from a map, beside the keys that were given. If the keeper's edited
// file may be about to replace that map, the opening hides neither its new streams nor its other defaults.
func (w *Watcher) UnderMap(q inventory.RunRequest, config *cluster.Config, given client.PassSpec) inventory.RunRequest {
	q.Given = string(assert.Must(json.Marshal(given)))
	q.Defaults = defaultsOf(config, q.Given)
	if w.Maps.Edited() && !w.FileCompared.Load() && w.FileSeconded() {
		q.Streams = inventory.Union(q.Streams, namedByWildcards(q, w.Maps.Own.Streams()))
		if edited := defaultsOf(w.Maps.Own, q.Given); edited != q.Defaults {
			q.Defaults += edited // which is that of no map
		}
	}
	return q
}

// FileSeconded reports whether a buffer or a store in another location has started with this keeper's edited file.
func (w *Watcher) FileSeconded() bool {
	digest := w.Maps.OwnDigest()
	w.mu.Lock()
	defer w.mu.Unlock()
	return slices.ContainsFunc(w.view.Sources(), func(s *catalog.Source) bool {
		return s.Location != w.Self.Location && s.Map.Edited == digest
	})
}

// TakeLedgersMap has the keeper go by the map in its mirror of the ledger, if that is newer than its own.
func (w *Watcher) TakeLedgersMap() error {
	value := w.db.ClusterMap()
	if len(value) == 0 {
		return nil
	}
	newest := &clustermap.Map{}
	if err := json.Unmarshal(value, newest); err != nil {
		return fmt.Errorf("the ledger's map cannot be read: %w", err)
	}
	w.Maps.SeenInLedger(newest)
	return w.Maps.Take(newest)
}

// UnderLedgersMap amends the record that an opening has made of another, since the opening's keeper may have gone by an
// old map. The run also gets the streams that its wildcards name among those that it began with, or else among today's.
// Its prompt pass stalls if the defaults are not today's. The mirror must have caught up.
func (w *Watcher) UnderLedgersMap(
	before, opened inventory.RunRecord, q inventory.RunRequest,
) (inventory.RunRecord, error) {
	if q.Kind != inventory.Open || q.Defaults == "" {
		return opened, nil
	}
	if err := w.TakeLedgersMap(); err != nil {
		return opened, err
	}
	config, streams := w.Config.Now(), before.Streams
	if len(streams) == 0 {
		streams = config.Streams()
	}
	opened.Streams = inventory.Union(opened.Streams, namedByWildcards(q, streams))
	if q.Defaults != defaultsOf(config, q.Given) {
		opened.Stall = max(opened.Stall, inventory.OpenedTwice)
	}
	return opened, nil
}
