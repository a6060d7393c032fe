package store

import (
	"cmp"
	"context"
	"errors"
	"io"
	"maps"
	"slices"
	"time"

	"github.com/fxamacker/cbor/v2"

	"github.com/halcyon-daq/butterfly/internal/base/assert"
	"github.com/halcyon-daq/butterfly/internal/base/clock"
	"github.com/halcyon-daq/butterfly/internal/flow/link"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/internal/storage/disk"
)

const (
	// scrubNote is where the scrubber keeps its place, so that a store that restarts
	// more often than once a period still gets to the end.
	scrubNote      = "scrub"
	scrubNoteEvery = 10 * time.Second
	scrubPage      = 256
)

// scrub rereads every copy on a disk, over and over. A round is paced to take half the
// period, which leaves the other half for a busy disk and for repair.
func (s *store) scrub(ctx context.Context, v *disk.Volume) {
	resuming := true
	for clock.Sleep(ctx, min(time.Second, s.Config.Now().ScrubPeriod/10)) {
		if v.Problem() != nil {
			resuming = true
			continue
		}
		var place frame.Key
		if resuming && cbor.Unmarshal(v.Notes()[scrubNote], &place) != nil {
			place = frame.Key{}
		}
		resuming = false
		if err := s.scrubRound(ctx, v, place); err != nil && ctx.Err() == nil && v.Problem() == nil {
			s.Log.Error("scrub interrupted", "disk", v.Dir, "error", err)
		}
	}
}

// scrubRound rereads, from a key on, the copies that are there when it begins.
func (s *store) scrubRound(ctx context.Context, v *disk.Volume, place frame.Key) error {
	holdings, survey := v.Holdings(), v.NewSurvey()
	var total, done int64
	for _, h := range holdings {
		total += h.Bytes
	}
	s.metrics.scrubBegan.WithLabelValues(v.Dir).Set(float64(clock.Now().Unix()))
	began, noted := time.Now(), time.Now()
	// pace waits until the next copy is due. It looks at the period anew each second, since a new map may change it.
	pace := func(next frame.Key) error {
		progress := float64(done) / float64(max(total, done, 1))
		s.metrics.scrubProgress.WithLabelValues(v.Dir).Set(progress)
		for unnoted := true; ; {
			due := began.Add(time.Duration(float64(s.Config.Now().ScrubPeriod/2) * progress))
			wait := max(time.Until(due), 0)
			if unnoted && time.Since(noted)+wait > scrubNoteEvery {
				noted, unnoted = time.Now(), false
				s.notePlace(v, next)
			}
			if wait == 0 || !clock.Sleep(ctx, min(wait, time.Second)) {
				return ctx.Err()
			}
		}
	}
	for _, series := range slices.SortedFunc(maps.Keys(holdings), frame.Series.Compare) {
		left := holdings[series].Good()
		if order := series.Compare(place.Series()); order < 0 {
			continue
		} else if order == 0 {
			left = left.Minus(frame.Span(0, place.N))
		}
		for ; !left.Empty(); left = left.Minus(left.Lowest(scrubPage)) {
			copies, err := survey.Select(series, left.Lowest(scrubPage))
			if err = cmp.Or(err, v.Problem()); err != nil {
				return err
			}
			for _, c := range copies {
				if !survey.HasRead(c) {
					err = pace(c.Key)
				}
				if err = cmp.Or(err, ctx.Err()); err != nil {
					return err
				}
				done += s.scrubNear(v, survey, c)
			}
		}
	}
	return pace(frame.Key{})
}

// scrubNear is scrubCopy, unless the copy is read with its neighbours. It returns the size of all that it has read.
func (s *store) scrubNear(v *disk.Volume, survey *disk.Survey, c disk.Located) (read int64) {
	if c.Packed() && !survey.HasRead(c) {
		_ = s.inSpareTime(s.life, v, func() error { read = survey.Read(c); return nil })
		flow := s.gate.begin(s.life, link.Background)
		for left := int(read); left > 0; {
			left -= flow.step(left)
		}
		flow.end()
	}
	// The survey's word may be days old, which is not enough to delete a twin on.
	if survey.Vouches(c) && !s.storage.Disk.HasElsewhere(v, c.Key) {
		return read
	}
	s.scrubCopy(v, c.Copy)
	return read + c.Size
}

// scrubCopy rereads a copy. If it is sound, the store needs no second one on another
// disk, as it has after a disk was away and its copies were replaced meanwhile.
func (s *store) scrubCopy(v *disk.Volume, c frame.Copy) {
	if s.verify(v, c) != nil {
		return // logged there
	}
	if err := s.storage.Disk.DropTwins(v, c); err != nil {
		s.Log.Warn("cannot delete a second copy on another disk", "key", c.Key.String(), "error", err)
	}
}

func (s *store) notePlace(v *disk.Volume, key frame.Key) {
	err := v.PutNotes(map[string][]byte{scrubNote: assert.Must(cbor.Marshal(key))})
	if err != nil && v.Problem() == nil {
		s.Log.Warn("cannot note the scrubber's place", "error", err)
	}
}

// verify reads a copy from the device. The disk takes a corrupt one out of the inventory, and repair does the rest.
func (s *store) verify(v *disk.Volume, c frame.Copy) error {
	flow := s.gate.begin(s.life, link.Background)
	defer flow.end()
	reread := func() (*disk.Reader, error) { return v.Reread(c.Key, c.Sum) }
	err := s.readWhole(s.life, s.inSpareTime, v, gatedWriter{io.Discard, flow}, reread)
	if err != nil && !errors.Is(err, disk.ErrNotFound) && !errors.Is(err, disk.ErrOutOfService) {
		s.Log.Error("bad copy", "key", c.Key.String(), "error", err)
	}
	return err
}
