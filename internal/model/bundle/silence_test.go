package bundle

import (
	"net/http"
	"testing"
)

func TestARequestThatGetsNoAnswerIsGivenUp(t *testing.T) {
	a := newSoundArchive(t)
	a.door = func(http.ResponseWriter, *http.Request) bool {
		<-t.Context().Done()
		return true
	}
	archive, err := OpenArchive(a.config)
	if err != nil {
		t.Fatal(err)
	}
	defer archive.Close()
	transport := archive.http.Transport.(httpsOnly)
	if transport.ResponseHeaderTimeout /= 3000; transport.ResponseHeaderTimeout == 0 {
		t.Fatal("a request may wait without end")
	}
	expect(t, archive.Check(t.Context(), a.files, nil), "timeout awaiting response headers")
}
