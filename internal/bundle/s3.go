package bundle

import (
	"context"
	"encoding/xml"
	"io"
	"net/http"
	"net/url"
	"strconv"

	"github.com/halcyon-daq/butterfly/internal/assert"
)

// partSize is the most that goes to S3 in one request. It takes no more than 5 GiB. Tests shorten it.
var partSize int64 = 1 << 30

// checkSize is all that S3 can say of a file without reading it.
func (a *Archive) checkSize(ctx context.Context, f File) error {
	header, err := a.do(ctx, http.MethodHead, f.Path, nil)
	if err == nil && header.Get("Content-Length") != strconv.FormatInt(f.Size, 10) {
		return ErrDiffers
	}
	return err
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
