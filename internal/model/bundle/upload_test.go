package bundle

import (
	"net/http"
	"strings"
	"testing"

	"github.com/halcyon-daq/butterfly/internal/base/assert"
	"github.com/halcyon-daq/butterfly/lab/archivetest"
)

// Bug 5023.
func TestAnArchiveThatDeletesNothingIsLeftOnePart(t *testing.T) {
	tape, data := archivetest.Start(t, true), []byte("x")
	archive := assert.Must(OpenArchive(tape.Archive))
	defer archive.Close()
	tape.Do(func() {
		tape.Before = func(r *http.Request) int {
			return map[string]int{"MOVE": http.StatusForbidden, http.MethodDelete: http.StatusForbidden}[r.Method]
		}
	})
	for range 3 {
		expect(t, archive.Put(t.Context(), fileOf("7/0", data), senderOf(data)), "403 Forbidden to MOVE")
	}
	if parts := tape.Glob("7/*.part"); len(parts) != 1 {
		t.Errorf("the archive has %v", parts)
	}
	tape.Do(func() { tape.Before = nil })
	expect(t, archive.Put(t.Context(), fileOf("7/0", data), senderOf(data)), "")
	if files := tape.Glob("7/*"); len(files) != 1 {
		t.Errorf("once it allows more, the archive has %v", files)
	}
}

// Bugs 5025 and 6940.
func TestABucketThatDemandsAChecksumIsSentOne(t *testing.T) {
	s3, data := archivetest.StartS3(t), []byte("x")
	archive := assert.Must(OpenArchive(s3.Archive))
	defer archive.Close()
	s3.Do(func() {
		s3.Before = func(r *http.Request) int {
			if r.Header.Get("Content-MD5") != "ndTkYSaMgDT1yFZOFVxnpg==" {
				return http.StatusBadRequest
			}
			if r.URL.Query().Get("X-Amz-SignedHeaders") != "content-md5;host" {
				return http.StatusForbidden
			}
			return 0
		}
	})
	expect(t, archive.Put(t.Context(), fileOf("7/0", data), senderOf(data)), "")
	expect(t, archive.Put(t.Context(), fileOf("7/1", nil), senderOf(nil)), "400 Bad Request to PUT")
}

func TestARefusalIsGivenInTheArchivesOwnWords(t *testing.T) {
	for body, want := range map[string]string{
		`<Error><Code>SlowDown</Code><Message>wait</Message></Error>`: ` ("SlowDown": "wait")`,
		`{"status": 403, "title": "Denied", "detail": "no scope"}`:    ` ("Denied": "no scope")`,
		`<html>Forbidden</html>`:                                      "",
	} {
		if got := codeIn(strings.NewReader(body)); got != want {
			t.Errorf("%s gave %q", body, got)
		}
	}
}
