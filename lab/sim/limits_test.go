package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/halcyon-daq/butterfly/internal/config/cluster"
)

// Each trouble is there from 20 s at the latest, and stays. From 50 s on, the keepers must name it in most answers.
// A machine that has no trouble must not be called slow in most, and a sound cluster gets no name at all.
func TestTheKeepersNameWhatLimitsTheCluster(t *testing.T) {
	t.Parallel()
	const store, settled = "corbel-store-0", 50 * time.Second
	ofStore := func(f Fault) []Fault {
		f.Location, f.Role, f.Index = Sites[1], cluster.Store, []int{0}
		return []Fault{f}
	}
	var stops []Fault
	for at := 20 * time.Second; at < 70*time.Second; at += time.Second {
		stops = append(stops, ofStore(Fault{Kind: Pause, At: at, For: 900 * time.Millisecond})...)
	}
	for name, test := range map[string]struct {
		point  point
		faults []Fault
		want   []string
	}{
		"a sound cluster":  {point: "story="},
		"uneven but sound": {point: "noise=0.2,machine=8,bufferlink=6,skew=1,link=2"},
		"a sag":            {point: "story=sag", want: []string{"link corbel"}},
		"two sags":         {point: "story=sags", want: []string{"link corbel", "link ridgeway"}},
		"a sag that drops packets, beside a stopped store": {
			point: "story=sag,drops=y", faults: stops, want: []string{"link corbel", "store_network " + store},
		},
		"a sag that drops packets, beside a short uplink": {
			point: "story=sag,drops=y,short=0.8", want: []string{"link corbel", "buffer readout-buffer-0"},
		},
		"a stopped store": {faults: stops, want: []string{"store_network " + store}},
		"a slow disk": {
			point: "disk=4,slowstores=1,slowdisks=y,slowto=0.05",
			want:  []string{"store_disk " + store, "store_disk ridgeway-store-0"},
		},
		"a store's slow link": {
			faults: ofStore(Fault{Kind: SlowLink, At: 20 * time.Second, For: time.Minute, To: 0.1}),
			want:   []string{"store_network " + store},
		},
		"a keeper's only worker": {
			point: "workers=1,slots=150",
			faults: []Fault{{
				Kind: SlowLink, At: 20 * time.Second, For: time.Minute,
				Location: Sites[1], Role: cluster.Worker, To: 0.1,
			}},
			want: []string{"workers corbel-worker-0"},
		},
		"all disks":      {point: "disk=0.9", want: []string{"store_disk corbel", "store_disk ridgeway"}},
		"all networks":   {point: "machine=1.3", want: []string{"store_network corbel", "store_network ridgeway"}},
		"a short uplink": {point: "short=1", want: []string{"buffer readout-buffer-0"}},
		"all uplinks":    {point: "bufferlink=0.8", want: []string{"buffer"}},
		"too few slots":  {point: "slots=7", want: []string{"workers"}},
		"a slow worker": {
			point: "story=slow-worker",
			want:  []string{"workers corbel-worker-0", "workers ridgeway-worker-0"},
		},
	} {
		t.Run(name, func(t *testing.T) {
			if test.point != "" && test.point != "story=" && test.point != "story=sag" {
				needs(t, full, takesAMinute)
			}
			t.Parallel()
			s := (test.point + ",streams=12,stores=4,size=20e6,outage=50,after=0").setup()
			s.NotesLimits, s.Faults = true, append(s.Faults, test.faults...)
			answers := play(t, s).Limits
			if test.want != nil {
				answers = slices.DeleteFunc(answers, func(n NamedLimits) bool { return n.At < settled })
			}
			checkLimits(t, answers, test.want)
		})
	}
}

func checkLimits(t *testing.T, answers []NamedLimits, want []string) {
	named, slow := map[string]int{}, map[string]bool{}
	for _, answer := range answers {
		for _, l := range answer.Limits {
			named[l.String()], slow[l.String()] = named[l.String()]+1, l.Slow
		}
	}
	t.Logf("of %d answers: %v", len(answers), named)
	if len(answers) < 10 {
		t.Errorf("there are only %d answers", len(answers))
	}
	for _, limit := range want {
		if 2*named[limit] <= len(answers) {
			t.Errorf("%q is in %d of %d answers", limit, named[limit], len(answers))
		}
	}
	for limit, count := range named {
		if want == nil || !slices.Contains(want, limit) && slow[limit] && 2*count > len(answers) {
			t.Errorf("%q is wrongly in %d of %d answers", limit, count, len(answers))
		}
	}
}
