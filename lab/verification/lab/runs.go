package lab

import (
	"maps"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/halcyon-daq/butterfly/lab/verification/api"
	"github.com/halcyon-daq/butterfly/lab/verification/load"
	"github.com/halcyon-daq/butterfly/lab/verification/record"
)

// Short enough to be waited out.
const shortDeadline, deleteGrace = time.Minute, 24 * time.Second

var runActs = []act{
	{"a run is opened late, across a restart of the keepers", openLate},
	{"a run is never opened", neverOpen},
	{"a run is ended wrongly, and corrected while a site is dark", endWrongly},
	{"a run's program hangs", hangProgram},
	{"a run is deleted, brought back, and deleted for good while a store's old disk waits", deleteRun},
}

// stream is what a keeper's catalog says of a stream. It knows nothing if the keeper does not answer.
func (s *stage) stream(keeper, name string) record.Stream {
	var c record.Catalog
	s.getJSON(keeper, "/catalog", &c)
	for _, stream := range c.Streams {
		if stream.Stream == name {
			return stream
		}
	}
	return record.Stream{}
}

func (s *stage) outputs(keeper, pass string, frames []sample) map[record.Key]record.Output {
	outputs := map[record.Key]record.Output{}
	for _, f := range frames {
		var o record.Output
		s.getJSON(keeper, "/passes/"+pass+f.path(), &o)
		outputs[f.Key] = o
	}
	return outputs
}

// requireParameters requires that the frames were processed, and with just these parameters.
func (s *stage) requireParameters(check string, frames []sample, want map[string]string) {
	s.requireOK(check, "prompt", frames)
	for key, o := range s.outputs(s.keeper(corbel), "prompt", frames) {
		s.require(check, maps.Equal(o.Parameters, want), "%s was processed with %v, and should have been with %v", key, o.Parameters, want)
	}
}

const gain2, gain3 = `{"period":"1s","parameters":{"gain":"2"}}`, `{"period":"1s","parameters":{"gain":"3"}}`

func openLate(s *stage, a, b string) {
	const check = "late-opening"
	defer s.newRun()()
	frames := s.sendRows(check, 2, 1000)
	s.hold(0, s.kill(s.at(a, "keeper")))
	s.wait(4)
	s.expect(check, s.keeper(b), http.MethodPut, "", gain2, http.StatusCreated, http.StatusOK)
	s.expect(check, s.keeper(a), http.MethodPut, "", gain3, http.StatusConflict)
	s.expect(check, s.keeper(a), http.MethodPut, "", gain2, http.StatusOK)
	s.expect(check, s.keeper(a), http.MethodPut, "/passes/prompt", `{"parameters":{"gain":"2"}}`, http.StatusOK)
	s.requireParameters(check, append(frames, s.send(check, 1000)...), map[string]string{"gain": "2"})
	s.end(check)
	for _, site := range []string{a, b} {
		s.expect(check, s.keeper(site), http.MethodPut, "", gain2, http.StatusConflict)
	}
}

func neverOpen(s *stage, a, _ string) {
	const check = "late-opening"
	defer s.newRun()()
	closed := time.Now()
	frames := s.send(check, 1000)
	s.requireParameters(check, frames, nil)
	for key, r := range s.results(s.keeper(a), "prompt") {
		waited := r.Committed.Sub(closed)
		s.require(check, waited >= shortDeadline/3, "%s of a run that nobody opened waited %v for its parameters", key, waited)
		s.probeInTime(closed, check, waited <= shortDeadline, "%s of a run that nobody opened had its result after %v", key, waited)
	}
	s.expect(check, s.keeper(a), http.MethodPut, "", gain2, http.StatusConflict)
	s.end(check)
}

func endWrongly(s *stage, a, b string) {
	const check = "wrong-end"
	defer s.newRun()()
	s.open(check, `{"period":"1s"}`)
	frames := s.sendRows(check, 3, 1000)
	s.awaitSaved(check, frames)
	end := func(site, body string, status int) {
		s.expect(check, s.keeper(site), http.MethodPost, "/end", body, status)
	}
	length := func(known, saved int) func(string) bool {
		return func(keeper string) bool {
			return !slices.ContainsFunc(s.Client.StreamNames(), func(name string) bool {
				stream := s.stream(keeper, name)
				return stream.Known != known || stream.SavedPrefix != saved || stream.SettledPrefix != known
			})
		}
	}
	end(a, `{"frames":2}`, http.StatusConflict)
	end(a, `{"frames":30,"check":true}`, http.StatusConflict)
	end(a, `{"frames":30}`, http.StatusOK)
	s.everywhere(check, "27 frames of each stream are lost", length(30, 3))

	// The dark site, and an old disk, both remember the false losses.
	s.snapshot(s.at(a, "store"))
	heal := s.cut(a)
	end(b, `{"frames":3,"check":true}`, http.StatusOK)
	s.hold(2, heal)
	s.everywhere(check, "the losses are withdrawn", length(3, 3))
	s.hold(0, s.rollBack(s.at(a, "store")), s.kill(s.all("keeper")))
	s.everywhere(check, "the losses stay withdrawn", length(3, 3))
	s.awaitState(check, "prompt", "complete")

	beyond := s.send(check, 1000)
	s.awaitAtBothSites(check, beyond)
	s.throughout(check, 3, "frames beyond the end are no part of the run", func(keeper string) bool {
		return length(3, 3)(keeper) && len(s.results(keeper, "prompt")) == len(frames)
	})
	s.expect(check, s.keeper(a), http.MethodDelete, "", "", http.StatusConflict)
	end(a, `{"frames":4,"check":true}`, http.StatusOK)
	s.requireOK(check, "prompt", beyond)
	s.expect(check, s.keeper(b), http.MethodPost, "/reopen", "", http.StatusOK)
	s.requireOK(check, "prompt", s.send(check, 1000))
	s.end(check)
	s.everywhere(check, "the reopened run is whole", length(5, 5))
}

// hangProgram gives a run more frames that hang than there are slots.
func hangProgram(s *stage, a, _ string) {
	const check = "hung-program"
	defer s.newRun()()
	s.open(check, `{"period":"1s"}`)
	s.sendRows(check, 8, 1000, load.HangMark)
	s.end(check)
	s.awaitState(check, "prompt", "stalled")
	back := s.newRun()
	s.open(check, `{"period":"1s"}`)
	sent := time.Now()
	s.requireOK(check, "prompt", s.send(check, 1000))
	s.probeInTime(sent, check, time.Since(sent) <= shortDeadline, "the next run had its results after %v", time.Since(sent))
	s.end(check)
	back()
	s.expect(check, s.keeper(a), http.MethodPost, "/passes/prompt/cancel", "", http.StatusOK)
	s.awaitState(check, "prompt", "cancelled")
}

// takeRun takes and processes a short run.
func (s *stage) takeRun(check string) []sample {
	s.open(check, `{"period":"1s"}`)
	frames := s.sendRows(check, 4, 200_000)
	s.end(check)
	s.awaitSaved(check, frames)
	s.awaitState(check, "prompt", "complete")
	return frames
}

func (s *stage) answers(path string, statuses ...int) func(keeper string) bool {
	return func(keeper string) bool {
		return slices.Contains(statuses, s.Client.Get(s.ctx, s.quietURL(keeper, path)).Status)
	}
}

func deleteRun(s *stage, a, b string) {
	const check = "deletion"
	defer s.newRun()()
	frames := s.takeRun(check)
	shown, gone := s.results(s.keeper(a), "prompt"), s.answers(frames[0].path(), http.StatusGone)
	s.snapshot(s.at(a, "store"))
	s.expect(check, s.keeper(a), http.MethodDelete, "", "", http.StatusOK, http.StatusNoContent)
	deleted := time.Now()
	s.everywhere(check, "the run is hidden", gone)

	// The dark site hears of the deletion, but not that it was undone until its grace is long over.
	heal := s.cut(a)
	s.expect(check, s.keeper(b), http.MethodPost, "/undelete", "", http.StatusOK)
	api.Sleep(s.ctx, time.Until(deleted.Add(deleteGrace*5/4)))
	heal()
	s.awaitAtBothSites(check, frames)
	s.requireOK(check, "prompt", frames)
	s.everywhere(check, "the results are as they were", func(keeper string) bool { return maps.Equal(s.results(keeper, "prompt"), shown) })

	s.purge(check, b)
	s.hold(0, s.rollBack(s.at(a, "store")[:1]), s.kill(s.at(a, "keeper")))
	s.everywhere(check, "the run is hidden", gone)
	s.throughout(check, 5, "an old disk does not bring the run back", gone)
	s.expect(check, s.keeper(a), http.MethodPost, "/undelete", "", http.StatusGone)
}

// purge deletes the run, ends its grace, and waits until stores may have freed its room.
func (s *stage) purge(check, site string) { s.purgeWith(check, site, "?now=true") }

func (s *stage) purgeWith(check, site, now string) {
	for _, query := range []string{"", now} {
		s.expect(check, s.keeper(site), http.MethodDelete, query, "", http.StatusOK, http.StatusNoContent)
	}
	api.Sleep(s.ctx, deleteGrace/4)
}

// returnFromBeforeTheWipe uses a run's number again in a new cluster. The old disks know that number as deleted, and another as a run with other bytes.
func returnFromBeforeTheWipe(s *stage, a, _ string) {
	const check = "wiped-cluster"
	s.newRun()
	s.takeRun(check)
	s.purge(check, a)
	s.newRun()
	s.takeRun(check)
	old := s.oneEach(a, "store", "buffer")
	s.snapshot(old)
	s.hold(0, s.wipe(s.nodes))
	s.require(check, s.found(s.ctx) != nil, "no second cluster is founded under a name that has been used")
	s.try(os.WriteFile(filepath.Join(s.out, "secrets/unused"), nil, 0o644)) // as docs/operations.md allows
	s.try(s.found(s.ctx))
	s.awaitReady()

	s.lastRun -= 2
	runs := map[quietRun][]sample{}
	for range 2 {
		s.newRun()
		frames := s.takeRun(check)
		runs[s.quiet] = frames
	}
	s.hold(0, s.rollBack(old))
	before := old[0].volume.dataSums()
	api.Sleep(s.ctx, deleteGrace*5/4)
	s.requireUnmixed(check, runs)
	kept := len(before) > 0 && maps.Equal(old[0].volume.dataSums(), before)
	s.require(check, kept, "the %d old data files of %s are as they were", len(before), old[0].Name)
	s.hold(0, s.wipe(old))
	s.awaitReady()
	s.requireUnmixed(check, runs)
}

// requireUnmixed requires that both sites have the runs' frames and results, and list no other bytes.
func (s *stage) requireUnmixed(check string, runs map[quietRun][]sample) {
	for run, frames := range runs {
		s.quiet = run
		s.awaitAtBothSites(check, frames)
		s.requireOK(check, "prompt", frames)
		s.throughout(check, 1, "no old frame is taken for a conflict", func(keeper string) bool {
			return !slices.ContainsFunc(s.Client.StreamNames(), func(name string) bool { return len(s.stream(keeper, name).Conflicts) > 0 })
		})
	}
}

// wipeUnderNewName follows docs/operations.md but for one store, and uses a run's number again.
func wipeUnderNewName(s *stage, a, _ string) {
	const check = "wiped-cluster"
	s.newRun()
	s.takeRun(check)
	missed := s.oneEach(a, "store")[0]
	s.try(missed.kill())
	before := missed.volume.dataSums()
	restart := s.wipe(slices.DeleteFunc(slices.Clone(s.nodes), func(n *node) bool { return n == missed }))
	s.name = "second"
	s.try(s.writeClusterFile())
	s.requireCommand(check, "init", "--cluster", s.ClusterFile())
	restart()
	s.try(s.start(missed))
	missed.doomed.Store(true)
	s.eventually(check, missed.Name+" refuses to start on a directory with the old name", func() bool {
		select {
		case <-missed.exited:
			return true
		default:
			return false
		}
	})

	output, err := s.command("cluster", "create", s.ClusterFile(), "--patience", "5s")
	s.require(check, err != nil, "no cluster is founded without %s: %s", missed.Name, output)
	s.require(check, maps.Equal(missed.volume.dataSums(), before),
		"the %d data files that missed the wipe are as they were", len(before))
	s.hold(0, s.wipe([]*node{missed}))
	s.try(s.found(s.ctx))
	s.awaitReady()
	s.quiet.next = 0
	s.expect(check, s.keeper(a), http.MethodPut, "", `{"period":"1s"}`, http.StatusCreated, http.StatusOK, http.StatusAccepted)
	frames := s.sendRows(check, 2, 200_000)
	s.awaitAtBothSites(check, frames)
	s.requireOK(check, "prompt", frames)
	s.end(check)
	s.awaitState(check, "prompt", "complete")
}
