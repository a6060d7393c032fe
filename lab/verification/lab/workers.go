package lab

import (
	"encoding/json"
	"log/slog"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/halcyon-daq/butterfly/lab/verification/api"
	"github.com/halcyon-daq/butterfly/lab/verification/load"
	"github.com/halcyon-daq/butterfly/lab/verification/record"
)

const deadline = 15 * time.Minute // promise 4

// beginPass begins a pass over the frames, which are the newest.
func (s *stage) beginPass(check, pass, program string, parameters map[string]string, frames []sample) {
	spec, _ := json.Marshal(map[string]any{"program": program, "parameters": parameters, "frames": []record.Range{{From: frames[0].Frame, To: s.quiet.next}}})
	a := s.Client.Do(s.ctx, http.MethodPut, s.quietURL(s.Client.Keepers()[0], "/passes/"+pass), spec)
	s.require(check, a.Status == http.StatusCreated, "pass %s begins: %v", pass, a)
}

// breakProgram begins a pass whose program fails everywhere, and then mends it on one worker. No frame is to blame.
func (s *stage) breakProgram(frames []sample) {
	const check, pass = "broken-program", "broken"
	mended := filepath.Join(scratch, "mended")
	s.try(os.Mkdir(mended, 0o755))
	s.beginPass(check, pass, "once", map[string]string{"mended-on": mended}, frames)
	s.wait(20)
	s.eventually(check, "a keeper says that the pass is stalled", func() bool {
		return slices.ContainsFunc(s.Client.Keepers(), func(keeper string) bool {
			var state struct{ Stalled string }
			return s.getJSON(keeper, "/passes/"+pass, &state) && state.Stalled != ""
		})
	})
	for _, keeper := range s.Client.Keepers() {
		results := s.results(keeper, pass)
		s.require(check, results != nil && len(results) == 0, "%s has no result of a program that fails everywhere: %v", keeper, results)
	}
	workers := s.all("worker")
	s.try(os.WriteFile(filepath.Join(mended, workers[s.rng.IntN(len(workers))].Name), nil, 0o644))
	s.requireOK(check, pass, frames)
}

// preemptAgainAndAgain lets no worker live long enough to finish some slow frames. That is no fault of theirs.
func (s *stage) preemptAgainAndAgain() {
	const check = "preemption"
	frames := s.send(check, 1000, load.SlowMark)
	for _, preempt := range []func([]*node) func(){s.preempt, s.kill} {
		for range 5 {
			s.wait(3)
			s.hold(0, preempt(s.all("worker")))
		}
	}
	s.requireOK(check, "prompt", frames)
}

// attempts gives the worker of each attempt at a frame that any keeper remembers.
func (s *stage) attempts(f sample) map[string]*node {
	attempts := map[string]*node{}
	for _, keeper := range s.Client.Keepers() {
		var story struct {
			Passes []struct {
				Attempts []struct{ Attempt, Worker string }
			}
		}
		s.getJSON(keeper, f.path()+"/story", &story)
		for _, pass := range story.Passes {
			for _, a := range pass.Attempts {
				if i := slices.IndexFunc(s.nodes, func(n *node) bool { return n.Name == a.Worker }); i >= 0 {
					attempts[a.Attempt] = s.nodes[i]
				}
			}
		}
	}
	return attempts
}

// attemptsAtOnce gives each frame's attempts. On a busy machine, asking about one frame after another takes longer than they run.
func (s *stage) attemptsAtOnce(frames []sample) []map[string]*node {
	attempts := make([]map[string]*node, len(frames))
	var asking sync.WaitGroup
	for i, f := range frames {
		asking.Go(func() { attempts[i] = s.attempts(f) })
	}
	asking.Wait()
	return attempts
}

// orphanLeases restarts a site's keepers under running attempts, which only their seals can then vouch for.
// A lease only saves effort, so any one may lose a race, but not all.
func (s *stage) orphanLeases() {
	const check = "lease-takeover"
	frames := append(s.send(check, 1000, load.SlowMark), s.send(check, 1000, load.SlowMark)...)
	running := map[string][]string{}     // by site
	attempted := map[string]record.Key{} // by attempt
	site := ridgeway
	s.eventually(check, "a site runs three of the frames", func() bool {
		clear(running)
		for i, attempts := range s.attemptsAtOnce(frames) {
			for attempt, n := range attempts {
				attempted[attempt] = frames[i].Key
				if running[n.Location] = append(running[n.Location], attempt); len(running[n.Location]) > len(running[site]) {
					site = n.Location
				}
			}
		}
		return len(running[site]) >= 3
	})
	revive := s.kill(s.at(site, "keeper"))
	early := s.results(s.Client.Sites[map[string]string{ridgeway: corbel, corbel: ridgeway}[site]][0], "prompt")
	revive()
	s.requireOK(check, "prompt", frames)
	won, orphaned := 0, 0
	for key, r := range s.results(s.Client.Keepers()[0], "prompt") {
		if early[key].Status != "" {
			continue
		}
		if slices.Contains(running[site], r.Attempt) {
			won++
		}
		if slices.ContainsFunc(running[site], func(attempt string) bool { return attempted[attempt] == key }) {
			orphaned++
		}
	}
	if orphaned > 0 {
		s.require(check, won > 0, "%d of %d attempts that lost their keeper were committed by another", won, orphaned)
		return
	}
	// On a starved machine the attempts may all be over before their keepers are killed.
	s.probeInTime(time.Now(), check, won > 0, "%d of %d attempts that lost their keeper were committed by another", won, len(running[site]))
}

// hound kills whichever worker runs a sound frame, one time less than docs/programs.md says that it takes to blame the frame.
// No attempt can finish before the last kill, however late it is noticed.
func (s *stage) hound() {
	const check, deaths = "preemption", 6
	gate := filepath.Join(scratch, "gate")
	s.try(os.WriteFile(gate, nil, 0o644))
	frames := s.send(check, 1000, load.GatedMark+gate+"\n", "")
	seen := map[string]bool{}
	for range deaths {
		var worker []*node
		if !s.eventually(check, "the frame is tried again", func() bool {
			for attempt, n := range s.attempts(frames[0]) {
				if !seen[attempt] {
					seen[attempt], worker = true, []*node{n}
					return true // a rival is left for the next round
				}
			}
			return false
		}) {
			break
		}
		s.wait(1)
		s.hold(0, s.kill(worker))
	}
	s.try(os.Remove(gate))
	s.requireOK(check, "prompt", frames)
}

// crashProgram sends a frame that crashes its process, among slow ones. In a shared program they die with it, and only it may fail.
func (s *stage) crashProgram() {
	const check = "crashing-program"
	frames := append(s.send(check, 1000, load.CrasherMark, load.SlowMark), s.send(check, 1000, load.SlowMark)...)
	s.beginPass(check, "shared", "shared", nil, frames)
	for _, pass := range []string{"prompt", "shared"} {
		r := s.awaitResults(check, pass, frames)[frames[0].Key]
		s.require(check, r.Status == "failed", "a frame that crashes its program is %q in pass %s", r.Status, pass)
		s.requireOK(check, pass, frames[1:])
	}
}

// replaceWorkers lets workers die. Restart starts the dead ones again, as a batch system would. Over ends that, and counts the deaths.
func (s *stage) replaceWorkers() (restart func(), over func() int) {
	workers, deaths := s.all("worker"), 0
	replace := func() error {
		for _, n := range workers {
			select {
			case <-n.exited:
				deaths++
				if err := s.start(n); err != nil {
					return err
				}
			default:
			}
			n.doomed.Store(true)
		}
		return nil
	}
	end := s.play(record.Fault{Kind: "killer"}, workers, replace, replace)
	return func() { s.try(replace()) }, func() int {
		s.hold(2, end)
		for _, n := range workers {
			n.doomed.Store(false)
		}
		return deaths
	}
}

// sendKiller sends a frame that kills its worker, among slow ones that die with it.
func (s *stage) sendKiller() {
	const check = "killer-frame"
	restart, over := s.replaceWorkers()
	frames := s.send(check, 1000, load.KillerMark, load.SlowMark)
	var status string
	for from := time.Now(); status == "" && time.Since(from) < deadline && api.Sleep(s.ctx, 500*time.Millisecond); {
		restart()
		status = s.results(s.Client.Keepers()[0], "prompt")[frames[0].Key].Status
	}
	deaths := over()
	slog.Info("killer", "status", status, "deaths", deaths)
	s.require(check, status == "failed" && deaths > 0, "a frame has killed %d workers, and its result is %q", deaths, status)
	s.requireOK(check, "prompt", frames[1:])
}
