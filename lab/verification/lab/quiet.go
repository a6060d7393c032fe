package lab

import (
	"bytes"
	crand "crypto/rand"
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"time"

	"github.com/halcyon-daq/butterfly/lab/verification/api"
	"github.com/halcyon-daq/butterfly/lab/verification/record"
)

// A quietRun is taken beside the load's, and no other client reads it. An act that must know exactly what becomes
// of some frames sends them here. Most acts share one, because a buffer may forget a run's names after two later runs.
type quietRun struct {
	number int64
	next   int // in every stream
}

type sample struct {
	record.Key
	data []byte
}

func (f sample) path() string { return fmt.Sprintf("/streams/%s/frames/%d", f.Stream, f.Frame) }

func (s *stage) quietURL(node, path string) string {
	return fmt.Sprintf("%s/v1/runs/%d%s", node, s.quiet.number, path)
}

// newRun turns to a run that nobody has used or opened, and returns a function that turns back.
func (s *stage) newRun() func() {
	before := s.quiet
	s.lastRun++
	s.quiet = quietRun{number: s.lastRun}
	return func() { s.quiet = before }
}

// keeper is the address of a site's first keeper.
func (s *stage) keeper(site string) string { return s.Client.Sites[site][0] }

// expect makes a request about the run, and requires one of some statuses. A 503 decides nothing, so it asks again.
func (s *stage) expect(check, keeper, method, path, body string, statuses ...int) {
	s.expectOf(s.Client, check, keeper, method, path, body, statuses...)
}

// expectOf is expect for a client with another token.
func (s *stage) expectOf(c *api.Client, check, keeper, method, path, body string, statuses ...int) {
	var a api.Answer
	if s.eventually(check, keeper+" answers "+method+" "+path, func() bool {
		a = c.Command(s.ctx, method, s.quietURL(keeper, path), []byte(body))
		return a.Status != 0 && a.Status != http.StatusServiceUnavailable
	}) {
		s.require(check, slices.Contains(statuses, a.Status), "%s %s %.200s: want %v, got %v", method, s.quietURL(keeper, path), body, statuses, a)
	}
}

func (s *stage) open(check, body string) {
	s.expect(check, s.keeper(ridgeway), http.MethodPut, "", body, http.StatusCreated, http.StatusOK)
}

// end ends the run at its true length.
func (s *stage) end(check string) {
	s.expect(check, s.keeper(ridgeway), http.MethodPost, "/end", fmt.Sprintf(`{"frames":%d}`, s.quiet.next), http.StatusOK)
}

// everywhere requires that something comes about at each keeper.
func (s *stage) everywhere(check, what string, done func(keeper string) bool) {
	for _, keeper := range s.Client.Keepers() {
		if !s.eventually(check, fmt.Sprintf("in run %d at %s, %s", s.quiet.number, keeper, what), func() bool { return done(keeper) }) {
			return
		}
	}
}

// throughout requires that something stays true at each keeper for a while.
func (s *stage) throughout(check string, seconds int, what string, holds func(keeper string) bool) {
	for range seconds {
		for _, keeper := range s.Client.Keepers() {
			s.require(check, holds(keeper), "in run %d at %s, %s", s.quiet.number, keeper, what)
		}
		s.wait(1)
	}
}

func (s *stage) require(check string, ok bool, format string, args ...any) bool {
	s.probe(time.Now(), check, ok, format, args...)
	return ok
}

// eventually requires that something comes about within recoveryLimit.
func (s *stage) eventually(check, what string, done func() bool) bool {
	from := time.Now()
	ok := done()
	for !ok && s.patient(from) && api.Sleep(s.ctx, 250*time.Millisecond) {
		ok = done()
	}
	s.probeInTime(from, check, ok, "waited %.0f s until %s", time.Since(from).Seconds(), what)
	return ok
}

// send closes a frame on every stream. The first ones begin with the marks, and the last mark does for the rest.
func (s *stage) send(check string, size int, marks ...string) []sample {
	var frames []sample
	for i, stream := range s.Client.StreamNames() {
		f := newSample(stream, s.quiet.next, size)
		if len(marks) > 0 {
			copy(f.data, marks[min(i, len(marks)-1)])
		}
		s.deliver(check, s.Client.Streams[stream], f)
		frames = append(frames, f)
	}
	s.quiet.next++
	return frames
}

// awaitBuffers waits for buffers that have just been started, since send offers each frame only once.
func (s *stage) awaitBuffers() {
	for _, n := range s.all("buffer") {
		s.eventually("recovery", n.Name+" listens", func() bool { return s.Client.Get(s.ctx, n.URL()+"/healthz").OK() })
	}
}

func (s *stage) sendRows(check string, rows, size int, marks ...string) (frames []sample) {
	for range rows {
		frames = append(frames, s.send(check, size, marks...)...)
	}
	return frames
}

func newSample(stream string, frame, size int) sample {
	f := sample{record.Key{Stream: stream, Frame: frame}, make([]byte, size)}
	_, _ = crand.Read(f.data) // never fails
	return f
}

func (s *stage) deliver(check, buffer string, f sample) {
	a := s.Client.Do(s.ctx, http.MethodPut, s.quietURL(buffer, f.path()), f.data, f.headers()...)
	s.require(check, a.Status == http.StatusCreated, "%s of run %d is taken: %v", f.Key, s.quiet.number, a)
}

func (s *stage) getJSON(keeper, path string, into any) bool {
	a := s.Client.Get(s.ctx, s.quietURL(keeper, path))
	return a.OK() && json.Unmarshal(a.Body, into) == nil
}

func (s *stage) awaitSaved(check string, frames []sample) {
	for _, keeper := range s.Client.Keepers() {
		s.eventually(check, keeper+" lists the frames as saved and present", func() bool {
			var c record.Catalog
			return s.getJSON(keeper, "/catalog", &c) && !slices.ContainsFunc(frames, func(f sample) bool {
				i := slices.IndexFunc(c.Streams, func(stream record.Stream) bool { return stream.Stream == f.Stream })
				return i < 0 || c.Streams[i].State(f.Frame) != "saved" || !c.Streams[i].Has(f.Frame)
			})
		})
	}
}

// servesItself says whether a site gives a frame's bytes from its own disks, at the first try.
func (s *stage) servesItself(site string, f sample) bool {
	a := s.Client.Get(s.ctx, s.quietURL(s.Client.Sites[site][0], f.path()+"?local=true"))
	return a.OK() && bytes.Equal(a.Body, f.data)
}

func (s *stage) servesAll(site string, frames []sample) bool {
	return !slices.ContainsFunc(frames, func(f sample) bool { return !s.servesItself(site, f) })
}

// awaitAtBothSites requires each site to serve the frames from its own disks.
func (s *stage) awaitAtBothSites(check string, frames []sample) {
	for _, site := range []string{ridgeway, corbel} {
		s.eventually(check, fmt.Sprintf("%s serves run %d's frames itself", site, s.quiet.number), func() bool { return s.servesAll(site, frames) })
	}
}

// results is nil if the keeper does not answer.
func (s *stage) results(keeper, pass string) map[record.Key]record.Result {
	a := s.Client.Get(s.ctx, s.quietURL(keeper, "/passes/"+pass+"/results"))
	if !a.OK() {
		return nil
	}
	results := map[record.Key]record.Result{}
	for lines := json.NewDecoder(bytes.NewReader(a.Body)); lines.More(); {
		var r record.Result
		if lines.Decode(&r) != nil {
			return nil
		}
		results[r.Key] = r
	}
	return results
}

func (s *stage) awaitResults(check, pass string, frames []sample) (results map[record.Key]record.Result) {
	for _, keeper := range s.Client.Keepers() {
		if !s.eventually(check, keeper+" has the frames' results in pass "+pass, func() bool {
			results = s.results(keeper, pass)
			return !slices.ContainsFunc(frames, func(f sample) bool { return results[f.Key].Status == "" })
		}) {
			break
		}
	}
	return results
}

// requireOK waits for the frames' results, and requires each to be an output that its attempt made from its bytes.
func (s *stage) requireOK(check, pass string, frames []sample) {
	s.requireMadeAs(check, pass, pass, frames)
}

// requireMadeAs is requireOK for a pass whose program is told another name, as a redo's is.
func (s *stage) requireMadeAs(check, pass, told string, frames []sample) {
	results := s.awaitResults(check, pass, frames)
	for _, f := range frames {
		var o record.Output
		r := results[f.Key]
		ok := r.Status == "ok" && s.getJSON(s.Client.Keepers()[0], "/passes/"+pass+f.path(), &o)
		s.require(check, ok && o.Key == f.Key && o.Pass == told && o.Attempt == r.Attempt && o.Input == record.Sum(f.data),
			"%s is sound, and is %q by attempt %s in pass %s, with the output of %s from %s", f.Key, r.Status, r.Attempt, pass, o.Attempt, o.Input)
	}
}
