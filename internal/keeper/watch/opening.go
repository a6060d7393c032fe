package watch

import (
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"slices"

	"github.com/halcyon-daq/butterfly/client"
	"github.com/halcyon-daq/butterfly/internal/assert"
	"github.com/halcyon-daq/butterfly/internal/cluster"
	"github.com/halcyon-daq/butterfly/internal/clustermap"
	"github.com/halcyon-daq/butterfly/internal/frame"
	"github.com/halcyon-daq/butterfly/internal/inventory"
	"github.com/halcyon-daq/butterfly/internal/task"
)

// DefaultsOf is a digest of the keys that a map gives to a prompt pass.
func DefaultsOf(config *cluster.Config) string {
	keys := config.Passes[frame.Prompt].Fill(client.PassSpec{})
	digest := sha256.Sum256(assert.Must(json.Marshal(keys)))
	return hex.EncodeToString(digest[:8])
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
	wild := slices.DeleteFunc(slices.Clone(q.Patterns), func(pattern string) bool { return !task.IsWild(pattern) })
	named, _ := task.MatchStreams(wild, streams) // a pattern may match none of them
	opened.Streams = inventory.Union(opened.Streams, named)
	if q.Defaults != DefaultsOf(config) {
		opened.Stall = max(opened.Stall, inventory.OpenedTwice)
	}
	return opened, nil
}
