package bundle

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"net/http"
	"path"
	"strings"

	"github.com/halcyon-daq/butterfly/internal/timing"
)

// An Upload asks a store to send a file, or a part of it, to an archive.
type Upload struct {
	Access
	Offset, Size int64
}

// A Sender has an Upload done, and returns the ETag that the archive gave.
type Sender func(context.Context, Upload) (string, error)

// Do sends the bytes.
func (u Upload) Do(ctx context.Context, body Body) (etag string, _ error) {
	c := newClient(u.CA)
	defer c.CloseIdleConnections()
	r := u.request(c, http.MethodPut)
	r.body = body
	header, err := r.do(ctx)
	return header.Get("ETag"), err
}

// Has returns nil if the archive says that it has a file.
func (a *Archive) Has(ctx context.Context, f File) error {
	if a.config.S3Region != "" {
		return a.checkSize(ctx, f)
	}
	return a.checkDigest(ctx, f)
}

// Ensure is Put, unless the archive Has the file.
func (a *Archive) Ensure(ctx context.Context, f File, send Sender) error {
	err := a.Has(ctx, f)
	if IsLost(err) {
		err = a.Put(ctx, f, send)
	}
	if err != nil {
		return fmt.Errorf("%s: %w", f.Path, err)
	}
	return nil
}

// Put writes a file whole, or not at all. Another keeper may just have evicted frames on the strength of the one that
// is there, so a copy that breaks off must leave that alone.
func (a *Archive) Put(ctx context.Context, f File, send Sender) error {
	if a.config.S3Region != "" {
		return a.putObject(ctx, f, send)
	}
	if err := a.makeDirectory(ctx, path.Dir(f.Path)); err != nil {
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
		_, _ = a.do(ctx, http.MethodDelete, part.Path, nil) // one that is left only takes room
	}
	return err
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
	access, err := a.access(ctx, method, path, nil)
	if err != nil {
		return nil, err
	}
	r := access.request(a.http, method)
	r.header = header
	return r.do(ctx)
}

// Claim marks the archive as a site's, and fails if it has the other's mark: two addresses can lead to one place.
func (a *Archive) Claim(ctx context.Context, site, other string) error {
	if err := a.checkUnclaimed(ctx, other); err != nil {
		return err
	}
	mark := []byte("This is the archive of " + site + ".\n")
	if err := a.Ensure(ctx, fileOf(manifests+"site-"+site, mark), senderOf(mark)); err != nil {
		return err
	}
	return a.checkUnclaimed(ctx, other) // both may have begun at once
}

func (a *Archive) checkUnclaimed(ctx context.Context, other string) error {
	switch _, err := a.do(ctx, http.MethodHead, manifests+"site-"+other, nil); {
	case err == nil:
		return fmt.Errorf("it has the file %ssite-%s, and so seems to be %[2]s's archive too", manifests, other)
	case errors.Is(err, errAbsent):
		return nil
	default:
		return err
	}
}
