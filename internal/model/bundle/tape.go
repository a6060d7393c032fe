package bundle

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"path"
	"slices"
	"strings"

	"github.com/halcyon-daq/butterfly/internal/base/assert"
)

const (
	// tapeBatch is how many paths go into one question to the Tape REST API.
	tapeBatch = 200

	diskAndTape = "DISK_AND_TAPE"
)

// A tapeFile is what the Tape REST API is told of a file, or says of it.
type tapeFile struct {
	Path     string `json:"path"`
	Locality string `json:"locality,omitempty"`
	OnDisk   bool   `json:"onDisk,omitempty"`
	State    string `json:"state,omitempty"`
	Error    string `json:"error,omitempty"`
}

func (f tapeFile) online() bool {
	return f.OnDisk || f.State == "COMPLETED" || f.Locality == "DISK" || f.Locality == diskAndTape
}

func (f tapeFile) standing() Standing {
	s := Standing{OnDisk: f.online(), Troubled: f.Locality == "TAPE" && f.Error != ""}
	if f.Error != "" || f.Locality != "TAPE" && f.Locality != diskAndTape {
		s.Unsafe = fmt.Errorf("%s is not on tape: the archive says %q", f.Path,
			strings.TrimSpace(f.Locality+" "+f.Error))
	}
	if f.Locality == "LOST" {
		s.Lost = fmt.Errorf("%w: %w", s.Unsafe, ErrDiffers)
	}
	return s
}

// A tapeAPI is version 1 of WLCG's Tape REST API, at one archive.
type tapeAPI struct {
	*Archive
	uri, root string
}

// pathOf is the path by which the API knows a file.
func (t tapeAPI) pathOf(f File) string { return path.Join("/", t.root, f.Path) }

func (t tapeAPI) post(ctx context.Context, verb string, question, answer any) error {
	if err := t.askJSON(ctx, http.MethodPost, t.uri+verb, assert.Must(json.Marshal(question)), answer); err != nil {
		return fmt.Errorf("its Tape REST API: %w", err)
	}
	return nil
}

// askJSON reads no answer if that is nil.
func (a *Archive) askJSON(ctx context.Context, method, address string, body []byte, answer any) error {
	resp, err := a.ask(ctx, method, address, body)
	if err != nil {
		return fmt.Errorf("%v", err) // not wrapped: the API's own 404 says nothing of a file
	}
	defer resp.Body.Close()
	if answer == nil {
		return nil
	}
	return json.NewDecoder(io.LimitReader(resp.Body, maxIndex)).Decode(answer)
}

func (a *Archive) tapeAPI(ctx context.Context) (tapeAPI, error) {
	base, err := url.Parse(a.base)
	if err != nil {
		return tapeAPI{}, err
	}
	// An API that is down looks like none, so only the cluster file can say that there is no tape.
	uri, err := a.findTapeAPI(ctx, base.Host)
	if err != nil {
		err = fmt.Errorf("its Tape REST API cannot be found (if it has no tape, set archive.disk_only): %w", err)
	}
	return tapeAPI{a, uri, base.Path}, err
}

func (a *Archive) findTapeAPI(ctx context.Context, host string) (string, error) {
	var discovery struct {
		Endpoints []struct{ URI, Version string }
	}
	err := a.askJSON(ctx, http.MethodGet, "https://"+host+"/.well-known/wlcg-tape-rest-api", nil, &discovery)
	if err != nil {
		return "", err
	}
	for _, endpoint := range discovery.Endpoints {
		if endpoint.Version == "v1" {
			return strings.TrimSuffix(endpoint.URI, "/"), nil
		}
	}
	return "", errors.New("it lists no endpoint of version v1")
}

// locate says where each file is. The API may answer for only some of them, so it is asked about the rest for as long
// as that brings news. Of two answers about one file, one that is unsafe stands.
func (t tapeAPI) locate(ctx context.Context, files []File) (map[File]tapeFile, error) {
	said := map[File]tapeFile{}
	for files = slices.Clone(files); len(files) > 0; {
		var paths []string
		byPath := map[string]File{}
		for _, f := range files[:min(len(files), tapeBatch)] {
			paths, byPath[t.pathOf(f)] = append(paths, t.pathOf(f)), f
		}
		var answers []tapeFile
		if err := t.post(ctx, "/archiveinfo", map[string][]string{"paths": paths}, &answers); err != nil {
			return nil, err
		}
		for _, answer := range answers {
			f, asked := byPath[path.Clean(answer.Path)]
			if before, twice := said[f]; asked && (!twice || before.standing().Unsafe == nil) {
				said[f] = answer
			}
		}
		left := len(files)
		if files = slices.DeleteFunc(files, func(f File) bool { return said[f].Path != "" }); len(files) == left {
			return nil, fmt.Errorf("the archive does not say whether %s is on tape", paths[0])
		}
	}
	return said, nil
}

// Locate is Judge without sizes and checksums, for an archive with tape. It makes one request for many files.
func (a *Archive) Locate(ctx context.Context, files []File) (map[File]Standing, error) {
	return a.judge(ctx, files, unasked)
}

func unasked(context.Context, File) (Standing, error) { return Standing{}, nil }
