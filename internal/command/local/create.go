package local

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"

	"github.com/google/renameio/v2"

	"github.com/halcyon-daq/butterfly/client"
	"github.com/halcyon-daq/butterfly/internal/base/clock"
	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/model/inventory"
	"github.com/halcyon-daq/butterfly/internal/transport/auth"
)

func (c *Cluster) unfoundedPath() string { return filepath.Join(c.dir, "unfounded") }

// MarkNewIfEmpty has Start found the cluster of a file that Prepare did not write, if no node has stored anything.
func (c *Cluster) MarkNewIfEmpty() error {
	for _, n := range c.Config.Nodes {
		for _, dir := range append([]string{n.Dir}, n.Disks...) {
			if entries, err := os.ReadDir(dir); len(entries) > 0 || err != nil && !errors.Is(err, fs.ErrNotExist) {
				return nil // a node reports a directory that it cannot read
			}
		}
	}
	if err := cmp.Or(c.Config.CheckFitForData(), auth.CheckUnused(c.Config)); err != nil {
		return fmt.Errorf("no node of %s has any data, and it cannot be founded: %w", c.ConfigPath(), err)
	}
	return c.markNew()
}

func (c *Cluster) markNew() error {
	return renameio.WriteFile(c.unfoundedPath(), nil, 0o644, renameio.WithTempDir(c.dir))
}

func (c *Cluster) isNew() bool {
	_, err := os.Stat(c.unfoundedPath())
	return !errors.Is(err, fs.ErrNotExist)
}

// FoundIfNew founds the cluster of a new directory, as `butterfly cluster create` does, once its nodes answer.
// It reaches the keepers through dial, unless that is nil, and fails as soon as one of the watched nodes has ended.
func (c *Cluster) FoundIfNew(
	ctx context.Context, dial func(ctx context.Context, network, address string) (net.Conn, error), watched ...string,
) error {
	if !c.isNew() {
		return nil
	}
	// A conflict means that an earlier process founded the cluster, and was killed before it could note that.
	if err := c.found(ctx, dial, watched); err != nil && client.StatusOf(err) != http.StatusConflict {
		return err
	}
	if err := auth.RecordFounded(c.Config); err != nil {
		return err
	}
	return os.Remove(c.unfoundedPath())
}

// foundIfUnstamped founds the cluster of nodes that have run before, or says why not, if no buffer or store belongs to
// one. All of them run here, so the keepers would wait for ever.
func (c *Cluster) foundIfUnstamped(ctx context.Context) error {
	all := cluster.Names(c.Config.Nodes)
	machines := cluster.Names(slices.Concat(c.Config.Select("", cluster.Buffer), c.Config.Select("", cluster.Store)))
	unstamped, err := c.awaitAnswers(ctx, machines, all)
	if err != nil || unstamped < len(machines) {
		return err
	}
	if err = auth.CheckUnused(c.Config); err == nil {
		err = c.found(ctx, nil, all)
	}
	if err != nil {
		return fmt.Errorf("no buffer or store of %s belongs to a cluster, and none can be founded: %w",
			c.ConfigPath(), err)
	}
	return auth.RecordFounded(c.Config)
}

// found asks the keepers until they have founded the cluster, or refuse.
func (c *Cluster) found(
	ctx context.Context, dial func(ctx context.Context, network, address string) (net.Conn, error), watched []string,
) error {
	conn := c.Info().Connection
	conn.Dial = dial
	admin, err := client.New(conn, "")
	if err != nil {
		return err
	}
	defer admin.Close()
	admin.Patience = 0
	req := client.CreateRequest{File: c.Config.Text(), Incarnation: uint64(inventory.NewIncarnation())}
	for {
		err := admin.Create(ctx, req)
		if err == nil || client.StatusOf(err)/100 == 4 {
			return err
		}
		if err := c.allRunning(watched); err != nil {
			return err
		}
		if !clock.Sleep(ctx, probeEvery) {
			return fmt.Errorf("the cluster is not founded (%v): %w", err, context.Cause(ctx))
		}
	}
}
