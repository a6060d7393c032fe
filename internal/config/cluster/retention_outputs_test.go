package cluster

import (
	"testing"

	"github.com/halcyon-daq/butterfly/internal/base/assert"
	"github.com/halcyon-daq/butterfly/internal/base/strictyaml"
)

// Bug 6002.
func TestTheOutputsOfEveryRunsPassesAreArchivedUnlessTheFileHasAList(t *testing.T) {
	file := assert.Must(Load("../../../deploy/cluster.yaml"))
	file.Passes = map[string]Pass{"calibration": {Program: "prompt"}}
	for _, c := range []struct {
		list                       PassNames
		prompt, calibration, trial bool
	}{{nil, true, true, false}, {PassNames{}, false, false, false}, {PassNames{"trial"}, false, false, true}} {
		file.Retention.Outputs = c.list
		read := assert.Must(file.ParseBeside(assert.Must(strictyaml.Marshal(file))))
		for pass, want := range map[string]bool{"prompt": c.prompt, "calibration": c.calibration, "trial": c.trial} {
			if read.ArchivesOutputsOf(pass) != want {
				t.Errorf("with the list %#v, the outputs of %s are archived: %t", c.list, pass, !want)
			}
		}
	}
}
