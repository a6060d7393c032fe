package worker

import (
	"strings"
	"testing"

	"github.com/halcyon-daq/butterfly/internal/cluster"
)

// Bug 913.
func TestWhichCommandsAreDoubted(t *testing.T) {
	for command, want := range map[string]struct{ build bool }{
		"/opt/reco,--cut,a|b,-c":          {},
		"python3,reco.py":                 {},
		"python3,-m,reco":                 {build: true},
		"nice,reco":                       {build: true},
		"sh,-ec,$HOME/reco || true":       {build: true},
		"/bin/sh,-c,reco | gzip":          {build: true},
		"env,bash,-c,reco|gzip":           {build: true},
		"bash,-o,pipefail,-c,reco | gzip": {build: true},
	} {
		spec := cluster.Program{Command: strings.Split(command, ",")}
		says := func(word string) bool { return strings.Contains(strings.Join(Doubts(spec), ""), word) }
		if says("unverified") != want.build {
			t.Errorf("%s: %q", command, Doubts(spec))
		}
		if spec.Build = []string{"reco"}; says("unverified") {
			t.Errorf("%s is doubted though its files are listed", command)
		}
	}
}
