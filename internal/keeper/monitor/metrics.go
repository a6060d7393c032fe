package monitor

import (
	"cmp"
	"math"
	"slices"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/halcyon-daq/butterfly/client"
	"github.com/halcyon-daq/butterfly/internal/keeper/health"
	"github.com/halcyon-daq/butterfly/internal/keeper/watch"
)

func (mo *Monitor) stalledPromptPasses(runs []client.Run) (count int) {
	if !mo.db.Loaded() {
		return 0 // every pass would count, and the ledger has alerts of its own
	}
	for _, run := range runs {
		for _, p := range run.Passes {
			if p.Name == client.Prompt && p.State == client.Stalled {
				count++
			}
		}
	}
	return count
}

func suspectPasses(runs []client.Run) (count int) {
	for _, run := range runs {
		for _, p := range run.Passes {
			if health.HasSuspects(p) {
				count++
			}
		}
	}
	return count
}

// judgement is the keeper's health as metrics. A keeper that is catching up
// reports none of it, since a stale figure would pass for a true one.
type judgement struct{ *Monitor }

// Describe lists nothing, which is how a collector says that its metrics may come and go.
func (judgement) Describe(chan<- *prometheus.Desc) {}

func (j judgement) Collect(out chan<- prometheus.Metric) {
	gauge := func(name, help string, value float64, labels prometheus.Labels) {
		out <- prometheus.MustNewConstMetric(prometheus.NewDesc(name, help, nil, labels), prometheus.GaugeValue, value)
	}
	current := j.watch.UpToDate(j.watch.Life, watch.Heard(watch.OnFrames)) == nil
	gauge("current", "1 unless the keeper is catching up.", map[bool]float64{true: 1}[current], nil)
	if !current {
		return
	}
	status := j.judged()
	h, total := status.Health, health.Total(j.progress.Summaries())

	for _, v := range h.Verdicts {
		gauge("verdict", "0 fine, 1 warning, 2 alarm.", map[string]float64{client.Warning: 1, client.Alarm: 2}[v.Level],
			prometheus.Labels{"topic": v.Topic})
	}
	j.collectLimits(h, gauge)
	j.collectMaintenance(status, gauge)
	for state, frames := range map[string]int{
		client.Saved: total.Saved, client.Held: total.Held, client.Buffered: total.Buffered, client.Lost: total.Lost,
		client.Unknown: total.Unknown,
	} {
		gauge("frames", "Frames of every run that has not been deleted.", float64(frames),
			prometheus.Labels{"state": state})
	}
	gauge("oldest_unsaved_seconds", "Age of the oldest frame that is neither saved nor lost.", h.OldestUnsavedSeconds,
		nil)
	gauge("oldest_exposed_seconds", "Age of the oldest frame that for 10 s has not been saved, held or lost.",
		h.OldestExposedSeconds, nil)
	gauge("oldest_buffered_seconds", "Age of the oldest frame that for 10 s only a buffer has had.",
		h.OldestBufferedSeconds, nil)
	gauge("unreachable_frames", "Saved frames that no machine which answers has, or that the archives have lost.",
		float64(max(h.SavedUnreachable, total.Vanished)), nil)
	gauge("oldest_unprocessed_seconds", "Age of the oldest frame without a prompt result.", h.OldestUnprocessedSeconds,
		nil)
	gauge("unprocessed_frames", "Frames without a prompt result.", float64(h.Unprocessed), nil)
	gauge("deadline_seconds", "How long after its close a frame's prompt result is due.", h.DeadlineSeconds, nil)
	gauge("late_seconds", "How soon a prompt result will be late. Infinite unless the queue for workers is growing.",
		cmp.Or(h.LateSeconds, math.Inf(1)), nil)
	gauge("stalled_prompt_passes", "Prompt passes that cannot go on until someone acts.",
		float64(j.stalledPromptPasses(status.Runs)), nil)
	gauge("suspect_passes", "Passes with failures that may be the program's fault, and are not redone or accepted.",
		float64(suspectPasses(status.Runs)), nil)
	gauge("silent_streams", "Streams of the open, live run that have sent nothing for three periods.",
		float64(len(h.Silence.Streams)), nil)
	gauge("frames_after_end", "Frames that were sent to runs that had ended, and are no part of them.",
		float64(total.AfterEnd), nil)
	gauge("overruled_ends", "Ends of runs that lost to another command, until the run is ended again.",
		float64(total.OverruledEnds), nil)
	late := 0
	for _, run := range status.Deleted {
		late += run.Late
	}
	gauge("late_frames", "Frames of deleted runs that the deletion did not name. They are kept, but not processed.",
		float64(late), nil)
	gauge("lost_outputs", "Committed outputs of which every copy is gone.", float64(total.OutputsLost), nil)

	for _, stream := range j.Config.Streams() {
		gauge("stream_on_standby", "1 if the stream has lately sent frames to a standby.",
			map[bool]float64{true: 1}[h.OnStandby[stream] != ""], prometheus.Labels{"stream": stream})
	}
	gauge("streams_without_buffer", "Streams of which neither the buffer nor a standby answers.",
		float64(len(h.NoBuffer)), nil)
	for _, s := range h.Sites {
		site := prometheus.Labels{"site": s.Name}
		gauge("debt_frames", "Frames that exist and that the site does not have.", float64(s.DebtFrames), site)
		gauge(
			"link_capacity_bytes",
			"The best that the site's link has lately carried in a second.",
			s.LinkCapacity,
			site,
		)
		gauge("debt_bytes", "The size of the site's debt.", float64(s.DebtBytes), site)
		gauge("site_behind", "1 if the site lacks a frame, output or file that is not on its way for the first time.",
			map[bool]float64{true: 1}[s.Behind], site)
		gauge("full_seconds", "How soon the site's stores will be full. Infinite while over half is free or evictable.",
			cmp.Or(s.FullSeconds, math.Inf(1)), site)
		stuck := func(a client.ArchiveStatus) bool { return a.Site == s.Name && (a.Problem != "" || a.TapeBehind) }
		gauge("archive_stuck", "1 if the site cannot copy to its archive, or cannot evict.",
			map[bool]float64{true: 1}[slices.ContainsFunc(status.Archives, stuck)], site)
	}
	for _, m := range status.LedgerMembers {
		gauge("ledger_member_serving", "1 if the ledger member tells this keeper that it serves.",
			map[bool]float64{true: 1}[m.Serving], prometheus.Labels{"member": m.Name, "at": m.Location})
	}
	for _, location := range j.Config.Locations() {
		var watched, silent, longest float64
		for _, n := range status.Nodes {
			if n.Location == location {
				watched, silent = watched+1, silent+map[bool]float64{false: 1}[n.Up]
				longest = max(longest, n.SilentSeconds)
			}
		}
		at := prometheus.Labels{"at": location}
		gauge("watched_nodes", "Buffers or stores in a location.", watched, at)
		gauge("silent_nodes", "Those that do not answer this keeper.", silent, at)
		gauge("longest_silence_seconds", "How long the first of them has not answered.", longest, at)
	}
}

// collectLimits has a series for each thing that holds the cluster back. Those that alerts ask for exist at all times.
func (j judgement) collectLimits(h client.Health, gauge func(string, string, float64, prometheus.Labels)) {
	const slowHelp = "1 for each machine that is much slower than its peers. With no name, 0."
	const limitHelp = "1 for each thing that holds up a whole site, the readout or processing. With no kind, 0."
	gauge("slow", slowHelp, 0, prometheus.Labels{"name": ""})
	gauge("limit", limitHelp, 0, prometheus.Labels{"kind": "", "name": ""})
	for _, l := range h.Limits {
		if l.Slow {
			gauge("slow", slowHelp, 1, prometheus.Labels{"name": l.Name})
		} else {
			gauge("limit", limitHelp, 1, prometheus.Labels{"kind": l.Kind, "name": l.Name})
		}
	}
}
