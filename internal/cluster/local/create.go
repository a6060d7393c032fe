package local

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"net/http"
	"os"
	"path/filepath"

	"github.com/halcyon-daq/butterfly/client"
	"github.com/halcyon-daq/butterfly/internal/clock"
	"github.com/halcyon-daq/butterfly/internal/inventory"
)

func (c *Cluster) unfoundedPath() string { return filepath.Join(c.dir, "unfounded") }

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
		if err == nil || client.StatusOf(err) == http.StatusConflict && c.Config.CheckFitForData() == nil {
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
