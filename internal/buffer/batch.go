package buffer

import (
	"bytes"
	"cmp"
	"errors"
	"io"
	"net/http"
	"strconv"
	"strings"
	"sync"

	"github.com/halcyon-daq/butterfly/client"
	"github.com/halcyon-daq/butterfly/internal/base/sched"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/internal/transport/wire"
)

// postBatch is one request for many frames. Each stands for a PUT, and goes the way of one. They go at the same time,
// and so share the disk's syncs.
const postBatch = "POST /v1/runs/{run}/streams/{stream}/frames"

var errBatchTooLarge = wire.Errorf(http.StatusRequestEntityTooLarge,
	"a batch may have at most %d frames and %d bytes; nothing was kept", client.MaxBatchFrames, client.MaxBatchBytes)

// A batched is one frame of a batch, as its sender wrote it.
type batched struct {
	number, checksum, attributes string
	data                         []byte
}

// putBatch answers for each frame of a batch. It keeps none unless the whole body has come.
func (b *buffer) putBatch(w http.ResponseWriter, r *http.Request) error {
	// What is wrong with the path or the query is wrong with every frame.
	terms, err := parseUpload(termsOf(r))
	if err != nil {
		return err
	}
	var answers []client.BatchAnswer
	shared := new(progress)
	work := func() error {
		frames, err := readBatch(w, r, shared)
		answers = b.settleAll(r, frames, shared)
		return err
	}
	if terms.reports {
		err = shared.report(w, work)
	} else {
		err = work()
	}
	if err != nil {
		return err
	}
	return wire.WriteJSON(w, http.StatusOK, answers)
}

func (b *buffer) settleAll(r *http.Request, frames []batched, shared *progress) []client.BatchAnswer {
	answers := make([]client.BatchAnswer, len(frames))
	var all sync.WaitGroup
	for i, f := range frames {
		all.Go(func() {
			sched.GrowStack()
			put := f.asPut(r)
			var err error
			if answers[i], err = b.settleBatched(put, f.data, shared); err != nil {
				b.turnAway(put, err)
				status := cmp.Or(wire.Status(err), http.StatusInternalServerError)
				answers[i] = client.BatchAnswer{Status: status, Detail: err.Error()}
			}
			shared.steps.Add(1)
		})
	}
	all.Wait()
	return answers
}

func (b *buffer) settleBatched(put *http.Request, data []byte, shared *progress) (client.BatchAnswer, error) {
	if limit := int64(b.frameLimit(put)); put.ContentLength > limit {
		return client.BatchAnswer{}, tooLarge(limit)
	}
	u, err := b.prepare(put, bytes.NewReader(data))
	if err != nil {
		return client.BatchAnswer{}, err
	}
	u.progress = shared
	status, _, err := b.settle(put.Context(), u)
	if err != nil {
		return client.BatchAnswer{}, err
	}
	return client.BatchAnswer{Status: status, Checksum: u.sum().String()}, nil
}

// termsOf is a PUT with all that the frames of a batch have in common.
func termsOf(batch *http.Request) *http.Request { return batched{number: "0"}.asPut(batch) }

// asPut is the request that would have brought this frame alone, without its body.
func (f batched) asPut(batch *http.Request) *http.Request {
	put := new(http.Request{
		Method: http.MethodPut, URL: batch.URL, ContentLength: int64(len(f.data)),
		Header: http.Header{"Butterfly-Checksum": {f.checksum}, frame.AttributesHeader: {f.attributes}},
	}).WithContext(batch.Context())
	put.SetPathValue("run", batch.PathValue("run"))
	put.SetPathValue("stream", batch.PathValue("stream"))
	put.SetPathValue("frame", f.number)
	put.Pattern = putFrame
	return put
}

// readBatch reads a whole batch, or refuses one that is too large as soon as that is known.
func readBatch(w http.ResponseWriter, r *http.Request, p *progress) ([]batched, error) {
	if r.ContentLength > client.MaxBatchBytes {
		return nil, errBatchTooLarge
	}
	body := bytes.NewBuffer(make([]byte, 0, max(r.ContentLength, 0)+bytes.MinRead))
	if _, err := body.ReadFrom(io.LimitReader(io.TeeReader(wire.Body(w, r), p), client.MaxBatchBytes+1)); err != nil {
		return nil, wire.Errorf(http.StatusBadRequest, "the batch broke off, and nothing was kept: %w", err)
	}
	if body.Len() > client.MaxBatchBytes {
		return nil, errBatchTooLarge
	}
	return parseBatch(body.Bytes())
}

// parseBatch finds where each frame begins and ends. Whatever else is wrong with a frame is wrong with it alone.
func parseBatch(body []byte) (frames []batched, _ error) {
	for len(body) > 0 {
		if len(frames) == client.MaxBatchFrames {
			return nil, errBatchTooLarge
		}
		line, rest, whole := bytes.Cut(body, []byte("\n"))
		fields := append(strings.SplitN(string(line), " ", 4), "", "", "")
		size, err := strconv.ParseUint(fields[1], 10, 31)
		if !whole || err != nil || fields[2] == "" {
			err = errors.New(`its line is not "NUMBER SIZE CHECKSUM", with or without attributes`)
		} else if int(size) > len(rest) {
			err = errors.New("its bytes end early")
		}
		if err != nil {
			return nil, wire.Errorf(http.StatusBadRequest,
				"after %d frames, the next of the batch is malformed, and nothing was kept: %w", len(frames), err)
		}
		frames, body = append(frames, batched{fields[0], fields[2], fields[3], rest[:size]}), rest[size:]
	}
	return frames, nil
}
