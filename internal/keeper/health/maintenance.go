package health

import (
	"time"

	"github.com/halcyon-daq/butterfly/client"
	"github.com/halcyon-daq/butterfly/internal/keeper/maintenance"
)

func (f facts) siteNames() [2]string { return [2]string{f.Sites[0].Name, f.Sites[1].Name} }

// excused names the site whose maintenance explains its absence, if there is one.
func (f facts) excused() string { return maintenance.Excused(f.status, f.siteNames()) }

// warnAbout reports trouble in a location. If maintenance explains it, it is only mentioned.
func (f facts) warnAbout(d *draft, location, headline string, todo advice, detail string, args ...any) {
	if location != "" && location == f.excused() {
		d.say(detail, args...)
	} else {
		d.raise(client.Warning, headline, todo, detail, args...)
	}
}

// maintenance says which site is in maintenance, and whether it may be stopped.
func (f facts) maintenance(d *draft) {
	m := f.status.Map.Maintenance
	if m == nil {
		return
	}
	name, workers := title(m.Site), f.status.Workers[m.Site]
	d.Headline = name + " is in maintenance"
	d.say("%s's maintenance ends at %s.", name, m.Until.Format(time.RFC3339))
	status := f.status
	status.Health = f.Health
	slots := f.status.Workers[f.Sites[0].Name].Slots + f.status.Workers[f.Sites[1].Name].Slots
	switch why := maintenance.WhyNoDrain(status, f.siteNames()); {
	case why != "" && (slots > 0 || f.excused() == ""): // a cluster with no workers has nothing to drain
		d.say("Its workers do not drain, since %s.", why)
	case workers.Slots > 0:
		d.say("Its workers are draining, with %s left.", count(workers.Busy, "task"))
	default:
		d.say("Its workers have drained.")
	}
}
