package client

import (
	"bufio"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"iter"
	"net/http"
	"net/url"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/halcyon-daq/butterfly/internal/base/clock"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
)

// A Feed chooses time slices. The zero value is all those of whichever run is being taken, from the newest on.
type Feed struct {
	// Run, if set, is the only run. Its slices come from the first on, and the feed ends with it.
	Run *uint64
	// Every, if set, keeps only the slices whose numbers are its multiples.
	Every uint32
	// Streams, if set, are the only streams. * matches as in a shell.
	Streams []string
}

// A SliceNotice says that a time slice can be read: the frames that have one number, in all the streams that owe it.
type SliceNotice struct {
	Run   uint64 `json:"run"`
	Frame uint32 `json:"frame"`
	// Streams have a frame that can be read. Missing says of the others why not: lost, archived or unknown.
	Streams []string          `json:"streams"`
	Missing map[string]string `json:"missing"`
	// Skipped counts the slices that were left out just before this one, because the reader was too slow, or because
	// they had no frame to read.
	Skipped uint64 `json:"skipped"`
}

// A FeedStep is a keeper's answer to a request for the next slice.
type FeedStep struct {
	// Cursor is to be given with the next request, at any keeper.
	Cursor string `json:"cursor"`
	// Slice is nil if none has come meanwhile. Ended says that none will.
	Slice *SliceNotice `json:"slice,omitempty"`
	Ended bool         `json:"ended,omitempty"`
	// Sources are addresses at stores, which need no token. Each gives some of the slice's frames in one answer.
	Sources []string `json:"sources,omitempty"`
}

// A SlicedFrame is the line of JSON that comes before each frame's bytes, in the answer of a FeedStep's source.
type SlicedFrame struct {
	Stream   string `json:"stream"`
	Size     int64  `json:"size"`
	Checksum string `json:"checksum"`
}

// A Slice is a time slice with its frames, by stream.
type Slice struct {
	SliceNotice
	Frames map[string][]byte
}

// sliceReads is how many requests for a slice's frames are made at once.
const sliceReads = 16

// Slices yields each time slice as it becomes whole, in order. A caller that falls behind skips to the newest.
// Each frame is checked against its checksum.
func (c *Client) Slices(ctx context.Context, feed Feed) iter.Seq2[Slice, error] {
	return func(yield func(Slice, error) bool) {
		query := feed.query()
		query.Set("sources", "true")
		for step, err := range c.feedSteps(ctx, query) {
			var slice Slice
			if err == nil {
				slice, err = c.readSlice(ctx, step)
			}
			if !yield(slice, err) || err != nil {
				return
			}
		}
	}
}

// SliceNotices is Slices without the frames' bytes.
func (c *Client) SliceNotices(ctx context.Context, feed Feed) iter.Seq2[SliceNotice, error] {
	return func(yield func(SliceNotice, error) bool) {
		for step, err := range c.feedSteps(ctx, feed.query()) {
			if !yield(*cmp.Or(step.Slice, &SliceNotice{}), err) {
				return
			}
		}
	}
}

// feedSteps yields the answers that have a slice.
func (c *Client) feedSteps(ctx context.Context, query url.Values) iter.Seq2[FeedStep, error] {
	return func(yield func(FeedStep, error) bool) {
		for {
			step, err := get[FeedStep](ctx, c, "/v1/slices?"+query.Encode())
			switch {
			case errors.Is(err, ErrBehind) && clock.Sleep(ctx, time.Second): // for as long as a keeper answers
				continue
			case err != nil:
				yield(FeedStep{}, err)
				return
			case step.Ended, step.Slice != nil && !yield(step, nil):
				return
			}
			query.Set("after", step.Cursor)
		}
	}
}

func (f Feed) query() url.Values {
	query := url.Values{"every": {fmt.Sprint(max(f.Every, 1))}}
	if f.Run != nil {
		query.Set("run", fmt.Sprint(*f.Run))
	}
	if len(f.Streams) > 0 {
		query.Set("streams", strings.Join(f.Streams, ","))
	}
	return query
}

// readSlice reads what a slice's sources give, and then each other frame by itself.
func (c *Client) readSlice(ctx context.Context, step FeedStep) (Slice, error) {
	var got sync.Map
	var sources errgroup.Group
	sources.SetLimit(sliceReads)
	for _, source := range step.Sources {
		sources.Go(func() error { return c.readSource(ctx, source, &got) })
	}
	_ = sources.Wait() // a keeper names another store for what is left

	slice := Slice{*step.Slice, map[string][]byte{}}
	frames := make([][]byte, len(slice.Streams))
	rest, ctx := errgroup.WithContext(ctx)
	rest.SetLimit(sliceReads)
	for i, stream := range slice.Streams {
		if data, has := got.Load(stream); has {
			frames[i] = data.([]byte)
			continue
		}
		rest.Go(func() (err error) {
			frames[i], err = c.Get(ctx, Name{Run: slice.Run, Stream: stream, Frame: slice.Frame})
			return err
		})
	}
	if err := rest.Wait(); err != nil {
		return Slice{}, err
	}
	for i, stream := range slice.Streams {
		slice.Frames[stream] = frames[i]
	}
	return slice, nil
}

// readSource keeps the frames of one answer whose checksums hold, by stream.
func (c *Client) readSource(ctx context.Context, source string, got *sync.Map) error {
	resp, err := c.do(ctx, request{method: http.MethodGet, url: source, ticketed: true})
	if err != nil {
		return err
	}
	defer resp.Body.Close()
	for body := bufio.NewReader(resp.Body); ; {
		var head SlicedFrame
		line, err := body.ReadBytes('\n')
		if err := cmp.Or(err, json.Unmarshal(line, &head)); err != nil {
			return err
		}
		data := make([]byte, max(head.Size, 0))
		if _, err := io.ReadFull(body, data); err != nil {
			return err
		}
		if frame.SumOf(data).String() == head.Checksum && frame.CheckName(head.Stream) == nil {
			got.Store(head.Stream, data)
		}
	}
}
