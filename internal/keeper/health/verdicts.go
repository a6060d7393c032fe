package health

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/halcyon-daq/butterfly/client"
	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/internal/model/timing"
)

// nearlyFull is the fill at which a store gets no more extra copies from repair.
const nearlyFull = 0.9

// facts are all that the verdicts rest on.
type facts struct {
	client.Health
	status                        client.Status
	total                         Totals
	overdue                       overdue
	uncompared, skipped           int
	firstSkipped                  frame.Key
	losing, refusing, overrunning bool
	holdingUp                     bool    // senders wait for room
	debtIsNew                     [2]bool // by site: too new to have a trend
	revoked                       []string
	fullDisks                     []string
	maxRate                       map[string]cluster.Rate
	pressed                       bool // a buffer has lately been short of room
	standingWait                  float64
	processingOff                 bool              // the cluster file has turned processing off
	turningAway                   client.NodeStatus // a buffer that has just done so, if any has
}

// A draft is a verdict in the making. Headlines carry no figures, so that a new headline is news.
type draft struct{ client.Verdict }

func begin(topic, ifFine string) *draft {
	return &draft{client.Verdict{Topic: topic, Level: client.Fine, Headline: ifFine, Details: []string{}}}
}

// raise reports trouble. The first of the worst level gives the headline, and says what to do.
func (d *draft) raise(level, headline string, todo advice, detail string, args ...any) {
	if d.Level == client.Fine || d.Level == client.Warning && level == client.Alarm {
		d.Level, d.Headline = level, headline
		d.Action, d.Runbook = todo.action, "docs/runbook.md#"+strings.ToLower(todo.entry)
	}
	d.say(detail, args...)
}

func (d *draft) say(detail string, args ...any) {
	d.Details = append(d.Details, fmt.Sprintf(detail, args...))
}

const dataIsSafe = "Data is safe"

// data is promises 1 to 3.
func (f facts) data() client.Verdict {
	d := begin("data", dataIsSafe)
	f.vanished(d)
	if f.losing {
		todo := framesLost
		if f.skipped > 0 && f.skipped >= f.total.Lost {
			todo = neverSent
		}
		d.raise(client.Alarm, "Frames have just been lost", todo, "A loss record was written in the last minute.")
	}
	if f.cutOff() {
		d.raise(client.Warning, "This keeper cannot tell", cannotTell, "It hears no buffer, so it knows nothing of new frames. Ask the other site.")
	} else {
		f.noBuffer(d)
	}
	notBeingSaved := f.overdue.inBuffer > 0 && !f.cutOff()
	if notBeingSaved {
		d.raise(client.Alarm, "Frames are not being saved", f.orRoom(f.orLimit(notSaved, f.Sites...)),
			"Only a buffer has %s. The oldest has waited %s.",
			count(f.total.Buffered, "frame"), span(f.overdue.inBuffer.Seconds()))
	}
	if f.neitherSiteAnswers() {
		d.raise(client.Warning, "This keeper cannot tell", cannotTell, "It hears no store at either site, so it cannot know that they still have what they had.")
	}
	if f.SavedUnreachable > 0 {
		d.raise(client.Warning, "Some frames are unaccounted for", unaccounted, "No machine that answers has %s.", count(f.SavedUnreachable, "saved frame"))
	}
	if f.overdue.held > timing.UnsavedAlarm {
		const headline = "Frames are at one site only"
		if d.Level == client.Fine {
			d.Headline = headline // even if maintenance explains it
		}
		f.warnAbout(d, f.excused(), headline, f.orRoomAt(atOneSite, f.Sites...),
			"%s held, the oldest for %s. They would survive a machine's loss, but not that site's.",
			count(f.total.Held, "frame"), span(f.overdue.held.Seconds()))
	}
	if f.OldestExposedSeconds > 0 && !notBeingSaved { // after the held frames, since any gap is so while a site is away
		d.raise(client.Warning, "Some frames are unaccounted for", f.orSilence(skipped),
			"Nothing shows %s to be safe. The oldest is frame %d of %s in run %d, which closed %s ago.",
			count(f.overdue.frames, "frame"), f.overdue.first.N, f.overdue.first.Stream, f.overdue.first.Run,
			span(f.OldestExposedSeconds))
	}
	f.disks(d)
	f.oldDisks(d)
	if f.SavedAlone > 0 {
		d.raise(client.Warning, "Saved frames are in one location only", inOneLocation, "Only one location is known to have %s, which might not survive its loss.", count(f.SavedAlone, "saved frame"))
	}
	f.tally(d)
	return d.Verdict
}

// tally says how many of the recent frames are saved, and how many lost.
func (f facts) tally(d *draft) {
	if f.total.Lost > 0 && d.Headline == dataIsSafe {
		d.Headline = "Data is safe now"
	}
	d.say("%s of %s saved.", number(f.total.Saved), count(f.total.Known, "recent frame"))
	for _, r := range first(f.status.Runs, func(r client.Run) bool { return r.Lost > 0 }) {
		d.say("Run %d has lost %s: `butterfly gaps %[1]d`", r.Run, count(r.Lost, "frame"))
	}
	for _, r := range first(f.status.Runs, func(r client.Run) bool { return r.LostBeyondEnd > 0 }) {
		d.say("Run %d has lost %s beyond its end: `butterfly gaps %[1]d`", r.Run, count(r.LostBeyondEnd, "frame"))
	}
	if first := f.firstSkipped; f.skipped > 0 {
		d.say("No buffer has a record of %s, such as frame %d of %s in run %d.",
			count(f.skipped, "lost frame"), first.N, first.Stream, first.Run)
	}
	if slices.ContainsFunc(f.status.Runs, func(r client.Run) bool { return r.Lost+r.LostBeyondEnd > 0 }) {
		d.say("If a disk was replaced or given up, it may have the only copies. Keep it for `butterfly salvage`.")
	}
}

// oldDisks names the disks that are of another incarnation of the cluster.
func (f facts) oldDisks(d *draft) {
	for _, n := range first(f.status.Nodes, func(n client.NodeStatus) bool { return n.Foreign }) {
		d.raise(client.Warning, "A disk is from before the cluster was wiped", oldDisk,
			"%s is out of service, and keeps all that is in %s. Empty that only if the wipe was meant.",
			n.Name, cmp.Or(strings.Join(n.ForeignDisks, " and "), "its data directory"))
	}
}

// disks names those that are out of service.
func (f facts) disks(d *draft) {
	for _, n := range first(f.status.Nodes, func(n client.NodeStatus) bool { return len(n.DisksOut) > 0 }) {
		level, todo := client.Warning, storeDiskOut
		if n.Role == string(cluster.Buffer) { // its frames now depend on the sites' answering at once
			level, todo = client.Alarm, bufferDiskOut
		}
		out := n.DisksOut[0]
		d.raise(level, "A disk is out of service", todo, "%s has %d of %s in service. %s: %s.",
			n.Name, n.Disks-len(n.DisksOut), count(n.Disks, "disk"), out.Dir, clause(out.Problem))
	}
}

// processing is promise 4.
func (f facts) processing() client.Verdict {
	d := begin("processing", "Processing is on time")
	if f.processingOff {
		d.Headline = "Processing is off"
		d.say("New runs get no prompt pass, since the cluster file has `processing: false`.")
	}
	// A pause comes first, since it is the cause of the backlog that follows it.
	for _, r := range first(f.status.Runs, func(r client.Run) bool { return promptIs(r, client.Paused) }) {
		d.raise(client.Warning, "A prompt pass is paused", promptStopped, "The prompt pass of run %d is paused, so its frames get no results until `butterfly pass resume %[1]d prompt`.", r.Run)
	}
	for _, r := range first(f.status.Runs, func(r client.Run) bool { return !r.Ended && promptIs(r, client.Cancelled) }) {
		d.raise(client.Warning, "A prompt pass is cancelled", promptStopped, "Run %d is still open, but its frames get no prompt results. To process them: `butterfly reprocess %[1]d NEW-PASS`", r.Run)
	}
	backlog := fmt.Sprintf("%s without a result, the oldest for %s of the %s allowed.",
		count(f.Unprocessed, "frame"), span(f.OldestUnprocessedSeconds), span(f.DeadlineSeconds))
	switch {
	case f.OldestUnprocessedSeconds > f.DeadlineSeconds:
		d.raise(client.Alarm, "Results are late", f.orStoppage(resultsLate), "%s", backlog)
	case f.OldestUnprocessedSeconds > f.DeadlineSeconds/2:
		d.raise(client.Warning, "Processing is falling behind", f.orStoppage(fallingBehind), "%s", backlog)
	case f.Unprocessed > 0:
		d.say("%s", backlog)
	case f.status.Ledger == "":
		d.say("No frame is waiting for a result.")
	}
	if w := f.Stuck; w != nil {
		d.say("Slots are idle all the same. To see what the oldest frame waits for: `butterfly where %d %s %d`", w.Run, w.Stream, w.Frame)
	}
	if f.status.Ledger != "" {
		d.raise(client.Warning, "Results cannot be committed here", f.forNoCommits(),
			"This keeper cannot use the ledger: %s.", clause(f.status.Ledger))
	} else {
		f.workers(d)
	}
	for _, r := range first(f.status.Runs, func(r client.Run) bool { return slices.ContainsFunc(r.Passes, stalled) }) {
		p := r.Passes[slices.IndexFunc(r.Passes, stalled)]
		d.raise(client.Warning, "A pass is stalled", f.orRoom(passStalled),
			"Pass %s of run %d is stalled: %s.", p.Name, r.Run, clause(p.Stalled))
	}
	for _, r := range first(f.status.Runs, func(r client.Run) bool { return r.Opened.IsZero() && slices.ContainsFunc(r.Passes, waiting) }) {
		d.raise(client.Warning, "A run has not been opened", notOpened, "Run %d has frames, but its prompt pass waits for parameters: `butterfly pass show %[1]d prompt`", r.Run)
	}
	f.suspects(d)
	f.calibrations(d)
	if f.status.LedgerBackup != "" {
		d.raise(client.Warning, "The ledger is not being backed up", f.orRoom(noBackup),
			"This keeper's last backup failed: %s. It shows only results that are backed up.",
			clause(f.status.LedgerBackup))
	}
	f.pace(d) // after all that may be its cause
	if f.total.Failed > 0 {
		d.say("The %s program has failed on %s.", frame.Prompt, count(f.total.Failed, "frame"))
	}
	if f.total.OutputsLost > 0 {
		d.say("%s destroyed. Each frame that survives is processed again unasked.", count(f.total.OutputsLost, "output"))
	}
	return d.Verdict
}

func stalled(p client.Pass) bool { return p.Stalled != "" && concernsShift(p) }
func waiting(p client.Pass) bool { return p.Waiting != "" }

func promptIs(r client.Run, state string) bool {
	return slices.ContainsFunc(r.Passes, func(p client.Pass) bool { return p.Name == frame.Prompt && p.State == state })
}

func (f facts) workers(d *draft) {
	if f.slots() == 0 && f.Unprocessed > 0 {
		d.raise(client.Warning, "There are no workers", noWorkers, "Neither site has a worker.")
		return
	}
	for _, site := range f.Sites {
		if w := f.status.Workers[site.Name]; w.Quarantined > 0 {
			d.say("%s quarantined at %s, after repeated failures. The fault may be the machine's or the program's.",
				count(w.Quarantined, "worker"), title(site.Name))
		} else if w.Slots == 0 && !f.processingOff {
			d.say("No workers are heard from at %s.", title(site.Name))
		}
	}
	// Either may have an honest cause, and results still come, so neither raises the level.
	if names := f.status.QuickWorkers; len(names) > 0 {
		d.say("Some results come over ten times as quickly as most workers make them, and may be made up. They are from %s. See WorkerTooQuick in the runbook.", some(names))
	}
	if names := f.status.SittingWorkers; len(names) > 0 {
		d.say("Frames keep being taken and not finished in time by %s. See WorkerSitsOnLeases in the runbook.", some(names))
	}
}

// readout is promises 5 and 6.
func (f facts) readout() client.Verdict {
	d := begin("readout", "The readout has room")
	if f.refusing {
		d.raise(client.Alarm, "The readout is throttled", f.orRoom(throttled),
			"Buffers are refusing frames, each with a loss record.")
	}
	if f.holdingUp {
		d.raise(client.Alarm, "The readout is throttled", f.orRoom(heldUp),
			"Senders are waiting for room in the buffers. A frame is refused when its wait is over.")
	}
	if b := f.turningAway; b.Name != "" {
		d.raise(client.Warning, "Frames are being turned away", turnedAway, "A frame was turned away when %s answered: %s.", b.Name, clause(b.LastRefusal))
	}
	var soonest, tightest, fullest client.BufferHealth
	for _, b := range f.Buffers {
		if b.ThrottleSeconds > 0 && (soonest.Name == "" || b.ThrottleSeconds < soonest.ThrottleSeconds) {
			soonest = b
		}
		if b.HeadroomSeconds > 0 && (tightest.Name == "" || b.HeadroomSeconds < tightest.HeadroomSeconds) {
			tightest = b
		}
		if b.Fill >= fullest.Fill {
			fullest = b
		}
	}
	if soonest.Name != "" && !f.refusing && !f.holdingUp {
		d.raise(client.Alarm, "Buffers are filling up", f.orRoom(f.orLimit(bufferFilling, f.Sites...)),
			"At this rate %s will refuse frames in %s.", soonest.Name, span(soonest.ThrottleSeconds))
	}
	f.caps(d)
	f.standbys(d)
	if len(f.fullDisks) > 0 {
		d.raise(client.Warning, "A buffer's disk is nearly full", diskFilled,
			"There is almost no room on the disk of %s, so an outage would soon cost frames.", some(f.fullDisks))
	}
	if silent := f.silent(cluster.Readout); len(silent) > 0 {
		d.raise(client.Warning, "A buffer is silent", f.forSilent(bufferDown, silent), "%s", silence(silent))
	}
	f.detector(d)
	if fullest.Fill > nearlyFull {
		d.raise(client.Warning, "A buffer is nearly full", f.orRoom(f.orLimit(bufferFilling, f.Sites...)),
			"%s is %.0f%% full.", fullest.Name, 100*fullest.Fill)
	} else if fullest.Name != "" {
		d.say("The fullest buffer is %.0f%% full.", 100*fullest.Fill)
	}
	if d.Level == client.Fine && tightest.Name != "" {
		d.say("If no site took frames, throttling would begin in %s.", span(tightest.HeadroomSeconds))
	}
	return d.Verdict
}

// sites is the second half of promise 1: both come to have everything.
func (f facts) sites() client.Verdict {
	d := begin("sites", "Both sites are up to date")
	f.maintenance(d)
	preamble := len(d.Details)
	if f.neitherSiteAnswers() {
		d.raise(client.Alarm, "Neither site answers", notSaved, "Frames have nowhere to go.")
	}
	for _, site := range f.Sites {
		if silent := f.silent(site.Name); site.Silent {
			latest := slices.MinFunc(silent, bySilence)
			f.warnAbout(d, site.Name, title(site.Name)+" does not answer", siteSilent,
				"No store at %s has answered for %s.", title(site.Name), silentFor(latest))
		} else if len(silent) > 0 {
			f.warnAbout(d, site.Name, "A store is silent", f.forSilent(nodeDown, silent), "%s", silence(silent))
		}
	}
	worse := 0
	if f.Sites[1].DebtBytes > f.Sites[0].DebtBytes {
		worse = 1
	}
	f.debt(d, worse)
	f.debt(d, 1-worse)
	for _, m := range first(f.status.LedgerMembers, func(m client.LedgerMember) bool { return m.OutSeconds > timing.UnsavedAlarm.Seconds() }) {
		f.warnAbout(d, m.Location, "A ledger member is out of service", f.forMember(m),
			"%s %s, and has not served for %s.", m.Name, m.Problem, span(m.OutSeconds))
	}
	upToDate := d.Level == client.Fine && f.uncompared == 0 && f.status.Map.Behind == ""
	f.checkClusterFiles(d)
	f.keepers(d)
	if f.status.Map.Maintenance == nil || len(d.Details) == preamble { // or else a trouble may have been excused
		f.sumUpSites(d, upToDate)
	}
	return d.Verdict
}

func (f facts) sumUpSites(d *draft, upToDate bool) {
	if upToDate && d.Level != client.Fine {
		d.say("Both sites are up to date all the same.") // procedures wait for these words
	}
	if d.Level == client.Fine && f.uncompared > 0 {
		d.Headline = "The sites are comparing checksums"
		d.say("Every store answers, but nothing shows yet that both sites have the same bytes under %s. Take no disk away until it does.", count(f.uncompared, "name"))
	} else if d.Level == client.Fine {
		d.say("Every store answers. Each site has every frame, output and file, but for those that have only just been made and are on their way.")
	}
}

// debt says what a site lacks, and whether it is getting it.
func (f facts) debt(d *draft, index int) {
	site := f.Sites[index]
	name, frameBytes := title(site.Name), f.total.owedBytes[site.Name]
	debt := fmt.Sprintf("%s is owed %s (%s)", name, count(site.DebtFrames, "frame"), size(frameBytes))
	if site.DebtOthers > 0 {
		debt += fmt.Sprintf(" and %s (%s)", count(site.DebtOthers, "other item"), size(site.DebtBytes-frameBytes))
	}
	switch {
	case !site.Behind:
	case site.Name == f.status.Site && len(f.silent(site.Name)) > 0: // its own silent stores' copies do not count
		d.say("%s lacks or cannot read %s.", name, count(site.DebtFrames, "frame"))
	case !site.Silent && unkept(f.status, site.Name):
		f.warnAbout(d, site.Name, hasNoKeeper(site), noKeeper, "%s.", debt)
	case site.RepaySeconds > 0:
		f.warnAbout(d, site.Name, name+" is catching up", catchingUp,
			"%s, and will have them in about %s.", debt, span(site.RepaySeconds))
	case !site.Silent && f.debtIsNew[index]:
		f.warnAbout(d, site.Name, name+" is behind", f.orRoomAt(catchingUp, site), "%s.", debt)
	default:
		f.warnAbout(d, site.Name, name+" is behind", f.orRoomAt(f.orLimit(behind, site), site),
			"%s, and the debt is not shrinking.", debt)
	}
}

func (f facts) refuses() bool { return f.refusing || f.holdingUp || f.turningAway.Name != "" }

func (f facts) cutOff() bool { return len(f.Buffers) == 0 }

func (f facts) neitherSiteAnswers() bool { return f.Sites[0].Silent && f.Sites[1].Silent }

func (f facts) silent(location string) []client.NodeStatus {
	return slices.DeleteFunc(slices.Clone(f.status.Nodes), func(n client.NodeStatus) bool { return n.Up || n.Location != location })
}

func silence(nodes []client.NodeStatus) string {
	longest := slices.MaxFunc(nodes, bySilence)
	text := fmt.Sprintf("%s has been silent for %s", longest.Name, silentFor(longest))
	if longest.Disks > 0 && len(longest.DisksOut) == longest.Disks {
		text = longest.Name + " has no disk in service"
	}
	if len(nodes) > 1 {
		text += fmt.Sprintf(", and %s too", count(len(nodes)-1, "other"))
	}
	return text + "."
}

// clause fits an error, which may be a whole stack trace, into a sentence.
func clause(text string) string {
	line, _, _ := strings.Cut(text, "\n")
	line = strings.TrimRight(line, ". ")
	short := fmt.Sprintf("%.200s", line)
	if short == line {
		return line
	}
	if space := strings.LastIndexByte(short, ' '); space > 0 {
		short = short[:space]
	}
	return short + "…"
}
