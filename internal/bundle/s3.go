package bundle

import (
	"cmp"
	"context"
	"encoding/xml"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"sync"

	"github.com/halcyon-daq/butterfly/internal/assert"
)

// partSize is the most that goes to S3 in one request. It takes no more than 5 GiB. Tests shorten it.
var partSize int64 = 1 << 30

// An object is what S3 says of a file without reading it.
type object struct{ http.Header }

// cold reports whether it is in a storage class from which it must be restored, as from tape, and is not.
func (o object) cold() bool {
	class := o.Get("X-Amz-Storage-Class")
	return (class == "GLACIER" || class == "DEEP_ARCHIVE" || o.tiered()) &&
		!strings.Contains(o.Get("X-Amz-Restore"), `ongoing-request="false"`)
}

func (o object) tiered() bool { return o.Get("X-Amz-Archive-Status") != "" }

func (a *Archive) checkObject(ctx context.Context, f File) (Standing, error) {
	header, err := a.do(ctx, http.MethodHead, f.Path, nil)
	if err != nil {
		return Standing{}, err
	}
	if size := header.Get("Content-Length"); size != strconv.FormatInt(f.Size, 10) {
		return Standing{}, fmt.Errorf("%w: the archive has %s bytes, not %d", ErrDiffers, size, f.Size)
	}
	return Standing{OnDisk: !object{header}.cold(), Unproven: true, Version: Version{f, header.Get("ETag")}}, nil
}

// thaw is stage for S3. A restored copy lapses by itself.
func (a *Archive) thaw(ctx context.Context, files []File) (online []File, waiting error) {
	var mu sync.Mutex
	err := checkEach(ctx, files, func(ctx context.Context, f File) error {
		header, err := a.do(ctx, http.MethodHead, f.Path, nil)
		if o := (object{header}); err == nil && o.cold() {
			err = cmp.Or(a.restore(ctx, f, o), ErrStaging)
		}
		mu.Lock()
		defer mu.Unlock()
		switch {
		case err == nil, IsLost(err): // which its reader is to find
			online = append(online, f)
		case errors.Is(err, ErrStaging):
			waiting = err
		default:
			return err
		}
		return nil
	})
	return online, cmp.Or(err, waiting)
}

func (a *Archive) restore(ctx context.Context, f File, o object) error {
	if o.Get("X-Amz-Restore") != "" {
		return nil
	}
	body := "<RestoreRequest><Days>2</Days></RestoreRequest>"
	if o.tiered() {
		body = "<RestoreRequest/>"
	}
	err := a.askS3(ctx, http.MethodPost, f, url.Values{"restore": {""}}, []byte(body), new(struct{}))
	// These say that it is begun, under way, and done.
	if errors.Is(err, statusError(http.StatusAccepted)) || errors.Is(err, statusError(http.StatusConflict)) ||
		err == nil || errors.Is(err, io.EOF) {
		return nil
	}
	return fmt.Errorf("it is in a cold storage class, and restoring it needs s3:RestoreObject: %v", err)
}

func (a *Archive) upload(ctx context.Context, path string, query url.Values, u Upload, send Sender) (string, error) {
	var err error
	if u.Access, err = a.access(ctx, http.MethodPut, path, query); err != nil {
		return "", err
	}
	return send(ctx, u)
}

// putObject is Put for S3, which shows an object only once it is whole.
func (a *Archive) putObject(ctx context.Context, f File, send Sender) error {
	if f.Size <= partSize {
		_, err := a.upload(ctx, f.Path, nil, Upload{Size: f.Size}, send)
		return err
	}
	var begun struct {
		ID string `xml:"UploadId"`
	}
	if err := a.askS3(ctx, http.MethodPost, f, url.Values{"uploads": {""}}, nil, &begun); err != nil {
		return err
	}
	err := a.putParts(ctx, f, begun.ID, send)
	if err != nil { // parts that are left only take room
		ctx, cancel := forCleanUp(ctx)
		defer cancel()
		_ = a.askS3(ctx, http.MethodDelete, f, url.Values{"uploadId": {begun.ID}}, nil, new(struct{}))
	}
	return err
}

func (a *Archive) putParts(ctx context.Context, f File, id string, send Sender) error {
	type part struct {
		PartNumber int
		ETag       string
	}
	var whole struct {
		XMLName xml.Name `xml:"CompleteMultipartUpload"`
		Part    []part
	}
	for offset := int64(0); offset < f.Size; offset += partSize {
		number := len(whole.Part) + 1
		query := url.Values{"uploadId": {id}, "partNumber": {strconv.Itoa(number)}}
		etag, err := a.upload(ctx, f.Path, query, Upload{Offset: offset, Size: min(partSize, f.Size-offset)}, send)
		if err != nil {
			return err
		}
		whole.Part = append(whole.Part, part{number, etag})
	}
	var done struct { // S3 may report an error under the status 200
		XMLName xml.Name `xml:"CompleteMultipartUploadResult"`
	}
	return a.askS3(ctx, http.MethodPost, f, url.Values{"uploadId": {id}}, assert.Must(xml.Marshal(whole)), &done)
}

func (a *Archive) askS3(ctx context.Context, method string, f File, query url.Values, body []byte, answer any) error {
	access, err := a.access(ctx, method, f.Path, query)
	if err != nil {
		return err
	}
	r := access.request(a.http, method)
	r.header, r.body = http.Header{"Content-Type": {"application/xml"}}, bodyOf(body)
	resp, err := r.ask(ctx)
	if err != nil {
		return err
	}
	defer resp.Body.Close()
	return xml.NewDecoder(io.LimitReader(resp.Body, maxIndex)).Decode(answer)
}
