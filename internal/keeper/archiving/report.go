package archiving

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"net/http"
	"slices"

	"github.com/halcyon-daq/butterfly/client"
	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/keeper/watch"
	"github.com/halcyon-daq/butterfly/internal/model/inventory"
	"github.com/halcyon-daq/butterfly/internal/model/timing"
	"github.com/halcyon-daq/butterfly/internal/transport/protocol"
	"github.com/halcyon-daq/butterfly/internal/transport/wire"
)

// A report is what only the keeper that does a site's work knows.
type report struct {
	client.ArchiveStatus
	// Recalls has the delay of each run whose recall has one.
	Recalls map[uint64]delay
}

// A delay is a recall's failure, or else what it is waiting for.
type delay struct{ Problem, Waiting string }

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
		UnprovenBytes:   total(now.toProve(), stored),
		TapeBehind:      now.tapeBehind(),
	}}
	if r.Problem, r.Recalls = s.problems(now); r.Problem != "" { // an eviction needs the archive's answer
		r.EvictableBytes = 0
	}
	return r, nil
}

// problems is why the first chore that is stuck is so, and what delays each recall.
func (s *Service) problems(now site) (first string, recalls map[uint64]delay) {
	recalls, toEvict := map[uint64]delay{}, now.toEvict()
	s.mu.Lock()
	defer s.mu.Unlock()
	makesRoom := slices.ContainsFunc(toEvict, func(r run) bool {
		j := s.jobs[chore{evicting, r.id}]
		return j == nil || j.err == nil || passing(j.err) && j.failures < stuckAfter
	})
	inOrder := func(a, b chore) int { // the frames matter more than the outputs
		outputs := inventory.CompareBools(a.verb == copyingOutputs, b.verb == copyingOutputs)
		return cmp.Or(outputs, cmp.Compare(a.run, b.run), cmp.Compare(a.verb, b.verb))
	}
	for _, c := range slices.SortedFunc(maps.Keys(s.jobs), inOrder) {
		d, stuck := s.jobs[c].delay(c, makesRoom)
		if first = cmp.Or(first, stuck); c.verb == recalling {
			recalls[c.run] = d
		}
	}
	return first, recalls
}

// delay also says why a job is stuck, if it keeps failing or a request is overdue.
func (j *job) delay(c chore, makesRoom bool) (d delay, stuck string) {
	switch overdue := j.waits.Overdue(); {
	case overdue != nil:
		d.Waiting = c.explain(overdue).Error()
		return d, d.Waiting
	case j.failures >= stuckAfter:
		return delay{Problem: j.failure.Error()}, j.failure.Error()
	case j.err == nil || errors.Is(j.err, errOvertaken):
	case passing(j.err) || errors.Is(j.err, errNoRoom) && makesRoom:
		d.Waiting = j.err.Error()
	default:
		d.Problem = j.err.Error()
	}
	return d, ""
}

// delayOf is what delays a run's recall at this site, as last heard. A site with no archive gets it from the other.
func (s *Service) delayOf(run uint64) delay {
	site := s.Self.Location
	if s.place() == 0 {
		site = s.Config.OtherSite(site)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.reports[site].Recalls[run]
}

// WhyNotBack says what delays a run's recall, or is empty.
func (s *Service) WhyNotBack(run uint64) string {
	d := s.delayOf(run)
	return cmp.Or(d.Problem, d.Waiting)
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
