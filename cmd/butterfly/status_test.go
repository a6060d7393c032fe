package main

import (
	"testing"

	"github.com/halcyon-daq/butterfly/client"
)

func TestTheWorstVerdictGivesTheCheckItsExitCode(t *testing.T) {
	for want, levels := range map[int][]string{
		0:           {client.Fine, client.Fine},
		exitWarning: {client.Fine, client.Warning, client.Fine},
		exitAlarm:   {client.Warning, client.Alarm, client.Warning},
	} {
		var verdicts []client.Verdict
		for _, level := range levels {
			verdicts = append(verdicts, client.Verdict{Level: level})
		}
		if got, _ := worst(verdicts); got != want {
			t.Errorf("%v gives %d, want %d", levels, got, want)
		}
	}
}
