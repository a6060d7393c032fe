package local

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"strings"
	"time"

	"github.com/google/renameio/v2"

	"github.com/halcyon-daq/butterfly/internal/base/clock"
	"github.com/halcyon-daq/butterfly/internal/base/statefile"
	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/model/inventory"
	"github.com/halcyon-daq/butterfly/internal/transport/auth"
)

const (
	probeEvery   = 50 * time.Millisecond
	probeTimeout = 2 * time.Second
	tailLines    = 10
)

// Start starts every node, founds a new cluster, waits until all are ready, and writes cluster.json.
// Call Stop even if it fails.
func (c *Cluster) Start(ctx context.Context) error {
	for _, n := range c.Config.Nodes {
		if err := c.StartNode(n.Name); err != nil {
			return err
		}
	}
	var err error
	if c.isNew() {
		err = c.FoundIfNew(ctx, nil, cluster.Names(c.Config.Nodes)...)
	} else {
		err = c.foundIfUnstamped(ctx)
	}
	if err != nil {
		return err
	}
	if err := c.WaitReady(ctx); err != nil {
		return err
	}
	if err := auth.RecordFounded(c.Config); err != nil { // an older cluster may have been given new secrets
		return err
	}
	return c.WriteInfo()
}

// WriteInfo brings cluster.json up to date, as after StartNode.
func (c *Cluster) WriteInfo() error {
	return renameio.WriteFile(c.InfoPath(), statefile.JSON(c.Info()), 0o600, renameio.WithTempDir(c.dir))
}

// WaitReady waits until the named nodes, or else all of them, say that they are
// ready. A buffer or a store on new disks counts as ready, since it takes frames before any keeper has stamped it.
// It fails as soon as one of them has ended.
func (c *Cluster) WaitReady(ctx context.Context, names ...string) error {
	if len(names) == 0 {
		names = cluster.Names(c.Config.Nodes)
	}
	_, err := c.awaitAnswers(ctx, names, names)
	return err
}

// awaitAnswers is WaitReady with other nodes to watch, and counts the buffers and stores that have no stamp.
func (c *Cluster) awaitAnswers(ctx context.Context, waiting, watched []string) (unstamped int, _ error) {
	roots, err := auth.LoadCA(auth.CAPath(c.Config))
	if err != nil {
		return 0, err
	}
	prober := &http.Client{Timeout: probeTimeout, Transport: &http.Transport{TLSClientConfig: &tls.Config{RootCAs: roots}}}
	defer prober.CloseIdleConnections()
	for len(waiting) > 0 {
		if err := c.allRunning(watched); err != nil {
			return 0, err
		}
		switch err := probe(prober, c.Config.Node(waiting[0])); {
		case errors.Is(err, inventory.ErrUnfounded):
			unstamped, waiting = unstamped+1, waiting[1:]
		case err == nil:
			waiting = waiting[1:]
		case !clock.Sleep(ctx, probeEvery):
			return 0, fmt.Errorf("%s is not ready (%v): %w", waiting[0], err, context.Cause(ctx))
		}
	}
	return unstamped, c.allRunning(watched)
}

func (c *Cluster) allRunning(names []string) error {
	for _, name := range names {
		if p := c.latest(name); p == nil {
			return fmt.Errorf("%s was never started", name)
		} else if p.ended() {
			return fmt.Errorf("%s has ended (%v); %s ends with:\n%s", name, p.cmd.ProcessState, c.LogPath(name), c.LogTail(name))
		}
	}
	return nil
}

func probe(prober *http.Client, n *cluster.Node) error {
	if n.Addr == "" {
		return nil
	}
	resp, err := prober.Get("https://" + n.Addr + "/readyz")
	if err != nil {
		return err
	}
	defer resp.Body.Close()
	why, err := io.ReadAll(resp.Body)
	if n.Role != cluster.Keeper && strings.Contains(string(why), inventory.ErrUnfounded.Error()) {
		return inventory.ErrUnfounded
	} else if resp.StatusCode != http.StatusOK {
		return errors.New(strings.TrimSpace(string(why)))
	}
	return err
}

// LogTail is the last few lines of a node's log.
func (c *Cluster) LogTail(name string) string {
	text, err := os.ReadFile(c.LogPath(name))
	if err != nil {
		return err.Error()
	}
	lines := strings.Split(strings.TrimSpace(string(text)), "\n")
	return strings.Join(lines[max(0, len(lines)-tailLines):], "\n")
}
