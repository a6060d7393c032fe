package ledger

import (
	"testing"
	"time"

	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/ledger/guard"
)

var three = []*cluster.Node{{Location: readout}, {Location: ridgeway}, {Location: corbel}}

func serving(change func(*report)) *report {
	r := &report{Report: guard.Report{Term: 5, Last: guard.Position{Term: 5, Index: 10 * maxLag}, Current: true}, Serving: true, Applied: 10 * maxLag, Reach: 3}
	if change != nil {
		change(r)
	}
	return r
}

func TestChooseMember(t *testing.T) {
	good := serving(nil)
	leaderless := serving(func(r *report) { r.Serving = false })
	for why, c := range map[string]struct {
		reports []*report
		want    int
	}{
		"the local one":               {[]*report{good, good, good}, 2},
		"the readout before the site": {[]*report{good, good, nil}, 0},
		"cut off from the readout":    {[]*report{nil, good, leaderless}, 1},
		"following a deposed leader":  {[]*report{good, good, serving(func(r *report) { r.Term-- })}, 0},
		"far behind":                  {[]*report{good, good, serving(func(r *report) { r.Applied = 1 })}, 0},
		"alone, for stale reads":      {[]*report{nil, nil, leaderless}, 2},
		"but never a guarded one":     {[]*report{nil, nil, {}}, nobody},
	} {
		if got := chooseMember(three, c.reports, corbel, 1); got != c.want {
			t.Errorf("%s: chose %d, want %d", why, got, c.want)
		}
	}
}

func TestDwellGrowsWhileTheClientFlits(t *testing.T) {
	var d dwell
	now, changes := time.Unix(0, 0), 0
	for range 120 {
		if now = now.Add(time.Second); d.leave(now) {
			changes++
		}
	}
	if changes > 12 || d.length != maxDwell {
		t.Errorf("%d changes in two minutes, with a dwell of %v", changes, d.length)
	}
	if !d.leave(now.Add(maxDwell+calm)) || d.length != minDwell {
		t.Errorf("after a calm the dwell is %v", d.length)
	}
}

func TestChooseHeir(t *testing.T) {
	good := serving(nil)
	leader := serving(func(r *report) { r.Leads = true })
	for why, c := range map[string]struct {
		reports    []*report
		self, want int
	}{
		"to the readout":          {[]*report{good, leader, good}, 1, 0},
		"only a leader does":      {[]*report{good, leader, good}, 2, nobody},
		"there already":           {[]*report{leader, good, good}, 0, nobody},
		"not if it hears fewer":   {[]*report{serving(func(r *report) { r.Reach-- }), leader, good}, 1, nobody},
		"not while it lags":       {[]*report{serving(func(r *report) { r.Last.Index-- }), leader, good}, 1, nobody},
		"not while it is guarded": {[]*report{{}, leader, good}, 1, nobody},
	} {
		if got := chooseSuccessor(three, c.reports, c.self); got != c.want {
			t.Errorf("%s: chose %d, want %d", why, got, c.want)
		}
	}
}

func TestOutvoted(t *testing.T) {
	a, b, c := &report{Digest: digest{1, 2, 0xa}}, &report{Digest: digest{1, 2, 0xb}}, &report{Digest: digest{2, 3, 0xc}}
	for why, c := range map[string]struct {
		reports []*report
		want    bool
	}{
		"by both others":        {[]*report{a, b, b}, true},
		"not by one":            {[]*report{a, b, nil}, false},
		"not in the majority":   {[]*report{a, a, b}, false},
		"not on another period": {[]*report{a, c, c}, false},
	} {
		if got := outvoted(c.reports, 0); got != c.want {
			t.Errorf("%s: outvoted = %v", why, got)
		}
	}
}

func TestChooseDeputy(t *testing.T) {
	members := []*cluster.Node{
		{Location: "ridgeway"}, {Location: "corbel"}, {Location: "corbel"},
		{Location: cluster.Readout}, {Location: cluster.Readout},
	}
	lost := func(last uint64) *report {
		r := &report{Leaderless: time.Second}
		r.Current, r.Last.Index = true, last
		return r
	}
	hears := lost(7)
	hears.Leaderless = 0
	for name, c := range map[string]struct {
		reports []*report
		want    int
	}{
		"the readout comes first":         {[]*report{lost(7), lost(7), lost(7), nil, lost(7)}, 4},
		"unless its log is short":         {[]*report{lost(7), lost(7), lost(7), nil, lost(6)}, 0},
		"one member hears the leader":     {[]*report{lost(7), lost(7), lost(7), nil, hears}, nobody},
		"a minority must disturb no lead": {[]*report{nil, lost(7), lost(7), nil, nil}, nobody},
	} {
		if got := chooseDeputy(members, c.reports); got != c.want {
			t.Errorf("%s: member %d was chosen", name, got)
		}
	}
}
