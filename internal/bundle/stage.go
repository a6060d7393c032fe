package bundle

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"path"
	"slices"

	"github.com/halcyon-daq/butterfly/internal/assert"
)

// ErrStaging is no failure: ask again later.
var ErrStaging = errors.New("the archive is fetching it from tape")

// A tapeFile is what the Tape REST API is told of a file, or says of it.
type tapeFile struct {
	Path     string `json:"path"`
	Locality string `json:"locality,omitempty"`
	OnDisk   bool   `json:"onDisk,omitempty"`
	State    string `json:"state,omitempty"`
	Error    string `json:"error,omitempty"`
}

// Stage returns nil if the files can be read now. If some are only on tape, it asks for them, and is ErrStaging.
func (a *Archive) Stage(ctx context.Context, files []File) error {
	if a.config.DiskOnly || len(files) == 0 {
		return nil
	}
	api, pathOf, err := a.tapeAPI(ctx)
	if err != nil {
		return err
	}
	var paths []string
	for _, f := range files {
		paths = append(paths, pathOf(f))
	}
	key := fmt.Sprint(paths[0], " ", len(paths))
	if id, asked := a.staging.Load(key); asked {
		err := a.pollStage(ctx, api+"/stage/"+url.PathEscape(id.(string)), paths)
		if !errors.Is(err, ErrStaging) {
			a.staging.Delete(key)
		}
		return err
	}
	var said []tapeFile
	question := assert.Must(json.Marshal(map[string][]string{"paths": paths}))
	if err := a.askJSON(ctx, http.MethodPost, api+"/archiveinfo", question, &said); err != nil {
		return err
	}
	if paths, err = offline(paths, said); err != nil { // its words for a file that it lacks are its own
		return cmp.Or(checkEach(ctx, files, a.exists), err)
	} else if len(paths) == 0 {
		return err
	}
	id, err := a.requestStage(ctx, api, paths)
	if err != nil {
		return fmt.Errorf("its Tape REST API: %w", err)
	}
	a.staging.Store(key, id)
	return ErrStaging
}

func (a *Archive) exists(ctx context.Context, f File) error {
	_, err := a.do(ctx, http.MethodHead, f.Path, nil)
	return err
}

func (a *Archive) requestStage(ctx context.Context, api string, paths []string) (id string, _ error) {
	var files []tapeFile
	for _, p := range paths {
		files = append(files, tapeFile{Path: p})
	}
	var answer struct{ RequestID string }
	question := assert.Must(json.Marshal(map[string][]tapeFile{"files": files}))
	err := a.askJSON(ctx, http.MethodPost, api+"/stage", question, &answer)
	return answer.RequestID, err
}

func (a *Archive) pollStage(ctx context.Context, address string, paths []string) error {
	var progress struct{ Files []tapeFile }
	if err := a.askJSON(ctx, http.MethodGet, address, nil, &progress); err != nil {
		return fmt.Errorf("its Tape REST API: %w", err)
	}
	if _, err := offline(paths, progress.Files); err != nil {
		return err
	}
	if slices.ContainsFunc(progress.Files, func(f tapeFile) bool { return !f.online() }) {
		return ErrStaging
	}
	return nil // the others were on disk when the request was made
}

func (f tapeFile) online() bool {
	return f.OnDisk || f.State == "COMPLETED" || f.Locality == "DISK" || f.Locality == diskAndTape
}

// offline picks the paths that the API has not said to be on disk.
func offline(paths []string, said []tapeFile) ([]string, error) {
	online := map[string]bool{}
	for _, f := range said {
		if !f.online() && (f.Error != "" || f.State == "FAILED" || f.State == "CANCELLED") {
			return nil, fmt.Errorf("the archive cannot fetch %s from tape: %s %s", f.Path, f.State, f.Error)
		}
		online[path.Clean(f.Path)] = f.online()
	}
	return slices.DeleteFunc(slices.Clone(paths), func(p string) bool { return online[p] }), nil
}
