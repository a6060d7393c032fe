package catalog

import (
	"testing"

	"github.com/halcyon-daq/butterfly/internal/model/inventory"
)

func TestAStreamIsOnAStandbyOnlyOnceItHasLeftItsOwnBuffer(t *testing.T) {
	s, taking := withStandby(t), inventory.Gauges{StandingIn: []string{"s"}}
	expect := func(situation, want string) {
		t.Helper()
		if s.after(30, "known 0"); s.View.OnStandby()["s"] != want {
			t.Errorf("when %s, the streams on a standby are %v", situation, s.View.OnStandby())
		}
	}
	s.gauges["buffer"] = taking
	expect("its own buffer takes it", "")
	s.gauges["standby"] = taking
	expect("both take it", "")
	s.gauges["buffer"] = inventory.Gauges{}
	expect("only the standby takes it", "standby")
	s.gauges["buffer"] = taking
	expect("both take it again", "")
	s.boots["buffer"] = 0
	expect("its own buffer has died", "standby")
}
