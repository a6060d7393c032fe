package ledger

import (
	"context"
	"sync"
	"time"

	"github.com/halcyon-daq/butterfly/client"
	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/ledger/guard"
	"github.com/halcyon-daq/butterfly/internal/transport/wire"
)

// surveyTimeout allows a new TLS connection over a congested link. It must be under guard.Quiet.
const surveyTimeout = 1500 * time.Millisecond

// askMember is how members learn of one another, and keepers which member to use.
var askMember = wire.Method[question, report]{Name: "ledger.Report", Callers: []cluster.Role{cluster.Ledger, cluster.Keeper}}

type question struct {
	Fence uint64 // see guard.Guard.Fence; heeded only from a member
	// ClusterIsNew is a keeper's word: see guard.Guard.HearClusterIsNew.
	ClusterIsNew bool
	// Checked is a keeper's word, for the members with these lives: see Unchecked.
	Checked []uint64
}

type report struct {
	guard.Report
	Stalled bool   // a write to its disk has not returned
	Serving bool   // current, in touch with a leader, and not stuck on its disk
	Applied uint64 // index of the last entry applied
	Reach   int    // members that answered its last survey
	Digest  digest
	// Leaderless is for how long it has heard no leader. It is zero in one that leads.
	Leaderless time.Duration
	// MajorityLost is what its last survey showed: see guard.Survey.MajorityLost.
	MajorityLost bool
	// Life tells the process from any other with the same name.
	Life uint64
	// Checked says that it is current, and has run ever since the ledger was known to be whole: see Unchecked.
	Checked bool
}

// problem says why a member does not serve, to follow its name in a sentence. It is empty if it does.
func (r report) problem() string {
	switch {
	case r.Stalled:
		return "is waiting for its disk"
	case r.MajorityLost:
		return client.AwaitsOperator
	case !r.Current:
		return "is not yet known to be current"
	case !r.Serving:
		return "has no leader"
	}
	return ""
}

// StateOf asks a member how it is. The problem is empty for one that serves, and otherwise follows its name in a sentence.
func StateOf(ctx context.Context, c *wire.Client, member *cluster.Node) (leads bool, problem string) {
	ctx, cancel := context.WithTimeout(ctx, surveyTimeout)
	defer cancel()
	r, err := askMember.Call(ctx, c, member, question{})
	if err != nil {
		return false, "does not answer"
	}
	return r.Leads && r.Serving, r.problem()
}

// SayClusterIsNew lets a member found the ledger though one other is silent. Only a keeper that
// has seen the cluster begin on empty disks, and has seen no ledger since, may say it. It must say it again every few seconds.
func SayClusterIsNew(ctx context.Context, c *wire.Client, member *cluster.Node) {
	ctx, cancel := context.WithTimeout(ctx, surveyTimeout)
	defer cancel()
	_, _ = askMember.Call(ctx, c, member, question{ClusterIsNew: true})
}

// A digest is a checksum of the keys that a compaction went through.
type digest struct {
	From, To int64 // revisions
	Sum      uint32
}

// survey asks all members at once, and returns their reports in order, nil for
// the silent. After a report that is good enough, the others get only a moment more.
func survey(ctx context.Context, c *wire.Client, members []*cluster.Node, q question, goodEnough func(report) bool) []*report {
	const moment = 200 * time.Millisecond
	ctx, cancel := context.WithTimeout(ctx, surveyTimeout)
	defer cancel()
	reports := make([]*report, len(members))
	var wg sync.WaitGroup
	for i, member := range members {
		wg.Go(func() {
			if r, err := askMember.Call(ctx, c, member, q); err == nil {
				reports[i] = &r
				if goodEnough(r) {
					time.AfterFunc(moment, cancel)
				}
			}
		})
	}
	wg.Wait()
	return reports
}

func forGuard(reports []*report) guard.Survey {
	s := make(guard.Survey, len(reports))
	for i, r := range reports {
		if r != nil {
			s[i] = &r.Report
		}
	}
	return s
}
