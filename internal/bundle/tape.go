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
)

const (
	// tapeBatch is how many paths go into one question to the Tape REST API.
	tapeBatch = 200

	diskAndTape = "DISK_AND_TAPE"
)

func (a *Archive) askJSON(ctx context.Context, method, address string, body []byte, answer any) error {
	resp, err := a.ask(ctx, method, address, body)
	if err != nil {
		return fmt.Errorf("%v", err) // not wrapped: the API's own 404 says nothing of a file
	}
	defer resp.Body.Close()
	return json.NewDecoder(io.LimitReader(resp.Body, maxIndex)).Decode(answer)
}

// checkTape asks WLCG's Tape REST API, and returns the files that are on disk as well as on tape.
func (a *Archive) checkTape(ctx context.Context, files []File) (onDisk []File, _ error) {
	api, pathOf, err := a.tapeAPI(ctx)
	if err != nil {
		return nil, err
	}
	for batch := range slices.Chunk(files, tapeBatch) {
		var paths []string
		for _, f := range batch {
			paths = append(paths, pathOf(f))
		}
		locality, err := a.checkLocality(ctx, api, paths)
		if err != nil {
			return nil, err
		}
		for _, f := range batch {
			if locality[pathOf(f)] == diskAndTape {
				onDisk = append(onDisk, f)
			}
		}
	}
	return onDisk, nil
}

// tapeAPI gives the API's address, and the path by which it knows a file.
func (a *Archive) tapeAPI(ctx context.Context) (api string, pathOf func(File) string, _ error) {
	base, err := url.Parse(a.config.URL)
	if err != nil {
		return "", nil, err
	}
	// An API that is down looks like none, so only the cluster file can say that there is no tape.
	if api, err = a.findTapeAPI(ctx, base.Host); err != nil {
		err = fmt.Errorf("its Tape REST API cannot be found (if it has no tape, set archive.disk_only): %w", err)
	}
	return api, func(f File) string { return path.Join("/", base.Path, f.Path) }, err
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

// checkLocality says where each path is, if all are on tape. The API may answer for only some of them, so it is asked
// about the rest for as long as that brings news.
func (a *Archive) checkLocality(ctx context.Context, api string, paths []string) (map[string]string, error) {
	locality := map[string]string{}
	for len(paths) > 0 {
		question, _ := json.Marshal(map[string][]string{"paths": paths}) // it is only strings
		var answers []struct{ Path, Locality, Error string }
		if err := a.askJSON(ctx, http.MethodPost, api+"/archiveinfo", question, &answers); err != nil {
			return nil, fmt.Errorf("its Tape REST API: %w", err)
		}
		for _, f := range answers {
			if f.Locality == "LOST" {
				return nil, fmt.Errorf("%s is not on tape: the archive says \"LOST\": %w", f.Path, errDiffers)
			}
			if f.Error != "" || f.Locality != "TAPE" && f.Locality != diskAndTape {
				says := strings.TrimSpace(f.Locality + " " + f.Error)
				return nil, fmt.Errorf("%s is not on tape: the archive says %q", f.Path, says)
			}
			locality[path.Clean(f.Path)] = f.Locality
		}
		asked := len(paths)
		if paths = slices.DeleteFunc(paths, func(p string) bool { return locality[p] != "" }); len(paths) == asked {
			return nil, fmt.Errorf("the archive does not say whether %s is on tape", paths[0])
		}
	}
	return locality, nil
}
