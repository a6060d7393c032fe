package clustermap

import (
	"encoding/json"
	"fmt"
	"testing"
	"time"

	"github.com/halcyon-daq/butterfly/internal/base/assert"
)

func TestAnEarlierReleasesProgramsAreHeldUntilTheyAreReleased(t *testing.T) {
	h, m := atFirstEpoch(t, "ka")
	file := h.fileWith("{prompt: ", "{fit: {command: [fit]}, prompt: ")
	expect := func(step, held string, heedsStragglers bool) {
		t.Helper()
		assert.Must(0, h.Take(m))
		got := fmt.Sprint(h.identity.Cluster.Now().Origin().Held)
		if got != held || m.Heeds(0) != heedsStragglers || !m.Heeds(m.Serial) {
			t.Errorf("%s holds %s, and heeds a worker with no map: %v", step, got, m.Heeds(0))
		}
	}
	m = m.Next(file, nil, time.Now())
	m.Release([]string{"fit"})
	expect("a new cluster", "[]", true)

	fields := map[string]json.RawMessage{}
	assert.Must(0, json.Unmarshal(assert.Must(json.Marshal(m.Next(file, nil, time.Now()))), &fields))
	delete(fields, "declared")
	m = new(Map)
	assert.Must(0, json.Unmarshal(assert.Must(json.Marshal(fields)), m))
	expect("an old map", "[fit prompt]", true)
	m = m.Next(file, nil, time.Now())
	expect("a keeper's own file", "[fit prompt]", true)
	for _, step := range []struct {
		except []string
		held   string
	}{{[]string{"fit"}, "[fit]"}, {[]string{"fit", "prompt"}, "[fit]"}, {nil, "[]"}} {
		m = m.Next(file, nil, time.Now())
		m.Release(step.except)
		expect(fmt.Sprint("a release but for ", step.except), step.held, false)
	}
}
