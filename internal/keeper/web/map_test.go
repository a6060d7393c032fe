package web

import (
	"encoding/json"
	"testing"

	"pgregory.net/rapid"

	"github.com/halcyon-daq/butterfly/client"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/internal/model/inventory"
)

func TestLayersAreSmallAndHideNoFrame(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var numbers []uint32
		stride := rapid.Uint32Range(1, 200).Draw(t, "stride")
		for n := rapid.Uint32Range(0, 1000).Draw(t, "first"); n < 36_000; n += stride {
			numbers = append(numbers, n)
		}
		lost := frame.SetOf(numbers...)
		m := Map{From: rapid.Uint32Range(0, 36_000).Draw(t, "from")}
		m.To = m.From + rapid.Uint32Range(1, 36_000).Draw(t, "width")

		ends := m.layers(map[string]frame.Set{client.Lost: lost})[client.Lost]
		if len(ends) > 2*(columns+1) {
			t.Fatalf("%d ranges for %d columns", len(ends)/2, columns)
		}
		var drawn frame.Set
		for i := 0; i < len(ends); i += 2 {
			if drawn = append(drawn, frame.Range{From: ends[i], To: ends[i+1]}); !lost.Has(ends[i]) || !lost.Has(ends[i+1]-1) {
				t.Fatalf("the range from %d to %d does not end in lost frames", ends[i], ends[i+1])
			}
		}
		if hidden := lost.Intersect(frame.Span(m.From, m.To)).Minus(drawn); !hidden.Empty() {
			t.Fatalf("%s are not drawn", hidden)
		}
	})
}

// BenchmarkMap is a ten-hour run of 240 streams: in good order, and with every tenth frame owed to one site.
func BenchmarkMap(b *testing.B) {
	var tenths frame.Set
	for n := uint32(0); n < 36_000; n += 10 {
		tenths = append(tenths, frame.Range{From: n, To: n + 1})
	}
	for name, owed := range map[string]frame.Set{"whole": nil, "ragged": tenths} {
		b.Run(name, func(b *testing.B) {
			streams := fullScale(0, 0)
			for i, s := range streams {
				streams[i].AtSite[1] = s.Saved.Minus(owed)
			}
			var text []byte
			for b.Loop() {
				text, _ = json.Marshal(NewMap(1, inventory.RunRecord{}, streams, frame.Range{}))
			}
			b.ReportMetric(float64(len(text)), "bytes")
		})
	}
}
