package bundle

import (
	"net/http"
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

// Bug 5025.
func TestABucketThatDemandsAChecksumIsSentOne(t *testing.T) {
	s3, data := archivetest.StartS3(t), []byte("x")
	archive := assert.Must(OpenArchive(s3.Archive))
	defer archive.Close()
	s3.Do(func() {
		s3.Before = func(r *http.Request) int {
			if r.Header.Get("Content-MD5") != "ndTkYSaMgDT1yFZOFVxnpg==" {
				return http.StatusBadRequest
			}
			return 0
		}
	})
	expect(t, archive.Put(t.Context(), fileOf("7/0", data), senderOf(data)), "")
}
