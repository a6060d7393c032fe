package clock

import (
	"fmt"
	"math"
	"regexp"
	"time"
)

var withDays = regexp.MustCompile(`^([0-9.]+)d([0-9].*)?$`)

// ParseDuration is time.ParseDuration, but the text may begin with days of 24 hours, as in 7d or 1d12h.
func ParseDuration(text string) (time.Duration, error) {
	parts := withDays.FindStringSubmatch(text)
	if parts == nil {
		return time.ParseDuration(text)
	}
	hours, badDays := time.ParseDuration(parts[1] + "h")
	rest, badRest := time.ParseDuration("0s" + parts[2])
	if badDays != nil || badRest != nil || hours > (math.MaxInt64-rest)/24 {
		return 0, fmt.Errorf("%q is not a duration", text)
	}
	return 24*hours + rest, nil
}
