package wire

import (
	"crypto/rand"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"strings"
	"time"

	"github.com/halcyon-daq/butterfly/internal/model/frame"
)

// Content is bytes that never change: a frame, an output, a file or a bundle.
type Content struct {
	Bytes io.ReadSeeker
	Size  int64
	Type  string
	// Checksum tells these bytes from any others.
	Checksum string
	Adler    uint32
	Modified time.Time // may be zero
}

// ETag is the entity tag of the bytes with a checksum. davix would take 32 bare hexadecimal digits for an MD5.
func ETag(checksum string) string { return `"butterfly-` + checksum + `"` }

// Serve answers a GET or HEAD, with its ranges and preconditions. It stands in for http.ServeContent,
// whose multipart answers davix, and so ROOT, cannot read: they need Content-Range to be a part's last header.
func (c Content) Serve(w http.ResponseWriter, r *http.Request) error {
	w.Header().Set("ETag", ETag(c.Checksum))
	var ranges []byteRange
	switch status := c.checkPreconditions(r); status {
	case http.StatusNotModified:
		w.WriteHeader(status)
		return nil
	case http.StatusPreconditionFailed:
		return Errorf(status, "the file does not meet the request's precondition")
	case http.StatusPartialContent:
		var err error
		if ranges, err = parseRanges(r.Header.Get("Range"), c.Size); err != nil {
			w.Header().Set("Content-Range", fmt.Sprint("bytes */", c.Size))
			return Errorf(http.StatusRequestedRangeNotSatisfiable, "%w", err)
		}
	}
	status, parts := c.describe(w.Header(), ranges)
	w.WriteHeader(status)
	if r.Method == http.MethodHead {
		return nil
	}
	buffer := make([]byte, 32<<10)
	for _, p := range parts {
		if err := c.send(w, p, buffer); err != nil {
			_ = http.NewResponseController(w).Flush() // the client then sees an answer that is short of its length
			return Errorf(http.StatusServiceUnavailable, "the answer broke off: %w", err)
		}
	}
	return nil
}

// checkPreconditions has net/http judge a request's If- headers, on a range of a stand-in file.
// It gives 304, 412, 200 if the ranges are to be ignored, and otherwise 206.
func (c Content) checkPreconditions(r *http.Request) (status int) {
	probe := r.Clone(r.Context())
	probe.Header.Set("Range", "bytes=0-0")
	answer := &statusOnly{header: http.Header{"Etag": {ETag(c.Checksum)}}}
	http.ServeContent(answer, probe, "", c.Modified, strings.NewReader("?"))
	return answer.status
}

// A part of an answer's body is some text, and then a range of the content.
type part struct {
	text string
	byteRange
}

// describe sets the headers of the answer with some ranges, or with none for the whole, and lays out its body.
func (c Content) describe(h http.Header, ranges []byteRange) (status int, parts []part) {
	status, kind := http.StatusPartialContent, c.Type
	switch len(ranges) {
	case 0:
		status, parts = http.StatusOK, []part{{"", byteRange{0, c.Size}}}
	case 1:
		parts = []part{{"", ranges[0]}}
		h.Set("Content-Range", ranges[0].within(c.Size))
	default:
		boundary, newline := rand.Text(), ""
		kind = "multipart/byteranges; boundary=" + boundary
		for _, r := range ranges {
			const headers = "%s--%s\r\nContent-Type: %s\r\nContent-Range: %s\r\n\r\n"
			parts = append(parts, part{fmt.Sprintf(headers, newline, boundary, c.Type, r.within(c.Size)), r})
			newline = "\r\n"
		}
		parts = append(parts, part{text: "\r\n--" + boundary + "--\r\n"})
	}
	var length int64
	for _, p := range parts {
		length += int64(len(p.text)) + p.length
	}
	h.Set("Content-Length", strconv.FormatInt(length, 10))
	h.Set("Content-Type", kind)
	h.Set("Accept-Ranges", "bytes")
	h.Set("Digest", "adler32="+frame.FormatAdler(c.Adler))
	if c.Modified.Unix() > 0 {
		h.Set("Last-Modified", c.Modified.UTC().Format(http.TimeFormat))
	}
	return status, parts
}

func (c Content) send(w io.Writer, p part, buffer []byte) error {
	if p.text != "" {
		if _, err := io.WriteString(w, p.text); err != nil || p.length == 0 {
			return err
		}
	}
	if _, err := c.Bytes.Seek(p.start, io.SeekStart); err != nil {
		return err
	}
	sent, err := io.CopyBuffer(w, io.LimitReader(c.Bytes, p.length), buffer)
	if err == nil && sent < p.length {
		return io.ErrUnexpectedEOF
	}
	return err
}
