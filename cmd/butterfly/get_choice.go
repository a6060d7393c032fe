package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"time"
	"unicode"

	"github.com/spf13/cobra"

	"github.com/halcyon-daq/butterfly/client"
	"github.com/halcyon-daq/butterfly/internal/model/attachment"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
)

// A choice is what `get` makes of frames' attributes: which frames it fetches, and what it calls their files.
type choice struct {
	since, until time.Time
	byName       bool

	// listed has the frames that the stores list, by stream, and chosen those of them that are in the interval.
	listed, chosen map[string]frame.Set
	// named has the chosen frames whose files get their own names.
	named map[client.Name]client.Frame
}

func (c *choice) addFlags(cmd *cobra.Command) {
	cmd.Flags().Func("since", "only frames from this `time` on: 2027-03-01, 2027-03-01T14:00:00.5Z, or 2h ago",
		func(text string) (err error) {
			c.since, _, err = parseTime(text)
			return err
		})
	cmd.Flags().Func("until", "only frames before this `time`; a day is one of UTC, and is included",
		func(text string) (err error) {
			_, c.until, err = parseTime(text)
			return err
		})
	cmd.Flags().BoolVar(&c.byName, "names", false, "with --dir, write frames under the names that they were sent with")
	for _, flag := range []string{"since", "until", "names"} {
		for _, other := range []string{"pass", "file", "checksum"} {
			cmd.MarkFlagsMutuallyExclusive(flag, other)
		}
	}
}

func (c *choice) byTime() bool { return !c.since.IsZero() || !c.until.IsZero() }

func (c *choice) check(dir string) error {
	switch {
	case c.byName && dir == "":
		return errors.New("--names needs --dir")
	case !c.until.IsZero() && !c.since.Before(c.until):
		return errors.New("--since must be before --until")
	}
	return nil
}

// timeOf is a frame's time by its detector or, failing that, when it reached its buffer.
func timeOf(f client.Frame) (_ time.Time, byDetector bool) {
	if t, err := frame.ParseTime(f.Attributes["time"]); err == nil {
		return t, true
	}
	return f.Closed, false
}

func (c *choice) includes(t time.Time) bool {
	return (c.since.IsZero() || !t.Before(c.since)) && (c.until.IsZero() || t.Before(c.until))
}

// choose goes through the frames of some streams, or of all. If any are given, it looks only at those.
func (g *getter) choose(ctx context.Context, run uint64, stream string, given frame.Set) error {
	if !g.byTime() && !g.byName {
		return nil
	}
	streams, err := g.streamsOf(ctx, run, stream)
	if err != nil {
		return err
	}
	g.listed, g.chosen, g.named = map[string]frame.Set{}, map[string]frame.Set{}, map[client.Name]client.Frame{}
	chosen, untimed := 0, 0
	for _, stream := range streams {
		frames, err := g.lister().Frames(ctx, run, stream)
		if err != nil {
			return err
		}
		untimed += g.add(client.Name{Run: run, Stream: stream}, frames, given)
		chosen += g.chosen[stream].Len()
	}
	if untimed > 0 {
		fmt.Fprintf(g.notes, "Note: %d frames have no detector time, and go by when they reached a buffer.\n", untimed)
	}
	if g.byTime() && chosen == 0 {
		fmt.Fprintln(g.notes, "Note: no frame has a time in that interval.")
	}
	if g.dropUnfitNames(g.dir); g.byName && len(g.named) < chosen {
		fmt.Fprintf(g.notes, "Note: %d frames are written under their numbers. Each has no name, shares it with "+
			"another frame or file, or has one that is not a plain file's.\n", chosen-len(g.named))
	}
	return nil
}

func (g *getter) lister() *client.Client {
	if g.local {
		return g.client.At(g.site)
	}
	return g.client
}

func (g *getter) streamsOf(ctx context.Context, run uint64, only string) (streams []string, _ error) {
	if only != "" {
		return []string{only}, nil
	}
	catalog, err := g.client.Catalog(ctx, run)
	for _, s := range catalog.Streams {
		streams = append(streams, s.Stream)
	}
	return streams, err
}

// add takes in a stream's listing. It counts the frames that it had to judge without their detector's time.
func (c *choice) add(name client.Name, frames []client.Frame, given frame.Set) (untimed int) {
	var listed, chosen []uint32
	for _, f := range frames {
		if !given.Empty() && !given.Has(f.Frame) {
			continue
		}
		listed = append(listed, f.Frame)
		t, byDetector := timeOf(f)
		if c.byTime() && !byDetector {
			untimed++
		}
		if !c.includes(t) {
			continue
		}
		chosen = append(chosen, f.Frame)
		if own := f.Attributes["name"]; c.byName && isPlainName(own) && !f.Conflict {
			name.Frame, f.Attributes = f.Frame, map[string]string{"name": own}
			c.named[name] = f
		}
	}
	c.listed[name.Stream], c.chosen[name.Stream] = frame.SetOf(listed...), frame.SetOf(chosen...)
	return untimed
}

// numberedName matches the names that `get` itself gives to files.
var numberedName = regexp.MustCompile(`^\d+\.[\w-]+\.\d{6,}(\.[\w-]+(\.files)?)?$`)

// isPlainName refuses a name that leads elsewhere, hides its file, passes for an option, or does not print as it is.
func isPlainName(name string) bool {
	return attachment.CheckName(name) == nil && name[0] != '.' && name[0] != '-' &&
		!numberedName.MatchString(name) &&
		!strings.ContainsFunc(name, func(r rune) bool { return r == '\\' || !unicode.IsGraphic(r) })
}

// dropUnfitNames takes its name from each frame that would replace another, or a file that has other bytes.
// Some filesystems ignore case.
func (c *choice) dropUnfitNames(dir string) {
	users := map[string]int{}
	for _, f := range c.named {
		users[strings.ToLower(f.Attributes["name"])]++
	}
	for name, f := range c.named {
		if own := f.Attributes["name"]; users[strings.ToLower(own)] > 1 || !isFreeFor(filepath.Join(dir, own), f) {
			delete(c.named, name)
		}
	}
}

// isFreeFor reports whether a path has nothing, or has this very frame's bytes from an earlier `get`.
func isFreeFor(path string, f client.Frame) bool {
	info, err := os.Lstat(path)
	if err != nil || !info.Mode().IsRegular() || info.Size() != f.Size {
		return errors.Is(err, os.ErrNotExist)
	}
	file, err := os.Open(path)
	if err != nil {
		return false
	}
	defer file.Close()
	hasher := frame.NewHasher()
	_, err = io.Copy(hasher, file)
	return err == nil && hasher.Sum().String() == f.Checksum
}

// saveNamed gives a frame's file its own name, or the numbered path if another file has taken that meanwhile.
func (g *getter) saveNamed(r *client.Reader, f client.Frame, numbered string) error {
	path, whole := filepath.Join(g.dir, f.Attributes["name"]), partialBeside(numbered)
	if err := copyWhole(whole, r); err != nil {
		return err
	}
	defer os.Remove(whole)
	// A link replaces nothing, unlike a renaming. Not every filesystem has links.
	if os.Link(whole, path) != nil {
		if !isFreeFor(path, f) {
			g.printing.Lock()
			fmt.Fprintf(g.notes, "Note: %s has appeared meanwhile, so its frame is written as %s.\n", path, numbered)
			g.printing.Unlock()
			path = numbered
		}
		if err := os.Rename(whole, path); err != nil {
			return err
		}
	}
	return g.report(fetched{path, r.Size, r.Checksum, r.Attributes})
}

// narrow gives those of some frames that are in the interval. It fails if the time of any is unknown.
func (c *choice) narrow(stream string, frames frame.Set) (frame.Set, error) {
	if !c.byTime() {
		return frames, nil
	}
	if unlisted := frames.Minus(c.listed[stream]); !unlisted.Empty() {
		return nil, fmt.Errorf("the choice by time is %w: no store has listed frames %.200s of %s",
			client.ErrIncomplete, unlisted, stream)
	}
	return frames.Intersect(c.chosen[stream]), nil
}

// leavesOut reports whether a frame of a whole run is not to be fetched because of its time.
func (g *getter) leavesOut(name client.Name) bool {
	in, err := g.narrow(name.Stream, frame.SetOf(name.Frame))
	if err != nil {
		g.lack.Store(&err)
	}
	return in.Empty()
}
