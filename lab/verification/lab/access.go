package lab

import (
	"context"
	"fmt"
	"maps"
	"net/http"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/halcyon-daq/butterfly/lab/verification/api"
	"github.com/halcyon-daq/butterfly/lab/verification/record"
)

var accessActs = []act{
	{"a worker's stolen key is revoked while its site is dark, and old disks return", revokeWorker},
	{"the reader's token is revoked and replaced", replaceToken},
	{"a physicist asks for more than the limit", exceedLimits},
}

// steal tries a node's key at every keeper and store, over connections that stay open, until the returned function is called.
// Its requests are malformed, so a door that admits the key answers 400.
func (s *stage) steal(name string) func() {
	thief := &api.Client{HTTP: api.Over(s.asNode(name))}
	ctx, cancel := context.WithCancel(s.ctx)
	var thieves sync.WaitGroup
	for _, door := range s.all("keeper", "store") {
		method, path := http.MethodPost, "/rpc/poll"
		if door.Role == "store" {
			method, path = http.MethodPut, "/bulk/leased"
		}
		thieves.Go(func() {
			for api.Sleep(ctx, 50*time.Millisecond) {
				from := time.Now()
				a := thief.Do(ctx, method, door.URL()+path, []byte{0xff}, "Butterfly-Version", api.NodeVersion)
				admitted := !slices.Contains([]int{0, http.StatusUnauthorized, http.StatusForbidden}, a.Status)
				s.record.Add(record.Event{Span: record.Since(from), Knock: &record.Knock{Door: door.Node, Admitted: admitted}})
			}
		})
	}
	return func() {
		cancel()
		thieves.Wait()
	}
}

func revokeWorker(s *stage, a, b string) {
	const check = "revocation"
	worker := s.oneEach(a, "worker")
	name := worker[0].Name
	defer s.steal(name)()

	// With the others down, this worker makes some results.
	defer s.newRun()()
	s.open(check, `{"period":"1s"}`)
	revive := s.kill(slices.DeleteFunc(s.all("worker"), func(n *node) bool { return n == worker[0] }))
	suspect := s.send(check, 1000)
	s.requireOK(check, "prompt", suspect)
	revive()
	s.snapshot(s.all(a))

	heal := s.cut(a)
	s.revoke(name, b)
	s.hold(3, heal)
	s.wait(7)
	s.hold(0, s.rollBack(s.all(a)))
	s.wait(4)
	s.hold(0, s.cutPower(s.nodes))
	s.awaitBuffers()
	s.requireOK(check, "prompt", s.sendRows(check, 4, 1000))
	s.end(check)
	s.awaitState(check, "prompt", "complete")
	s.requireRedone(check, name, suspect)
	s.renew(worker[0])
}

// revoke revokes the stolen key. The judge expects one such revocation in a record.
func (s *stage) revoke(name, site string) {
	from := time.Now()
	s.revokeNewest("revocation", name, site)
	s.record.Add(record.Event{Span: record.Since(from), Fault: &record.Fault{Kind: record.Revoke}})
}

// renew gives a revoked node a new key, which must work while the old one stays out.
func (s *stage) renew(n *node) {
	s.requireCommand("revocation", "init", "--cluster", s.ClusterFile(), "--renew", n.Name)
	s.hold(0, s.kill([]*node{n}))
	s.awaitReady()
	s.wait(2)
}

// requireRedone requires that one command makes a worker's results again, and no others.
func (s *stage) requireRedone(check, worker string, suspect []sample) {
	made, first := 0, s.results(s.keeper(ridgeway), "prompt")
	for r := range maps.Values(first) {
		if r.Worker == worker {
			made++
		}
	}
	s.require(check, made == len(suspect), "%s made %d results before it was revoked, and has %d", worker, len(suspect), made)
	s.requireCommand(check, "redo", worker, fmt.Sprint(s.quiet.number))
	type pass struct{ Name string }
	var run struct{ Passes []pass }
	if !s.eventually(check, "the run has a second pass", func() bool { return s.getJSON(s.keeper(ridgeway), "", &run) && len(run.Passes) == 2 }) {
		return
	}
	redo := slices.DeleteFunc(run.Passes, func(p pass) bool { return p.Name == "prompt" })[0].Name
	s.requireMadeAs(check, redo, "prompt", suspect)
	s.awaitState(check, redo, "complete")
	again := s.results(s.keeper(corbel), redo)
	for _, f := range suspect {
		attempt := again[f.Key].Attempt
		s.require(check, attempt != "" && attempt != first[f.Key].Attempt, "%s was not made again: its attempt is %q", f.Key, attempt)
	}
	for key, r := range again {
		s.require(check, r.Worker != worker && key.Frame == suspect[0].Frame, "%s was made again by %s", key, r.Worker)
	}
}

func replaceToken(s *stage, a, _ string) {
	const check = "revocation"
	reader := func() *api.Client {
		token, err := api.ReadToken(filepath.Join(s.out, "secrets/tokens/reader"))
		s.try(err)
		return s.Client.WithToken(token)
	}
	require := func(c *api.Client, status int) {
		for _, n := range s.nodes {
			answer := c.Get(s.ctx, n.URL()+"/metrics")
			s.require(check, answer.Status == status, "%s answers a reader's token with %d: %v", n.Name, status, answer)
		}
	}
	leaked := reader()
	require(leaked, http.StatusOK)
	s.revokeNewest(check, "token:reader", a)
	s.requireCommand(check, "init", "--cluster", s.ClusterFile(), "--renew", "token:reader")
	s.wait(5)
	require(leaked, http.StatusUnauthorized)
	require(reader(), http.StatusOK)
}

// What the physicist's token may take from a node in a second, and for how many seconds it may run ahead.
const physicistRequests, physicistBytes, burst = 20, 1_000_000, 10

func exceedLimits(s *stage, a, _ string) {
	const check = "reader-limits"
	token, err := api.ReadToken(filepath.Join(s.out, "secrets/tokens/physicist"))
	s.try(err)
	physicist, keeper := s.Client.WithToken(token), s.keeper(a)
	frames := s.send(check, physicistBytes)
	s.awaitSaved(check, frames)
	// flood asks for half as much again as may come at once. Each answer costs one request, or a second's bytes.
	flood := func(path string, perSecond int) {
		url, from, served := s.quietURL(keeper, path), time.Now(), perSecond*burst*3/2
		for range served {
			answer := physicist.Get(s.ctx, url)
			s.require(check, answer.OK(), "%s is served to a reader who waits for each answer: %d", path, answer.Status)
		}
		allowed := float64(perSecond)*(burst+time.Since(from).Seconds()) + 1
		s.require(check, float64(served) <= allowed, "%s was served %d times, where the limit allows %.0f",
			path, served, allowed)
		s.require(check, s.Client.Get(s.ctx, url).OK(), "another identity still gets %s", path)
	}
	flood(frames[0].path(), 1)
	s.wait(1)
	flood("/catalog", physicistRequests)
	s.requireFloodRefused(check, physicist, s.quietURL(keeper, "/catalog"))
	s.wait(burst) // the probes use this token too
}

// requireFloodRefused asks all at once for twice what a reader may run ahead by.
func (s *stage) requireFloodRefused(check string, reader *api.Client, url string) {
	answers := make([]api.Answer, 2*burst*physicistRequests)
	var asking sync.WaitGroup
	for i := range answers {
		asking.Go(func() { answers[i] = reader.Get(s.ctx, url) })
	}
	asking.Wait()
	longest := 0
	for _, answer := range slices.DeleteFunc(answers, api.Answer.OK) {
		wait, err := strconv.Atoi(answer.Header.Get("Retry-After"))
		typed := answer.Header.Get("Content-Type") == "application/problem+json"
		s.require(check, answer.Status == http.StatusTooManyRequests && err == nil && typed,
			"a flood is refused with 429 and Retry-After: %v %v", answer, answer.Header)
		longest = max(longest, wait)
	}
	s.require(check, longest > 0, "some of a flood is told to wait")
	s.require(check, s.Client.Get(s.ctx, url).OK(), "another identity is served after a flood")
	s.wait(longest)
	answer := reader.Get(s.ctx, url)
	s.require(check, answer.OK(), "a reader is served after the %d s that it was told to wait: %v", longest, answer)
}

// revokeNewest revokes a name's present credential. If an earlier act revoked that name, the command asks for a serial.
func (s *stage) revokeNewest(check, name, site string) {
	args := []string{"revoke", name, "--site", site, "--yes"}
	output, err := s.command(args...)
	if _, serial, asked := strings.Cut(output, "add --serial "); err != nil && asked {
		output, err = s.command(append(args, "--serial", strings.Fields(serial)[0])...)
	}
	s.require(check, err == nil, "butterfly %v: %v: %s", args, err, output)
}
