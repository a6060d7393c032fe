package e2e

import (
	"encoding/json"
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/halcyon-daq/butterfly/client"
)

// Bug 404. Every node keeps every run's record.
func TestRunControlCannotOpenRunsWithoutABound(t *testing.T) {
	o := newUser(t, leanShape()).outsider()
	spec := client.RunSpec{Period: "1s", Parameters: map[string]string{}}
	for i := range 32 {
		spec.Parameters[fmt.Sprint("p", i)] = strings.Repeat("x", 1000)
	}
	opens := func(run int) (opened bool) {
		until(t, func() error {
			url := fmt.Sprint(o.keepers()[0], "/v1/runs/", run)
			status, answer := o.ask(http.MethodPut, url, must(json.Marshal(spec)))
			opened = status/100 == 2
			return check(opened || strings.Contains(string(answer), "end those that are over"), string(answer))
		})
		return opened
	}
	refused := 1
	for ; opens(refused); refused++ {
		if refused == 200 {
			t.Fatal("200 runs are open, with 32 kB of parameters each")
		}
	}
	if refused < 100 || !opens(1) {
		t.Fatalf("run %d was the first to be refused; none below 100 should be, nor a repeat", refused)
	}
	o.send(refused, "s000", 0, 1) // its frames are taken all the same
	o.eventually(0, "run end 1 --frames 0 --site ridgeway")
	if !opens(refused) {
		t.Error("ending a run has made no room for another")
	}
}
