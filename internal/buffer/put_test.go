package buffer

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/halcyon-daq/butterfly/internal/frame"
)

func TestNoChecksumOfARequestIsPassedOver(t *testing.T) {
	const adler, md5 = "adler32=024d0127", "md5=kAFQmDzST7DWlj99KOF/cg=="
	sum := frame.Key{Run: 1, Stream: "s"}.SumOf([]byte("abc")).String()
	for _, c := range []struct {
		header  http.Header
		refused bool
	}{
		{http.Header{"Digest": {md5, adler}}, false},
		{http.Header{"Digest": {md5 + ", ADLER32 = 024d0127"}}, false},
		{http.Header{"Digest": {adler, adler}}, false},
		{http.Header{"Digest": {adler, "adler32=00000001"}}, true},
		{http.Header{"Digest": {"adler32=00000001," + adler}}, true},
		{http.Header{"Butterfly-Checksum": {"", sum, sum}}, false},
		{http.Header{"Butterfly-Checksum": {sum, strings.Repeat("1", len(sum))}}, true},
	} {
		r := httptest.NewRequest(http.MethodPut, "/", nil)
		r.Header = c.header
		r.SetPathValue("run", "1")
		r.SetPathValue("stream", "s")
		r.SetPathValue("frame", "0")
		u, err := parseUpload(r, r.Body)
		if (err != nil) != c.refused {
			t.Errorf("%v gives the error %v", c.header, err)
		} else if err == nil && u.wantAdler == nil && u.wantSum == nil {
			t.Errorf("%v is passed over", c.header)
		}
	}
}
