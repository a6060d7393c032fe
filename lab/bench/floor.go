package bench

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"

	"golang.org/x/sync/errgroup"

	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/lab/bench/floor"
)

// floor sends the round's frames through a relay into two sinks. In the whole job, one passes them on to a worker.
func (r *round) floor(ctx context.Context, dir string) (cost, error) {
	id, err := floor.NewIdentity()
	if err != nil {
		return cost{}, err
	}
	roles := map[int]string{}
	addrs := map[string][]string{}
	receivers := []struct{ role, dir, next string }{
		{"worker", "", ""}, {"store", dir, "worker"}, {"store", dir, ""}, {"buffer", dir, "store"},
	}
	if !r.whole {
		receivers = receivers[1:]
	}
	reserve := r.bytes * 3 / 2 / int64(len(r.sources)) // with the warm-up
	for _, at := range receivers {
		spec := floor.Spec{Identity: id, Dir: at.dir, Reserve: reserve, Next: addrs[at.next]}
		cmd := exec.CommandContext(ctx, r.Lab, r.FloorArgs...)
		addr, stop, err := startReceiver(cmd, spec)
		if err != nil {
			return cost{}, err
		}
		defer stop()
		roles[cmd.Process.Pid], addrs[at.role] = at.role, append(addrs[at.role], addr)
	}
	conns := make([]*floor.Conn, len(r.sources))
	for i := range conns {
		if conns[i], err = floor.Dial(id, addrs["buffer"][0]); err != nil {
			return cost{}, err
		}
		defer conns[i].Close()
	}
	half := r.firstHalf()
	if err := half.sendToFloor(ctx, conns, half.sums(ctx)); err != nil {
		return cost{}, fmt.Errorf("warming up: %w", err)
	}
	want := r.sums(ctx)
	return measure(r.bytes, roles, func() error { return r.sendToFloor(ctx, conns, want) })
}

// sums gives each sender's checksum of its frames' checksums.
func (r *round) sums(ctx context.Context) []frame.Hasher {
	all := make([]frame.Hasher, len(r.sources))
	for i := range all {
		all[i] = frame.NewHasher()
	}
	// Sending fails too if ctx has ended.
	_ = r.eachFrame(ctx, func(_ context.Context, sender, _ int, data []byte) error {
		sum := frame.SumOf(data)
		_, err := all[sender].Write(sum[:])
		return err
	})
	return all
}

func (r *round) sendToFloor(ctx context.Context, conns []*floor.Conn, want []frame.Hasher) error {
	err := r.eachFrame(ctx, func(_ context.Context, sender, _ int, data []byte) error {
		defer r.Progress()
		return conns[sender].Send(data)
	})
	if err != nil {
		return err
	}
	var group errgroup.Group
	for i, conn := range conns {
		group.Go(func() error {
			sum, err := conn.Finish()
			if err == nil && sum != want[i].Sum() {
				return errors.New("other bytes arrived than were sent")
			}
			return err
		})
	}
	return group.Wait()
}

func startReceiver(cmd *exec.Cmd, spec floor.Spec) (addr string, stop func(), err error) {
	cmd.Stderr = os.Stderr
	in, err := cmd.StdinPipe()
	if err != nil {
		return "", nil, err
	}
	out, err := cmd.StdoutPipe()
	if err != nil {
		return "", nil, err
	}
	if err := cmd.Start(); err != nil {
		return "", nil, err
	}
	stop = func() {
		_ = in.Close()
		_ = cmd.Wait() // a receiver's failure shows on its connections
	}
	if err = json.NewEncoder(in).Encode(spec); err == nil {
		_, err = fmt.Fscanln(out, &addr)
	}
	if err != nil {
		stop()
		return "", nil, err
	}
	return addr, stop, nil
}
