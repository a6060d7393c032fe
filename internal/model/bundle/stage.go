package bundle

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"net/url"
	"path"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
)

const (
	// stageWindow is how many of one Fetch's files are asked for, and not yet read.
	stageWindow = 64
	// askAgainAfter is the first of the doubling pauses after which a file that has not come is asked for again.
	// It may have come and gone between two looks.
	askAgainAfter = 30 * time.Second
	// tapePatience is for how long the tape may bring nothing at all before that is reported.
	tapePatience = time.Hour
	// restorePatience is the same for S3, whose coldest classes promise a restore only within twelve hours.
	restorePatience = 13 * time.Hour
)

// ErrStaging is no failure: ask again later.
var ErrStaging = errors.New("the archive is fetching it from tape")

// staging is what an archive's tape has been asked for. Each request pins its files until they are released.
type staging struct {
	mu       sync.Mutex
	files    map[string]staged // by File.Path
	lastCame time.Time
}

type staged struct {
	requests []string
	since    time.Time
	came     bool
}

func (s *staging) of(f File) staged {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.files[f.Path]
}

// noteAsked is given the request's ID, if it has one. S3's have none.
func (s *staging) noteAsked(files []File, request ...string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, f := range files {
		was := s.files[f.Path]
		s.files[f.Path] = staged{requests: append(was.requests, request...), since: cmp.Or(was.since, time.Now())}
	}
}

func (s *staging) noteCame(f File) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if was, asked := s.files[f.Path]; asked && !was.came {
		was.came, s.lastCame = true, time.Now()
		s.files[f.Path] = was
	}
}

// waiting is ErrStaging, unless the tape makes no progress.
func (s *staging) waiting(f File, patience time.Duration) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if was, asked := s.files[f.Path]; asked && min(time.Since(was.since), time.Since(s.lastCame)) > patience {
		return fmt.Errorf("%s is asked for, and the archive's tape has brought nothing for over %v", f.Path, patience)
	}
	return ErrStaging
}

// Fetch has each file used as soon as it is on disk, and then releases it. It asks the tape for the others, and is then
// ErrStaging: call it again with those that are left. A file that is lost stops no other.
func (a *Archive) Fetch(ctx context.Context, files []File, use func(context.Context, File) error) error {
	online, waiting := a.stage(ctx, files)
	errs := make([]error, len(online))
	group, running := errgroup.WithContext(ctx)
	for i, f := range online {
		group.Go(func() error {
			err := use(running, f)
			if err == nil || IsLost(err) {
				a.release(ctx, f)
			}
			if err == nil {
				return nil
			}
			if errs[i] = fmt.Errorf("%s: %w", f.Path, err); IsLost(err) {
				return nil
			}
			return errs[i]
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	return cmp.Or(cmp.Or(errs...), waiting)
}

// stage picks the files that can be read now, and says why the others cannot.
func (a *Archive) stage(ctx context.Context, files []File) (online []File, _ error) {
	if a.config.S3Region != "" {
		return a.thaw(ctx, files)
	} else if a.config.DiskOnly || len(files) == 0 {
		return files, nil
	}
	api, err := a.tapeAPI(ctx)
	if err != nil {
		return nil, err
	}
	progress, failure := api.poll(ctx, files)
	said, err := api.locate(ctx, files)
	if err != nil {
		return nil, err
	}
	var offline []File
	for _, f := range files {
		switch ready, err := api.arrived(ctx, f, said[f], progress[api.pathOf(f)]); {
		case err != nil:
			failure = cmp.Or(failure, err)
		case ready:
			online = append(online, f)
		default:
			offline = append(offline, f)
		}
	}
	return online, cmp.Or(failure, api.request(ctx, offline[:min(len(offline), stageWindow)]))
}

// arrived goes by a file's locality and by the progress of its request. A request that is over, and has not left the
// file on disk, is forgotten, so that the next try makes another.
func (t tapeAPI) arrived(ctx context.Context, f File, where, progress tapeFile) (bool, error) {
	switch {
	case where.standing().Lost != nil:
		return false, where.standing().Lost
	case where.online(), progress.online() && !t.staging.of(f).came:
		t.staging.noteCame(f)
		return true, nil
	case t.staging.of(f).came:
		t.release(ctx, f)
		return false, fmt.Errorf("%s came from tape, and left the archive's disk before it could be read", f.Path)
	case progress.Error != "" || progress.State == "FAILED" || progress.State == "CANCELLED":
		t.release(ctx, f)
		return false, fmt.Errorf("the archive cannot fetch %s from tape: %s %s", f.Path, progress.State, progress.Error)
	case where.Locality == "": // its words for a file that it lacks are its own
		if _, err := t.do(ctx, http.MethodHead, f.Path, nil); err != nil {
			return false, fmt.Errorf("%s: %w", f.Path, err)
		}
	}
	return false, nil
}

// poll is what each file's last request says of it, by path.
func (t tapeAPI) poll(ctx context.Context, files []File) (_ map[string]tapeFile, failure error) {
	last, progress := map[string]string{}, map[string]tapeFile{}
	for _, f := range files {
		if requests := t.staging.of(f).requests; len(requests) > 0 {
			last[t.pathOf(f)] = requests[len(requests)-1]
		}
	}
	for _, id := range slices.Compact(slices.Sorted(maps.Values(last))) {
		var answer struct{ Files []tapeFile }
		if err := t.askJSON(ctx, http.MethodGet, t.uri+"/stage/"+url.PathEscape(id), nil, &answer); err != nil {
			failure = fmt.Errorf("its Tape REST API: %w", err)
		}
		for _, f := range answer.Files {
			if last[path.Clean(f.Path)] == id {
				progress[path.Clean(f.Path)] = f
			}
		}
	}
	return progress, failure
}

// request asks for those of some files that have not lately been asked for.
func (t tapeAPI) request(ctx context.Context, offline []File) error {
	if len(offline) == 0 {
		return nil
	}
	var files []File
	var paths []tapeFile
	for _, f := range offline {
		if was := t.staging.of(f); time.Since(was.since) > askAgainAfter/2<<len(was.requests) {
			files, paths = append(files, f), append(paths, tapeFile{Path: t.pathOf(f)})
		}
	}
	if len(files) > 0 {
		var answer struct{ RequestID string }
		if err := t.post(ctx, "/stage", map[string][]tapeFile{"files": paths}, &answer); err != nil {
			return err
		}
		t.staging.noteAsked(files, answer.RequestID)
	}
	return t.staging.waiting(offline[0], tapePatience)
}

// release ends the requests for a file. If the archive does not hear of that, the pin lapses by itself.
func (a *Archive) release(ctx context.Context, f File) {
	a.staging.mu.Lock()
	was := a.staging.files[f.Path]
	delete(a.staging.files, f.Path)
	a.staging.mu.Unlock()
	if len(was.requests) == 0 {
		return
	}
	ctx, cancel := forCleanUp(ctx)
	defer cancel()
	api, err := a.tapeAPI(ctx)
	if err != nil {
		return
	}
	paths := map[string][]string{"paths": {api.pathOf(f)}}
	for _, id := range was.requests {
		if !was.came {
			_ = api.post(ctx, "/stage/"+url.PathEscape(id)+"/cancel", paths, nil)
		}
		_ = api.post(ctx, "/release/"+url.PathEscape(id), paths, nil)
	}
}

// Abandon releases what was staged for runs that are no longer wanted. A manifest that has yet to come is left to,
// since a reader who was told to ask again may want it.
func (a *Archive) Abandon(ctx context.Context, wanted func(run uint64) bool) {
	a.staging.mu.Lock()
	files := maps.Clone(a.staging.files)
	a.staging.mu.Unlock()
	for _, p := range slices.Sorted(maps.Keys(files)) {
		below, manifest := strings.CutPrefix(p, manifests)
		number, _, _ := strings.Cut(below, "/")
		run, _ := strconv.ParseUint(number, 10, 64)
		if ctx.Err() == nil && !wanted(run) && (files[p].came || !manifest) {
			a.release(ctx, File{Path: p})
		}
	}
}
