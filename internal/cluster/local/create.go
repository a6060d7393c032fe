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

	"github.com/google/renameio/v2"

	"github.com/halcyon-daq/butterfly/client"
	"github.com/halcyon-daq/butterfly/internal/auth"
	"github.com/halcyon-daq/butterfly/internal/clock"
	"github.com/halcyon-daq/butterfly/internal/inventory"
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

// FoundIfNew founds the cluster of a new directory, as `butterfly cluster create` does, once its nodes answer.
// It reaches the keepers through dial, unless that is nil, and fails as soon as one of the watched nodes has ended.
func (c *Cluster) FoundIfNew(
	ctx context.Context, dial func(ctx context.Context, network, address string) (net.Conn, error), watched ...string,
) error {
	if _, err := os.Stat(c.unfoundedPath()); errors.Is(err, fs.ErrNotExist) {
		return nil
	}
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
		// A conflict means that an earlier process founded the cluster, and was killed before it could note that.
		err := admin.Create(ctx, req)
		if err == nil || client.StatusOf(err) == http.StatusConflict {
			if err := auth.RecordFounded(c.Config); err != nil {
				return err
			}
			return os.Remove(c.unfoundedPath())
		}
		if client.StatusOf(err)/100 == 4 {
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
