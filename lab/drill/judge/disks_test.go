package judge

import (
	"github.com/halcyon-daq/butterfly/lab/drill/history"
)

const (
	failStore   = "faults:\n- {at: 10s, for: 25s, do: fail_disk, target: corbel/store, count: 1}\n"
	hangStore   = "faults:\n- {at: 10s, for: 25s, do: hang_disk, target: corbel/store, count: 1}\n"
	failOneDisk = "faults:\n- {at: 2s, do: fail_disk, target: corbel/store, count: 1, disks: 1}\n"
	failCorbel  = "faults:\n- {at: 10s, for: 20s, do: fail_disk, target: corbel/store}\n"
	hangBuffer  = "faults: [{at: 5.5s, for: 9s, do: hang_disk, target: readout/buffer}]\nexpect: {throttled: false}"
)

// spot is a frame that Corbel lists, and then does not serve.
func spot(at moment, status int) func(*world) {
	return func(w *world) {
		read := &history.Read{Source: history.Source{Site: "corbel"}, Key: victim, Spot: true, Exchange: exchange(at, status)}
		w.extra = append(w.extra, history.Event{Read: read})
	}
}

// stopsItself ends one of Corbel's stores, by the name that a declared fault has for it.
func stopsItself(at moment) func(*world) { return ends(at, "exit status 1") }

func ends(at moment, how string) func(*world) {
	return func(w *world) {
		w.extra = append(w.extra, history.Event{Crash: &history.Crash{Node: "corbel-store-0", At: epoch.Add(at), Error: how + "; see its log"}})
	}
}

// listsNothing has a site list every frame as missing during a span.
func listsNothing(site string, from, to moment) func(*world) {
	return func(w *world) {
		w.doctor = func(e *history.Event) {
			if c := e.Catalog; c != nil && c.Site == site && (span{from, to}).has(c.Sent.Sub(epoch)) {
				for _, change := range c.Changes {
					change.Missing = []history.Gap{{To: change.Known, Reason: "elsewhere"}}
				}
			}
		}
	}
}

var diskStories = []story{
	{"a failed disk's frame is listed for a moment", failStore, spot(19*sec, 500), 0, ""},
	{"a failed disk's frame is listed for long", failStore, spot(21*sec, 500), 3, "had just listed"},
	{"a failed disk's frame breaks off", failStore, spot(21*sec, 0), 3, "had just listed"},
	{"a hung disk's frame never comes", hangStore, spot(21*sec, 0), 3, "had just listed"},
	{"a repaired store is starting", failStore, spot(36*sec, 503), 0, ""},
	{"a disk that failed for good is still listed", failOneDisk, spot(39*sec, 404), 3, "had just listed"},
	{"a site with no disk lists nothing", failCorbel, listsNothing("corbel", 19*sec, 31*sec), 0, ""},
	{"a site with no disk is slow to say so", failCorbel, listsNothing("corbel", 22*sec, 31*sec), 3, "no disk of its site had worked"},
	{"a site with no disk lists everything", failCorbel, then(), 3, "no disk of its site had worked"},

	{"a store with no disk stops", failStore, stopsItself(12 * sec), 0, ""},
	{"a store with no disk panics", failStore, ends(12*sec, "exit status 2"), Expectation, "ended by itself"},
	{"a store with no disk runs out of memory", hangStore, ends(12*sec, "signal: killed"), Expectation, "ended by itself"},
	{"a store stops before its disk fails", failStore, stopsItself(9 * sec), Expectation, "ended by itself"},
	{"a store stops after its repair", failStore, stopsItself(36 * sec), Expectation, "ended by itself"},
	{"a store ends once its writes return", hangStore, stopsItself(36 * sec), 0, ""},
	{"a store stops with two good disks", failOneDisk, stopsItself(12 * sec), Expectation, "ended by itself"},
	{"a store stops when its last disks hang", failOneDisk + "- {at: 11s, for: 5s, do: hang_disk, target: corbel/store, count: 1, disks: 2}", stopsItself(12 * sec), 0, ""},
	{"a store stops for another's disk", "faults: [{at: 10s, for: 5s, do: fail_disk, target: ridgeway/store}]", stopsItself(12 * sec), Expectation, "ended by itself"},

	{"saving is slow just after a disk fails", failOneDisk, func(w *world) { w.lives[0][5].saved[corbel] = 20 * sec }, 0, ""},
	{"saving is slow long after a disk failed", failOneDisk, func(w *world) { w.lives[0][25].saved[corbel] = 40 * sec }, 1, "with nothing wrong"},
	{"a frame is not repaired onto the good disks", "faults: [{at: 2s, do: fail_disk, target: corbel/store, disks: 2}]",
		func(w *world) { w.lives[0][0].here[corbel] = never }, 1, "but not at corbel"},
	{"refused although each store has a good disk", cutCorbel + "- {at: 2s, for: 35s, do: hang_disk, target: ridgeway/store, disks: 2}",
		then(behind(2), replace(20, nowhere(503, 22*sec, "throttled"))), 6, "could have taken it"},

	{"a held frame dies with disks that come back", cutCorbel + "- {at: 22s, for: 1s, do: fail_disk, target: ridgeway/store}", then(behind(2), loseHeld(15)), 2, "was called held"},
	{"a held frame dies with two disks of one machine", cutCorbel + "- {at: 22s, do: fail_disk, target: ridgeway/store, count: 1, disks: 2}", then(behind(2), loseHeld(15)), 2, "was called held"},
	{"a held frame dies with a disk in each of two machines", cutCorbel + "- {at: 22s, do: fail_disk, target: ridgeway/store, count: 2, disks: 1}", then(behind(2), loseHeld(15)), 0, ""},
	{"acknowledged by a buffer whose disk then fails", "faults: [{at: 6.1s, for: 1s, do: fail_disk, target: readout/buffer}]", replace(5, nowhere(201, 20*sec, "destroyed")), 2, "acknowledged as durable"},
	{"a buffer with a hung disk has stopped", hangBuffer, replace(5, nowhere(0, 20*sec, "never_received")), 0, ""},
	{"a buffer with a hung disk keeps the detector waiting", hangBuffer, func(w *world) {
		w.doctor = func(e *history.Event) {
			if e.Put != nil && e.Put.Key == victim {
				e.Put.Status, e.Put.TimedOut = 0, true
			}
		}
	}, Expectation, "no frame may be refused"},
}
