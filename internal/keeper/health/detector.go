package health

import (
	"slices"
	"strings"
	"time"

	"github.com/halcyon-daq/butterfly/client"
	"github.com/halcyon-daq/butterfly/internal/keeper/catalog"
)

// findSilentStreams finds the streams of the open, live run that have sent nothing for some periods. It leaves out those
// whose buffer does not answer: they may well be sending, and the silent buffer is reported for itself.
func (m *Monitor) findSilentStreams(now time.Time, s Sample) (silence client.Silence) {
	live := slices.IndexFunc(s.Status.Runs, func(r client.Run) bool { return r.Live && !r.Opened.IsZero() && !r.Ended })
	if live < 0 {
		return silence
	}
	heard := 0
	for _, stream := range s.Streams {
		if stream.Series.Run != s.Status.Runs[live].Run || stream.Finished {
			continue
		}
		memory := m.streams[stream.Series]
		if stream.Unheard {
			memory.unheard = now
			continue
		}
		heard++
		quiet := min(memory.quiet(now), now.Sub(memory.unheard))
		if quiet > catalog.QuietAfter(stream.Period) {
			silence.Run = stream.Series.Run
			silence.Streams = append(silence.Streams, stream.Series.Stream)
			silence.Seconds = max(silence.Seconds, quiet.Seconds())
		}
	}
	silence.All = heard > 0 && len(silence.Streams) == heard
	return silence
}

// detector says whether frames come when they should, and only then.
func (f facts) detector(d *draft) {
	switch s := f.Silence; {
	case len(s.Streams) > 0 && f.refuses():
		d.say("In run %d, no frame of %s has been taken for up to %s.", s.Run, some(s.Streams), span(s.Seconds))
	case s.All:
		d.raise(client.Warning, "The detector is silent", streamsSilent, "Run %d is open, and no frame has come for up to %s. If it is over, end it: `butterfly run end %[1]d --frames N`", s.Run, span(s.Seconds))
	case len(s.Streams) > 0:
		names := strings.Join(s.Streams[:min(len(s.Streams), maxListed)], ", ")
		if more := len(s.Streams) - maxListed; more > 0 {
			names += " and " + count(more, "other")
		}
		d.raise(client.Warning, "Some streams are silent", streamsSilent, "In run %d, no frame has come from %s for up to %s.", s.Run, names, span(s.Seconds))
	}
	for _, r := range first(f.status.Runs, func(r client.Run) bool { return !r.Live && !r.Ended && !r.Opened.IsZero() }) {
		d.say("Run %d has not ended, so its last frames may be missing unnoticed: `butterfly run end %[1]d --frames N`", r.Run)
	}
	for _, r := range first(f.status.Runs, func(r client.Run) bool { return !r.Ended && r.Opened.IsZero() && r.Known > 0 }) {
		d.say("Run %d has frames, but was never opened.", r.Run)
	}
	for _, r := range first(f.status.Deleted, func(client.Run) bool { return true }) {
		d.raise(client.Alarm, "A deleted run has new frames", lateFrames, "Run %d was deleted, but has %s that the deletion did not see. "+
			"They are kept, but not processed: `butterfly run list --json` lists them.", r.Run, count(r.Late, "frame"))
	}
	for _, r := range first(f.status.Runs, func(r client.Run) bool { return len(r.OverruledEnds) > 0 }) {
		d.raise(client.Alarm, "A run's end was overruled", endOverruled, "Run %d was also ended with %d frames "+
			"a stream, but another end or a reopening stands. Check its length, and end it again: "+
			"`butterfly run end %[1]d --frames N`", r.Run, r.OverruledEnds[0])
	}
	if f.overrunning {
		d.raise(client.Alarm, "Frames are being sent to a run that has ended", afterEnd, "Either the detector has the wrong run number, or the run was ended by mistake.")
	}
	for _, r := range first(f.status.Runs, func(r client.Run) bool { return r.BeyondEnd+r.Rejected > 0 }) {
		if !r.Ended {
			d.say("Run %d has rejected %s under names that were taken: `butterfly gaps %[1]d`", r.Run, count(r.Rejected, "frame"))
			continue
		}
		d.say("Since run %d ended it has kept %s beyond its end, and rejected %s: `butterfly gaps %[1]d`", r.Run, count(r.BeyondEnd, "frame"), count(r.Rejected, "frame"))
	}
}
