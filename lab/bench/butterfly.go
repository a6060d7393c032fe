package bench

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/halcyon-daq/butterfly/client"
	"github.com/halcyon-daq/butterfly/internal/command/local"
	"github.com/halcyon-daq/butterfly/internal/config/cluster"
)

const (
	// warmRun has the frames that warm the cluster up, loneRun those that are sent one at a time, and run the round's.
	warmRun, loneRun, run = 1, 2, 3

	stream = "s000"

	// bufferCapacity is well below a round, so that the buffer has to let frames go as it takes others.
	bufferCapacity = 1e9
	// patience is how long nothing may move before the benchmark fails.
	patience = time.Minute
	// arrivalPoll is short beside a round, which takes seconds.
	arrivalPoll = 10 * time.Millisecond
)

var runSpec = client.RunSpec{Period: "1s"}

// butterfly sends the round's frames through a new cluster. The CPU of its keepers and its ledger always counts.
func (r *round) butterfly(ctx context.Context, dir string) (cost, error) {
	largest := cluster.Size(max(slices.Max(r.sizes), int(r.FrameSize)))
	site := local.SiteShape{Stores: 1, Keepers: 1}
	var programs map[string]cluster.Program
	if r.whole {
		site.Workers, site.Slots, programs = 1, r.slots(), r.programs()
	}
	var disks []string
	for _, on := range r.Disks {
		disk, err := os.MkdirTemp(on, "butterfly-bench-")
		if err != nil {
			return cost{}, err
		}
		defer os.RemoveAll(disk)
		disks = append(disks, disk)
	}
	nodes, err := local.Prepare(dir, local.Shape{
		Buffers: 1, Streams: []string{stream}, Sites: [2]local.SiteShape{site, site}, Ledgers: 1,
		Programs: programs,
		Capacity: []cluster.Size{max(bufferCapacity, 2*largest*cluster.Size(len(r.sources)))},
		Tune: func(c *cluster.Config) {
			c.MaxFrame = max(c.MaxFrame, largest)
			if store := c.Select(c.Sites[1], cluster.Store)[0]; len(disks) > 0 {
				store.Dir, store.Disks = "", disks
			}
		},
	}, r.Binary)
	if err != nil {
		return cost{}, err
	}
	defer nodes.Stop()
	if err := nodes.Start(ctx); err != nil {
		return cost{}, err
	}
	info := nodes.Info()
	c, err := client.New(info.Connection, "")
	if err != nil {
		return cost{}, err
	}
	defer c.Close()
	if err := c.StartRun(ctx, run, runSpec); err != nil {
		return cost{}, err
	}

	roles := map[int]string{}
	for _, n := range info.Nodes {
		roles[n.PID] = string(n.Role)
	}
	if err := r.warm(ctx, c); err != nil {
		return cost{}, fmt.Errorf("warming up: %w", err)
	}
	var spent cost
	if r.whole {
		spent, err = r.wholeJob(ctx, c, roles)
	} else {
		spent, err = measure(r.bytes, roles, func() error { return r.send(ctx, c, run) })
	}
	if err != nil {
		return cost{}, err
	}
	return spent, r.readBack(ctx, c)
}

func name(n int) client.Name { return client.Name{Run: run, Stream: stream, Frame: uint32(n)} }

// warm sends half a round that is not measured. A new process pays for each page of memory that it first touches,
// and its connections start slowly. A cluster that runs for months pays neither.
func (r *round) warm(ctx context.Context, c *client.Client) error {
	if err := c.StartRun(ctx, warmRun, runSpec); err != nil {
		return err
	}
	half := r.firstHalf()
	if err := half.send(ctx, c, warmRun); err != nil || !r.whole {
		return err
	}
	return follow(ctx, c, warmRun, len(half.sizes), func() error { return nil })
}

// send returns when both sites' catalogs list every frame as theirs.
func (r *round) send(ctx context.Context, c *client.Client, run uint64) error {
	small, sending := errgroup.WithContext(ctx)
	small.SetLimit(smallInFlight)
	err := r.eachFrame(sending, func(ctx context.Context, _, n int, data []byte) error {
		send := func(ctx context.Context, data []byte) error {
			defer r.Progress()
			return c.Send(ctx, client.Name{Run: run, Stream: stream, Frame: uint32(n)}, data, patience)
		}
		if len(data) > client.SmallFrame {
			return send(ctx, data)
		}
		own := bytes.Clone(data)
		small.Go(func() error { return send(sending, own) })
		return nil
	})
	err = cmp.Or(small.Wait(), err)
	for _, site := range c.Sites() {
		if err == nil {
			err = r.awaitArrival(ctx, c, run, site)
		}
	}
	return err
}

func (r *round) awaitArrival(ctx context.Context, c *client.Client, run uint64, site string) error {
	most, movedAt := 0, time.Now()
	for at := c.At(site); ; time.Sleep(arrivalPoll) {
		catalog, err := at.Catalog(ctx, run)
		if err != nil {
			return err
		}
		here := 0
		for _, s := range catalog.Streams {
			here += int(s.Known)
			for _, gap := range s.Missing {
				here -= int(gap.To - gap.From)
			}
		}
		switch {
		case here == len(r.sizes):
			return nil
		case here > most:
			most, movedAt = here, time.Now()
		case time.Since(movedAt) > patience:
			return fmt.Errorf("%s has had %d of %d frames for %s", site, here, len(r.sizes), patience)
		}
	}
}

// readBack compares each site's own copy of every frame with what was sent.
func (r *round) readBack(ctx context.Context, c *client.Client) error {
	return r.eachFrame(ctx, func(ctx context.Context, _, n int, data []byte) error {
		defer r.Progress()
		for _, site := range c.Sites() {
			stored, err := c.OpenAt(ctx, site, name(n))
			if err == nil {
				err = errors.Join(expect(stored, data), stored.Close())
			}
			if err != nil {
				return fmt.Errorf("reading it back from %s: %w", site, err)
			}
		}
		return nil
	})
}

var errDiffers = errors.New("the bytes differ from those sent")

func expect(r io.Reader, want []byte) error {
	for buffer := make([]byte, min(len(want), 256<<10)); ; {
		n, err := r.Read(buffer)
		if !bytes.HasPrefix(want, buffer[:n]) {
			return errDiffers
		}
		want = want[n:]
		switch {
		case errors.Is(err, io.EOF) && len(want) > 0:
			return errDiffers
		case errors.Is(err, io.EOF):
			return nil
		case err != nil:
			return err
		}
	}
}
