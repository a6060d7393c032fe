package worker

import (
	"path/filepath"
	"regexp"
	"slices"

	"github.com/halcyon-daq/butterfly/internal/cluster"
)

var (
	// wrapper matches the well-known commands that only start another.
	wrapper = regexp.MustCompile(`^(env|nice|ionice|nohup|setsid|stdbuf|taskset|numactl|time|timeout|flock|xargs|` +
		`srun|mpirun|conda|micromamba|uv|apptainer|singularity|docker|podman)$`)
	// lineOrModule matches the options after which an interpreter finds the files itself.
	lineOrModule = regexp.MustCompile(`^-[a-zA-Z]*[cm]$`)
)

// Doubts lists what a worker cannot check of a program, and what its author can do about that.
func Doubts(spec cluster.Program) (doubts []string) {
	spec.Command = spec.Arguments()
	indirect := isInterpreter(spec.Command[0]) && slices.ContainsFunc(spec.Command, lineOrModule.MatchString)
	if len(spec.Build) == 0 && (indirect || wrapper.MatchString(filepath.Base(spec.Command[0]))) {
		doubts = append(doubts, "its build is unverified: its files are guessed from the command, "+
			"so two versions may share a program_id; list them in `build`")
	}
	return doubts
}
