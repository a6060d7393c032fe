package lab

import (
	"bytes"
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"strings"

	"github.com/zeebo/xxh3"
)

const batchCheck = "batches"

// A batched frame is one of a request for many, with the checksum that is claimed for it.
type batched struct {
	sample
	checksum string
}

func inBatch(f sample) batched { return batched{f, fmt.Sprintf("%x", xxh3.Hash128(f.data).Bytes())} }

// newBatch makes the first stream's next frames. Every other one has attributes.
func (s *stage) newBatch(count, size int) (batch []batched) {
	for i := range count {
		f := newSample(s.Client.StreamNames()[0], s.quiet.next, size)
		if s.quiet.next++; i%2 == 1 {
			copy(f.data, labelMark)
		}
		batch = append(batch, inBatch(f))
	}
	return batch
}

func encodeBatch(batch []batched) []byte {
	var body bytes.Buffer
	for _, f := range batch {
		line := fmt.Sprintf("%d %d %s %s", f.Frame, len(f.data), f.checksum, f.encodedAttributes())
		body.WriteString(strings.TrimSpace(line) + "\n")
		body.Write(f.data)
	}
	return body.Bytes()
}

func (s *stage) batchURL(stream string) string {
	return s.quietURL(s.Client.Streams[stream], "/streams/"+stream+"/frames")
}

// postBatch requires an answer for each frame, with the frame's own checksum if it was kept, and returns the statuses.
func (s *stage) postBatch(batch []batched) (statuses []int) {
	a := s.Client.Do(s.ctx, http.MethodPost, s.batchURL(batch[0].Stream), encodeBatch(batch))
	var answers []struct {
		Status   int
		Checksum string
	}
	whole := a.Status == http.StatusOK && json.Unmarshal(a.Body, &answers) == nil && len(answers) == len(batch)
	if !s.require(batchCheck, whole, "each of %d frames has an answer: %v", len(batch), a) {
		return nil
	}
	for i, answer := range answers {
		s.require(batchCheck, answer.Status/100 != 2 || answer.Checksum == batch[i].checksum,
			"%s has the checksum %s, and the answer %+v", batch[i].Key, batch[i].checksum, answer)
		statuses = append(statuses, answer.Status)
	}
	return statuses
}

func (s *stage) expectBatch(batch []batched, want ...int) {
	got := s.postBatch(batch)
	s.require(batchCheck, slices.Equal(got, want), "a batch gets %v, and should get %v", got, want)
}

// mixBatch sends batches that are partly or wholly wrong, and returns the frames that must have been kept.
func (s *stage) mixBatch() (kept []sample) {
	batch := s.newBatch(6, 1000)
	s.expectBatch(batch[:2], http.StatusCreated, http.StatusCreated)
	body := encodeBatch(batch[2:])
	a := s.Client.Do(s.ctx, http.MethodPost, s.batchURL(batch[0].Stream), body[:len(body)-1])
	s.require(batchCheck, a.Status == http.StatusBadRequest, "a batch that is cut short gets 400: %v", a)

	conflicting := inBatch(newSample(batch[0].Stream, batch[0].Frame, 1000))
	damaged := batched{batch[4].sample, batch[5].checksum}
	s.expectBatch([]batched{batch[5], conflicting, batch[2], batch[1], damaged, batch[3]},
		http.StatusCreated, http.StatusConflict, http.StatusCreated,
		http.StatusOK, http.StatusBadRequest, http.StatusCreated)
	s.expectBatch(batch[3:5], http.StatusOK, http.StatusCreated)
	for _, f := range batch {
		kept = append(kept, f.sample)
	}
	return kept
}

// sendBatches overfills a buffer that reaches no site, and cuts its power. Each frame's fate must match its own answer.
func sendBatches(s *stage, a, b string) {
	const count, size = 37, 50_000 // so that the buffer fills within a batch
	defer s.newRun()()
	s.open(batchCheck, `{"period":"1s"}`)
	heal := s.cut(readout)
	kept := s.mixBatch()
	var refused []sample
	for sent := 0; len(refused) < count && sent < 2*Capacity; sent += count * size {
		batch := s.newBatch(count, size)
		for i, status := range s.postBatch(batch) {
			if status == http.StatusCreated {
				kept = append(kept, batch[i].sample)
			} else if s.require(batchCheck, status == http.StatusServiceUnavailable, "a frame gets %d", status) {
				refused = append(refused, batch[i].sample)
			}
		}
	}
	s.hold(0, s.cutPower(s.all("buffer")), heal)
	s.require(batchCheck, len(refused) > 0, "a buffer refuses some frames, after %d", len(kept))
	s.awaitSaved(batchCheck, kept)
	s.requireAttributes(a, kept)
	s.requireAttributes(b, kept)
	s.everywhere(batchCheck, "each refused frame has its loss record", func(keeper string) bool {
		stream := s.stream(keeper, kept[0].Stream)
		return !slices.ContainsFunc(refused, func(f sample) bool {
			r, _ := stream.Unsaved.Find(f.Frame)
			return r.State != "lost" || r.Reason != "throttled"
		})
	})
	s.requireOK(batchCheck, "prompt", kept)
}
