package health

import (
	"os"
	"regexp"
	"strings"
	"testing"

	"github.com/halcyon-daq/butterfly/client"
	"github.com/halcyon-daq/butterfly/docs"
	"github.com/halcyon-daq/butterfly/internal/base/assert"
)

func TestAllAdviceHasItsEntryInTheRunbook(t *testing.T) {
	runbook := string(assert.Must(docs.Pages.ReadFile("runbook.md")))
	entries := regexp.MustCompile(`advice\{"(.*?)"`).FindAllStringSubmatch(string(assert.Must(os.ReadFile("advice.go"))), -1)
	if len(entries) == 0 {
		t.Fatal("advice.go has no advice")
	}
	for _, entry := range entries {
		if !strings.Contains(runbook, "### "+entry[1]+"\n") {
			t.Errorf("docs/runbook.md has no entry %s", entry[1])
		}
	}
}

func TestOnlyFramesWithoutASlotAreStuck(t *testing.T) {
	w := newWorld(t)
	w.workPace = 0
	w.pass(30)
	for workers, want := range map[client.Workers]bool{
		{Slots: 2, Busy: 0}:    true,
		{Slots: 2, Busy: 2}:    false, // more workers would help
		{Slots: 100, Busy: 29}: false, // the program is only slow
	} {
		s := w.sample()
		s.Status.Workers = map[string]client.Workers{"ridgeway": workers}
		if stuck := w.monitor.Observe(w.now, s).Stuck; (stuck != nil) != want {
			t.Errorf("with %+v, the stuck frame is %v", workers, stuck)
		}
	}
}
