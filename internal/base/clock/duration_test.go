package clock

import (
	"testing"
	"time"
)

func TestADurationMayHaveDays(t *testing.T) {
	for text, hours := range map[string]time.Duration{
		"7d": 168, "1d12h": 36, "0.5d": 12, "007d": 168, "120m": 2,
		"d": 0, "7": 0, "1d2": 0, "1d-2h": 0, "1h2d": 0, "1.2.3d": 0, "7days": 0, "200000d": 0,
	} {
		if got, err := ParseDuration(text); got != hours*time.Hour || (err != nil) != (hours == 0) {
			t.Errorf("%s is read as %s, %v", text, got, err)
		}
	}
}
