package timing_test

import (
	"strings"
	"testing"
	"time"

	"github.com/halcyon-daq/butterfly/internal/cluster"
	"github.com/halcyon-daq/butterfly/internal/timing"
)

func TestTheDefaultsFitTogether(t *testing.T) {
	defaults := cluster.Defaults()
	for _, problem := range timing.Check(defaults.Deadline, defaults.StoreGrace) {
		t.Error(problem)
	}
}

func TestShortDurationsInTheClusterFileAreNamed(t *testing.T) {
	got := timing.Check(10*time.Second, time.Second)
	if len(got) != 2 || !strings.HasPrefix(got[0], "deadline is 10s, and with less than 12s") || !strings.HasPrefix(got[1], "store_grace is 1s") {
		t.Errorf("got %q", got)
	}
}
