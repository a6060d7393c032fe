package sim

import (
	"bytes"
	"context"
	"crypto/rand"
	"maps"
	"slices"
	"time"

	"github.com/halcyon-daq/butterfly/internal/base/clock"
	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/internal/model/work"
	"github.com/halcyon-daq/butterfly/internal/node"
	"github.com/halcyon-daq/butterfly/internal/transport/protocol"
)

// A Lie is what one worker gets wrong, on purpose and always. It has a true key, and it is quicker than the others, since it runs no program.
type Lie string

// The lies.
const (
	OwnBuild      Lie = "own-build"      // it has a build that no other worker has
	WrongSize     Lie = "wrong-size"     // not that of the output that it stored
	WrongChecksum Lie = "wrong-checksum" // likewise
	NoOutput      Lie = "no-output"      // it reports an output that it never stored
	AlwaysFails   Lie = "always-fails"
)

var lies = []Lie{OwnBuild, WrongSize, WrongChecksum, NoOutput, AlwaysFails}

// lie is the liar's main function, in place of worker.Run.
func (p *process) lie(ctx context.Context, n *node.Node) error {
	var request protocol.PollRequest
	rand.Read(request.Secret[:])
	build := honestBuild
	if p.world.Lie == OwnBuild {
		build = "invented"
	}
	keepers, reports := n.Config.Select(p.Location, cluster.Keeper), map[string]work.Report{}
	for seq, turn := uint64(1), 0; clock.Sleep(ctx, 100*time.Millisecond); seq++ {
		request.Heartbeat = work.Heartbeat{Seq: seq, Slots: 2, Programs: map[string]string{frame.Prompt: build}, Reports: slices.Collect(maps.Values(reports))}
		asking, cancel := context.WithTimeout(ctx, 3*time.Second)
		answer, err := protocol.Poll.Call(asking, n.Client, keepers[turn%len(keepers)], request)
		if err != nil {
			turn++
			clear(reports)
		}
		for _, attempt := range answer.Drop {
			delete(reports, attempt)
		}
		for _, job := range answer.Start {
			reports[job.Lease.Attempt] = p.forge(asking, n, job, build)
		}
		cancel()
		request.Wait = len(answer.Start) == 0
	}
	return nil
}

func (p *process) forge(ctx context.Context, n *node.Node, job protocol.Job, build string) work.Report {
	w, key := p.world, job.Lease.Key
	report := work.Report{Lease: job.Lease, State: work.Finished, ProgramID: build}
	w.figures.Lies++
	if w.Lie == AlwaysFails {
		p.noteAttempt(job.Lease.Attempt, key, job.Parameters, nil)
		report.State, report.Error = work.Failed, errProgram.Error()
		return report
	}
	if len(job.Homes) == 0 {
		return work.Report{Lease: job.Lease, State: work.Returned}
	}
	output := w.content(key)
	described := frame.Describe(key, output)
	described.Mark, described.Closed = frame.Pending, 1<<62 // no time of a worker's may be believed
	report.Store, report.Sum, report.Size = job.Homes[0], described.Sum, described.Size
	if w.Lie != NoOutput {
		p.noteAttempt(job.Lease.Attempt, key, job.Parameters, output)
		_ = protocol.PutOutput(ctx, n.Client, n.Config.Node(report.Store), job.Permit, described, bytes.NewReader(output)) // it says that it has, anyway
	}
	switch w.Lie {
	case WrongSize:
		report.Size++
	case WrongChecksum:
		report.Sum = frame.SumOf([]byte(job.Lease.Attempt))
	}
	return report
}
