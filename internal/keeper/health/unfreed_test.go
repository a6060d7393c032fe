package health

import (
	"strings"
	"testing"

	"github.com/halcyon-daq/butterfly/client"
)

// Bug 3565.
func TestARunThatIsPurgedButKeptIsReported(t *testing.T) {
	var f facts
	f.status.Nodes = []client.NodeStatus{{Name: "store", Up: true, UnfreedRuns: []uint64{7}}}
	d := begin("room", "The stores have room")
	if f.unfreed(d); d.Level != client.Warning || !strings.Contains(strings.Join(d.Details, " "), "keeps run 7") {
		t.Errorf("the verdict is %+v", d.Verdict)
	}
}
