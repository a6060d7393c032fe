package sim

import (
	"testing"
	"time"

	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
)

// The buffer must not go on asking for an extra copy of a first copy that has rotted. Repair
// leaves a buffer's frames to the buffer, so the frame would wait for the dark site to return.
func TestAFirstCopyRotsWhileASiteIsDark(t *testing.T) {
	needs(t, full, "a minute of CPU: use -full")
	t.Parallel()
	setup := Halcyon(1.5, 2*time.Minute).Part(10)
	setup.Settle = 10 * time.Minute
	setup.Faults = []Fault{
		// A new cluster begins its ledger only once every store has answered. The first frame closes after this.
		{At: time.Second, For: 99 * time.Second, Kind: Cut, Location: Sites[1]},
		{For: 15 * time.Second, Kind: FillDisk, Location: Sites[0], Role: cluster.Store, Index: []int{1, 2}},
		{At: 10 * time.Second, For: time.Second, Kind: Corrupt, Location: Sites[0], Role: cluster.Store, Index: []int{0}},
	}
	if f := measure(t, setup); f.WorstWait > time.Minute {
		t.Errorf("a frame waited %s", f.WorstWait)
	}
}

// With nothing else on the link, pieces and the gate's window must not shrink each other.
func TestALoneFrameIsRepairedAtSpeed(t *testing.T) {
	t.Parallel()
	setup := Halcyon(2.5, time.Second).Part(10)
	setup.Buffers, setup.Streams, setup.Settle = 1, 1, 10*time.Minute
	setup.Faults = []Fault{{At: 30 * time.Second, For: time.Second, Kind: Wipe, Location: Sites[1], Role: cluster.Store}}
	if f := measure(t, setup); f.Recovery > 15*time.Second {
		t.Errorf("one frame of 50 MB took %s", f.Recovery)
	}
}

// A new keeper must not go by the other site's records, when that site has just lost them.
func TestANewKeeperWhoseRecordsAreOnSilentStoresWithdrawsNothing(t *testing.T) {
	t.Parallel()
	setup := Halcyon(2.5, 20*time.Second).Part(10)
	setup.Buffers, setup.Streams, setup.Stores, setup.Settle = 1, 3, 4, 10*time.Minute
	setup.Faults = []Fault{
		{At: 40 * time.Second, For: time.Minute, Kind: Kill, Location: Sites[0], Role: cluster.Store, Index: []int{1, 2, 3}},
		{At: 40 * time.Second, For: time.Second, Kind: Kill, Location: Sites[0], Role: cluster.Keeper},
		{At: 40 * time.Second, For: time.Second, Kind: Kill, Location: cluster.Readout, Role: cluster.Buffer},
		{At: 40 * time.Second, For: time.Second, Kind: Wipe, Location: Sites[1]},
	}
	measure(t, setup)
}

// Keepers must not tell only their stores of the frames that they have found to be saved.
func TestAnEmptiedSiteLearnsWhatIsSavedFromTheBuffers(t *testing.T) {
	t.Parallel()
	for name, earlier := range map[string]Fault{
		"held frames were backfilled": {At: time.Second, For: 45 * time.Second, Kind: Cut, Location: Sites[1]},
		"the buffer has restarted":    {At: 20 * time.Second, For: time.Second, Kind: PowerLoss},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			setup := Halcyon(2.5, 50*time.Second).Part(10)
			setup.Buffers, setup.Streams, setup.Settle, setup.Relearns = 1, 3, 10*time.Minute, true
			setup.Faults = []Fault{
				earlier,
				{At: 200 * time.Second, For: 30 * time.Second, Kind: Cut, Location: Sites[1]},
				{At: 205 * time.Second, For: time.Second, Kind: Wipe, Location: Sites[0]},
			}
			measure(t, setup)
		})
	}
}

// In random drill 582 a site's stores died as they told its keepers what was saved, and one keeper
// missed it. With no store to write to, the others said nothing more until the stores were back.
func TestAKeeperThatMissedTheStoresLastWordLearnsItElsewhere(t *testing.T) {
	t.Parallel()
	for name, alsoAway := range map[string]Fault{
		"from the buffer":     {At: 90 * time.Second, For: 100 * time.Second, Kind: Cut, Location: Sites[1]},
		"from the other site": {At: 90 * time.Second, For: 100 * time.Second, Kind: Kill, Location: cluster.Readout, Role: cluster.Buffer},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			setup := Halcyon(2.5, 30*time.Second).Part(10)
			setup.Buffers, setup.Streams, setup.Keepers, setup.Settle = 1, 3, 2, 10*time.Minute
			setup.Faults = []Fault{
				{At: time.Second, For: 39 * time.Second, Kind: Cut, Location: Sites[0]},
				{At: 39 * time.Second, For: 61 * time.Second, Kind: Isolate, Location: cluster.Readout, Role: cluster.Buffer},
				{At: 39 * time.Second, For: 61 * time.Second, Kind: Isolate, Location: Sites[0], Role: cluster.Keeper, Index: []int{1}},
				{At: 39 * time.Second, For: 151 * time.Second, Kind: Kill, Location: Sites[1], Role: cluster.Keeper},
				{At: 90 * time.Second, For: 100 * time.Second, Kind: Kill, Location: Sites[0], Role: cluster.Store},
				alsoAway,
			}
			setup.AgreeAt = 110 * time.Second
			measure(t, setup)
		})
	}
}

// Slow stores must not tell one keeper what was saved long before the next.
func TestAClientThatChangesKeepersSeesNothingWithdrawn(t *testing.T) {
	t.Parallel()
	setup := Halcyon(2.5, 40*time.Second).Part(10)
	setup.Buffers, setup.Streams, setup.Keepers, setup.Settle = 1, 3, 3, 10*time.Minute
	setup.Lag, setup.Poll, setup.ChangesKeepers = time.Second, 50*time.Millisecond, true
	for i, kind := range []Kind{Kill, Pause, PowerLoss, Kill, Pause, Kill} {
		at := time.Duration(i+1) * 6100 * time.Millisecond
		setup.Faults = append(setup.Faults, Fault{At: at, For: 2 * time.Second, Kind: kind, Role: cluster.Keeper, Index: []int{i % 2}})
	}
	measure(t, setup)
}

// Random schedules seldom destroy an output whose frame survives. Here the buffer has pinned the frames.
func TestOutputsThatAreDestroyedWithTheirSiteAreReplaced(t *testing.T) {
	t.Parallel()
	for name, silence := range map[string]time.Duration{"it is rebuilt at once": time.Second, "it outlasts the grace": 90 * time.Second} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			setup := Halcyon(2.5, 20*time.Second).Part(10)
			setup.Buffers, setup.Streams, setup.StoreGrace, setup.Settle = 1, 3, 30*time.Second, 3*time.Minute
			setup.Faults = []Fault{
				{At: time.Second, For: 30 * time.Second, Kind: Cut, Location: Sites[1]},
				{At: 30 * time.Second, For: silence, Kind: Wipe, Location: Sites[0]},
			}
			measure(t, setup)
		})
	}
}

// Results must not depend on keepers' memory, nor be guessed from outputs if the keepers have restarted.
func TestALostLedgerComesBackFromTheStores(t *testing.T) {
	t.Parallel()
	for name, earlier := range map[string][]Fault{
		"with every keeper": {{At: 20 * time.Second, For: time.Second, Kind: Wipe, Role: cluster.Keeper}},
		"in a power cut, with a site dark": {
			{At: 3 * time.Second, For: 20 * time.Second, Kind: Cut, Location: Sites[1]},
			{At: 20 * time.Second, For: time.Second, Kind: PowerLoss},
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			setup := Random(1)
			setup.Frames, setup.FrameSize, setup.RealBytes, setup.Packing.Pack = 30, 1e6, false, 8
			setup.Faults = append(earlier, Fault{At: 20 * time.Second, For: 5 * time.Second, Kind: LoseLedger})
			measure(t, setup)
		})
	}
}

// Each fault lasts 20 s. The first leaves the means to process every frame, and each of the others takes one away.
func TestOnlyALackExcusesALateResult(t *testing.T) {
	t.Parallel()
	for name, story := range map[string]struct {
		fault   Fault
		excuses bool
	}{
		"one store":   {Fault{Kind: Kill, Location: Sites[0], Role: cluster.Store, Index: []int{0}}, false},
		"no majority": {Fault{Kind: NoLedger}, true},
		"no workers":  {Fault{Kind: Kill, Role: cluster.Worker}, true},
		"no copy":     {Fault{Kind: Kill, Role: cluster.Store}, true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			setup := Random(1)
			setup.Frames, setup.FrameSize, setup.RealBytes, setup.Buffer = 10, 1e6, false, 30*time.Second
			story.fault.At, story.fault.For = 5*time.Second, 20*time.Second
			setup.Faults = []Fault{story.fault}
			if f := measure(t, setup); story.excuses && f.LongestExcuse < 15*time.Second || !story.excuses && f.LongestExcuse > 0 {
				t.Errorf("a result was excused for %s", f.LongestExcuse)
			}
		})
	}
}

// Keepers that remember nothing must not take up the old ledger, and give second results to the frames that the
// restored one has.
func TestALedgerFromBeforeARestoreIsNotTakenUp(t *testing.T) {
	t.Parallel()
	setup := Random(1)
	setup.Frames, setup.FrameSize, setup.RealBytes = 50, 1e6, false
	setup.Faults = []Fault{
		{At: 10 * time.Second, For: 3 * time.Second, Kind: LoseLedger},
		{At: 35 * time.Second, For: time.Second, Kind: Wipe, Role: cluster.Keeper},
		{At: 35 * time.Second, For: 15 * time.Second, Kind: OldLedger},
	}
	measure(t, setup)
}

// The site that was dark must not begin a new ledger because the stores have no output yet. The other site would
// refuse that one for good.
func TestALedgerThatIsLostBeforeItsFirstResultIsNotBegunAgain(t *testing.T) {
	t.Parallel()
	setup := Random(1)
	setup.Frames, setup.FrameSize, setup.RealBytes = 30, 1e6, false
	setup.Faults = []Fault{
		{At: 0, For: 15 * time.Second, Kind: Kill, Location: Sites[1], Role: cluster.Keeper},
		{At: 0, For: 15 * time.Second, Kind: Kill, Role: cluster.Worker},
		{At: 6 * time.Second, For: 20 * time.Second, Kind: LoseLedger},
	}
	measure(t, setup)
}

func ledgerLostAfterStores() Setup {
	setup := Random(1)
	setup.Frames, setup.FrameSize, setup.RealBytes = 20, 1e6, false
	setup.Faults = []Fault{
		{At: 10 * time.Second, For: 3 * time.Second, Kind: Wipe, Location: Sites[1], Role: cluster.Store},
		{At: 11 * time.Second, For: 5 * time.Second, Kind: LoseLedger},
	}
	return setup
}

// The keeper's next full backup takes the place of those that were destroyed.
func TestALedgerThatIsLostJustAfterASitesStores(t *testing.T) {
	t.Parallel()
	if measure(t, ledgerLostAfterStores()).Recoveries != 1 {
		t.Error("the ledger was not restored")
	}
}

// Bug 867. The next full backup must not be a minute away, since these keepers do not live to make it.
func TestEmptiedStoresGetAFullBackupAtOnce(t *testing.T) {
	t.Parallel()
	for name, frames := range map[string]uint32{"while results come that the other site misses": 30, "in a pause": 2} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			setup := Random(1)
			setup.Frames, setup.FrameSize, setup.RealBytes, setup.Packing.Pack = frames, 1e6, false, 8
			setup.Faults = []Fault{
				{At: 10 * time.Second, For: 3 * time.Second, Kind: Wipe, Location: Sites[1], Role: cluster.Store},
				{At: 16 * time.Second, For: 8 * time.Second, Kind: Kill, Location: Sites[0], Role: cluster.Keeper},
				{At: 23 * time.Second, For: time.Second, Kind: Kill, Location: Sites[1], Role: cluster.Keeper},
				{At: 23 * time.Second, For: 5 * time.Second, Kind: LoseLedger},
			}
			if outcome, err := simulator.Run(setup); err != nil || outcome.Violation != nil || outcome.Recoveries != 1 || outcome.Damages != 1 {
				t.Errorf("%d restores after %d losses of stores: %v, %v", outcome.Recoveries, outcome.Damages, outcome.Violation, err)
			}
		})
	}
}

// Bugs 810 and 867. Corbel's keepers may have shown results that only its stores had.
func TestALedgerThatIsLostBetweenASitesStoresAndItsKeepers(t *testing.T) {
	t.Parallel()
	setup := ledgerLostAfterStores()
	setup.Faults = append(setup.Faults, Fault{At: 12 * time.Second, For: time.Second, Kind: Kill, Location: Sites[1], Role: cluster.Keeper})
	if f := measure(t, setup); f.RefusedRestores != 1 {
		t.Error("the restore was not refused")
	}
}

// Bug 810. The stores' disks are intact, but nothing shows that.
func TestARestoreIsRefusedAfterAPowerCut(t *testing.T) {
	t.Parallel()
	setup := ledgerLostAfterStores()
	setup.Faults[0].Kind = PowerLoss
	setup.Faults = append(setup.Faults, Fault{At: 12 * time.Second, For: time.Second, Kind: Kill, Role: cluster.Keeper})
	if f := measure(t, setup); f.RefusedRestores != 1 {
		t.Error("the restore was not refused")
	}
}

// Bug 867. The store that is lost took half of its site's backups, and no keeper remembers its last one.
func TestALedgerIsLostWithAStoreAndAllKeepersRestart(t *testing.T) {
	t.Parallel()
	setup := ledgerLostAfterStores()
	setup.Stores, setup.Faults[0].Index = 3, []int{0}
	setup.Faults = append(setup.Faults, Fault{At: 11 * time.Second, For: time.Second, Kind: Kill, Role: cluster.Keeper})
	o, err := simulator.Run(setup)
	if err != nil || o.Violation != nil || o.Recoveries != 1 || o.Damages != 1 {
		t.Errorf("%d restores after %d losses of stores: %v, %v", o.Recoveries, o.Damages, o.Violation, err)
	}
}

// Readers wait for a backup, and a backup for its packs. With no store at a keeper's site, both go to the other.
func TestAKeeperWithNoStoresOfItsOwnStillShowsResults(t *testing.T) {
	t.Parallel()
	setup := Random(1)
	setup.Frames, setup.FrameSize, setup.RealBytes, setup.Packing.Pack = 40, 1e6, false, 8
	setup.Faults = []Fault{{At: 3 * time.Second, For: 40 * time.Second, Kind: Kill, Location: Sites[1], Role: cluster.Store}}
	if f := measure(t, setup); f.ListedLate > 10*time.Second {
		t.Errorf("a keeper listed a result %s after its commit", f.ListedLate)
	}
}

// What the silent keeper has shown, the other can learn only from the stores, whose word may be on its way.
func TestAClientWhoseKeeperFallsSilentSeesNothingWithdrawn(t *testing.T) {
	t.Parallel()
	for _, kind := range []Kind{Kill, Pause} {
		t.Run(string(kind), func(t *testing.T) {
			t.Parallel()
			setup := Halcyon(2.5, 2*time.Minute).Part(10)
			setup.Buffers, setup.Streams, setup.Stores, setup.Keepers, setup.Settle = 1, 3, 1, 2, 10*time.Minute
			setup.Lag, setup.Poll, setup.ChangesKeepers = 3*time.Second, 700*time.Millisecond, true
			for at := 3 * time.Second; at < 2*time.Minute; at += 3300 * time.Millisecond {
				setup.Faults = append(setup.Faults, Fault{At: at, For: time.Second, Kind: kind, Role: cluster.Keeper, Index: []int{0}})
			}
			measure(t, setup)
		})
	}
}

// The client can still reach the keeper, which has lost every other node.
func TestAKeeperThatIsCutOffWithdrawsNothing(t *testing.T) {
	t.Parallel()
	setup := Halcyon(2.5, 40*time.Second).Part(10)
	setup.Buffers, setup.Streams, setup.Keepers, setup.Settle = 1, 3, 2, 10*time.Minute
	setup.ChangesKeepers = true
	setup.Faults = []Fault{{At: 5 * time.Second, For: 30 * time.Second, Kind: Isolate, Location: Sites[0], Role: cluster.Keeper, Index: []int{0}}}
	measure(t, setup)
}

// A keeper must not answer 404 for whatever it has not heard of within 400 ms.
func TestAKeeperThatIsBehindDeniesNoSavedFrame(t *testing.T) {
	t.Parallel()
	for name, behind := range map[string]func(*Setup){
		"its news is late": func(s *Setup) { s.Stores, s.Frames, s.Lag = 1, 90, 3*time.Second },
		"its site is cut off": func(s *Setup) {
			s.Faults = []Fault{{At: 5 * time.Second, For: 15 * time.Second, Kind: Cut, Location: Sites[1]}}
		},
		"it has never heard of the run": func(s *Setup) {
			s.Faults = []Fault{{At: 35 * time.Second, For: 20 * time.Second, Kind: Cut, Location: Sites[1]}}
			s.Commands = []Command{{At: 36 * time.Second, Verb: OpenRun, Run: 2}}
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			setup := Halcyon(2.5, 30*time.Second).Part(10)
			setup.Buffers, setup.Streams, setup.Keepers, setup.Settle = 1, 1, 2, 10*time.Minute
			setup.Poll, setup.Reads = 200*time.Millisecond, true
			behind(&setup)
			measure(t, setup)
		})
	}
}

// A listing must not fail whenever a keeper has heard that a frame is saved, but not yet where it is.
func TestALiveRunCanAlwaysBeListed(t *testing.T) {
	t.Parallel()
	for name, trouble := range map[string]func(*Setup){
		"calm": func(*Setup) {},
		"the sites are apart": func(s *Setup) {
			s.Faults = []Fault{{At: 5 * time.Second, For: 30 * time.Second, Kind: Cut, Location: Sites[1], Other: Sites[0]}}
		},
		"a buffer's disk has failed with frames on it": func(s *Setup) {
			s.ListsFrom = 25 * time.Second
			s.Faults = []Fault{
				{At: 5 * time.Second, For: 8 * time.Second, Kind: Kill, Role: cluster.Store},
				{At: 10 * time.Second, For: 25 * time.Second, Kind: FailDisk, Role: cluster.Buffer},
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			setup := Halcyon(2.5, 30*time.Second).Part(10)
			setup.Buffers, setup.Streams, setup.Stores, setup.Keepers, setup.Settle = 1, 1, 2, 2, 10*time.Minute
			setup.Poll, setup.ListsFrom = 200*time.Millisecond, 10*time.Second
			trouble(&setup)
			measure(t, setup)
		})
	}
}

// Once a keeper has given its peer up, it must not go by a store's last word, however old that is.
func TestKeepersThatCannotReachEachOtherWithdrawNothing(t *testing.T) {
	t.Parallel()
	setup := Halcyon(2.5, 2*time.Minute).Part(10)
	setup.Buffers, setup.Streams, setup.Stores, setup.Keepers, setup.Settle = 1, 1, 1, 2, 10*time.Minute
	setup.Lag, setup.Poll, setup.ChangesKeepers = 3500*time.Millisecond, 200*time.Millisecond, true
	setup.Faults = []Fault{{At: 2 * time.Second, For: 2 * time.Minute, Kind: Estrange, Role: cluster.Keeper}}
	measure(t, setup)
}

// The keeper must not keep its share of the streams, or nobody else has their frames fetched.
func TestAKeeperWithoutARouteHoldsUpNoRepair(t *testing.T) {
	t.Parallel()
	setup := Halcyon(2.5, 45*time.Second).Part(10)
	setup.Buffers, setup.Streams, setup.Stores, setup.Keepers, setup.Settle = 1, 2, 2, 2, 10*time.Minute
	setup.Faults = []Fault{
		{At: 2 * time.Second, For: 48 * time.Second, Kind: Cut, Location: Sites[1]},
		{At: 49 * time.Second, For: 2 * time.Minute, Kind: Estrange, Location: Sites[0], Role: cluster.Store},
		{At: 49 * time.Second, For: 2 * time.Minute, Kind: Estrange, Location: Sites[1], Role: cluster.Keeper, Index: []int{1}},
	}
	if f := measure(t, setup); f.PeakHeld == 0 || f.CatchUp == 0 || f.CatchUp > time.Minute {
		t.Errorf("with %d frames held, Corbel took %s to catch up", f.PeakHeld, f.CatchUp)
	}
}

// cutAtTheStart cuts a site off before it has learned the new cluster's incarnation. The seed decides which keepers the detector asks.
func cutAtTheStart(seed uint64) Setup {
	s := Halcyon(2.5, 10*time.Second).Part(10)
	s.Buffers, s.Streams, s.Keepers = 1, 3, 2
	s.FrameSize, s.Settle, s.Poll, s.Trace, s.Seed = 1e6, time.Minute, time.Second, *trace, seed
	s.Faults = []Fault{{At: time.Second, For: 16 * time.Second, Kind: Cut, Location: Sites[0]}}
	return s
}

// Bug 846: it was taken for a number that had been used before.
func TestARunOpenedAtBothSitesOfANewCluster(t *testing.T) {
	t.Parallel()
	playSeeds(t, cutAtTheStart, 12)
}

// Bug 846.
func TestARunOpenedAtBothSitesOfANewClusterWhoseKeepersRestart(t *testing.T) {
	needs(t, full, "it plays thirty seeds: use -full")
	t.Parallel()
	for seed := range uint64(30) {
		s := cutAtTheStart(seed)
		s.Frames, s.Faults[0].For = 20, 26*time.Second
		s.Faults = append(s.Faults,
			Fault{At: time.Second, For: 100 * time.Millisecond, Kind: Kill, Location: Sites[0], Role: cluster.Keeper},
			Fault{At: 2 * time.Second, For: 12 * time.Second, Kind: Pause, Location: Sites[1], Role: cluster.Keeper},
		)
		if v := value(simulator.Run(s)).Violation; v != nil {
			t.Fatalf("with seed %d: %v", s.Seed, v)
		}
	}
}

// Bug 868. While the cut lasts, neither site may redo the redos that the other has made.
func TestSitesThatAreApartDoNotRedoEachOthersRedos(t *testing.T) {
	t.Parallel()
	setup := chainThrough(Fault{At: 5 * time.Second, For: 80 * time.Second, Kind: Cut, Location: Sites[0], Other: Sites[1]})
	setup.Passes, setup.Commands, setup.Frames, setup.StoreGrace = nil, nil, 12, 10*time.Second
	setup.Passes = map[string]cluster.Pass{ // its one task needs every output, so they are redone
		"whole": {Input: frame.Prompt, Span: new(uint32(0)), Groups: map[string][]string{"all": {"*"}}},
	}
	if f := measure(t, setup); f.Attempts <= f.Taken+2 || f.Attempts > 3*f.Taken {
		t.Errorf("%d frames had %d attempts, though each needs one, and one redo, which both sites may begin work on", f.Taken, f.Attempts)
	}
}

func TestSitesThatAreApartRedoNothingThatExists(t *testing.T) {
	t.Parallel()
	cut := Fault{At: 5 * time.Second, For: 50 * time.Second, Kind: Cut, Location: Sites[0], Other: Sites[1]}
	s := chainThrough(cut)
	s.Passes, s.Commands, s.Frames = nil, nil, 30
	patient := play(t, s).Attempts // the grace outlasts the cut
	s.StoreGrace = 10 * time.Second
	if f := play(t, s); f.Attempts > patient*5/4 {
		t.Errorf("%d frames had %d attempts, against %d with a long store_grace", f.Taken, f.Attempts, patient)
	}
}

// Keepers die, and the ledger fails, between the drawing of the incarnation, the stamping and the ledger's identity.
func TestAFoundingIsInterrupted(t *testing.T) {
	t.Parallel()
	playSeeds(t, func(seed uint64) Setup {
		s := cutAtTheStart(seed)
		s.Unstamped = true
		late := time.Duration(seed%2) * 4 * time.Second // so that frames come first
		at := late + time.Duration(seed/2%6)*100*time.Millisecond
		s.Faults = []Fault{
			{For: late, Kind: NoLedger},
			{At: at, For: time.Second, Kind: Kill, Role: cluster.Keeper},
			{At: at, For: 6 * time.Second, Kind: NoLedger},
		}
		return s
	}, 12)
}
