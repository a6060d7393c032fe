package protocol

import (
	"net/url"
	"testing"

	"github.com/halcyon-daq/butterfly/internal/model/frame"
)

func FuzzParseQuery(f *testing.F) {
	f.Add(encodeCopy(frame.Copy{Key: frame.Key{Run: 1, Stream: "s000", N: 4}, Size: 9}), "3")
	f.Add(encodeCopy(frame.Copy{Key: frame.Key{Stream: "../x"}}), "-1")
	f.Fuzz(func(t *testing.T, described, offset string) {
		c, at, err := parseQuery(url.Values{"copy": {described}, "offset": {offset}})
		if err != nil {
			return
		}
		if again, err := decodeCopy(encodeCopy(c)); err != nil || again != c || at < 0 || c.Size < 0 || c.Key.Check() != nil {
			t.Fatalf("accepted %+v at %d: %v", c, at, err)
		}
	})
}
