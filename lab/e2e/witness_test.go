package e2e

import (
	"bytes"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/halcyon-daq/butterfly/internal/config/cluster"
)

// Bug 3142. Nobody reads Corbel's copy, so only the drop at Ridgeway can find that it has rotted.
func TestARottenCopyIsNoWitnessToADrop(t *testing.T) {
	shape := leanShape()
	shape.Streams, shape.Sites[0].Stores, shape.Sites[1].Workers = shape.Streams[:1], 2, 0
	s := &shift{user: newUser(t, shape)}
	s.expect(0, "run start 1")
	data := s.send(1, "s000", 0, 8) // the scrubber reads one in each of a store's lives
	s.expect(0, "run end 1 --frames 8")
	s.eventually(0, "verify 1")
	s.eventually(0, "status", "1 of 1 buffers 0 B")
	witness := s.Config.Select("corbel", cluster.Store)[0]
	flipBit(t, witness.Dir, data[7*frameSize:][:1000])

	for _, leaving := range s.Config.Select("ridgeway", cluster.Store) {
		if !s.pipe(nil, "where 1 s000 7").says(leaving.Name) {
			continue
		}
		s.edit(func(*cluster.Config) { leaving.Draining = true })
		s.restart(cluster.Store)
		s.restart(cluster.Keeper)
		s.eventually(0, "status", leaving.Name+" is drained")
		break
	}
	if aside := must(os.ReadDir(filepath.Join(witness.Dir, "damaged"))); len(aside) == 0 {
		t.Error("a copy was dropped on the word of a rotten one")
	}
}

// Bug 3861. Otherwise the buffer would let go of its pin as soon as Corbel had the only other copy.
func TestASiteThatFindsAPinnedFrameCorruptGetsItAgain(t *testing.T) {
	s := &shift{user: newUser(t, leanShape())}
	s.expect(0, "run start 1")
	s.kill(s.Config.Select("corbel", cluster.Store)...)
	data := s.send(1, "s000", 0, 1)
	store := s.Config.Select("ridgeway", cluster.Store)[0]
	s.eventually(0, "where 1 s000 0", store.Name)
	flipBit(t, store.Dir, data[:1000])
	// Keepers would fetch it too, unless the buffer is crowded. Here they get no chance.
	until(t, func() error {
		s.pipe(nil, "get 1 s000 0 --local --site ridgeway --patience 1ms")
		return check(len(must(os.ReadDir(filepath.Join(store.Dir, "damaged")))) > 0, "the copy is not set aside")
	})
	s.kill(s.Config.Select("", cluster.Keeper)...)
	until(t, func() error {
		files := must(filepath.Glob(filepath.Join(store.Dir, "data/*")))
		return check(slices.ContainsFunc(files, func(path string) bool {
			content, _ := os.ReadFile(path) // the store may have removed it since
			return bytes.Contains(content, data[:1000])
		}), "the store has no sound copy")
	})
}
