package sim

import (
	"io"
	"net/http"
	"regexp"
	"slices"
	"strconv"
	"time"

	"github.com/halcyon-daq/butterfly/client"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
)

// verdictWithin is how long a keeper that hears a buffer may take to tell the shift crew of a refusal.
const verdictWithin = 10 * time.Second

var turnedAwayMetric = regexp.MustCompile(`(?m)^butterfly_buffer_turned_away_total\S* (\d+)$`)

// checkSeen is told of each frame that a buffer answers with anything but 200 or 201: no refusal goes unseen.
// The buffer must count it, and every keeper that hears the buffer must give a verdict that is not fine.
func (p *process) checkSeen(key frame.Key, status int) {
	if p.turnedAway++; p.watched {
		return // one look at a time is enough for a flood
	}
	p.watched = true
	defer func() { p.watched = false }()
	w, at := p.world, p.world.now()
	// A keeper that has only just started cannot know what is new.
	unaware := slices.DeleteFunc(slices.Concat(w.keepers[:]...), func(k *machine) bool { return k.hampered > at-verdictWithin })
	for w.now() < at+verdictWithin {
		time.Sleep(period)
		unaware = slices.DeleteFunc(unaware, func(k *machine) bool {
			return p.hampered > at && !p.unwell() || !p.running() || k.hampered > at || !w.connected(k, p.machine) || k.life.mayWarn()
		})
	}
	if len(unaware) > 0 && p.alive.Err() == nil {
		w.broken(5, "%s was answered %d at %s, and the verdicts of %s are still fine", key, status, at, unaware[0].Name)
	}
	turnedAway := p.turnedAway
	if counted, err := p.countRefusals(); err == nil && counted < turnedAway {
		w.broken(5, "%s has turned %d frames away, such as %s with %d, and its metrics count %d", p.Name, turnedAway, key, status, counted)
	}
}

// mayWarn is false only if the keeper answers, and finds no fault with the data or the readout.
func (p *process) mayWarn() bool {
	var status client.Status
	_, err := p.get("status", &status)
	return err != nil || slices.ContainsFunc(status.Health.Verdicts, func(v client.Verdict) bool {
		return (v.Topic == "data" || v.Topic == "readout") && v.Level != client.Fine
	})
}

func (p *process) countRefusals() (count int, err error) {
	_, err = p.askFor(http.MethodGet, "/metrics", nil, func(answer io.Reader) error {
		text, err := io.ReadAll(answer)
		if match := turnedAwayMetric.FindSubmatch(text); match != nil {
			count = value(strconv.Atoi(string(match[1])))
		}
		return err
	})
	return count, err
}
