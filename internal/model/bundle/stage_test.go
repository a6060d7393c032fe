package bundle

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/halcyon-daq/butterfly/internal/base/assert"
	"github.com/halcyon-daq/butterfly/lab/archivetest"
)

// A reading is of three files of run 7 that are only on tape.
type reading struct {
	t       *testing.T
	tape    *archivetest.Archive
	archive *Archive
	left    []File
}

func newReading(t *testing.T) *reading {
	r := &reading{t: t, tape: archivetest.Start(t, true)}
	r.archive = assert.Must(OpenArchive(r.tape.Archive))
	t.Cleanup(r.archive.Close)
	r.tape.Do(func() { r.tape.Placed = func(_ string, f *archivetest.File) { f.Locality = "TAPE" } })
	for i := range 3 {
		data := []byte{byte(i)}
		r.left = append(r.left, fileOf(fmt.Sprint("7/", i), data))
		expect(t, r.archive.Put(t.Context(), r.left[i], senderOf(data)), "")
	}
	return r
}

func (r *reading) try() error {
	var mu sync.Mutex
	return r.archive.Fetch(r.t.Context(), slices.Clone(r.left), func(ctx context.Context, f File) error {
		if _, err := r.archive.do(ctx, http.MethodGet, f.Path, nil); err != nil {
			return err
		}
		mu.Lock()
		defer mu.Unlock()
		r.left = slices.DeleteFunc(r.left, func(other File) bool { return other == f })
		return nil
	})
}

func (r *reading) finish() {
	r.t.Helper()
	for tries := 0; len(r.left) > 0; tries++ {
		if err := r.try(); tries == 6 {
			r.t.Fatalf("%v are left: %v", r.left, err)
		}
	}
}

// Bug 2320.
func TestStagedFilesAreReleased(t *testing.T) {
	for name, end := range map[string]func(*reading){
		"read":      (*reading).finish,
		"abandoned": func(r *reading) { r.archive.Abandon(t.Context(), func(uint64) bool { return false }) },
	} {
		r := newReading(t)
		expect(t, r.try(), ErrStaging.Error())
		r.archive.Abandon(t.Context(), func(run uint64) bool { return run == 7 })
		before := r.tape.Pins()
		if end(r); before != 3 || r.tape.Pins() != 0 {
			t.Errorf("%d files were pinned, and %d are once they are %s", before, r.tape.Pins(), name)
		}
	}
}

// Bug 2336.
func TestAFailedMountIsTriedAgain(t *testing.T) {
	r := newReading(t)
	r.tape.Do(func() { r.tape.Files["7/1"].Mishaps = 1 })
	r.try()
	if expect(t, r.try(), "cannot fetch 7/1"); len(r.left) != 1 {
		t.Errorf("one file's failure leaves %v", r.left)
	}
	r.finish()
}

// Bug 2335.
func TestAStagedFileThatIsDroppedIsAskedForAgain(t *testing.T) {
	r := newReading(t)
	r.try()
	var once sync.Once
	r.tape.Do(func() {
		r.tape.Before = func(req *http.Request) int {
			if strings.HasSuffix(req.URL.Path, "archiveinfo") {
				once.Do(func() { r.tape.Do(func() { r.tape.Files["7/0"].Locality = "TAPE" }) })
			}
			return 0
		}
	})
	r.try()
	expect(t, r.try(), "before it could be read") // bug 5004
	r.finish()
}

func TestATapeThatBringsNothingIsAskedAgainAndReported(t *testing.T) {
	r := newReading(t)
	r.tape.Do(func() { r.tape.Busy = true })
	r.try()
	if err := r.try(); !errors.Is(err, ErrStaging) || r.tape.Pins() != 3 {
		t.Fatalf("%d files are asked for: %v", r.tape.Pins(), err)
	}
	for path, was := range r.archive.staging.files {
		was.since = was.since.Add(-2 * tapePatience)
		r.archive.staging.files[path] = was
	}
	if expect(t, r.try(), "has brought nothing"); r.tape.Pins() != 6 {
		t.Errorf("%d files are asked for", r.tape.Pins())
	}
}

// Bug 2324.
func TestAMendedAuthorityIsRead(t *testing.T) {
	config := archivetest.Start(t, false).Archive
	right := assert.Must(os.ReadFile(config.CA))
	os.WriteFile(config.CA, []byte("another"), 0o600)
	archive := assert.Must(OpenArchive(config))
	expect(t, archive.Claim(t.Context(), "a", "b"), "certificate")
	os.WriteFile(config.CA, right, 0o600)
	archive = assert.Must(archive.Reopen(config))
	defer archive.Close()
	expect(t, archive.Claim(t.Context(), "a", "b"), "")
}

// newColdReading is of an S3 class whose name is the site's own.
func newColdReading(t *testing.T) *reading {
	r := &reading{t: t, tape: archivetest.StartS3(t), left: []File{fileOf("7/0", []byte("x"))}}
	r.archive = assert.Must(OpenArchive(r.tape.Archive))
	t.Cleanup(r.archive.Close)
	expect(t, r.archive.Put(t.Context(), r.left[0], senderOf([]byte("x"))), "")
	r.tape.Do(func() { r.tape.Files["7/0"].Locality = "TAPE" })
	return r
}

// Bug 5005.
func TestAColdClassOfAnyNameIsRestored(t *testing.T) {
	r := newColdReading(t)
	if assert.Must(r.archive.Judge(t.Context(), r.left))[r.left[0]].OnDisk {
		t.Error("the object is taken to be warm")
	}
	r.finish()
}

// Bug 5004.
func TestARestoreThatFailsOrNeverEndsIsReported(t *testing.T) {
	r := newColdReading(t)
	r.tape.Do(func() { r.tape.Busy, r.tape.Files["7/0"].Mishaps = true, 1 })
	for _, want := range []string{ErrStaging.Error(), "has then left it cold", ErrStaging.Error(), ErrStaging.Error()} {
		expect(t, r.try(), want)
	}
	r.archive.staging.files["7/0"] = staged{since: time.Now().Add(-2 * restorePatience)}
	expect(t, r.try(), "has brought nothing")
	r.tape.Do(func() { r.tape.Busy = false })
	r.finish()
}

// Bug 5024.
func TestAnS3PathIsSignedAsS3EscapesIt(t *testing.T) {
	config := archivetest.StartS3(t).Archive
	config.URL += "/year=2027/a:b+c d"
	access := assert.Must(assert.Must(OpenArchive(config)).ReadAccess(t.Context(), File{Path: "7/x.tar"}))
	if !strings.Contains(access.URL, "/year%3D2027/a%3Ab%2Bc%20d/7/x.tar?") {
		t.Errorf("the address is %s", access.URL)
	}
}
