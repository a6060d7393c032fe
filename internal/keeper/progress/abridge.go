package progress

import (
	"github.com/halcyon-daq/butterfly/client"
)

// A list of passes has at most so many of each one's ranges of frames, and bytes of parameters.
const listedRanges, listedBytes = 128, 4 << 10

// abridged is a pass as lists have it. Anybody may begin passes, and everybody's status has them all.
func abridged(p client.Pass) client.Pass {
	bytes := 0
	for name, value := range p.Parameters {
		bytes += len(name) + len(value)
	}
	if p.Owner != "" && (len(p.Frames) > listedRanges || bytes > listedBytes) {
		p.Frames, p.Parameters, p.Abridged = nil, nil, true
	}
	return p
}
