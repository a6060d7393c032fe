package main

import (
	"fmt"
	"maps"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/halcyon-daq/butterfly/client"
	"github.com/halcyon-daq/butterfly/internal/model/bundle"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
)

// A bundle says what was known when it was made, and is never changed. So a restore goes by all its bundles together,
// in any order. None can tell of a later one, so it also asks whatever else may know of such.

// A restorable is a run as all its bundles describe it.
type restorable struct {
	bundle.Run
	extents map[string]bundle.Extent
	count   int      // of its frames
	filled  []string // the streams that have any
	// later is the contents that some bundle marks as a conflict.
	later map[content]bool
	// lost and given are, by stream, the frames that some bundle lists as lost, and that some bundle has.
	lost, given map[string]frame.Set
}

// A content is some bytes that were sent as a frame.
type content struct {
	stream   string
	frame    uint32
	checksum string
}

// checkBundles returns the run that all the bundles are of. Unless they may be a part, they must be all of it.
func checkBundles(files []string, partial bool) (restorable, error) {
	var all bundle.Collection
	old, bundleOf := restorable{later: map[content]bool{}}, map[content]string{}
	old.lost, old.given = map[string]frame.Set{}, map[string]frame.Set{}
	for _, file := range files {
		if err := withBundle(file, func(r *bundle.Reader) error {
			if !all.Add(r.Index) {
				return fmt.Errorf("it and %s are of different runs", files[0])
			}
			if len(r.Index.Members) > 0 && !slices.Contains(old.filled, r.Index.Stream) {
				old.filled = append(old.filled, r.Index.Stream)
			}
			old.lost[r.Index.Stream] = old.lost[r.Index.Stream].Union(r.Index.LostFrames())
			for _, m := range r.Index.Members {
				old.given[r.Index.Stream] = old.given[r.Index.Stream].With(m.Frame)
				c := content{r.Index.Stream, m.Frame, m.Content()}
				if bundleOf[c] = r.Name; m.Conflict {
					old.later[c] = true
				}
			}
			return nil
		}); err != nil {
			return old, err
		}
	}
	old.Run, old.count = all.Run, all.Frames()
	old.extents = all.Extents()
	if err := old.checkContents(bundleOf); err != nil || partial {
		return old, err
	}
	for _, stream := range old.Streams {
		if absent := all.Lacks(stream); !absent.Empty() {
			return old, fmt.Errorf("the bundles with frames %s of %s are missing, of those in which the run "+
				"has its last length of %d frames: give them too, or give --partial", absent, stream, old.Frames)
		}
	}
	return old, checkNeighbours(files, &all)
}

// checkContents needs each frame to have just one content that no bundle marks as a conflict.
func (old restorable) checkContents(bundleOf map[content]string) error {
	first := map[content]string{}
	for c, file := range bundleOf {
		name := content{stream: c.stream, frame: c.frame}
		if old.later[c] {
			continue
		} else if other, known := first[name]; known {
			return fmt.Errorf("%s and %s have different bytes as frame %d, and neither says which came first: "+
				"leave out the one that the archive got later", file, other, c.frame)
		}
		first[name] = file
	}
	for c := range old.later {
		if first[content{stream: c.stream, frame: c.frame}] == "" {
			return fmt.Errorf("the bundles of %s differ on which bytes came first as frame %d: leave out one",
				c.stream, c.frame)
		}
	}
	return nil
}

// checkNeighbours refuses if another of the run's bundles lies beside the given ones, and has a frame that they lack.
func checkNeighbours(files []string, all *bundle.Collection) error {
	directories, given, count := map[string]bool{}, map[string]bool{}, all.Frames()
	for _, file := range files {
		directories[filepath.Dir(file)], given[filepath.Base(file)] = true, true
	}
	for _, directory := range slices.Sorted(maps.Keys(directories)) {
		entries, _ := os.ReadDir(directory) // what was not given need not be readable
		for _, entry := range entries {
			if given[entry.Name()] || !strings.HasPrefix(entry.Name(), fmt.Sprint(all.Run.Number, ".")) {
				continue
			}
			file := filepath.Join(directory, entry.Name())
			_ = withBundle(file, func(r *bundle.Reader) error { all.Add(r.Index); return nil })
			if all.Frames() > count {
				return fmt.Errorf("%s has frames that are missing from the others: give it too, or give --partial",
					file)
			}
		}
	}
	return nil
}

// checkWith refuses if the run is one of a cluster's, which knows of more frames than the bundles have.
// Unless the cluster knows that there were no more, a frame that they list as lost may have come later. Only the user
// can then say that it is lost.
func (old restorable) checkWith(runs []client.Run, acceptLost bool) error {
	for _, r := range runs {
		same := r.Run == old.Number && r.Opened.Equal(old.Opened) && (!r.Opened.IsZero() || r.Frames == old.Frames)
		had := slices.Max(append(slices.Collect(maps.Values(r.Archived)), r.Saved+r.BeyondEnd, r.Removed))
		if same && had > old.count {
			return fmt.Errorf("run %d had %d frames, and these bundles have %d. Those of its late frames are "+
				"missing: give them too, or give --partial", old.Number, had, old.count)
		}
		acceptLost = acceptLost || same && had == old.count && (r.Settled || r.Purged)
	}
	for _, stream := range old.Streams {
		lost := old.lost[stream].Minus(old.given[stream]).Intersect(frame.Span(0, old.LengthOf(stream)))
		if !lost.Empty() && !acceptLost {
			return fmt.Errorf("these bundles list frames %.200s of %s as lost or unknown, and this cluster cannot "+
				"tell whether those came later, in other bundles. If the archive has no others of run %d, "+
				"give --accept-lost. Otherwise give them too, or give --partial", lost, stream, old.Number)
		}
	}
	return nil
}

// checkFits refuses if a cluster has no buffer for some of the frames.
func (old restorable) checkFits(streams []string) error {
	for _, stream := range old.filled {
		if !slices.Contains(streams, stream) {
			return &client.Error{Status: http.StatusNotFound, Detail: fmt.Sprintf("the cluster has no stream %q: add "+
				"it to the cluster file, or leave out its bundles and give --partial", stream)}
		}
	}
	return nil
}
