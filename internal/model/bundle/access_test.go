package bundle

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"os"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/halcyon-daq/butterfly/internal/base/assert"
)

// Bug 2510.
func TestAnotherHostIsShownTheTokenOnlyOnDemand(t *testing.T) {
	a := newSoundArchive(t)
	a.redirect(307)
	a.atPool = refuse(404, func(r *http.Request) bool {
		if r.Header.Get("Authorization") != "" {
			t.Error("the data server is shown the token")
		}
		return true
	})
	expect(t, a.check(t), "404")
}

func asS3(a *soundArchive) *Archive {
	a.config.S3Region, a.config.DiskOnly = "default", true
	os.WriteFile(a.config.Credential, []byte("id:key"), 0o600)
	return assert.Must(OpenArchive(a.config))
}

// Bug 2606. The signer leaves the default port out of the host that it signs.
func TestTheDefaultPortIsNotSent(t *testing.T) {
	a := newSoundArchive(t)
	a.config.URL = "https://s3.example:443/bucket"
	access := assert.Must(asS3(a).ReadAccess(t.Context(), File{Path: "7/b.tar"}))
	if !strings.HasPrefix(access.URL, "https://s3.example/bucket/7/b.tar?") {
		t.Errorf("the address is %s", access.URL)
	}
}

// Bug 2605.
func TestARefusalSaysWhatWasRefused(t *testing.T) {
	a := newSoundArchive(t)
	a.door = func(w http.ResponseWriter, _ *http.Request) bool {
		w.WriteHeader(http.StatusForbidden)
		io.WriteString(w, "<Error><Code>AccessDenied</Code></Error>")
		return true
	}
	archive := asS3(a)
	defer archive.Close()
	expect(t, archive.Claim(t.Context(), "a", "b"), "s3:ListBucket")
	expect(t, archive.Put(t.Context(), fileOf("7/b", nil), senderOf(nil)),
		`7/b: the archive answers 403 Forbidden to PUT ("AccessDenied")`)
}

// Bug 2321.
func TestADoorThatRedirectsIsSentNoBytes(t *testing.T) {
	a, atDoor := newSoundArchive(t), make(chan int64, 1)
	a.door = func(w http.ResponseWriter, r *http.Request) bool {
		conn, rest, _ := w.(http.Hijacker).Hijack()
		defer conn.Close()
		fmt.Fprintf(conn, "HTTP/1.1 307 Elsewhere\r\nLocation: %s/b\r\nContent-Length: 0\r\n\r\n", a.pool)
		n, _ := io.CopyN(io.Discard, rest, 1)
		atDoor <- n
		return true
	}
	a.atPool = refuse(http.StatusCreated, func(r *http.Request) bool {
		if n := <-atDoor; n > 0 {
			t.Error("the door is sent the file")
		}
		io.Copy(io.Discard, r.Body)
		return true
	})
	to := Upload{Access: Access{URL: a.config.URL, CA: assert.Must(os.ReadFile(a.config.CA))}}
	_, err := to.Do(t.Context(), bodyOf(make([]byte, 1<<20)))
	expect(t, err, "")
}

// Bug 2327.
func TestAColdObjectIsRestored(t *testing.T) {
	var restores atomic.Int32
	a := newSoundArchive(t)
	a.door = func(w http.ResponseWriter, r *http.Request) bool {
		if w.Header().Set("X-Amz-Storage-Class", "GLACIER"); restores.Load() > 0 {
			w.Header().Set("X-Amz-Restore", `ongoing-request="false"`)
		} else if r.Method == http.MethodGet {
			w.WriteHeader(http.StatusForbidden)
			return true
		}
		asked := func(r *http.Request) bool { return r.URL.Query().Has("restore") && restores.Add(1) > 0 }
		return refuse(http.StatusAccepted, asked)(w, r)
	}
	archive := asS3(a)
	defer archive.Close()
	for _, want := range []string{ErrStaging.Error(), ""} {
		expect(t, archive.Fetch(t.Context(), a.files[:1], func(context.Context, File) error { return nil }), want)
	}
}
