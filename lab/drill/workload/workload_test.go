package workload

import (
	"bytes"
	"compress/flate"
	"math"
	"testing"
	"time"

	"github.com/halcyon-daq/butterfly/lab/scenario"
)

func plan(t testing.TB, faults string) *Plan {
	s, err := scenario.Parse([]byte(`name: test
duration: 1000s
settle: 1s
cluster: {readout: {nodes: 1, buffer: 1s}, sites: {a: {stores: 1, workers: 1}, b: {stores: 1, workers: 1}}}
load: {streams: 4, period: 1s, rate: 40kB/s, skew: 1, size_sigma: 0.5, runs: 3, work: {mean: 2s, sigma: 0.5, output: 5%}}
faults: [` + faults + "]"))
	if err != nil {
		t.Fatal(err)
	}
	return New(s, 7)
}

func TestMeansAndNames(t *testing.T) {
	p := plan(t, "")
	var size [4]float64
	var work time.Duration
	for tick := range p.Ticks {
		for stream := range p.Streams {
			f := Frame{stream, tick}
			size[stream] += float64(p.Size(f))
			work += p.Work(f)
			if found, ok := p.Find(p.Key(f)); !ok || found != f {
				t.Fatalf("%v is named %v, which is %v", f, p.Key(f), found)
			}
		}
	}
	for name, ratio := range map[string]float64{
		"rate": (size[0] + size[1] + size[2] + size[3]) / 40e6, "work": work.Seconds() / 8000,
	} {
		if math.Abs(ratio-1) > 0.05 {
			t.Errorf("the %s is %.2f of the scenario's", name, ratio)
		}
	}
	p.Scenario.Load.SizeSigma = 0 // so that the frames themselves show the skew, to the byte
	if first, fourth := p.Size(Frame{0, 0}), p.Size(Frame{3, 0}); math.Abs(float64(first-4*fourth)) > 4 {
		t.Errorf("the first stream's frames have %d bytes, and the fourth's %d", first, fourth)
	}
	if last := p.Key(Frame{0, 999}); last.Run != 9 || last.N != 333 {
		t.Errorf("the last frame is %v", last)
	}
}

func TestDetectorFaults(t *testing.T) {
	calm := plan(t, "")
	p := plan(t, `{at: 10s, for: 5s, do: skip, target: detector, count: 3}, {at: 10s, do: poison, target: detector, count: 2},
  {at: 20s, for: 2s, do: burst, target: detector, by: 3}, {at: 500s, do: reprocess, target: detector}`)
	var skipped, poisoned, larger int
	for tick := range p.Ticks {
		for stream := range p.Streams {
			switch f := (Frame{stream, tick}); {
			case p.Skipped(f):
				skipped++
			case p.Poisoned(f):
				poisoned++
			case p.Size(f) >= 3*calm.Size(f):
				larger++
			}
		}
	}
	if skipped != 15 || poisoned != 2 || larger != 8 || len(p.Passes(8)) != 2 || len(p.Passes(7)) != 1 {
		t.Errorf("%d skipped, %d poisoned, %d larger, later passes %v", skipped, poisoned, larger, p.Reprocessings)
	}
}

func TestContentsAreNewAndIncompressible(t *testing.T) {
	p := plan(t, "")
	var all, packed bytes.Buffer
	for tick := range 4 {
		all.Write(p.Content(Frame{3, tick}))
	}
	packer, _ := flate.NewWriter(&packed, flate.BestCompression)
	packer.Write(all.Bytes())
	packer.Close()
	if packed.Len() < all.Len()*98/100 {
		t.Errorf("%d bytes pack into %d", all.Len(), packed.Len())
	}
	if key, ok := p.Identify(all.Bytes()); !ok || key != p.Key(Frame{3, 0}) {
		t.Errorf("identified as %v", key)
	}
}

func FuzzOutputsShowAnyChange(f *testing.F) {
	p, origin := plan(f, ""), Origin{1, 2, 3}
	f.Add(uint(0), byte(1))
	f.Add(uint(100), byte(0))
	f.Fuzz(func(t *testing.T, at uint, flip byte) {
		output := p.Output(Frame{}, "prompt", origin)
		output[at%uint(len(output))] ^= flip
		if _, intact := p.Trace(Frame{}, "prompt", output); intact != (flip == 0) {
			t.Errorf("intact is %v", intact)
		}
		if _, intact := p.Trace(Frame{}, "other", output); intact {
			t.Error("it passes for another pass's")
		}
		p.Identify(output[:at%uint(len(output))])
	})
}
