package bundle

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
)

// A Version is an S3 object with the bytes that it has now. S3 knows no checksum that Butterfly does: an ETag changes
// with the bytes, but cannot be worked out from them. So each version that is read back gets a receipt in the archive.
// Like an identity, that is all in a file's name, which can be seen in any storage class.
type Version struct {
	file File
	etag string
}

func (v Version) receipt() string {
	return fmt.Sprintf("%sread/%x", manifests, sha256.Sum256(fmt.Appendln(nil, v.file.Path, v.file.Adler32, v.etag)))
}

// checkProven is checkListed, and also finds out whether an S3 object is cold, and whether it has a receipt.
func (a *Archive) checkProven(ctx context.Context, f File) (Standing, error) {
	if a.config.S3Region == "" {
		return a.checkListed(ctx, f)
	}
	o, err := a.checkObject(ctx, f)
	if err != nil {
		return Standing{}, err
	}
	cold, err := a.cold(ctx, f, o)
	if err != nil {
		return Standing{}, err
	}
	version := Version{f, o.Get("ETag")}
	read, err := a.exists(ctx, version.receipt())
	return Standing{OnDisk: !cold, Unproven: !read, Version: version}, err
}

// NoteRead is told that an Unproven file has since been read back, and was sound.
func (a *Archive) NoteRead(ctx context.Context, v Version) error {
	now, err := a.checkObject(ctx, v.file)
	if err != nil {
		return err
	} else if now.Get("ETag") != v.etag {
		return errors.New("it changed while it was read back")
	}
	if v.etag != "" {
		// An archive that takes no more writes can still be checked. Its files are then read each time.
		_ = a.putNote(ctx, v.receipt(), fmt.Sprintf("%s was read back with the ETag %s.\n", v.file.Path, v.etag))
	}
	return nil
}
