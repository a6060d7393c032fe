package tasks

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/halcyon-daq/butterfly/client"
	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/keeper/catalog"
	"github.com/halcyon-daq/butterfly/internal/keeper/results"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/internal/model/inventory"
	"github.com/halcyon-daq/butterfly/internal/model/task"
)

// A prompt task has two frames of each stream, and waits 27 s for one that is due.
func TestFramesAreDueAfterAnOutageAndNotForStrays(t *testing.T) {
	config := &cluster.Config{Sites: [2]string{"ridgeway", "corbel"}, Deadline: time.Minute, Nodes: []*cluster.Node{
		{Name: "buffer", Location: cluster.Readout, Role: cluster.Buffer, Streams: []string{"s"}},
	}}
	plan := task.NewPlan(results.Pass{Run: 1, Name: frame.Prompt, PassSpec: client.PassSpec{Span: new(uint32(2))}}, nil)
	for name, c := range map[string]struct{ sent, due string }{
		"no gap":                       {"0-4", "0-4"},
		"a short outage":               {"0-1,7", "0-1,6-7"},
		"one stray":                    {"0-1,4000000000", "0-1"},
		"several strays":               {"0-1,50-51,53", "0-1"},
		"a long outage, and then 13 s": {"0-1,5001-5013", "0-1,5000-5013"},
		"the same, and a stray":        {"0-1,5001-5013,9000", "0-1,5000-5013"},
	} {
		sent, err := frame.ParseSet(c.sent)
		if err != nil {
			t.Fatal(err)
		}
		buffer, b := inventory.New(), &Board{view: catalog.NewView(config, "ridgeway")}
		buffer.Merge(inventory.Records{
			Series: []inventory.SeriesRecord{
				{Series: frame.Series{Run: 1, Stream: "s"}, Record: inventory.Record{Seen: sent}},
			},
		})
		update := buffer.Since(0)
		update.Boot = 1
		b.view.Hear(time.Now(), b.view.Sources()[0], update)
		if got := b.reached(plan).String(); got != c.due {
			t.Errorf("%s: after the frames %s, those due are %s, not %s", name, c.sent, got, c.due)
		}
	}
}

// Bug 506: the rest of a span is given up on, but never while the detector goes on, and not in a span that is too long
// to be on time.
func TestTheRestOfASpanIsOverdueOnlyOnceTheDetectorHasStopped(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const deadline, wait = time.Minute, 27 * time.Second
		config := &cluster.Config{Sites: [2]string{"ridgeway", "corbel"}, Deadline: deadline}
		b := &Board{
			view: catalog.NewView(config, "ridgeway"), unknown: map[frame.Series]task.Wait{},
			changedRuns: map[uint64]struct{}{},
		}
		expect := func(span, sent uint32, run inventory.RunRecord, after time.Duration, want string) {
			t.Helper()
			plan := task.NewPlan(results.Pass{Run: 1, Name: frame.Prompt, PassSpec: client.PassSpec{Span: &span}}, nil)
			look := func() frame.Set {
				return b.overdueForPrompt(
					frame.Series{Run: 1, Stream: "s"},
					nil,
					restOfSpan(plan, run, sent, deadline),
					wait,
				)
			}
			look()
			time.Sleep(after)
			if got := look().String(); got != want {
				t.Errorf("with a span of %d, %s after %d frames, %q are overdue, not %q", span, after, sent, got, want)
			}
		}
		var open inventory.RunRecord
		expect(30, 1, open, wait-time.Second, "")
		expect(30, 2, open, wait-time.Second, "")
		expect(30, 2, open, time.Second, "2-29")
		expect(30, 3, open, 0, "")
		expect(30, 30, open, time.Hour, "")
		expect(30, 31, open.WithEnd(31), time.Hour, "")
		expect(30, 32, inventory.RunRecord{Period: 2 * time.Second}, time.Hour, "")
		expect(0, 33, open, time.Hour, "")
		if len(b.unknown) > 0 {
			t.Errorf("nothing is awaited, but %v is remembered", b.unknown)
		}
	})
}
