package testbed

import (
	"fmt"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/lab/drill/history"
	"github.com/halcyon-daq/butterfly/lab/scenario"
)

func writeFile(t *testing.T, text string) string {
	path := filepath.Join(t.TempDir(), "file")
	check(t, os.WriteFile(path, []byte(text), 0o644))
	return path
}

// Bug 5027.
func TestListsOfHostsAreReadAsPeopleWriteThem(t *testing.T) {
	for text, want := range map[string]string{
		"# first rack\n#old.example\na.example # new\n\n10.0.0.2\n": "[{a.example } {10.0.0.2 }]",
		"\uFEFFa\r\nb\r\n":             "[{a } {b }]",
		"a, b c":                       "[{a } {b } {c }]",
		"a slots=8 zone=west\nfd00::1": "[{a west} {fd00::1 }]",
		"a\nb cores=8":                 `line 2: "cores=8" is no host`,
		"zone=west\na":                 `line 1: "zone=west" is no host`,
		"a 8":                          `"8" is no host's name`,
		"a:22":                         `"a:22" is no host's name`,
		"[rack]\nnode[01-09]":          `"[rack]" is no host's name`,
		"a\nb\nA":                      `line 3: "A" is listed twice`,
	} {
		hosts, err := LoadHosts(writeFile(t, text))
		if got := fmt.Sprint(hosts, err); !strings.Contains(got, want) {
			t.Errorf("%q gives %s", text, got)
		}
	}
}

// prepareWith plans the rehearsal at 100 MB/s, on hosts that send, receive and write at the given MB/s. 0 is not
// surveyed.
func prepareWith(t *testing.T, surveyed bool, speeds ...float64) (*Plan, error) {
	s, err := scenario.Parse([]byte(strings.Replace(rehearsal, "300kB/s", "100MB/s", 1)))
	check(t, err)
	layout, err := LoadLayout(writeFile(t, rehearsalLayout))
	check(t, err)
	var hosts []Listed
	survey := map[string]Capacity{}
	for i, speed := range speeds {
		hosts = append(hosts, Listed{Name: fmt.Sprint("h", i)})
		if speed *= 1e6; speed > 0 {
			survey[hosts[i].Name] = Capacity{Send: speed, Receive: speed, Disk: speed}
		}
	}
	if !surveyed {
		survey = nil
	}
	return Prepare(t.TempDir(), s, layout, hosts, survey, 7000)
}

func TestTheSurveyLeavesTheSlowestHostsSpare(t *testing.T) {
	p, err := prepareWith(t, true, 10, 300, 0, 300, 300, 20, 300, 300)
	check(t, err)
	if !slices.Equal(p.Spares, []string{"h0", "h2", "h5"}) || *p.Hosts[0].Margin != 3 {
		t.Errorf("%v are spare, and the buffer's margin is %v", p.Spares, *p.Hosts[0].Margin)
	}
}

func TestPrepareRefusesHostsThatDoNotFitTheLayout(t *testing.T) {
	for _, test := range []struct {
		surveyed bool
		speeds   []float64
		want     string
	}{
		{false, []float64{1, 1, 1, 1, 1, 1}, "the layout needs 5 hosts, and the list has 6"},
		{true, []float64{300, 300, 300, 300, 0}, "0 are left for it"},
		{true, []float64{90, 90, 90, 90, 90}, "the group buffer carry only 0.90"},
	} {
		if _, err := prepareWith(
			t,
			test.surveyed,
			test.speeds...); err == nil ||
			!strings.Contains(err.Error(), test.want) {
			t.Errorf("%v: got %v", test.speeds, err)
		}
	}
}

func TestEveryHostMeetsOtherPartnersInTheSurvey(t *testing.T) {
	for hosts := 4; hosts < 12; hosts++ {
		for me := range hosts {
			met := map[int]bool{}
			for round := range partners {
				other := partner(me, round, hosts)
				if met[other] = true; partner(other, round, hosts) != me {
					t.Fatalf("of %d hosts, %d does not return the call of %d", hosts, other, me)
				}
			}
			if delete(met, me); len(met) < partners-1 {
				t.Errorf("of %d hosts, %d meets only %v", hosts, me, met)
			}
		}
	}
}

func TestASurveyMeasuresTheHostsThatTakePart(t *testing.T) {
	s := Survey{
		Port:  freePorts(t),
		Start: time.Now().Add(time.Second),
		Turn:  time.Second,
		Out:   t.TempDir(),
		Data:  t.TempDir(),
	}
	for i := range 4 {
		s.Hosts = append(s.Hosts, Listed{Name: fmt.Sprint("127.0.0.", i+1)})
	}
	var all errgroup.Group
	for _, h := range s.Hosts[:3] {
		all.Go(func() error { _, err := s.Measure(t.Context(), h.Name); return err })
	}
	check(t, all.Wait())
	survey, err := LoadSurvey(s.Out)
	check(t, err)
	for _, h := range s.Hosts[:3] {
		if c := survey[h.Name]; min(c.Send, c.Receive, c.Disk) == 0 || len(survey) != 3 {
			t.Errorf("of %d hosts, %s has %+v", len(survey), h.Name, c)
		}
	}
}

func TestAHostRecordsWhenACutReachedIt(t *testing.T) {
	c := &cluster.Config{Sites: [2]string{"ridgeway", "corbel"}}
	corbel := []scenario.Target{{Location: "corbel"}}
	faults := []scenario.Fault{
		{Do: scenario.Sag, At: time.Second, For: 30 * time.Second, Targets: corbel},
		{Do: scenario.Cut, At: 10 * time.Second, For: 10 * time.Second, Targets: corbel},
	}
	e := &echoes{silences: map[string]series{
		"corbel":  {{3, 2.5}, {4, 0}, {20, 5}, {27, 12}, {28, 0}}, // a stall, and then the cut, which came 5 s late
		"readout": {{15, 4}, {16, 0}},
	}}
	got := e.played(faults, c, "ridgeway", 1e6)
	want := []history.Fault{{Index: 1, From: 16e6, Done: 16.2e6, Undoing: 27.8e6, To: 29e6}}
	if !reflect.DeepEqual(got, want) {
		t.Errorf("got %+v", got)
	}
}

func TestACutIsFoundInAHostsSilences(t *testing.T) {
	silences := series{{1, 0.1}, {2, 0.9}, {3, 0.2}, {4, 0.5}, {5, 1.5}, {6, 2.5}, {7, 3.5}, {8, 0.25}, {9, 1}, {12, 4}}
	if got := cutsIn(silences); !slices.Equal(got, [][2]float64{{3.5, 7.75}}) {
		t.Errorf("got %v", got)
	}
}
