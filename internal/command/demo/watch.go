package demo

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/halcyon-daq/butterfly/client"
	"github.com/halcyon-daq/butterfly/internal/base/clock"
	"github.com/halcyon-daq/butterfly/internal/command/local"
)

const (
	redrawEvery = 200 * time.Millisecond
	// lookTimeout keeps a site that hangs from freezing the other's half of the screen.
	lookTimeout = 3 * time.Second
)

// A view is the last that one site said of a run.
type view struct {
	site    string
	catalog client.Catalog
	run     client.Run
	// silent is when the site stopped answering, or zero.
	silent time.Time
}

// watch shows both catalogs, until both sites have the whole run and all its results.
func (d *demo) watch(ctx context.Context, run uint64, frames uint32) error {
	views := [2]view{{site: local.Ridgeway}, {site: local.Corbel}}
	for most, movedAt := 0, time.Now(); ; {
		progress := 0
		for i := range views {
			views[i].look(ctx, d.client, run)
			progress += views[i].run.Saved + views[i].prompt().Done
		}
		if progress > most {
			most, movedAt = progress, time.Now()
		} else if time.Since(movedAt) > patience {
			return fmt.Errorf("run %d has made no progress for %s", run, patience)
		}
		d.screen.show(d.screen.catalogs(run, frames, d.client.Streams(), views))
		if views[0].finished() && views[1].finished() {
			return nil
		}
		if !clock.Sleep(ctx, redrawEvery) {
			return context.Cause(ctx)
		}
	}
}

func (v *view) look(ctx context.Context, c *client.Client, number uint64) {
	ctx, cancel := context.WithTimeout(ctx, lookTimeout)
	defer cancel()
	at := c.At(v.site)
	at.Patience = 0
	catalog, err := at.Catalog(ctx, number)
	var run client.Run
	if err == nil || errors.Is(err, client.ErrBehind) {
		run, err = at.Run(ctx, number)
	}
	if err == nil || errors.Is(err, client.ErrBehind) && run.Run == number { // each site is shown as it sees itself
		v.catalog, v.run, v.silent = catalog, run, time.Time{}
	} else if v.silent.IsZero() {
		v.silent = time.Now()
	}
}

func (v *view) prompt() client.Pass {
	for _, pass := range v.run.Passes {
		if pass.Name == client.Prompt {
			return pass
		}
	}
	return client.Pass{}
}

func (v *view) finished() bool {
	for _, stream := range v.catalog.Streams {
		if len(stream.Missing) > 0 {
			return false
		}
	}
	return v.catalog.Settled && !slices.ContainsFunc(v.run.Passes, func(p client.Pass) bool { return !p.Complete })
}
