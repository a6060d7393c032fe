package e2e

import (
	"bytes"
	"crypto/sha256"
	"encoding/base64"
	"fmt"
	"io"
	"maps"
	"net/http"
	"testing"

	"github.com/halcyon-daq/butterfly/internal/config/cluster"
)

// putWith sends bytes, in chunks if there is a trailer, and returns the answer's status.
func (u user) putWith(url string, data []byte, header, trailer http.Header) int {
	req := must(http.NewRequestWithContext(u.t.Context(), http.MethodPut, url, bytes.NewReader(data)))
	maps.Copy(req.Header, header)
	req.Header.Set("Authorization", "Bearer "+u.Info().Token)
	if trailer != nil {
		req.Trailer, req.ContentLength = trailer, -1
	}
	resp := must(u.outsider().http.Do(req))
	defer resp.Body.Close()
	must(io.Copy(io.Discard, resp.Body))
	return resp.StatusCode
}

func (u user) frameURL(n int) string {
	return fmt.Sprintf("%s/v1/runs/1/streams/s000/frames/%d", u.Info().Streams["s000"], n)
}

func contentDigest(data []byte) http.Header {
	sum := sha256.Sum256(data)
	return http.Header{"Content-Digest": {"sha-256=:" + base64.StdEncoding.EncodeToString(sum[:]) + ":"}}
}

// Bug 951.
func TestAnUploadThatContradictsItsDigestIsNotKept(t *testing.T) {
	u := newUser(t, leanShape())
	meant, other := noise(frameSize), noise(frameSize)
	sum, keeper := sha256.Sum256(meant), "https://"+u.Config.Select("", cluster.Keeper)[0].Addr
	file := fmt.Sprintf("%s/v1/files/%x", keeper, sum[:16])
	for _, c := range []struct {
		what            string
		url             string
		data            []byte
		header, trailer http.Header
		want            int
	}{
		{"a wrong run", keeper + "/v1/runs/1", []byte("{}"), contentDigest(meant), nil, http.StatusBadRequest},
		{"a wrong frame", u.frameURL(0), other, contentDigest(meant), nil, http.StatusBadRequest},
		{"a frame with a wrong trailer", u.frameURL(0), other, nil, contentDigest(meant), http.StatusBadRequest},
		{"the frame", u.frameURL(0), meant, nil, contentDigest(meant), http.StatusCreated},
		{"a repeat with a wrong digest", u.frameURL(0), meant, contentDigest(other), nil, http.StatusBadRequest},
		{"a file with a wrong digest", file, meant, contentDigest(other), nil, http.StatusBadRequest},
		{"the file", file, meant, contentDigest(meant), nil, http.StatusCreated},
		{"the file again, with a wrong digest", file, meant, contentDigest(other), nil, http.StatusBadRequest},
	} {
		var got int
		until(t, func() error {
			if got = u.putWith(c.url, c.data, c.header, c.trailer); got == http.StatusServiceUnavailable {
				return fmt.Errorf("the keeper is not ready for %s", c.what)
			}
			return nil
		})
		if got != c.want {
			t.Errorf("%s got %d, not %d", c.what, got, c.want)
		}
	}
}
