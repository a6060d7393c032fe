package health

import (
	"testing"

	"github.com/halcyon-daq/butterfly/internal/config/cluster"
)

func TestACapThatYieldsIsAWarningForAWhile(t *testing.T) {
	w := newWorld(t)
	w.monitor.config.MaxRate = map[string]cluster.Size{"corbel": 2e9}
	w.alter = func(s *Sample) { s.Pressed = true }
	w.pass(5)
	w.alter = nil
	w.pass(20)
	w.says("the link to corbel may exceed its max_rate of 2GB/s")
	w.pass(20)
	w.troubles()
	w.says("The link to corbel is kept to its max_rate")
}
