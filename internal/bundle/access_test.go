package bundle

import (
	"io"
	"net/http"
	"os"
	"strings"
	"testing"

	"github.com/halcyon-daq/butterfly/internal/assert"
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
