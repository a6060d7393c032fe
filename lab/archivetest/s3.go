package archivetest

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"testing"
	"time"
)

// StartS3 serves an empty bucket until the test ends. A file whose Locality is TAPE is in a cold storage class.
func StartS3(t testing.TB) *Archive {
	a := Start(t, false)
	a.Do(func() { a.S3Region, a.Credential = "test", filepath.Join(t.TempDir(), "key") })
	if err := os.WriteFile(a.Credential, []byte("access:secret"), 0o600); err != nil {
		t.Fatal(err)
	}
	return a
}

func (a *Archive) serveObject(w http.ResponseWriter, r *http.Request, f *File) {
	cold := f.Locality == "TAPE"
	if cold {
		w.Header().Set("X-Amz-Storage-Class", "TAPE") // a site's own name
	}
	if cold && f.restoring && !a.Busy {
		f.Locality, f.restoring, cold = "DISK_AND_TAPE", false, false
	} else if cold && f.restoring {
		w.Header().Set("X-Amz-Restore", `ongoing-request="true"`)
	}
	switch {
	case r.URL.Query().Has("restore"):
		f.restoring, f.Mishaps = f.Mishaps == 0, max(f.Mishaps-1, 0)
		w.WriteHeader(http.StatusAccepted)
	case r.Method == http.MethodGet && cold:
		w.WriteHeader(http.StatusForbidden)
	default:
		w.Header().Set("ETag", f.tag())
		http.ServeContent(w, r, "", time.Time{}, bytes.NewReader(f.Data))
	}
}

// tag is no MD5, as under some encryptions.
func (f *File) tag() string { return cmp.Or(f.etag, fmt.Sprintf(`"%.16x"`, sha256.Sum256(f.Data))) }

// Rot spoils an object, and leaves its ETag as it was.
func (f *File) Rot() {
	f.etag = f.tag()
	f.Spoil()
}
