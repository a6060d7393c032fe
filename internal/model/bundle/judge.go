package bundle

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"
)

// ErrDiffers says that an archive has a file damaged.
var ErrDiffers = errors.New("it differs")

// IsLost reports whether an archive has clearly shown that it lacks a file, or has it damaged.
func IsLost(err error) bool {
	return errors.Is(err, errAbsent) || errors.Is(err, ErrDiffers) || errors.Is(err, ErrNoManifest)
}

// A Standing is what an archive says of one file.
type Standing struct {
	// Lost says how the archive has shown that it lacks the file, or has it damaged.
	Lost error
	// Unsafe says why the file is not taken to be on tape, in an archive that has tape.
	Unsafe error
	// OnDisk says that it can be read at once.
	OnDisk bool
	// Troubled says that it is Unsafe only for an error that the archive remembers, and that staging it may clear.
	Troubled bool
	// Unproven says that the archive's word does not show its bytes to be right, so this Version must be read back.
	Unproven bool
	Version  Version
}

// OnlyOnTape reports whether the next reading must come from tape. A file that is merely unavailable may come back on
// disk.
func (s Standing) OnlyOnTape() bool {
	return s.Lost == nil && !s.OnDisk && (s.Unsafe == nil || s.Troubled)
}

// Judge asks for the size, the checksum and the locality of each file. That recalls none from tape.
// All that the archive's word counts for goes through here.
func (a *Archive) Judge(ctx context.Context, files []File) (map[File]Standing, error) {
	return a.judge(ctx, files, a.checkProven)
}

// A listing succeeds if the archive's namespace has a file. That outlasts the loss of its tape.
type listing func(context.Context, File) (Standing, error)

func (a *Archive) judge(ctx context.Context, files []File, listed listing) (map[File]Standing, error) {
	var mu sync.Mutex
	found := map[File]Standing{}
	if err := checkEach(ctx, files, func(ctx context.Context, f File) error {
		st, err := listed(ctx, f)
		mu.Lock()
		defer mu.Unlock()
		if found[f] = st; IsLost(err) {
			found[f], err = Standing{Lost: fmt.Errorf("%s: %w", f.Path, err)}, nil
		}
		return err
	}); err != nil {
		return nil, err
	}
	kept := slices.DeleteFunc(slices.Clone(files), func(f File) bool { return found[f].Lost != nil })
	if a.config.DiskOnly || len(kept) == 0 {
		return found, nil
	}
	api, err := a.tapeAPI(ctx)
	if err != nil {
		return nil, err
	}
	said, err := api.locate(ctx, kept)
	for f, where := range said {
		found[f] = where.standing()
	}
	return found, err
}

func (a *Archive) checkListed(ctx context.Context, f File) (Standing, error) {
	if a.config.S3Region != "" {
		_, err := a.checkObject(ctx, f)
		return Standing{}, err
	}
	return Standing{OnDisk: true}, a.checkDigest(ctx, f)
}

// Check returns nil if the archive has all the files, and otherwise the first thing that it finds wrong. An archive may
// only remember a checksum, so every file that can be read without a recall from tape is given to readBack.
// It is ErrStaging while one that is Unproven cannot be read yet.
func (a *Archive) Check(ctx context.Context, files []File, readBack func(context.Context, ReadBack) error) error {
	onDisk, err := a.safeOnDisk(ctx, files, a.checkProven)
	if err != nil {
		return err
	}
	if err := checkEach(ctx, onDisk, func(ctx context.Context, f File) error {
		access, err := a.ReadAccess(ctx, f)
		if err != nil {
			return err
		}
		return readBack(ctx, ReadBack{f, access})
	}); err != nil {
		return err
	}
	// Tape comes last too. Otherwise a bad file on tape could be replaced by a good one on disk in between.
	_, err = a.safeOnDisk(ctx, onDisk, unasked)
	return err
}

// safeOnDisk picks the files that are on disk, if none is lost or unsafe. It has the Unproven ones brought there.
func (a *Archive) safeOnDisk(ctx context.Context, files []File, listed listing) (onDisk []File, _ error) {
	found, err := a.judge(ctx, files, listed)
	var cold []File
	for _, f := range files {
		if err = cmp.Or(err, found[f].Lost, found[f].Unsafe); found[f].OnDisk {
			onDisk = append(onDisk, f)
		} else if found[f].Unproven {
			cold = append(cold, f)
		}
	}
	if err != nil {
		return nil, err
	}
	come, err := a.stage(ctx, cold)
	return append(onDisk, come...), err
}

func checkEach(ctx context.Context, files []File, check func(context.Context, File) error) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(checksAtOnce)
	for _, f := range files {
		group.Go(func() error {
			if err := check(ctx, f); err != nil {
				return fmt.Errorf("%s: %w", f.Path, err)
			}
			return nil
		})
	}
	return group.Wait()
}
