package runs

import (
	"errors"
	"fmt"
	"math"
	"net/url"
	"slices"
	"time"

	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/internal/model/inventory"
)

// A filter says which runs a listing is to have. Its ranges leave out their ends.
type filter struct {
	from, before uint64
	since, until time.Time
	tags         []string
}

func parseFilter(query url.Values) (filter, error) {
	f := filter{before: math.MaxUint64, tags: query["tag"]}
	instant := func(text string) (time.Time, error) { return time.Parse(time.RFC3339, text) }
	err := errors.Join(
		parseInto(&f.from, query, "from", frame.ParseRun), parseInto(&f.before, query, "before", frame.ParseRun),
		parseInto(&f.since, query, "since", instant), parseInto(&f.until, query, "until", instant))
	for i := 0; err == nil && i < len(f.tags); i++ {
		err = frame.CheckName(f.tags[i])
	}
	return f, err
}

func parseInto[T any](target *T, query url.Values, name string, parse func(string) (T, error)) (err error) {
	if len(query[name]) > 1 {
		return fmt.Errorf("give %s once", name)
	}
	if query.Has(name) {
		if *target, err = parse(query.Get(name)); err != nil {
			return fmt.Errorf("%s: %.200s", name, err.Error())
		}
	}
	return nil
}

func (f filter) lets(run uint64, record inventory.RunRecord) bool {
	lacks := func(tag string) bool {
		_, has := record.Tags.ByName[tag]
		return !has
	}
	return f.from <= run && run < f.before && f.letsDate(record.Opened) && !slices.ContainsFunc(f.tags, lacks)
}

// letsDate takes a run that nobody opened to have no date.
func (f filter) letsDate(opened int64) bool {
	if f.since.IsZero() && f.until.IsZero() {
		return true
	}
	at := time.UnixMilli(opened)
	return opened != 0 && !at.Before(f.since) && (f.until.IsZero() || at.Before(f.until))
}
