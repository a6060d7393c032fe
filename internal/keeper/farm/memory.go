package farm

import (
	"context"
	"encoding/json"
	"errors"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"

	"github.com/halcyon-daq/butterfly/internal/base/assert"
	"github.com/halcyon-daq/butterfly/internal/base/clock"
	"github.com/halcyon-daq/butterfly/internal/base/statefile"
	"github.com/halcyon-daq/butterfly/internal/keeper/dispatch"
	"github.com/halcyon-daq/butterfly/internal/keeper/resultdb"
	"github.com/halcyon-daq/butterfly/internal/keeper/watch"
)

const memoryFile = "farm-seen"

// A memory is what a keeper has learnt of workers, and keeps across its restarts.
type memory struct {
	Builds    map[string]dispatch.BuildHistory `json:",omitempty"` // by program
	Referrals []dispatch.Referral              `json:",omitempty"`
}

func (m memory) text() string {
	return statefile.WithChecksum(string(assert.Must(json.Marshal(m))) + "\n")
}

// recall reads the memory in a directory. It is empty if there is none.
func recall(dir string) (m memory, _ error) {
	text, err := os.ReadFile(filepath.Join(dir, memoryFile))
	if dir == "" || errors.Is(err, fs.ErrNotExist) {
		return m, nil
	}
	line, _, _ := strings.Cut(string(text), "\n")
	if statefile.WithChecksum(line+"\n") != string(text) {
		return m, errors.Join(err, errors.New(memoryFile+" is damaged"))
	}
	return m, json.Unmarshal([]byte(line), &m)
}

// Remember keeps the memory's file up to date. It runs apart from the census, which a hung disk must not stop.
func (c *Counter) Remember(ctx context.Context) {
	written := c.recalled.text()
	for c.Self.Dir != "" && clock.Tick(ctx, watch.ChoreEvery) {
		text := memory{c.latest.Load().Builds, c.ownReport().Lasting()}.text()
		if text == written {
			continue
		}
		written = text // a disk that fails is tried again at the next change
		if err := write(c.Self.Dir, text); err != nil {
			c.Log.Warn("cannot note the workers' builds and failures", "error", err)
		}
	}
}

func write(dir, text string) error {
	root, err := os.OpenRoot(dir)
	if err != nil {
		return err
	}
	defer root.Close()
	return statefile.Write(root, memoryFile, text)
}

func buildsMemo(program string) string { return "builds/" + program }

// recordedBuilds is the ledger's history of each program's builds.
func (c *Counter) recordedBuilds() map[string]dispatch.BuildHistory {
	builds := map[string]dispatch.BuildHistory{}
	for program := range c.Config.Now().Programs {
		if history, found := resultdb.Memo[dispatch.BuildHistory](c.db, buildsMemo(program)); found {
			builds[program] = history
		}
	}
	return builds
}

// RecordBuilds keeps the history of builds in the ledger too, so that it outlasts the keepers' disks.
func (c *Counter) RecordBuilds(ctx context.Context) {
	for clock.Tick(ctx, watch.ChoreEvery) {
		known, recorded := c.latest.Load().Builds, c.recordedBuilds()
		for _, program := range slices.Sorted(maps.Keys(c.Config.Now().Programs)) {
			history := recorded[program].Merge(known[program])
			if history.Wins > 0 && !reflect.DeepEqual(history, recorded[program]) && c.db.Problem() == nil {
				_ = c.db.SetMemo(ctx, buildsMemo(program), history) // it is tried again while they differ
			}
		}
	}
}
