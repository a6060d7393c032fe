package archiving

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/halcyon-daq/butterfly/internal/base/clock"
	"github.com/halcyon-daq/butterfly/internal/model/bundle"
	"github.com/halcyon-daq/butterfly/internal/model/timing"
)

const (
	lookEvery = 250 * time.Millisecond
	// A run that has failed is left for a pause, which doubles up to longestPause.
	longestPause = 16 * time.Second
	// streamsAtOnce bounds a keeper's memory. So many streams also share one write to the ledger.
	streamsAtOnce = 16
	// runsAtOnce bounds a loop's chores. It begins another only while the archive keeps all the others waiting.
	runsAtOnce = 4
	// stuckAfter is how many failures make a job stuck.
	stuckAfter = 3
)

// A chore is what one loop does for one run.
type chore struct {
	verb string
	run  uint64
}

const (
	copying        = "copying"
	copyingOutputs = "copying the outputs of"
	proving        = "reading the tape's copy of"
	evicting       = "evicting"
	recalling      = "recalling"
	auditing       = "checking"
	scrubbing      = "scrubbing"
)

// stagedAtOnce is how many runs may await the tape before those behind them wait too. Newer runs, and those in use,
// would otherwise be evicted in the place of the oldest, and a scrub could ask for a year's bundles at once.
var stagedAtOnce = map[string]int{proving: runsAtOnce, evicting: 1, scrubbing: runsAtOnce}

// A job is a chore, from its first try until it is done or no longer due. The Service's mu guards it.
type job struct {
	setback
	// failures counts the tries that have failed, and failure is the last one's error. A try that only waits resets
	// them only if it has moved a file, since a tape may accept every request and then fail it.
	failures int
	failure  error
	// place is that of the archive which it works with.
	place uint32
	// cancel ends the try that is under way, and is nil between tries.
	cancel func()
	waits  bundle.Waits
	notes  notes
}

type setback struct {
	err   error
	pause time.Duration
	until time.Time
}

// A work is one try of a job.
type work func(context.Context, *job, run) error

// loop works on the first run that is due, and then looks again.
func (s *Service) loop(ctx context.Context, verb string, due func(site) []run, do work) {
	var tries sync.WaitGroup
	defer tries.Wait()
	for s.awaitTurn(ctx, lookEvery) {
		if s.cancelPointless(); s.busy(verb) {
			continue
		}
		var runs []run
		if s.minds(ctx) {
			runs = due(s.survey())
		}
		trying, cancel := context.WithCancel(ctx)
		r, j := s.next(verb, runs, cancel)
		if j == nil {
			cancel()
			continue
		}
		tries.Go(func() {
			defer cancel()
			err := do(j.waits.Watch(trying), j, r)
			if trying.Err() != nil {
				err = errOvertaken
			} else if verb == evicting && err == nil {
				clock.Sleep(ctx, timing.Heartbeat) // until the stores have told of their new room
			}
			s.noteOutcome(chore{verb, r.id}, err)
		})
	}
}

// cancelPointless ends the work that a deleted run does not need, and that with archives that are no longer the site's.
func (s *Service) cancelPointless() {
	s.mu.Lock()
	jobs := maps.Clone(s.jobs)
	s.mu.Unlock()
	for c, j := range jobs {
		record := s.watch.RunRecord(c.run)
		if j.place != s.place() || record.Purged() || record.Deleted() && !s.repairs(c) {
			s.mu.Lock()
			if j.cancel != nil {
				j.cancel()
			}
			s.mu.Unlock()
		}
	}
}

// repairs reports whether a chore keeps a deleted run whole.
func (s *Service) repairs(c chore) bool {
	return c.verb == scrubbing || c.verb == proving ||
		c.verb != evicting && c.verb != copyingOutputs && len(s.surveyRun(c.run).streams) > 0
}

// busy reports whether a loop has work under way that the archive is not holding up.
func (s *Service) busy(verb string) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	running := 0
	for c, j := range s.jobs {
		if c.verb != verb || j.cancel == nil {
			continue
		}
		if running++; running == runsAtOnce || j.waits.Overdue() == nil {
			return true
		}
	}
	return false
}

// heldUp reports whether a chore's last try did not finish it, or the archive keeps the present one waiting.
func (s *Service) heldUp(c chore) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	j := s.jobs[c]
	return j != nil && (j.err != nil || j.waits.Overdue() != nil)
}

// next begins a try for the first run that is not in one, nor in a pause. It forgets the jobs that are no longer due.
func (s *Service) next(verb string, due []run, cancel func()) (run, *job) {
	s.mu.Lock()
	defer s.mu.Unlock()
	maps.DeleteFunc(s.jobs, func(c chore, j *job) bool {
		return c.verb == verb && j.cancel == nil &&
			(j.place != s.place() || !slices.ContainsFunc(due, func(r run) bool { return r.id == c.run }))
	})
	staging := 0
	for _, r := range due {
		if limit := stagedAtOnce[verb]; limit > 0 && staging >= limit && !r.urgent {
			break
		}
		c := chore{verb, r.id}
		if s.jobs[c] == nil {
			s.jobs[c] = &job{place: s.place()}
		}
		if j := s.jobs[c]; j.cancel == nil && time.Now().After(j.until) {
			j.cancel = cancel
			return r, j
		} else if errors.Is(j.err, bundle.ErrStaging) && j.failures < stuckAfter {
			staging++
		}
	}
	return run{}, nil
}

func (s *Service) noteOutcome(c chore, err error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	j := s.jobs[c]
	if j.cancel = nil; err == nil {
		delete(s.jobs, c)
		return
	}
	switch progressed := j.notes.progressed.Swap(false); {
	case !passing(err):
		if j.failures, j.failure = j.failures+1, c.explain(
			err,
		); j.failures <= stuckAfter &&
			!errors.Is(err, errNoRoom) {
			s.Log.Warn("cannot yet finish "+c.verb+" a run", "run", c.run, "error", err)
		}
	case progressed, errors.Is(err, errAwaitsTape): // the latter has no request out that could fail
		j.failures = 0
	}
	if passing(err) != passing(j.err) && j.failures < stuckAfter {
		j.pause = 0
	}
	pause := min(max(2*j.pause, time.Second), longestPause)
	if errors.Is(err, errNoRoom) { // which is found without asking the archive
		pause, j.failures = time.Second, 0
	}
	j.setback = setback{c.explain(err), pause, time.Now().Add(pause)}
}

func (c chore) explain(err error) error { return fmt.Errorf("%s run %d: %w", c.verb, c.run, err) }

// inParts has a run's streams worked on a few at a time. That can take hours, so it leaves out those whose records have
// changed meanwhile.
func (s *Service) inParts(do work) work {
	return func(ctx context.Context, j *job, r run) error {
		var errs []error
		for part := range slices.Chunk(r.streams, streamsAtOnce) {
			record := s.watch.RunRecord(r.id)
			r.streams = slices.DeleteFunc(slices.Clone(part), func(st stream) bool { return !s.asSurveyed(record, st) })
			if len(r.streams) < len(part) {
				errs = append(errs, errOvertaken)
			}
			if len(r.streams) > 0 && ctx.Err() == nil {
				errs = append(errs, do(ctx, j, r))
			}
		}
		return gravest(errs...)
	}
}

// passing reports whether an error only says to try again.
func passing(err error) bool {
	return errors.Is(err, bundle.ErrStaging) || errors.Is(err, errOvertaken) || errors.Is(err, errAwaitsTape)
}

// gravest is the first failure, or else a passing error, of which errAwaitsTape is the least, or nil.
func gravest(errs ...error) (found error) {
	for _, err := range errs {
		if err != nil && (found == nil || passing(found) && !errors.Is(err, errAwaitsTape)) {
			found = err
		}
	}
	return found
}

// inParallel does something for each item at once. One's failure stops no other.
func inParallel[T any](items []T, do func(T) error) error {
	errs := make([]error, len(items))
	var all sync.WaitGroup
	for i, item := range items {
		all.Go(func() { errs[i] = do(item) })
	}
	all.Wait()
	return gravest(errs...)
}
