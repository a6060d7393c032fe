package farm

import (
	"reflect"
	"testing"

	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/keeper/dispatch"
)

// Bug 3003.
func TestOnlyASilentKeeperWithASessionMayHaveWorkers(t *testing.T) {
	config := &cluster.Config{Sites: [2]string{"ridgeway", "corbel"}}
	silent := []*cluster.Node{{Name: "dead", Location: "ridgeway"}, {Name: "cut-off", Location: "corbel"}}
	reports := unheard(config, silent, func(keeper string) bool { return keeper == "cut-off" })
	if want := []dispatch.Report{{Site: 1, Unheard: true}}; !reflect.DeepEqual(reports, want) {
		t.Errorf("the reports are %+v", reports)
	}
}
