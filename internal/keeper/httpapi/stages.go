package httpapi

import (
	"context"
	"slices"
	"time"

	"github.com/halcyon-daq/butterfly/client"
	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/keeper/watch"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/internal/transport/protocol"
)

// copyStages asks how a frame came to the stores that have just described their copies of it.
func (a *API) copyStages(ctx context.Context, key frame.Key, copies []client.Copy) (stages []client.Stage) {
	var stores []*cluster.Node
	for _, c := range copies {
		if n := a.Config.Node(c.Node); n != nil && c.Checksum != "" && !slices.Contains(stores, n) {
			stores = append(stores, n)
		}
	}
	ctx, cancel := context.WithTimeout(ctx, storyWait)
	defer cancel()
	answers, _ := watch.AskAll(ctx, a.Client, protocol.Arrivals, stores, key) // a silent store has no stages
	for _, answer := range answers {
		for _, arrival := range answer.Value {
			stage := func(kind string, took time.Duration) client.Stage {
				return client.Stage{Kind: kind, Seconds: took.Seconds(), Store: answer.Node.Name, From: arrival.From}
			}
			stages = append(stages, stage(client.StageQueue, arrival.Queue),
				stage(client.StageTransfer, arrival.Transfer), stage(client.StageSync, arrival.Sync))
		}
	}
	return stages
}

// resultStages divides each result's time. One whose frame's arrival is unknown has only its work.
func resultStages(passes []client.Processing) (stages []client.Stage) {
	for _, p := range passes {
		r := p.Result
		if r == nil {
			continue
		}
		if !r.Closed.IsZero() {
			waited := max(r.Committed.Sub(r.Closed).Seconds()-r.WorkSeconds, 0)
			stages = append(stages, client.Stage{Kind: client.StageWait, Seconds: waited, Pass: p.Pass})
		}
		stages = append(stages, client.Stage{Kind: client.StageWork, Seconds: r.WorkSeconds, Pass: p.Pass})
	}
	return stages
}
