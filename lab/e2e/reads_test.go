package e2e

import (
	"bytes"
	"fmt"
	"net/http"
	"os"
	"runtime"
	"strings"
	"testing"

	"github.com/halcyon-daq/butterfly/internal/command/local"
	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
)

// withLargeFrames is a cluster without workers, in which both sites have some frames of 50 MB.
func withLargeFrames(t *testing.T, count uint32) (o outsider, frames [][]byte) {
	shape := leanShape()
	shape.Sites[0].Workers, shape.Sites[1].Workers = 0, 0
	o = newUser(t, shape).outsider()
	for n := range count {
		key, data := frame.Key{Run: 1, Stream: "s000", N: n}, noise(50e6)
		o.offer(key, "?wait=60s", data, http.StatusCreated)
		o.serves(key.String()+"?local=true", data)
		frames = append(frames, data)
	}
	return o, frames
}

// bytesRead is what the stores have read, from disks and sockets.
func (u user) bytesRead() (total int64) {
	for _, n := range u.Info().Nodes {
		if strings.Contains(n.Name, string(cluster.Store)) {
			var read int64
			must(fmt.Sscanf(string(must(os.ReadFile(fmt.Sprintf("/proc/%d/io", n.PID)))), "rchar: %d", &read))
			total += read
		}
	}
	return total
}

func TestARedirectThatIsNotFollowedReadsNothing(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("it reads /proc")
	}
	o, frames := withLargeFrames(t, 1)
	url := o.keepers()[0] + "/v1/runs/1/streams/s000/frames/0"
	before := o.bytesRead()
	o.serves("runs/1/streams/s000/frames/0", frames[0])
	followed := (o.bytesRead() - before) / int64(len(o.keepers()))

	o.http.CheckRedirect = func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }
	before = o.bytesRead()
	for range 20 {
		if status, answer := o.ask(http.MethodGet, url, nil); status != http.StatusTemporaryRedirect {
			t.Fatalf("%d: %s", status, answer)
		}
	}
	ignored := o.bytesRead() - before
	t.Logf("a whole GET made the stores read %d bytes, and 20 that stopped at the redirect %d", followed, ignored)
	if followed < 50e6 || ignored >= 50e6 {
		t.Error("only a GET that follows its redirect should read the frame")
	}
}

// The outsider asks once, and neither resumes nor checks what it gets.
func TestACorruptCopyIsNeverServed(t *testing.T) {
	o, frames := withLargeFrames(t, 3)
	url := o.Info().Sites[local.Ridgeway][0] + "/v1/runs/1/streams/s000/frames/"
	for n, offset := range []int{0, 30e6, 30e6} {
		flipBit(t, o.Config.Node("ridgeway-store-0").Dir, frames[n][offset:][:1000])
	}
	for n := range 2 {
		if status, answer := o.ask(http.MethodGet, fmt.Sprint(url, n), nil); status != http.StatusOK || !bytes.Equal(answer, frames[n]) {
			t.Errorf("frame %d should come whole from the other site, but got %d: %.200q", n, status, answer)
		}
	}
	if status, answer := o.ask(http.MethodGet, url+"2?local=true", nil); status != http.StatusNotFound {
		t.Errorf("the site has no good copy, but got %d: %.200q", status, answer)
	}
}
