package farm

import (
	"time"

	"github.com/halcyon-daq/butterfly/internal/keeper/catalog"
	"github.com/halcyon-daq/butterfly/internal/keeper/watch"
)

// SilentFor is for how long a buffer or a store has not answered. If this keeper has never heard it, the silence may be
// older than the keeper, and its neighbours' figures count too.
func (c *Counter) SilentFor(s *catalog.Source) time.Duration {
	own := min(time.Since(s.Asked), time.Since(c.watch.Awake()))
	if since, told := c.Latest().sourcesSilentSince[s.Name]; told && s.Asked.IsZero() {
		return max(own, time.Since(since))
	}
	return own
}

// silences is SilentFor of every buffer and store that does not answer.
func (c *Counter) silences() map[string]time.Duration {
	silences := map[string]time.Duration{}
	for _, s := range c.watch.Sources() {
		if !s.Up {
			silences[s.Name] = c.SilentFor(s)
		}
	}
	return silences
}

// noteSilences keeps the earliest start of each silence that a keeper of this site has reported.
func (f *Farm) noteSilences(site string, answers []watch.Answer[Farm]) {
	f.sourcesSilentSince = map[string]time.Time{}
	for _, answer := range answers {
		for name, lasted := range answer.Value.Silences {
			since, other := time.Now().Add(-lasted), f.sourcesSilentSince[name]
			if answer.Node.Location == site && (other.IsZero() || since.Before(other)) {
				f.sourcesSilentSince[name] = since
			}
		}
	}
}
