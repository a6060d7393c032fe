package catalog

import (
	"testing"

	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/internal/model/inventory"
)

// Bug 2312. Each case has what happens before the standby's last answer, and what happens after it.
func TestTheOthersSpeakForASilentStandbyOnlyIfItCanHaveTakenNothing(t *testing.T) {
	const lost, unknown = "known 2, 0 lost never_received, 1 buffered", "known 2, 0 unknown, 1 buffered"
	nothing := func(*scene) {}
	says := func(node string, g inventory.Gauges) func(*scene) { return func(s *scene) { s.gauges[node] = g } }
	notices := func(node, from string, count uint64) func(*scene) {
		return says(node, inventory.Gauges{Notices: map[string]uint64{from: count}})
	}
	arriving := inventory.Gauges{Fenced: true, Arriving: []frame.Key{stream.At(0)}}
	for name, test := range map[string]struct {
		before, after func(*scene)
		want          string
	}{
		"it was fenced":            {nothing, nothing, lost},
		"it stood in long ago":     {notices("c0", "standby", 1), nothing, lost},
		"another stands in":        {nothing, notices("c0", "third", 1), lost},
		"it was standing in":       {says("standby", inventory.Gauges{}), nothing, unknown},
		"a frame was arriving":     {says("standby", arriving), nothing, unknown},
		"it had an unread disk":    {says("standby", inventory.Gauges{Fenced: true, Unread: true}), nothing, unknown},
		"a buffer has its notice":  {nothing, notices("third", "standby", 1), unknown},
		"a store has another":      {notices("c0", "standby", 1), notices("c0", "standby", 2), unknown},
		"a store has restarted":    {nothing, func(s *scene) { s.boots["c0"]++ }, unknown},
		"a store is silent":        {nothing, func(s *scene) { s.boots["c0"] = 0 }, unknown},
		"another buffer is silent": {nothing, func(s *scene) { s.boots["third"] = 0 }, unknown},
		"the map has changed":      {nothing, func(s *scene) { s.mapped(2, "buffer", "standby") }, unknown},
		"it is the own buffer that is silent": {
			says("buffer", inventory.Gauges{Fenced: true}),
			func(s *scene) { s.boots["buffer"], s.boots["standby"] = 0, 1 }, unknown,
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := withStandby(t)
			third := &cluster.Node{Name: "third", Location: cluster.Readout, Role: cluster.Buffer}
			s.config.Nodes, s.config.Standbys = append(s.config.Nodes, third), map[string][]string{"s": {"standby"}}
			s.nodes["third"], s.boots["third"] = inventory.New(), 1
			s.mapped(1, "buffer", "standby")
			s.gauges["standby"] = inventory.Gauges{Fenced: true}
			test.before(s)
			s.after(3, "known 0")
			s.boots["standby"] = 0
			test.after(s)
			s.has("buffer", frame.Pinned, 1)
			s.has("standby", frame.Pinned, 1)
			s.end(2)
			s.after(300, test.want)
		})
	}
}
