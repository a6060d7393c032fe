package task

import (
	"fmt"
	"slices"

	"github.com/halcyon-daq/butterfly/client"
)

// MatchStreams picks, in order, the streams that some patterns match, as those of a group do.
func MatchStreams(patterns, streams []string) ([]string, error) {
	if CheckBytes(client.PassSpec{Groups: map[string][]string{"": patterns}}) != nil {
		return nil, fmt.Errorf("they may take %d bytes, and those with wildcards %d", maxGroupBytes, maxWildBytes)
	}
	return match(patterns, streams, "stream")
}

// ChainWithin is Chain for a run that may have only some of the cluster's streams. The same passes serve every run,
// so it is no mistake for a group to name the others. One that is left with no stream has no tasks.
func ChainWithin(run uint64, specs map[string]client.PassSpec, streams, cluster []string) ([]Pass, error) {
	streams = slices.Sorted(slices.Values(streams))
	chain, mistake := Chain(run, specs, slices.Compact(slices.Sorted(slices.Values(slices.Concat(streams, cluster)))))
	for _, pass := range chain {
		for group, members := range pass.Members {
			pass.Members[group] = slices.DeleteFunc(members, func(member string) bool {
				_, inRun := slices.BinarySearch(streams, member)
				return pass.Input == "" && !inRun
			})
		}
	}
	return chain, mistake
}
