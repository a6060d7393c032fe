package store

import (
	"testing"
	"testing/synctest"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/halcyon-daq/butterfly/internal/base/assert"
	"github.com/halcyon-daq/butterfly/internal/flow/link"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
)

// Bug 3043.
func TestAPassesShareDoesNotKeepOutItsCommittedOutputs(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := storeOn(t, map[string]int64{"only": 2 * frame.MiB})
		s.tooLarge = assert.Must(lru.New[frame.Key, int64](1))
		key := frame.Key{Run: 1, Pass: "greedy", Stream: "s", N: s.keepOutputs("greedy")}
		for _, mark := range []frame.Mark{frame.Pending, frame.Primary} {
			placed, err := s.promise(key, link.BackgroundClass, 64<<10)
			if p := (&partial{placed: placed, mark: mark}); err == nil {
				err = s.create(p, frame.Copy{Key: key, Size: 64 << 10})
			}
			if (err == nil) != (mark == frame.Primary) {
				t.Errorf("a %s copy got %v", mark, err)
			}
		}
	})
}
