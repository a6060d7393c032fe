package archiving

import (
	"cmp"
	"context"
	"maps"
	"net/http"
	"slices"
	"time"

	"github.com/halcyon-daq/butterfly/client"
	"github.com/halcyon-daq/butterfly/internal/cluster"
	"github.com/halcyon-daq/butterfly/internal/keeper/watch"
	"github.com/halcyon-daq/butterfly/internal/protocol"
	"github.com/halcyon-daq/butterfly/internal/timing"
	"github.com/halcyon-daq/butterfly/internal/wire"
)

// A report is what only the keeper that does a site's work knows.
type report struct {
	client.ArchiveStatus
	// Recalls has the problem of each run whose recall is stuck.
	Recalls map[uint64]string
}

var reporting = wire.Method[protocol.Done, report]{Name: "archiving", Callers: []cluster.Role{cluster.Keeper}}

func (s *Service) report(ctx context.Context, _ wire.Peer, _ protocol.Done) (report, error) {
	if !s.minds(ctx) {
		return report{}, wire.Errorf(http.StatusConflict, "another keeper looks after the archive")
	}
	now := s.survey()
	r := report{ArchiveStatus: client.ArchiveStatus{
		Site:            s.Self.Location,
		UnarchivedBytes: total(now.runs, stream.uncopied),
		EvictableBytes:  now.evictable(),
	}}
	if r.Problem, r.Recalls = s.problems(); r.Problem != "" { // an eviction needs the archive's answer
		r.EvictableBytes = 0
	}
	return r, nil
}

// problems is why the first chore that is stuck is so, and why each recall is.
func (s *Service) problems() (first string, recalls map[uint64]string) {
	recalls = map[uint64]string{}
	s.mu.Lock()
	defer s.mu.Unlock()
	inOrder := func(a, b chore) int { return cmp.Or(cmp.Compare(a.run, b.run), cmp.Compare(a.verb, b.verb)) }
	for _, c := range slices.SortedFunc(maps.Keys(s.jobs), inOrder) {
		j := s.jobs[c]
		err, stuck := j.err, j.pause > 2*time.Second // it has failed three times
		if overdue := j.waits.Overdue(); overdue != nil {
			err, stuck = c.explain(overdue), true
		}
		switch {
		case err == nil || passing(err):
		case c.verb == recalling:
			recalls[c.run] = err.Error()
		case stuck:
			first = cmp.Or(first, err.Error())
		}
	}
	return first, recalls
}

func (s *Service) gatherReports(ctx context.Context) {
	for s.awaitTurn(ctx, timing.Heartbeat) {
		asking, cancel := context.WithTimeout(ctx, watch.CatchUpWait)
		answers, _ := watch.AskAll(asking, s.Client, reporting, s.Config.Select("", cluster.Keeper), protocol.Done{})
		cancel()
		reports := map[string]report{}
		for _, answer := range answers {
			reports[answer.Node.Location] = answer.Value
		}
		s.mu.Lock()
		s.reports = reports
		s.mu.Unlock()
	}
}

// Status lists the sites that have an archive, as last heard.
func (s *Service) Status() (sites []client.ArchiveStatus) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, site := range s.Config.Sites {
		if r, heard := s.reports[site]; heard && s.Config.Now().Retention.Archives[site] != nil {
			sites = append(sites, r.ArchiveStatus)
		}
	}
	return sites
}
