package lab

import "fmt"

// A Part is a cluster and the acts that it is put through. Parts share nothing, so they can be played side by side.
type Part struct {
	Name   string
	Heavy  bool // it takes the heavy load, and each store has two disks
	Probed bool // it gets the probes, during its audit
	Tasks  bool // its load has grouped and chained passes, and ends as bundles

	slowLinks bool // each node runs in a group of its own, which slowLink needs

	stores   int    // at each site
	settings string // lines of the cluster file
	programs string // lines of its programs, beside those of every part
	acts     []act  // under load, in an order that the seed draws
	last     []act  // under load, after those
	idle     []act  // after the audit
}

// Capacity is that of each of the part's buffers.
func (p Part) Capacity() int {
	if p.Heavy {
		return heavyCapacity
	}
	return Capacity
}

var light = fmt.Sprintf("max_frame: 4MB\nscrub_period: %v\nstore_grace: %v\n", scrubPeriod, storeGrace)

// A heavy part keeps the default store_grace of ten minutes, so no repair in it can have waited for that.
const heavy = "max_frame: 64MB\n"

// Parts are the whole check.
var Parts = []Part{
	{Name: "disks", Heavy: true, stores: 3, settings: heavy, acts: diskActs},
	{Name: "relay", Heavy: true, stores: 3, settings: heavy, acts: relayActs},
	{Name: "repair", Heavy: true, stores: 8, settings: heavy, acts: repairActs},
	{Name: "ledger", Heavy: true, stores: 3, settings: heavy, acts: ledgerActs, idle: []act{
		{"the ledger is lost with every keeper's memory, and is recovered", loseLedgerAndKeepers},
		{"the same befalls the recovered ledger", loseLedgerAndKeepers},
		{"the cluster is wiped under a new name, and a store's disks are missed", wipeUnderNewName},
	}},
	{Name: "slow", slowLinks: true, stores: 4, settings: light, acts: slowActs},
	{Name: "runs", stores: 4, settings: light + fmt.Sprintf("deadline: %v\ndelete_grace: %v\n", shortDeadline, deleteGrace), acts: runActs, idle: []act{
		{"a disk from before the cluster was wiped returns", returnFromBeforeTheWipe},
	}},
	{Name: "mistakes", stores: 4, settings: light + fmt.Sprintf("delete_grace: %v\n", deleteGrace), acts: mistakeActs, idle: []act{
		{"a buffer can neither keep nor relay a frame", failToKeep},
	}},
	{Name: "disasters", stores: 4, settings: light, acts: disasterActs, last: []act{
		{"results are committed while no store can back them up, and the ledger and keepers are then lost", commitWithoutBackup},
	}},
	{Name: "passes", stores: 4, settings: light, acts: passActs, idle: []act{
		{"two later passes share the workers", sharePasses},
	}},
	{Name: "access", stores: 4, settings: light, acts: accessActs, Probed: true},
	{Name: "overlaps", stores: 4, settings: light, acts: overlapActs, last: []act{rot}},
	{Name: "nodes", stores: 4, settings: light, acts: nodeActs, last: []act{
		{"each site is given other bytes under one name, in a run that goes on", sendApart},
		{"a forgetful buffer takes other bytes under saved frames' names, and their stream goes on", reuseNames},
	}},
	{Name: "links", stores: 4, settings: light, acts: linkActs},
	{Name: "map", stores: 4, settings: light, acts: mapActs},
	{Name: "eviction", stores: 4, settings: light + "bundle_size: 500kB\n", acts: evictionActs},
	{Name: "parity", stores: 8, settings: light + "hold: parity\n", acts: parityActs},
	{Name: "workers", stores: 4, settings: light, acts: workerActs, idle: []act{
		{"a full buffer keeps frames waiting", fillBuffer},
		{"the ledger goes backwards", setLedgerBack},
	}},
	{Name: "killer", stores: 4, settings: light, acts: []act{
		{"a frame kills every worker that takes it", func(s *stage, _, _ string) { s.sendKiller() }},
	}},
	{Name: "users", stores: 4, settings: light + standingPass, programs: limitedProgram, idle: userActs},
	{Name: "edges", stores: 3, settings: light + fmt.Sprintf("deadline: %v\n", shortDeadline), programs: waywardPrograms, idle: edgeActs},
	{Name: "owners", stores: 3, settings: light, programs: filingProgram, acts: fileActs, idle: ownerActs},
	{Name: "strangers", stores: 3, settings: light, idle: strangerActs},
	{Name: "frames", stores: 3, settings: light, acts: []act{
		{"frames with attributes outlive each location in turn", repairLabelled},
		{"streams get extents, and overstep them, while a site is dark", giveExtents},
	}, idle: []act{
		{"batches overfill a buffer, which then loses power", sendBatches},
	}},
	{Name: "tasks", Tasks: true, stores: 4, settings: light + fmt.Sprintf("deadline: %v\nbundle_size: 5MB\n", shortDeadline), acts: taskActs, idle: []act{
		{"a lost frame turns up after its tasks have their results", turnUp},
		{"a run is brought back from its bundles", restoreRun},
		{"a physicist asks for too many passes and ranges", askTooMuch},
	}},
}
