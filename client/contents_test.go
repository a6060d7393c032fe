package client

import (
	"net/http"
	"testing"

	"github.com/halcyon-daq/butterfly/internal/model/frame"
)

// Bug 2608.
func TestAContentCanBeOpenedWithoutASite(t *testing.T) {
	sum := frame.SumOf(content).String()
	c := twoSites(t, func(_ http.ResponseWriter, r *http.Request) {
		if r.URL.RawQuery != "checksum="+sum+"&connected=true&local=false" {
			t.Errorf("it asked for %s", r.URL)
		}
	}, unasked(t))
	c.anySite = true
	r, err := c.OpenContent(t.Context(), name, sum)
	if err != nil {
		t.Fatal(err)
	}
	r.Close()
}
