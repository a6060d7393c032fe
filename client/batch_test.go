package client

import (
	"bufio"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"path"
	"strconv"
	"sync"
	"testing"
)

// The first frames' PUTs are held until a batch has come, so the others must not wait for those.
func TestSmallFramesShareARequestAndKeepTheirOwnAnswers(t *testing.T) {
	statusOf := func(n int) int { return []int{http.StatusCreated, http.StatusConflict, http.StatusGone}[n%3] }
	for _, proxyRefuses := range []bool{false, true} {
		batched := make(chan struct{})
		noteBatch := sync.OnceFunc(func() { close(batched) })
		c := twoSites(t, func(w http.ResponseWriter, r *http.Request) {
			if r.Method == http.MethodPut {
				<-batched
				n, _ := strconv.Atoi(path.Base(r.URL.Path))
				w.WriteHeader(statusOf(n))
				return
			}
			noteBatch()
			var answers []BatchAnswer
			for body := bufio.NewReader(r.Body); ; {
				var n, size int
				var sum, about string
				if _, err := fmt.Fscanln(body, &n, &size, &sum, &about); err != nil {
					break
				}
				data, _ := io.ReadAll(io.LimitReader(body, int64(size)))
				if string(data) != fmt.Sprint(n) || about != fmt.Sprintf(`{"name":"%d"}`, n) {
					t.Errorf("frame %d came as %q with %s", n, data, about)
				}
				answers = append(answers, BatchAnswer{Status: statusOf(n), Checksum: sum})
			}
			if proxyRefuses {
				w.WriteHeader(http.StatusRequestEntityTooLarge)
			}
			if len(answers) > MaxBatchFrames || json.NewEncoder(w).Encode(answers) != nil {
				t.Errorf("a batch of %d frames was not answered", len(answers))
			}
		}, unasked(t))
		var all sync.WaitGroup
		for n := range map[bool]int{false: 2 * MaxBatchFrames, true: 9}[proxyRefuses] {
			all.Go(func() {
				err := c.SendFrame(t.Context(), Outgoing{
					Name: Name{Run: 1, Stream: name.Stream, Frame: uint32(n)}, Data: fmt.Append(nil, n),
					Attributes: EncodeAttributes(map[string]string{"name": fmt.Sprint(n)}),
				})
				want := statusOf(n)
				if (err == nil) != (want == http.StatusCreated) || err != nil && StatusOf(err) != want {
					t.Errorf("frame %d gave %v, and not %d", n, err, want)
				}
			})
		}
		all.Wait()
	}
}
