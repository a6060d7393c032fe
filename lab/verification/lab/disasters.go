package lab

import (
	"log/slog"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/halcyon-daq/butterfly/lab/verification/api"
	"github.com/halcyon-daq/butterfly/lab/verification/load"
	"github.com/halcyon-daq/butterfly/lab/verification/record"
)

var disasterActs = []act{
	{"a site is dark, and the other two locations lose their ledger disks", loseLedgerMajority},
	{"a site is destroyed with outputs that the other never got", loseOutputs},
	{"a site's stores crawl, and then its keepers fall silent in turn", crawl},
}

// loseLedgerMajority leaves the only log at a site that never saw the last commits. Those must come back from the stores' backups.
func loseLedgerMajority(s *stage, a, b string) {
	const check = "ledger-restore"
	defer s.newRun()()
	s.open(check, `{"period":"1s"}`)
	s.awaitResults(check, "prompt", s.send(check, 1000))
	heal := s.cut(a)
	s.wait(8) // or TCP may yet bring the dark site these commits, once the cut ends
	frames := s.sendRows(check, 2, 1000)
	var shown map[record.Key]record.Result
	s.eventually(check, "the lit site has the frames' results", func() bool {
		shown = s.results(s.keeper(b), "prompt")
		return !slices.ContainsFunc(frames, func(f sample) bool { return shown[f.Key].Status == "" })
	})
	s.hold(0, s.wipe(slices.Concat(s.at(readout, "ledger"), s.at(b, "ledger"), s.at(b, "keeper"))), heal)
	s.wait(12)
	s.awaitStatus(check, "waits for an operator")
	s.throughout(check, 1, "a ledger that has lost its majority gives no second result", func(keeper string) bool {
		return includes(shown, s.results(keeper, "prompt"))
	})

	s.hold(0, s.wipe(s.all("ledger")))
	s.wait(10)
	s.requireCommand(check, "ledger", "recover")
	s.requireOK(check, "prompt", append(frames, s.send(check, 1000)...))
	s.everywhere(check, "the results are as they were", func(keeper string) bool { return includes(s.results(keeper, "prompt"), shown) })
}

// commitWithoutBackup holds up the ledger while some outputs are stored, and kills every store before it lets their commits through.
// Whatever a keeper shows then must outlive it and the ledger.
func commitWithoutBackup(s *stage, _, _ string) {
	const check = "backed-up-first"
	defer s.newRun()()
	s.open(check, `{"period":"1s"}`)
	frames := s.send(check, 1000)
	shown := s.awaitResults(check, "prompt", frames)
	frames = append(frames, s.send(check, 1000, load.SlowMark)...)
	s.wait(3)
	resume := s.pause(s.all("ledger"))
	s.wait(2)
	revive := s.kill(s.all("store"))
	s.hold(0, resume)
	s.wait(4)
	var mu sync.Mutex
	done := 0
	s.try(each(s.all("keeper"), func(n *node) error {
		pass, results := s.pass(n.URL(), "prompt"), s.results(n.URL(), "prompt")
		mu.Lock()
		defer mu.Unlock()
		if maps.Copy(shown, results); pass.Done != nil {
			done = max(done, *pass.Done)
		}
		return nil
	}))
	slog.Info("without stores", "frames", len(frames), "counted_as_done", done, "shown", len(shown))
	s.hold(0, s.wipe(s.all("ledger", "keeper")), revive)
	s.wait(10)
	output, err := s.command("ledger", "recover")
	s.require(check, err != nil, "a restore is refused once the keepers and the stores have all restarted: %s", output)
	s.requireCommand(check, "ledger", "recover", "--accept-loss")
	s.requireOK(check, "prompt", frames)
	for _, keeper := range s.Client.Keepers() {
		s.require(check, includes(s.results(keeper, "prompt"), shown), "%s has the %d results that were shown", keeper, len(shown))
	}
}

// loseOutputs sends its frames as the cut begins, while their buffers still have pins, so that they outlive the site.
func loseOutputs(s *stage, a, b string) {
	const check = "redone-outputs"
	defer s.newRun()()
	s.open(check, gain2)
	s.awaitResults(check, "prompt", s.send(check, 1000))
	heal := s.cut(a)
	frames := s.send(check, 1000)
	var shown map[record.Key]record.Result
	s.eventually(check, "the lit site has the frames' results", func() bool {
		shown = s.results(s.keeper(b), "prompt")
		return !slices.ContainsFunc(frames, func(f sample) bool { return shown[f.Key].Status == "" })
	})
	revive := s.wipe(s.at(b, "store"))
	// An output may still wait in a connection from a keeper to the dark site's stores, so both its ends are restarted.
	s.hold(2, s.kill(slices.Concat(s.at(b, "keeper"), s.at(a, "store"))), revive, heal)
	s.awaitAtBothSites(check, frames)
	s.end(check)
	s.awaitState(check, "prompt", "complete")

	for _, keeper := range s.Client.Keepers() {
		results := s.results(keeper, "prompt")
		for _, f := range frames {
			var o record.Output
			r := results[f.Key]
			served := r.ReplacedIn != "" && s.getJSON(keeper, "/passes/"+r.ReplacedIn+f.path(), &o)
			sameWork := o.Pass == "prompt" && o.Input == record.Sum(f.data) && maps.Equal(o.Parameters, map[string]string{"gain": "2"})
			s.require(check, r.Attempt == shown[f.Key].Attempt && served && sameWork,
				"%s has %s by attempt %s, which was %s, replaced in %q by an output of pass %q from %s with %v", keeper, f.Key, r.Attempt, shown[f.Key].Attempt, r.ReplacedIn, o.Pass, o.Input, o.Parameters)
		}
	}
}

// crawl tempts one keeper to hear of a saved frame long before its peer. The judge compares their catalogs.
func crawl(s *stage, a, _ string) {
	stores, keepers := s.at(a, "store"), s.at(a, "keeper")
	for turn := range 40 {
		resume := s.pause(stores[turn%len(stores):][:1])
		api.Sleep(s.ctx, 400*time.Millisecond)
		resume()
	}
	s.wait(11) // a keeper may lag while both a store and its peer are unwell, and the judge allows ten seconds more
	for turn := range 3 {
		s.hold(1, s.pause(keepers[turn%2:][:1]))
		s.hold(1, s.kill(keepers[turn%2:][:1]))
		s.wait(2)
	}
}
