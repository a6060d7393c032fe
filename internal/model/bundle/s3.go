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

	"github.com/halcyon-daq/butterfly/internal/base/assert"
)

// partSize is the most that goes to S3 in one request. It takes no more than 5 GiB. Tests shorten it.
var partSize int64 = 1 << 30

// An object is what S3 says of a file without reading it.
type object struct{ http.Header }

func (o object) tiered() bool { return o.Get("X-Amz-Archive-Status") != "" }

// restoring reports whether S3 is restoring the object, or has a restored copy of it.
func (o object) restoring() bool { return o.Get("X-Amz-Restore") != "" }

// cold reports whether an object must be restored, as from tape, before it can be read. Each site names its own storage
// classes, so it asks for one byte of any object that has a class. The key has just been good for a HEAD, which needs
// the same permission, so 403 can only mean InvalidObjectState.
func (a *Archive) cold(ctx context.Context, f File, o object) (bool, error) {
	if o.restoring() {
		return !strings.Contains(o.Get("X-Amz-Restore"), `ongoing-request="false"`), nil
	} else if o.Get("X-Amz-Storage-Class") == "" && !o.tiered() {
		return false, nil
	}
	_, err := a.do(ctx, http.MethodGet, f.Path, http.Header{"Range": {"bytes=0-0"}})
	if errors.Is(err, statusError(http.StatusForbidden)) {
		return true, nil
	}
	return false, err
}

// checkObject compares an object's size, with one HEAD.
func (a *Archive) checkObject(ctx context.Context, f File) (object, error) {
	header, err := a.do(ctx, http.MethodHead, f.Path, nil)
	if size := header.Get("Content-Length"); err == nil && size != strconv.FormatInt(f.Size, 10) {
		err = fmt.Errorf("%w: the archive has %s bytes, not %d", ErrDiffers, size, f.Size)
	}
	return object{header}, err
}

// thaw is stage for S3. A restored copy lapses by itself.
func (a *Archive) thaw(ctx context.Context, files []File) (online []File, waiting error) {
	var mu sync.Mutex
	err := checkEach(ctx, files, func(ctx context.Context, f File) error {
		err := a.thawObject(ctx, f)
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

// thawObject returns nil if an object can be read now, and otherwise has it restored.
func (a *Archive) thawObject(ctx context.Context, f File) error {
	header, err := a.do(ctx, http.MethodHead, f.Path, nil)
	if err != nil {
		return err
	}
	o := object{header}
	cold, err := a.cold(ctx, f, o)
	switch {
	case err != nil:
		return err
	case !cold:
		a.staging.noteCame(f)
		return nil
	case !o.restoring() && !a.staging.of(f).since.IsZero():
		a.release(ctx, f)
		return errors.New("the archive has accepted a request to restore it, and has then left it cold")
	case !o.restoring():
		if err := a.restore(ctx, f, o); err != nil {
			return err
		}
	}
	a.staging.noteAsked([]File{f})
	return a.staging.waiting(f, restorePatience)
}

func (a *Archive) restore(ctx context.Context, f File, o object) error {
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
	access, err := a.access(ctx, method, f.Path, query, nil)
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
