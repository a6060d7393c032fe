package drill

import (
	"context"
	"fmt"
	"strings"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/halcyon-daq/butterfly/lab/drill/history"
	"github.com/halcyon-daq/butterfly/lab/scenario"
)

// playFaults returns when the detector has stopped and every fault is over.
// Each runs by itself, so that one that is slow to apply delays no other.
func (d *drill) playFaults(ctx context.Context) error {
	s := d.Plan.Scenario
	faults, playing := errgroup.WithContext(ctx)
	for i, f := range s.Faults {
		faults.Go(func() error {
			if err := d.playFault(playing, i, f); err != nil {
				return fmt.Errorf("line %d, %v at %v: %w", f.Line, f, f.At, err)
			}
			return nil
		})
	}
	if err := faults.Wait(); err != nil {
		return err
	}
	if d.SleepUntil(ctx, s.Calm()) {
		d.say("waiting up to %v for both sites to settle", s.Settle)
	}
	return ctx.Err()
}

func (d *drill) playFault(ctx context.Context, index int, f scenario.Fault) error {
	if !d.SleepUntil(ctx, f.At) {
		return ctx.Err()
	}
	if f.OfDetector() { // it is in the detector's plan
		d.say("%v", f)
		return nil
	}
	played := history.Fault{Index: index, From: history.Now()}
	effect, err := d.rig.Apply(ctx, f)
	if err != nil {
		return err
	}
	played.Done = history.Now()
	d.say("%s %s", f.Do, brief(effect.Hit))
	for _, name := range effect.Hit {
		if n := d.rig.Cluster.Config.Node(name); n != nil {
			played.Struck = append(played.Struck, history.Node{
				Name: n.Name, Location: n.Location, Role: n.Role, Streams: n.Streams, Disks: effect.Disks[name],
			})
		}
	}
	for _, key := range effect.Corrupted {
		played.Corrupted = append(played.Corrupted, history.Key(key))
	}
	if f.For > 0 {
		if !d.SleepUntil(ctx, f.At+f.Notice+f.For) {
			return ctx.Err()
		}
		played.Undoing = history.Now()
		if err := effect.Undo(); err != nil {
			return err
		}
		played.To = history.Now()
		d.say("end of %s %s", f.Do, brief(effect.Hit))
	}
	d.Record(history.Event{Fault: &played})
	return nil
}

func brief(names []string) string {
	const most = 3
	if len(names) > most {
		return fmt.Sprintf("%s and %d more", strings.Join(names[:most], ", "), len(names)-most)
	}
	return strings.Join(names, ", ")
}

// crashes collects the nodes that ended by themselves, from before there is a history to write to.
type crashes struct {
	mu  sync.Mutex
	all []*history.Crash
}

func (c *crashes) add(node string, err error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.all = append(c.all, &history.Crash{Node: node, At: history.Now(), Error: fmt.Sprint(err)})
}

func (c *crashes) record(r history.Recorder) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, crash := range c.all {
		r.Record(history.Event{Crash: crash})
	}
}
