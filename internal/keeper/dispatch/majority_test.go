package dispatch

import (
	"testing"
	"time"

	"github.com/halcyon-daq/butterfly/internal/model/frame"
)

// Bug 214. Whether the one worker is stale, or is the first to be updated, a pass takes what most workers offer.
func TestOneWorkerWithAnotherBuildDoesNotTurnTheVote(t *testing.T) {
	census := Census{Present: frame.Span(0, 4)}
	census.Add("prompt", "common", frame.Span(0, 3), 3)
	census.Add("prompt", "other", frame.SetOf(3), 1)
	vote := census.Vote(time.Unix(1000, 0), "prompt", Vote{}, []string{"a", "b", "c", "d"})
	if !vote.Firm || vote.Build != "common" {
		t.Errorf("the vote is %+v", vote)
	}
}
