package judge

import (
	"slices"
	"time"

	"github.com/halcyon-daq/butterfly/lab/verification/record"
)

// Every time that the judge allows.
const (
	deadline    = 15 * time.Minute       // promise 4
	peerLag     = 3 * time.Second        // docs/drills.md: between two keepers of a site, when peerMayLag
	silence     = 15 * time.Second       // docs/drills.md: a keeper with no catalog
	inTransit   = 5 * time.Second        // ours: for a copy to be made, or a gap to be noticed
	leastWait   = 5 * time.Second        // docs/promises.md: before a gap becomes a loss record
	restart     = 10 * time.Second       // ours: from a process's start until it listens
	failover    = 15 * time.Second       // ours: a 5 s session, a 3 s election, and a frame's work, with room to spare
	diskFound   = 10 * time.Second       // docs/disks.md: a bad disk leaves service "within about eight seconds"
	revoking    = 5 * time.Second        // docs/security.md: "at once", and "about a second" after a site is back
	clocksAgree = 250 * time.Millisecond // ours: where a node's time is compared with a client's
	pinShare    = 0.25                   // the cluster file's default
)

// busyLoad is the load average, for each core, above which lateness says nothing about Butterfly.
const busyLoad = 2

const readout = "readout"

// during lists the faults of some sort that overlap a span.
func (h *history) during(span record.Span, is func(record.Fault) bool) []record.Event {
	var faults []record.Event
	for _, e := range h.faults {
		if e.Overlaps(span) && is(*e.Fault) {
			faults = append(faults, e)
		}
	}
	return faults
}

func (h *history) faulty(span record.Span, is func(record.Fault) bool) bool {
	return len(h.during(span, is)) > 0
}

func anyFault(record.Fault) bool { return true }

// strikes picks the faults that are done to the node at an address.
func strikes(url string) func(record.Fault) bool {
	return func(f record.Fault) bool {
		return slices.ContainsFunc(f.Nodes, func(n record.Node) bool { return n.URL() == url })
	}
}

// stops is like strikes, but leaves out bad disks, which are no reason for a process to be silent.
func stops(url string) func(record.Fault) bool {
	return func(f record.Fault) bool { return !f.BadDisk() && strikes(url)(f) }
}

// diskJustSpoilt says whether a bad disk among those that are picked may not have left service yet.
func (h *history) diskJustSpoilt(span record.Span, is func(record.Fault) bool) bool {
	return slices.ContainsFunc(h.during(span, is), func(e record.Event) bool {
		return e.Fault.BadDisk() && span.From.Before(e.Fault.Firm.From.Add(diskFound))
	})
}

func destroys(url string) func(record.Fault) bool {
	return func(f record.Fault) bool { return f.Destroys() && strikes(url)(f) }
}

func fills(url string) func(record.Fault) bool {
	return func(f record.Fault) bool { return f.Kind == record.Full && strikes(url)(f) }
}

func storesStruck(f record.Fault, site string) (count int) {
	for _, n := range f.Nodes {
		if n.Role == "store" && n.Location == site {
			count++
		}
	}
	return count
}

// destroysSite picks the faults that destroy more than one machine of a site, which is more than held frames survive.
func (h *history) destroysSite(f record.Fault) bool {
	return f.Destroys() && slices.ContainsFunc(h.sites, func(site string) bool { return storesStruck(f, site) > 1 })
}

// exposure is when something must have been written for a fault to destroy its only copies:
// just before it, or while an overlapping fault kept it from being copied.
func (h *history) exposure(fault record.Event) record.Span {
	span := fault.Span
	for _, other := range h.during(fault.Span, anyFault) {
		if other.From.Before(span.From) {
			span.From = other.From
		}
	}
	return span.Widen(inTransit, 0)
}

func (h *history) exposed(written record.Span, is func(record.Fault) bool) bool {
	return slices.ContainsFunc(h.faults, func(e record.Event) bool { return is(*e.Fault) && h.exposure(e).Overlaps(written) })
}

// mayBeDestroyed says whether the faults could have destroyed what an offer delivered, unless it was saved.
func (h *history) mayBeDestroyed(f *frame, put record.Event) bool {
	return h.exposed(put.Span, h.destroysSite) || h.exposed(put.Span, destroys(h.Streams[f.Stream]))
}

// forgot says whether a frame's buffer lost its disk within a span.
func (h *history) forgot(f *frame, from, to time.Time) bool {
	return h.faulty(record.Span{From: from, To: to}, destroys(h.Streams[f.Stream]))
}

// peerMayLag says whether a keeper may have been without both its peer and a store's latest word.
// docs/promises.md lets it be behind that peer only then.
func (h *history) peerMayLag(span record.Span) bool {
	struck := func(role string) bool {
		return h.faulty(span.Widen(restart, 0), func(f record.Fault) bool { return f.Strikes(role) })
	}
	return struck("keeper") && struck("store")
}

// cuts lists the faults that cut off a whole location.
func (h *history) cuts() []record.Fault {
	var cuts []record.Fault
	for _, e := range h.faults {
		if e.Fault.Kind == record.Cut {
			cuts = append(cuts, *e.Fault)
		}
	}
	return cuts
}

// outageAt finds since when neither site could take data, if that was so at a time or had only just ended.
func (h *history) outageAt(at record.Span) (since time.Time, ok bool) {
	for _, site := range h.sites {
		out := h.during(at.Widen(inTransit, 0), func(f record.Fault) bool {
			return f.Kind == record.Cut && (f.Location == site || f.Location == readout) || storesStruck(f, site) > 1 && !f.BadDisk()
		})
		if len(out) == 0 {
			return time.Time{}, false
		}
		if earliest := slices.MinFunc(out, func(a, b record.Event) int { return a.From.Compare(b.From) }); earliest.From.After(since) {
			since = earliest.From
		}
	}
	return since, true
}
