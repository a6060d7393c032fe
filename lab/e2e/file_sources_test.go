package e2e

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/halcyon-daq/butterfly/internal/transport/auth"
)

// Bug 967.
func TestRunControlOpensARunWithTheLastCalibration(t *testing.T) {
	o := newUser(t, leanShape()).outsider()
	o.takeShortRuns(1)
	o.expect(0, "reprocess 1 calibration --streams s000")
	o.expect(0, "wait 1 --pass calibration")
	detector := " --token " + must(auth.ReadToken(o.Config, auth.DetectorToken))
	o.expect(exitRefused, "run start 2 --file ped=last:prompt"+detector, "has 2 results, not one")
	o.expect(exitUsage, "run start 2 --file ped=first:calibration"+detector)
	o.expect(exitUsage, "run start 2 --file ped=1:"+detector)
	o.expect(0, "run start 2 --file ped=last:calibration"+detector)

	for path, body := range map[string]string{
		"runs/3":              `{"period": "1s", "files": {"ped": "1:calibration"}}`,
		"runs/2/passes/again": `{"files": {"ped": "last:calibration"}}`,
	} {
		until(t, func() error {
			status, answer := o.ask(http.MethodPut, o.keepers()[0]+"/v1/"+path, []byte(body))
			if status == http.StatusBadRequest {
				t.Fatalf("%s: %s", path, answer)
			}
			return check(status/100 == 2, fmt.Sprint(path, status, string(answer)))
		})
	}
	for _, pass := range []string{"2 prompt", "3 prompt", "2 again"} {
		o.expect(0, "pass show "+pass, "ped=runs/1/passes/calibration/streams/s000/frames/0")
	}
}

// Bug 930.
func TestANewPassCanReadItsNewFile(t *testing.T) {
	o := newUser(t, leanShape()).outsider()
	o.takeShortRuns(1)
	for _, stream := range o.Config.Streams() {
		body := fmt.Appendf(nil, `{"files": {"ped": "runs/1/passes/prompt/streams/%s/frames/0"}}`, stream)
		status, answer := o.ask(http.MethodPut, o.keepers()[0]+"/v1/runs/1/passes/with-"+stream, body)
		if status != http.StatusCreated || strings.Contains(string(answer), "cannot be read") {
			t.Errorf("the new pass got %d: %s", status, answer)
		}
	}
}
