package wire

import (
	"cmp"
	"fmt"
	"io"
	"mime"
	"mime/multipart"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/halcyon-daq/butterfly/internal/base/assert"
)

// served gives the status of an answer for ten digits, and then each of its ranges with its bytes.
func served(t *testing.T, headers string) string {
	r, w := httptest.NewRequest(http.MethodGet, "/", nil), httptest.NewRecorder()
	for line := range strings.Lines(headers) {
		name, value, _ := strings.Cut(strings.TrimSpace(line), ": ")
		r.Header.Set(name, value)
	}
	content := Content{Bytes: strings.NewReader("0123456789"), Size: 10, Checksum: "a", Modified: time.Unix(1e9, 0)}
	err := content.Serve(w, r)
	if length := w.Header().Get("Content-Length"); cmp.Or(length, "0") != fmt.Sprint(w.Body.Len()) {
		t.Errorf("%q: the length is given as %s, and is %d", headers, length, w.Body.Len())
	}
	words := []string{fmt.Sprint(cmp.Or(Status(err), w.Code)), w.Header().Get("Content-Range")}
	if _, parameters, _ := mime.ParseMediaType(w.Header().Get("Content-Type")); parameters["boundary"] == "" {
		words = append(words, w.Body.String())
	} else {
		parts := multipart.NewReader(w.Body, parameters["boundary"])
		for p, err := parts.NextPart(); err == nil; p, err = parts.NextPart() {
			words = append(words, p.Header.Get("Content-Range"), string(assert.Must(io.ReadAll(p))))
		}
	}
	return strings.Join(strings.Fields(strings.Join(words, " ")), " ")
}

func TestRangesAndPreconditions(t *testing.T) {
	const whole, none = "200 0123456789", "416 bytes */10"
	for _, c := range []struct{ headers, want string }{
		{"", whole},
		{"Range: items=0-5", whole},
		{"Range: Bytes=1-2", "206 bytes 1-2/10 12"},
		{"Range: bytes=8-", "206 bytes 8-9/10 89"},
		{"Range: bytes=-2", "206 bytes 8-9/10 89"},
		{"Range: bytes=-99", "206 bytes 0-9/10 0123456789"},
		{"Range: bytes=8-99999999999999999999", "206 bytes 8-9/10 89"},
		{"Range: bytes=-0,10-,3-3", "206 bytes 3-3/10 3"},
		{"Range: bytes=7-8, ,0-0", "206 bytes 7-8/10 78 bytes 0-0/10 0"},
		{"Range: bytes=1-,2-", "206 bytes 1-9/10 123456789 bytes 2-9/10 23456789"},
		{"Range: bytes=-0", none},
		{"Range: bytes=10-", none},
		{"Range: bytes=2-1", none},
		{"Range: bytes=-", none},
		{"Range: bytes=1", none},
		{"Range: bytes=+1-2", none},
		{"Range: bytes=1-2-3", none},
		{"Range: bytes=1-2\nIf-Range: " + ETag("a"), "206 bytes 1-2/10 12"},
		{"Range: bytes=1-2\nIf-Range: " + ETag("b"), whole},
		{"If-None-Match: " + ETag("a"), "304"},
		{"If-Match: " + ETag("b"), "412"},
	} {
		if got := served(t, c.headers); got != c.want {
			t.Errorf("%q gave %q, not %q", c.headers, got, c.want)
		}
	}
}

func FuzzRanges(f *testing.F) {
	f.Add("bytes=0-4,-3,7-", uint32(9))
	f.Fuzz(func(t *testing.T, header string, size uint32) {
		ranges, _ := parseRanges(header, int64(size))
		for _, r := range ranges {
			if r.start < 0 || r.length <= 0 || r.length > int64(size)-r.start {
				t.Errorf("%v is not within the file", r)
			}
		}
	})
}
