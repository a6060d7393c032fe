package bundle

import (
	"bytes"
	"context"
	"encoding/pem"
	"fmt"
	"hash/adler32"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/iotest"
	"time"

	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
)

// answers are what a pretended archive says. The zero status is 200.
type answers struct {
	status           int
	header           http.Header
	body             []byte
	discovery, where string
	stall            bool // after the body
	soundHead        bool // a HEAD gives the right size, so that only the reading can show a fault
}

func check(t *testing.T, config cluster.Archive, a answers, f File) error {
	server := httptest.NewTLSServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch r.URL.Path {
		case "/.well-known/wlcg-tape-rest-api":
			if a.discovery == "" {
				w.WriteHeader(http.StatusNotFound)
			}
			io.WriteString(w, strings.ReplaceAll(a.discovery, "HOST", r.Host))
		case "/api/archiveinfo":
			io.WriteString(w, a.where)
		case "/raw/" + f.Path:
			if a.soundHead && r.Method == http.MethodHead {
				w.Header().Set("Content-Length", fmt.Sprint(f.Size))
				return
			}
			for name, values := range a.header {
				w.Header()[name] = values
			}
			w.WriteHeader(max(a.status, http.StatusOK))
			w.Write(a.body)
			if a.stall {
				w.(http.Flusher).Flush()
				<-r.Context().Done()
			}
		default:
			http.NotFound(w, r)
		}
	}))
	defer server.Close()
	config.URL, config.CA, config.Credential = server.URL+"/raw/", filepath.Join(t.TempDir(), "ca"), filepath.Join(t.TempDir(), "secret")
	os.WriteFile(config.CA, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: server.Certificate().Raw}), 0o600)
	os.WriteFile(config.Credential, []byte("id:key\n"), 0o600)
	archive, err := OpenArchive(config)
	if err != nil {
		t.Fatal(err)
	}
	defer archive.Close()
	return archive.Check(t.Context(), []File{f}, func(ctx context.Context, r ReadBack) error {
		return r.Do(ctx, iotest.HalfReader)
	})
}

func expect(t *testing.T, err error, want string) {
	t.Helper()
	if (err == nil) != (want == "") || !strings.Contains(fmt.Sprint(err), want) {
		t.Errorf("the check says %v, and should say %q", err, want)
	}
}

func TestOnlyAPositiveAnswerCounts(t *testing.T) {
	where := func(text string) func(*answers) { return func(a *answers) { a.where = text } }
	header := func(name, value string) func(*answers) { return func(a *answers) { a.header.Set(name, value) } }
	for name, c := range map[string]struct {
		change func(*answers)
		want   string
	}{
		"on tape":              {func(*answers) {}, ""},
		"a path in other form": {where(`[{"path": "//raw/7/b.tar", "locality": "TAPE"}]`), ""},
		"several digests":      {header("Digest", "md5=AAAA, ADLER32=ABC123"), ""},
		"absent":               {func(a *answers) { a.status = 404 }, "404"},
		"still being staged":   {func(a *answers) { a.status = 202 }, "202"},
		"cut short":            {header("Content-Length", "9"), "has 9 bytes"},
		"other bytes":          {header("Digest", "adler32=00abc124"), "00abc124"},
		"no checksum":          {header("Digest", ""), "does not give its adler32"},
		"another checksum":     {header("Digest", "crc32c=00abc123"), "does not give its adler32"},
		"Butterfly itself":     {header(Header, "b.tar"), "back to Butterfly"},
		"redirected to HTTP":   {func(a *answers) { a.status = 302; a.header.Set("Location", "http://127.0.0.1:1/") }, "not HTTPS"},
		"no Tape REST API":     {func(a *answers) { a.discovery = "" }, "cannot be found"},
		"only a later version": {func(a *answers) { a.discovery = strings.Replace(a.discovery, "v1", "v2", 1) }, "cannot be found"},
		"the API over HTTP":    {func(a *answers) { a.discovery = strings.Replace(a.discovery, "https", "http", 1) }, "not HTTPS"},
		"only on disk":         {where(`[{"path": "/raw/7/b.tar", "locality": "DISK"}]`), "not on tape"},
		"lost":                 {where(`[{"path": "/raw/7/b.tar", "locality": "LOST"}]`), "not on tape"},
		"tape, with an error":  {where(`[{"path": "/raw/7/b.tar", "locality": "TAPE", "error": "bad cartridge"}]`), "bad cartridge"},
		"two answers":          {where(`[{"path": "/raw/7/b.tar", "locality": "DISK"}, {"path": "/raw/7/b.tar", "locality": "TAPE"}]`), "not on tape"},
		"another file on tape": {where(`[{"path": "/raw/7/c.tar", "locality": "TAPE"}]`), "does not say"},
		"an empty answer":      {where(`[]`), "does not say"},
		"a login page":         {where(`<html>`), "Tape REST API"},
	} {
		t.Run(name, func(t *testing.T) {
			a := answers{
				header:    http.Header{"Content-Length": {"10"}, "Digest": {"adler32=00abc123"}},
				discovery: `{"endpoints": [{"uri": "https://HOST/api/", "version": "v1"}]}`, where: `[{"path": "/raw/7/b.tar", "locality": "TAPE"}]`,
			}
			c.change(&a)
			expect(t, check(t, cluster.Archive{}, a, File{Path: "7/b.tar", Size: 10, Adler32: "00abc123"}), c.want)
		})
	}
}

func TestS3IsReadBack(t *testing.T) {
	b, file := example()
	// adler32 cannot see this change, and the frame's own checksum must.
	subtle := bytes.Replace(file, []byte("xxx"), []byte("yvy"), 1)
	if adler32.Checksum(subtle) != b.Adler {
		t.Fatal("the change was meant to keep the adler32")
	}
	for want, body := range map[string][]byte{
		"":                file,
		"is damaged":      subtle,
		"unexpected EOF":  file[:b.Parts[1].Offset+2],
		"the archive has": file[:len(file)-1],
		"another bundle":  bytes.Replace(file, []byte("throttled"), []byte("destroyed"), 1),
		"not a bundle":    nil,
	} {
		// The digest is only what the uploader claimed, so it must count for nothing.
		a := answers{body: body, header: http.Header{"Content-Length": {fmt.Sprint(len(body))}, "Digest": {"adler32=" + frame.FormatAdler(b.Adler)}}}
		f := File{Path: "7/tpc-0/" + b.Name, Size: b.Size, Adler32: frame.FormatAdler(b.Adler)}
		s3 := cluster.Archive{S3Region: "default", DiskOnly: true}
		if len(body) != len(file) {
			expect(t, check(t, s3, a, f), fmt.Sprintf("has %d bytes", len(body)))
		}
		a.soundHead = true
		expect(t, check(t, s3, a, f), want)
	}
}

// The archive gives the checksum that the file had when it was written.
func TestWhatIsOnDiskIsReadBack(t *testing.T) {
	b, file := example()
	f := File{Path: "7/tpc-0/" + b.Name, Size: b.Size, Adler32: frame.FormatAdler(b.Adler)}
	for want, body := range map[string][]byte{"": file, "is damaged": bytes.Replace(file, []byte("xxx"), []byte("xyx"), 1)} {
		for _, diskOnly := range []bool{true, false} {
			expect(t, check(t, cluster.Archive{DiskOnly: diskOnly}, answers{
				body: body, header: http.Header{"Content-Length": {fmt.Sprint(len(body))}, "Digest": {"adler32=" + f.Adler32}},
				discovery: `{"endpoints": [{"uri": "https://HOST/api/", "version": "v1"}]}`, where: `[{"path": "//raw/` + f.Path + `", "locality": "DISK_AND_TAPE"}]`,
			}, f), want)
		}
	}
}

func TestAnArchiveThatStallsFailsTheCheck(t *testing.T) {
	defer func(before time.Duration) { stallWait = before }(stallWait)
	stallWait = 100 * time.Millisecond
	b, file := example()
	a := answers{body: file[:100], stall: true, header: http.Header{"Content-Length": {fmt.Sprint(b.Size)}}}
	a.soundHead = true
	expect(t, check(t, cluster.Archive{S3Region: "default", DiskOnly: true}, a, File{Path: "7/tpc-0/" + b.Name}), "has sent nothing")
}
