package rig

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/halcyon-daq/butterfly/internal/base/clock"
	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/lab/scenario"
)

const (
	headSize  = 64
	scanChunk = 1 << 20
	// corruptPatience is how long to wait for the target to have enough frames:
	// a buffer keeps each for only a moment.
	corruptPatience = 30 * time.Second
)

// A sighting is where a frame begins in a file.
type sighting struct {
	key     frame.Key
	machine *machine
	disk    int
	path    string
	offset  int64
}

// corrupt damages as many different frames as the fault asks, each on one machine.
func (r *Rig) corrupt(ctx context.Context, f scenario.Fault, candidates []*machine) (Effect, error) {
	var effect Effect
	random := f.Rand()
	for start := time.Now(); ; {
		var seen []sighting
		for _, m := range candidates {
			if m.Role == cluster.Buffer || m.Role == cluster.Store {
				seen = append(seen, r.frames.find(m)...)
			}
		}
		// The order of names on a disk should not decide the draw.
		slices.SortStableFunc(seen, func(a, b sighting) int { return cmp.Compare(a.key.String(), b.key.String()) })
		want := f.Count
		if want == 0 {
			want = max(f.Drawn(distinct(seen)), 1)
		}
		for _, i := range random.Perm(len(seen)) {
			s := seen[i]
			if slices.Contains(effect.Corrupted, s.key) || !r.frames.flipAll(s, seen, random) {
				continue
			}
			effect.Corrupted = append(effect.Corrupted, s.key)
			if !slices.Contains(effect.Hit, s.machine.Name) {
				effect.Hit = append(effect.Hit, s.machine.Name)
			}
			if len(effect.Corrupted) >= want {
				return effect, nil
			}
		}
		if time.Since(start) > corruptPatience {
			return effect, fmt.Errorf("found %d stored frames to corrupt in %s, not %d", len(effect.Corrupted), corruptPatience, want)
		}
		if !clock.Sleep(ctx, 50*time.Millisecond) {
			return effect, ctx.Err()
		}
	}
}

// flipAll damages a frame wherever its machine has it. Space that was freed or
// set aside may still hold the frame, and only the node knows which copy counts.
func (f Frames) flipAll(drawn sighting, seen []sighting, random *rand.Rand) (flipped bool) {
	content := f.Content(drawn.key)
	m := drawn.machine
	m.mu.Lock() // so that no disk hangs under the write
	defer m.mu.Unlock()
	for _, s := range seen {
		if s.key == drawn.key && s.machine == m && !m.diskCondition(s.disk).Hung && s.flip(content, random) == nil {
			flipped = true
		}
	}
	return flipped
}

func distinct(sorted []sighting) int {
	return len(slices.CompactFunc(slices.Clone(sorted), func(a, b sighting) bool { return a.key == b.key }))
}

// find reads all the files of a running node, and passes over any that vanish meanwhile.
func (f Frames) find(m *machine) []sighting {
	var seen []sighting
	buffer := make([]byte, scanChunk+headSize)
	for disk, dir := range m.DataDirs() {
		_ = filepath.WalkDir(m.rig.mounts.Path(dir), func(path string, entry fs.DirEntry, err error) error {
			if err != nil || !entry.Type().IsRegular() {
				return nil
			}
			if file, err := os.Open(path); err == nil {
				f.scan(file, buffer, func(key frame.Key, offset int64) { seen = append(seen, sighting{key, m, disk, path, offset}) })
				_ = file.Close()
			}
			return nil
		})
	}
	return seen
}

// scan reads in chunks that overlap by a head, and reports the frames that begin in each.
func (f Frames) scan(file io.ReaderAt, buffer []byte, found func(frame.Key, int64)) {
	step := len(buffer) - headSize
	for base := int64(0); ; base += int64(step) {
		n, _ := file.ReadAt(buffer, base)
		if n == 0 {
			return
		}
		for at := 0; ; at++ {
			i := bytes.Index(buffer[at:n], f.Marker)
			if at += i; i < 0 || at >= step {
				break
			}
			if key, ok := f.Identify(buffer[at:min(at+headSize, n)]); ok {
				found(key, base+int64(at))
			}
		}
	}
}

// flip inverts one bit, anywhere in the part of the frame that lies unbroken
// after its beginning, so it cannot strike the layout's own bytes or another frame.
func (s sighting) flip(content []byte, random *rand.Rand) (err error) {
	file, err := os.OpenFile(s.path, os.O_RDWR|os.O_SYNC, 0)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, file.Close()) }()
	stored := make([]byte, len(content))
	n, _ := file.ReadAt(stored, s.offset)
	same := 0
	for same < n && stored[same] == content[same] {
		same++
	}
	if same < min(len(content), headSize) || same == n && n < len(content) {
		return errors.New("the frame has gone, or is still being written")
	}
	at := random.IntN(same)
	_, err = file.WriteAt([]byte{stored[at] ^ 1<<random.IntN(8)}, s.offset+int64(at))
	return err
}
