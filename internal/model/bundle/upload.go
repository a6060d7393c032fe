package bundle

import (
	"context"
	"crypto/md5"
	"crypto/rand"
	"encoding/base64"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"path"
	"strings"

	"github.com/halcyon-daq/butterfly/internal/model/timing"
)

// An Upload asks a store to send a file, or a part of it, to an archive.
type Upload struct {
	Access
	Offset, Size int64
	MD5          string // the value of Content-MD5, if the archive demands one
}

// Sent is the outcome of an Upload.
type Sent struct {
	ETag string
	// RepeatWithMD5 is set if the archive has not taken the bytes, and may only want their checksum.
	RepeatWithMD5 string
}

// A Sender has an Upload done.
type Sender func(context.Context, Upload) (Sent, error)

func (u Upload) header() http.Header {
	if u.MD5 == "" {
		return nil
	}
	return http.Header{"Content-Md5": {u.MD5}}
}

// Do sends the bytes.
func (u Upload) Do(ctx context.Context, body Body) (Sent, error) {
	c := newClient(u.CA)
	defer c.CloseIdleConnections()
	r := u.request(c, http.MethodPut)
	r.header, r.body = u.header(), body
	header, err := r.do(ctx)
	// A bucket with Object Lock demands a checksum. That takes a second reading, so no other archive is sent one.
	if u.MD5 == "" && errors.Is(err, statusError(http.StatusBadRequest)) {
		sum := md5.New()
		err = body.Write(ctx, sum)
		return Sent{RepeatWithMD5: base64.StdEncoding.EncodeToString(sum.Sum(nil))}, err
	}
	return Sent{ETag: header.Get("ETag")}, err
}

// upload returns the ETag. Amazon refuses a Content-MD5 that is not signed, so a repeat needs a new Access.
func (a *Archive) upload(ctx context.Context, path string, query url.Values, u Upload, send Sender) (string, error) {
	var err error
	if u.Access, err = a.access(ctx, http.MethodPut, path, query, u.header()); err != nil {
		return "", err
	}
	sent, err := send(ctx, u)
	if err == nil && u.MD5 == "" && sent.RepeatWithMD5 != "" {
		u.MD5 = sent.RepeatWithMD5
		return a.upload(ctx, path, query, u, send)
	}
	return sent.ETag, err
}

// Put writes a file whole, or not at all. Another keeper may just have evicted frames on the strength of the one that
// is there, so a copy that breaks off must leave that alone.
func (a *Archive) Put(ctx context.Context, f File, send Sender) error {
	put := a.putFile
	if a.config.S3Region != "" {
		put = a.putObject
	}
	if err := put(ctx, f, send); err != nil {
		return fmt.Errorf("%s: %v", f.Path, err) // not wrapped: it says nothing of a file that was there before
	}
	return nil
}

// putFile is Put for WebDAV.
func (a *Archive) putFile(ctx context.Context, f File, send Sender) error {
	if err := a.makeDirectory(ctx, path.Dir(f.Path)); err != nil {
		return err
	}
	if err := a.removePart(ctx, f); err != nil {
		return err
	}
	part := f
	part.Path += "." + strings.ToLower(rand.Text()[:8]) + ".part"
	_, err := a.upload(ctx, part.Path, nil, Upload{Size: f.Size}, send)
	if err == nil {
		err = a.checkDigest(ctx, part)
	}
	if err == nil {
		_, err = a.do(ctx, "MOVE", part.Path, http.Header{"Destination": {a.address(f)}, "Overwrite": {"T"}})
	}
	if err != nil {
		ctx, cancel := forCleanUp(ctx)
		defer cancel()
		a.leftovers.Store(f.Path, leftover{part.Path, err})
		_ = a.removePart(ctx, f) // the next try reports it
	}
	return err
}

// A leftover is the part that a failed upload may have left, and why that failed.
type leftover struct {
	path  string
	cause error
}

// removePart deletes what a file's last upload has left. An archive that refuses deletions would otherwise gain a whole
// copy with each try.
func (a *Archive) removePart(ctx context.Context, f File) error {
	stored, found := a.leftovers.Load(f.Path)
	if !found {
		return nil
	}
	left := stored.(leftover)
	if _, err := a.do(ctx, http.MethodDelete, left.path, nil); err != nil {
		if there, unknown := a.exists(ctx, left.path); there || unknown != nil {
			return fmt.Errorf("%v. It is sent again once %s has been deleted: %v", left.cause, left.path, err)
		}
	}
	a.leftovers.Delete(f.Path)
	return nil
}

// forCleanUp outlasts a copy that was stopped because another had failed.
func forCleanUp(ctx context.Context) (context.Context, context.CancelFunc) {
	return context.WithTimeout(context.WithoutCancel(ctx), timing.PeerSilence)
}

// makeDirectory tries to. Servers differ in how they say that it is there already, so only a PUT shows if it worked.
func (a *Archive) makeDirectory(ctx context.Context, dir string) error {
	_, err := a.do(ctx, "MKCOL", strings.TrimPrefix(dir, "."), nil)
	if dir != "." && (errors.Is(err, statusError(http.StatusConflict)) || errors.Is(err, errAbsent)) {
		if err = a.makeDirectory(ctx, path.Dir(dir)); err == nil {
			_, err = a.do(ctx, "MKCOL", dir, nil)
		}
	}
	if status, answered := errors.AsType[statusError](err); answered && status < http.StatusBadGateway {
		return nil
	}
	return err
}

// do makes a request with no body about a path.
func (a *Archive) do(ctx context.Context, method, path string, header http.Header) (http.Header, error) {
	access, err := a.access(ctx, method, path, nil, nil)
	if err != nil {
		return nil, err
	}
	r := access.request(a.http, method)
	r.header = header
	return r.do(ctx)
}
