package bundle

import (
	"bytes"
	"encoding/xml"
	"fmt"
	"io"
	"net/http"
	"os"
	"testing"
)

func TestALargeBundleGoesToS3InParts(t *testing.T) {
	defer func(size int64) { partSize = size }(partSize)
	partSize = 1000
	_, file := example()
	for ending, want := range map[string]string{"<CompleteMultipartUploadResult/>": "", "<Error/>": "Error"} {
		a, parts, aborted := newSoundArchive(t), map[string][]byte{}, false
		var joined []byte
		a.door = func(w http.ResponseWriter, r *http.Request) bool {
			body, _ := io.ReadAll(r.Body)
			switch query := r.URL.Query(); {
			case query.Has("uploads"):
				fmt.Fprint(w, "<Result><UploadId>7</UploadId></Result>")
			case r.Method == http.MethodPut:
				w.Header().Set("ETag", query.Get("partNumber"))
				parts[query.Get("partNumber")] = body
			case r.Method == http.MethodDelete:
				aborted = true
			default:
				var whole struct{ Part []struct{ ETag string } }
				xml.Unmarshal(body, &whole)
				for _, p := range whole.Part {
					joined = append(joined, parts[p.ETag]...)
				}
				fmt.Fprint(w, ending)
			}
			return true
		}
		a.config.S3Region = "default"
		os.WriteFile(a.config.Credential, []byte("id:key"), 0o600)
		archive, _ := OpenArchive(a.config)
		expect(t, archive.Put(t.Context(), fileOf("bundle", file), senderOf(file)), want)
		if len(parts) < 2 || !bytes.Equal(joined, file) || aborted != (want != "") {
			t.Errorf("%d parts made %d of %d bytes; aborted: %t", len(parts), len(joined), len(file), aborted)
		}
	}
}
