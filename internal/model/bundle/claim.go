package bundle

import (
	"context"
	"errors"
	"fmt"
	"net/http"
)

// ErrOthers says that an archive is the other site's.
var ErrOthers = errors.New("each site needs an archive of its own")

// Claim marks the archive as a site's, and fails if it has the other's mark: two addresses can lead to one place.
func (a *Archive) Claim(ctx context.Context, site, other string) error {
	if err := a.checkUnclaimed(ctx, other); err != nil {
		return err
	}
	if claimed, err := a.exists(ctx, manifests+"site-"+site); claimed || err != nil {
		return err
	}
	if err := a.putNote(ctx, manifests+"site-"+site, "This is the archive of "+site+".\n"); err != nil {
		return err
	}
	return a.checkUnclaimed(ctx, other) // both may have begun at once
}

func (a *Archive) checkUnclaimed(ctx context.Context, other string) error {
	claimed, err := a.exists(ctx, manifests+"site-"+other)
	if claimed {
		return fmt.Errorf("it has the file %ssite-%s, and so seems to be %[2]s's archive too: %[3]w", manifests, other,
			ErrOthers)
	}
	return err
}

// An identity is a random number in the name of a file, so that no recall from tape is needed to see it. An archive
// that lacks it is not the one that was given it, whatever its address.
func identityPath(id uint64) string { return fmt.Sprintf("%sidentity-%016x", manifests, id) }

// HasIdentity reports whether the archive is one that was given an identity.
func (a *Archive) HasIdentity(ctx context.Context, id uint64) (bool, error) {
	return a.exists(ctx, identityPath(id))
}

// PutIdentity gives the archive an identity.
func (a *Archive) PutIdentity(ctx context.Context, id uint64) error {
	return a.putNote(ctx, identityPath(id), "Butterfly knows this archive by this file's name.\n")
}

func (a *Archive) putNote(ctx context.Context, path, text string) error {
	return a.Put(ctx, fileOf(path, []byte(text)), senderOf([]byte(text)))
}

func (a *Archive) exists(ctx context.Context, path string) (bool, error) {
	_, err := a.do(ctx, http.MethodHead, path, nil)
	if err == nil || errors.Is(err, errAbsent) {
		return err == nil, nil
	}
	if a.config.S3Region != "" && errors.Is(err, statusError(http.StatusForbidden)) {
		err = fmt.Errorf("%w (the key needs s3:GetObject, s3:PutObject and s3:ListBucket)", err)
	}
	return false, fmt.Errorf("%s: %w", path, err)
}
