// Package audit accounts for a whole run, for `butterfly verify` and `butterfly export`.
//
// Verify has both sites read every frame and output again, and compares their checksums with the catalogs
// and the results. Manifest lists a run's frames and results with their checksums.
// Both use the public interface alone, so they see just what a physicist would.
package audit

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/halcyon-daq/butterfly/client"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
)

// readers is how many streams Verify checks at once.
const readers = 32

// A Difference is something that is not as it should be, and what to do about it.
type Difference struct {
	Name    string `json:"name"`
	Problem string `json:"problem"`
	Cure    string `json:"cure"`

	key frame.Key
}

// A Verdict is what Verify found.
type Verdict struct {
	Run uint64 `json:"run"`
	// Open says that the run has not ended. A pass that has all its results so far is then no difference.
	Open bool `json:"open,omitempty"`
	// Frames and Outputs count those that were read whole at both sites, and are identical.
	Frames  int   `json:"frames"`
	Outputs int   `json:"outputs"`
	Bytes   int64 `json:"bytes"`
	// Archived counts the frames that each site has evicted, and that were found intact in its archive.
	Archived map[string]int `json:"archived,omitempty"`
	// Results counts the results, over all passes. Failed ones have no output.
	Results int `json:"results"`
	// Lost counts the frames that have a loss record, which are not differences.
	Lost int `json:"lost"`
	// Cancelled names the passes that somebody stopped for good. What they lack is no difference either.
	Cancelled   []string     `json:"cancelled,omitempty"`
	Differences []Difference `json:"differences"`
}

type verifier struct {
	client   *client.Client
	progress func()
	lost     map[string]frame.Set // by stream

	archiveFailed bool

	mu      sync.Mutex
	verdict Verdict
}

// Verify reads every frame and output of a run from each site's own disks, and
// compares both sites' results. It calls progress after each frame and result.
// An error means that it could not finish, not that it found a difference.
func Verify(ctx context.Context, c *client.Client, run client.Run, progress func()) (Verdict, error) {
	v := &verifier{client: c, progress: progress, lost: map[string]frame.Set{}, verdict: Verdict{Run: run.Run, Open: !run.Ended, Differences: []Difference{}}}
	if err := v.frames(ctx, run.Run); err != nil {
		return Verdict{}, err
	}
	for _, pass := range run.Passes {
		if err := v.pass(ctx, pass); err != nil {
			return Verdict{}, err
		}
	}
	slices.SortFunc(v.verdict.Differences, func(a, b Difference) int {
		return cmp.Or(a.key.Series().Compare(b.key.Series()), a.key.Compare(b.key), cmp.Compare(a.Problem, b.Problem))
	})
	return v.verdict, nil
}

// frames begins again if frames that it missed may have been evicted meanwhile.
func (v *verifier) frames(ctx context.Context, run uint64) error {
	blank := v.verdict
	sameArchived := func(a, b *stream) bool { return maps.EqualFunc(a.archived, b.archived, frame.Set.Equal) }
	for before := []*stream(nil); ; {
		streams, err := survey(ctx, v.client, run)
		if err != nil || slices.EqualFunc(streams, before, sameArchived) {
			return err
		}
		v.verdict, before = blank, streams
		if err := v.streams(ctx, run, streams); err != nil || len(v.verdict.Differences) == 0 || v.archiveFailed {
			return err
		}
	}
}

func (v *verifier) streams(ctx context.Context, run uint64, streams []*stream) error {
	if err := v.checkArchives(ctx, streams); err != nil {
		return err
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(readers)
	for _, s := range streams {
		v.verdict.Lost += s.lost.Len()
		v.lost[s.name] = s.lost
		if !s.beyondEnd.Empty() {
			v.differ(client.Name{Run: run, Stream: s.name, Frame: s.beyondEnd[0].From},
				fmt.Sprintf("%d frames from here on lie beyond the run's end, and were not read", s.beyondEnd.Len()),
				"if they belong to the run, end it again with its true length")
		}
		group.Go(func() error { return v.stream(ctx, s) })
	}
	return group.Wait()
}

func (v *verifier) stream(ctx context.Context, s *stream) error {
	sites := newRereaders(v.client)
	for n := range s.expected.Minus(s.lost).All() {
		name := client.Name{Run: v.verdict.Run, Stream: s.name, Frame: n}
		if s.conflicts.Has(n) {
			v.differ(name, "different bytes were sent under this name; all are kept",
				"find what sent it twice; `"+where(name)+"` lists each checksum")
		}
		if err := v.frame(ctx, sites, s, name); err != nil {
			return err
		}
	}
	return nil
}

// A stream is what either site knows of one.
type stream struct {
	name                       string
	expected                   frame.Set
	lost, conflicts, beyondEnd frame.Set
	// By site, archived is what its catalog calls so, and checked what its archive was asked for.
	archived, checked map[string]frame.Set
}

func survey(ctx context.Context, c *client.Client, run uint64) ([]*stream, error) {
	var streams []*stream
	byName := map[string]*stream{}
	for _, site := range c.Sites() {
		catalog, err := c.At(site).Catalog(ctx, run)
		if err != nil {
			return nil, fmt.Errorf("%s: %w", site, err)
		}
		for _, entry := range catalog.Streams {
			s := byName[entry.Stream]
			if s == nil {
				s = &stream{name: entry.Stream, archived: map[string]frame.Set{}, checked: map[string]frame.Set{}}
				streams, byName[s.name] = append(streams, s), s
			}
			s.expected, s.archived[site] = s.expected.Union(entry.Expected()), archivedIn(entry)
			for _, gap := range entry.Unsaved {
				if gap.State == client.Lost {
					s.lost = s.lost.Union(frame.Span(gap.From, gap.To))
				}
			}
			s.beyondEnd, s.conflicts = s.beyondEnd.Union(entry.BeyondEnd), s.conflicts.Union(entry.Conflicts)
		}
	}
	return streams, nil
}

// pass checks that a pass is over, and that no frame has two results, at one site or between them. It reads each output.
func (v *verifier) pass(ctx context.Context, state client.Pass) error {
	run, pass := v.verdict.Run, state.Name
	keptUp := v.verdict.Open && state.State == client.Running && state.Done == state.Due && state.OutputsUnreadable == 0
	if state.State == client.Cancelled {
		v.verdict.Cancelled = append(v.verdict.Cancelled, pass)
	} else if err := state.Check(); err != nil && !keptUp {
		v.verdict.Differences = append(v.verdict.Differences, Difference{
			Name: fmt.Sprintf("runs/%d/passes/%s", run, pass), Problem: err.Error(),
			Cure: cmp.Or(state.Stalled, fmt.Sprintf("verify again after `butterfly wait %d --pass %s`", run, pass)),
		})
	}
	if err := v.doubt(ctx, state); err != nil {
		return err
	}
	type seen struct {
		attempt string
		at      [2]bool
	}
	results := map[client.Name]*seen{}
	sites := v.client.Sites()
	byStream := map[string][]client.Result{}
	for i, site := range sites {
		for result, err := range v.client.At(site).Results(ctx, run, pass, "") {
			if err != nil {
				return fmt.Errorf("%s: %w", site, err)
			}
			name := client.Name{Run: run, Pass: pass, Stream: result.Stream, Frame: result.Frame}
			s := results[name]
			if s == nil {
				s = &seen{attempt: result.Attempt}
				results[name] = s
				byStream[name.Stream] = append(byStream[name.Stream], result)
			} else if s.at[i] || s.attempt != result.Attempt {
				v.differ(name, fmt.Sprintf("two results: attempts %s and %s", s.attempt, result.Attempt),
					"none: this breaks a promise. Keep the ledger's disks and report it")
			}
			s.at[i] = true
		}
	}
	for name, s := range results {
		if i := slices.Index(s.at[:], false); i >= 0 {
			v.differ(name, sites[i]+" does not list the result",
				"verify again once `butterfly status --site "+sites[i]+"` shows the ledger well")
		}
	}
	v.verdict.Results += len(results)
	return v.outputs(ctx, state, byStream)
}

func (v *verifier) outputs(ctx context.Context, pass client.Pass, byStream map[string][]client.Result) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(readers)
	for stream, results := range byStream {
		group.Go(func() error {
			slices.SortFunc(results, func(a, b client.Result) int { return cmp.Compare(a.Frame, b.Frame) })
			sites := newRereaders(v.client)
			for _, result := range results {
				name := client.Name{Run: v.verdict.Run, Pass: pass.Name, Stream: stream, Frame: result.Frame}
				if err := v.output(ctx, sites, name, result, pass); err != nil {
					return err
				}
			}
			return nil
		})
	}
	return group.Wait()
}

// doubt asks about the pass itself, since a run's list of passes does not say which are in doubt.
func (v *verifier) doubt(ctx context.Context, listed client.Pass) error {
	if listed.State == client.Cancelled {
		return nil
	}
	pass, err := v.client.Pass(ctx, v.verdict.Run, listed.Name)
	if pass.Doubt != "" {
		v.verdict.Differences = append(v.verdict.Differences, Difference{
			Name:    fmt.Sprintf("runs/%d/passes/%s", pass.Run, pass.Name),
			Problem: "its results may be wrong", Cure: pass.Doubt,
		})
	}
	return err
}

// output reads a result's output. A destroyed one is for its pass to report, but a pass that says it is complete is held to that.
func (v *verifier) output(
	ctx context.Context, sites rereaders, name client.Name, result client.Result, pass client.Pass,
) error {
	if pass.Complete && result.OutputLost && result.ReplacedIn == "" && !v.lost[name.Stream].Has(name.Frame) {
		v.differ(name, "the output was destroyed, and has no replacement", fmt.Sprintf("verify again after `butterfly wait %d --pass %s`", name.Run, name.Pass))
	}
	if result.Suspect && result.Redo != "" {
		v.differ(name, "the failure is suspect", "mend the program, or run `butterfly pass accept-failures`")
	} else if result.Redo != "" {
		v.differ(name, "the result is incomplete: its inputs, or those further up its chain, have changed since it "+
			"was made", "run `"+result.Redo+"`")
	}
	if result.Status == client.OK && !result.OutputLost {
		return v.compare(ctx, sites, name, result.Checksum)
	}
	defer v.progress()
	if result.Status == client.Failed && result.LogSize > 0 && !pass.Discarded {
		return v.log(ctx, sites, name)
	}
	return nil
}

// log has both sites reread a failed task's log, which is stored in the place of its output.
func (v *verifier) log(ctx context.Context, sites rereaders, name client.Name) error {
	if err := sites.reach(ctx, v.client, name); err != nil {
		return err
	}
	for _, at := range sites {
		if len(at.sound[name.Frame]) == 0 {
			v.differ(name, at.site+" has no good copy of the failure's log",
				"repair copies it unasked, if the other site has it; otherwise only a redo gives another")
		}
	}
	return nil
}

// compare reads a name at both sites. An output must also have the checksum that was committed.
func (v *verifier) compare(ctx context.Context, sites rereaders, name client.Name, committed string) error {
	defer v.progress()
	if err := sites.reach(ctx, v.client, name); err != nil {
		return err
	}
	var sums, bad []string
	var size int64
	for _, at := range sites {
		site := at.site
		sum, n, err := v.read(ctx, at, name, committed)
		switch status := client.StatusOf(err); {
		case err == nil:
			sums, size = append(sums, sum), n
		case noGoodCopy(err):
			bad = append(bad, site)
		case status == http.StatusConflict:
			v.differ(name, "nothing shows which content came first", "`butterfly get --checksum` fetches either")
			return nil
		default:
			return fmt.Errorf("%s at %s: %w", name, site, err)
		}
	}
	switch {
	case len(sums) == 0:
		v.differ(name, "neither site has a good copy", "`"+where(name)+"` says where it was: bring that back")
	case len(bad) > 0:
		v.differ(name, bad[0]+" has no good copy", "repair copies it from the other site unasked: verify again once `butterfly status` shows nothing owed")
	case sums[0] != sums[1]:
		v.differ(name, "the sites serve different bytes", "`"+where(name)+"` lists each checksum; repair gives both sites all of them")
	case committed != "" && sums[0] != committed:
		v.differ(name, "the output is not the one that was committed", redo(name))
	default:
		v.identical(name, size)
	}
	return nil
}

func noGoodCopy(err error) bool {
	status := client.StatusOf(err)
	return status == http.StatusNotFound || status == http.StatusGone || errors.Is(err, client.ErrChecksum)
}

func (v *verifier) read(
	ctx context.Context, at *rereader, name client.Name, committed string,
) (sum string, size int64, err error) {
	if checked, plain, err := at.outcome(name, committed); plain {
		return checked.Checksum, checked.Size, err
	}
	r, err := v.client.OpenAt(ctx, at.site, name)
	if err != nil {
		return "", 0, err
	}
	defer r.Close()
	size, err = io.Copy(io.Discard, r)
	return r.Checksum, size, err
}

func (v *verifier) identical(name client.Name, size int64) {
	v.mu.Lock()
	defer v.mu.Unlock()
	v.verdict.Bytes += size
	if name.Pass == "" {
		v.verdict.Frames++
	} else {
		v.verdict.Outputs++
	}
}

func (v *verifier) differ(name client.Name, problem, cure string) {
	v.mu.Lock()
	defer v.mu.Unlock()
	key := frame.Key{Run: name.Run, Pass: name.Pass, Stream: name.Stream, N: name.Frame}
	v.verdict.Differences = append(v.verdict.Differences, Difference{name.String(), problem, cure, key})
}

func where(name client.Name) string {
	return fmt.Sprintf("butterfly where %d %s %d", name.Run, name.Stream, name.Frame)
}

func redo(name client.Name) string {
	return fmt.Sprintf("redo it in a new pass: `butterfly reprocess %d NEW-PASS --redoes %s --streams %s --frames %d`", name.Run, name.Pass, name.Stream, name.Frame)
}
