package worker

import (
	"regexp"
	"slices"

	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/worker/sandbox"
)

// taskVariable matches those that describe a task. To leave one unset says something too.
var taskVariable = regexp.MustCompile(`^BUTTERFLY_(PARAM_|FILE_|RESOURCE_|(RUN|STREAM|FRAME|PASS|ATTEMPT|PARAMETERS|` +
	`ATTRIBUTES|DIR|INPUT|INPUTS|INPUT_LIST|OUTPUT|OUTPUT_DIR|UNFINISHED|PIPES|` +
	`SETUP|SETUP_FILES|OUTPUT_FD|RESIDENT|SHARED|SITE|WORKER)=)`)

// commonEnvironment is what all of a worker's programs get.
func commonEnvironment(self *cluster.Node) []string {
	inherited := slices.DeleteFunc(sandbox.Environ(), taskVariable.MatchString)
	return append(inherited, "BUTTERFLY_SITE="+self.Location, "BUTTERFLY_WORKER="+self.Name)
}
