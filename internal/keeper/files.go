package keeper

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"net/http"
	"slices"
	"time"

	"github.com/halcyon-daq/butterfly/client"
	"github.com/halcyon-daq/butterfly/internal/assert"
	"github.com/halcyon-daq/butterfly/internal/auth"
	"github.com/halcyon-daq/butterfly/internal/cluster"
	"github.com/halcyon-daq/butterfly/internal/digest"
	"github.com/halcyon-daq/butterfly/internal/frame"
	"github.com/halcyon-daq/butterfly/internal/keeper/results"
	"github.com/halcyon-daq/butterfly/internal/link"
	"github.com/halcyon-daq/butterfly/internal/protocol"
	"github.com/halcyon-daq/butterfly/internal/wire"
	"github.com/halcyon-daq/butterfly/program"
)

// A file is what all of a pass's tasks read, such as a calibration. It is named by its checksum, so it needs
// no ledger, and it belongs to no run. An output becomes a file by being copied, when a pass first names it.
// This is only about a file's first two copies. From then on repair looks after it, as it does after a frame.

const (
	// maxFiles bounds a pass's files, which are listed in each of its leases.
	maxFiles = 64
	// fileWait is how long a request waits for a file's copies. It is less than a client waits for an answer.
	fileWait = 8 * time.Second
	// filePatience is how long a store has to take a file before another is asked too. A second gigabyte would only slow the first.
	filePatience = time.Minute
)

// A putter is protocol.Put or protocol.PutWithinShare.
type putter func(context.Context, *wire.Client, *cluster.Node, frame.Copy, io.Reader) error

// putterFor holds a file to the share for files, unless an admin or a prompt pass brings it.
// So nobody who may only process can keep the next run from its calibration.
func putterFor(r *http.Request, pass string) putter {
	if pass == frame.Prompt || wire.Bearer(r) == auth.TokenPrefix+auth.AdminToken {
		return protocol.Put
	}
	return protocol.PutWithinShare
}

// putFile stores an upload, under a name that only those bytes can have.
func (k *keeper) putFile(w http.ResponseWriter, r *http.Request, key target) error {
	switch {
	case r.ContentLength < 0:
		return wire.Errorf(http.StatusLengthRequired, "a file needs a Content-Length")
	case r.ContentLength > int64(k.Config.MaxFrame):
		return wire.Errorf(http.StatusRequestEntityTooLarge, "a file may have at most max_frame, %d bytes", k.Config.MaxFrame)
	}
	body, err := digest.Check(r, r.Body, key.Hasher)
	if err != nil {
		return wire.Errorf(http.StatusBadRequest, "%w", err)
	}
	sum := assert.Must(frame.ParseSum(key.Stream))
	file := found{Copy: frame.Copy{Key: key, Sum: sum, Size: r.ContentLength, Mark: frame.Primary}}
	// The body can be read only once. So the client tries again if the store fails, and is then likely to get another.
	stores := k.holders(key, k.Self.Location)
	if len(stores) == 0 {
		stores = k.homes(key, k.Self.Location)
	}
	if len(stores) == 0 {
		return wire.Errorf(http.StatusServiceUnavailable, "%v", protocol.ErrNoStore)
	}
	file.store = stores[rand.N(len(stores))]
	put := putterFor(r, "")
	switch err := put(r.Context(), k.Client, file.store, file.Copy, body); {
	case errors.As(body.Finish(), new(digest.Error)): // a store that has the file already need not have read it
		return wire.Errorf(http.StatusBadRequest, "%w", body.Finish())
	case wire.Status(err) == http.StatusBadRequest:
		return wire.Errorf(http.StatusBadRequest, "a file's name is the first 32 digits of its SHA-256: %v", err)
	case wire.Status(err) == http.StatusConflict: // the store has no room for files
		return err
	case err != nil:
		return wire.Errorf(http.StatusServiceUnavailable, "%s did not take the file: %v", file.store.Name, err)
	}
	if err := k.secure(r.Context(), file, put); err != nil {
		return err
	}
	return wire.WriteJSON(w, http.StatusCreated, map[string]string{"path": key.String()})
}

// fixFiles makes sure of each file that a new pass names, and notes its checksum in the spec.
// A file is kept for ever, so callers first check all else that could refuse the pass.
func (k *keeper) fixFiles(r *http.Request, spec *results.Pass) error {
	first, begun := k.resultDB.Pass(spec.Run, spec.Name)
	if begun && !maps.Equal(first.Files, spec.Files) {
		return nil // it will be refused for naming others
	}
	if len(spec.Files) > maxFiles {
		return wire.Errorf(http.StatusBadRequest, "a pass may have at most %d files", maxFiles)
	}
	if err := k.mayRead(r, spec.PassSpec); err != nil {
		return err
	}
	spec.FileChecksums = nil
	sums, variables := map[string]string{}, map[string]bool{}
	for _, name := range slices.Sorted(maps.Keys(spec.Files)) {
		if err := frame.CheckName(name); err != nil {
			return wire.Errorf(http.StatusBadRequest, "file: %w", err)
		}
		variable := program.Variable("FILE", name)
		if variables[variable] {
			return wire.Errorf(http.StatusBadRequest, "two files would both be at $%s", variable)
		}
		source, err := k.findFile(r, spec.Files[name])
		if err == nil && !begun && spec.Redoes == "" {
			err = k.checkMarkCanLast(r.Context(), spec.Run, fileSource{spec.Files[name], source.Sum.String()})
		}
		if err == nil {
			err = k.secure(r.Context(), source, putterFor(r, spec.Name))
		}
		if err != nil {
			return wire.Errorf(wire.Status(err), "file %s: %v", name, err)
		}
		sums[name], variables[variable], spec.FileChecksums = source.Sum.String(), true, sums
	}
	return nil
}

// fixFilesFrom is fixFiles for a prompt pass that is being restored. Its files are given by checksum, since their old paths may have gone
// with a run, or name other bytes by now. Each gets its old path back if that is still its own, or it could never be found incomplete.
func (k *keeper) fixFilesFrom(r *http.Request, prompt *results.Pass, sources map[string]string) error {
	if len(sources) == 0 {
		return k.fixFiles(r, prompt)
	}
	if err := k.resultDB.CatchUp(r.Context()); err != nil {
		return wire.Errorf(http.StatusServiceUnavailable, "cannot tell whether the pass's files are incomplete: %v", err)
	}
	first, begun := k.resultDB.Pass(prompt.Run, prompt.Name)
	if !begun {
		first = k.promptOf(prompt.Run, k.runRecord(prompt.Run))
	}
	if maps.EqualFunc(first.FileChecksums, prompt.Files, func(sum, path string) bool { return path == "files/"+sum }) { // the request is being repeated
		prompt.Files, prompt.FileChecksums = first.Files, first.FileChecksums
		return nil
	}
	if err := k.fixFiles(r, prompt); err != nil {
		return err
	}
	q := k.inquiry(prompt.Run)
	for name, sum := range prompt.FileChecksums {
		key, err := frame.ParsePath(sources[name])
		if err != nil || key.Series().File() || key.Series().Raw() {
			continue
		}
		if err := k.checkMarkCanLast(r.Context(), prompt.Run, fileSource{sources[name], sum}); err != nil {
			return wire.Errorf(wire.Status(err), "file %s: %v", name, err)
		}
		if v, err := q.verdictOn(r.Context(), fileSource{sources[name], sum}); err != nil {
			return wire.Errorf(http.StatusServiceUnavailable, "cannot tell whether %s is incomplete: %v", key, err)
		} else if !v.gone {
			prompt.Files[name] = sources[name]
		}
	}
	return nil
}

// findFile finds the bytes at a path: a copy of the file if there is one, and otherwise of the output.
func (k *keeper) findFile(r *http.Request, path string) (found, error) {
	key, err := frame.ParsePath(path)
	switch {
	case err != nil:
		return found{}, wire.Errorf(http.StatusBadRequest, "%w", err)
	case key.Series().Raw():
		return found{}, wire.Errorf(http.StatusBadRequest, "%s is a raw frame, and not an output or an uploaded file", key)
	case key.Series().File():
		// It may have been uploaded only a moment ago. It would be copied again if the view did not show where it is.
		_ = await(r.Context(), func() error { return k.reachable(key) })
		file, err := k.locateFile(r, key)
		if wire.Status(err) == http.StatusNotFound {
			return found{}, wire.Errorf(http.StatusBadRequest, "%v", err)
		}
		return file, err
	}
	if file, named := k.fileMadeOf(path); named && k.reachable(file) == nil {
		return k.locateFile(r, file)
	}
	if k.runRecord(key.Run).Deleted() {
		return found{}, wire.Errorf(http.StatusBadRequest, "run %d was deleted, and no pass that is left uses %s", key.Run, key)
	}
	output, err := k.locate(r, key)
	if wire.Status(err) == http.StatusNotFound {
		if pass, missing := k.pass(r.Context(), key); missing != nil {
			err = missing
		} else if !pass.Over() {
			return found{}, wire.Errorf(http.StatusConflict, "%s is not ready: %v", key, pass.Check())
		}
		return found{}, wire.Errorf(http.StatusBadRequest, "%v", err)
	}
	if file := frame.FileKey(output.Sum); err == nil && k.reachable(file) == nil {
		return k.locateFile(r, file)
	}
	return output, err
}

// fileMadeOf finds the file that an output became when an earlier pass named it. So its path goes on working after its run is deleted.
func (k *keeper) fileMadeOf(output string) (_ frame.Key, named bool) {
	for _, run := range k.resultDB.Runs() {
		for _, pass := range k.resultDB.Passes(run) {
			for name, path := range pass.Files {
				if path == output {
					return pass.File(name), true
				}
			}
		}
	}
	return frame.Key{}, false
}

// reachable says why a file cannot be read at either site, or is nil.
func (k *keeper) reachable(file frame.Key) error {
	if len(k.holders(file, k.Config.Sites[0]))+len(k.holders(file, k.Config.Sites[1])) == 0 {
		return errNoFile(file)
	}
	return nil
}

// locateFile finds a copy of a file. No record says which files exist, and the view may not show one yet, so only all the stores can deny it.
func (k *keeper) locateFile(r *http.Request, file frame.Key) (found, error) {
	if k.reachable(file) == nil {
		return k.nearest(r, file, func(frame.Copy) bool { return true })
	}
	var stores []*cluster.Node
	for _, site := range k.sitesToRead(r) {
		stores = append(stores, k.Config.Select(site, cluster.Store)...)
	}
	copies, silent := k.search(r.Context(), protocol.StatRequest{Key: file, Reader: wire.Bearer(r)}, stores)
	k.mu.Lock()
	if silent == nil && k.view.Outdated() != nil {
		silent = errors.New("this keeper's cluster file lacks machines that have been added")
	}
	k.mu.Unlock()
	switch {
	case len(copies) > 0:
		return copies[0], nil
	case silent != nil && r.URL.Query().Get("local") != "true":
		return found{}, wire.Errorf(http.StatusServiceUnavailable, "no store that answers has %s, but another may: %v", file, silent)
	}
	return found{}, errNoFile(file)
}

func errNoFile(file frame.Key) error {
	return wire.Errorf(http.StatusNotFound, "no store that answers has %s; `butterfly file put` uploads it", file)
}

// whyNoFile says which of a pass's files cannot be read anywhere, or is empty.
func (k *keeper) whyNoFile(spec client.PassSpec) string {
	for _, name := range slices.Sorted(maps.Keys(spec.Files)) {
		if err := k.reachable(spec.File(name)); err != nil {
			return fmt.Sprintf("its file %s cannot be read: %v", name, err)
		}
	}
	return ""
}

// secure returns once some bytes are a file at both sites, or else on two machines of the one that can take it.
// A large file may take longer than a client waits, so the copying goes on, and the client's next try joins it.
func (k *keeper) secure(ctx context.Context, source found, put putter) error {
	done := k.securing.DoChan(source.Sum.String(), func() (any, error) { return nil, k.copyFile(k.life, source, put) })
	select {
	case result := <-done:
		if result.Err != nil && wire.Status(result.Err) != http.StatusConflict { // asking again makes no room for files
			return wire.Errorf(http.StatusServiceUnavailable, "it cannot be copied to two machines: %v", result.Err)
		}
		return result.Err
	case <-time.After(fileWait):
	case <-ctx.Done():
	}
	return wire.Errorf(http.StatusServiceUnavailable, "it is still being copied to both sites: ask again")
}

func (k *keeper) copyFile(ctx context.Context, source found, put putter) (err error) {
	key, first := frame.FileKey(source.Sum), source.store
	if source.Key != key {
		if first, err = k.copyAs(ctx, source, key, frame.Primary, filePatience, put); err != nil {
			return err
		}
	}
	secondAt := func(site string, mark frame.Mark) error {
		isFirst := func(n *cluster.Node) bool { return n == first }
		if len(slices.DeleteFunc(k.holders(key, site), isFirst)) > 0 {
			return nil
		}
		take := protocol.TakeRequest{Key: key, Sum: source.Sum, Size: source.Size, From: first.Name, Mark: mark, Rank: link.Output}
		stores := slices.DeleteFunc(k.homes(key, site), isFirst)
		_, err := takeAtOne(ctx, stores, filePatience, take, func(ctx context.Context, store *cluster.Node, take protocol.TakeRequest) (frame.Copy, error) {
			if !slices.Contains(k.homes(key, site), store) { // the site has gone dark meanwhile, and each of its stores would take seconds to fail
				return frame.Copy{}, protocol.ErrNoStore
			}
			return k.take(ctx, store, take)
		})
		return err
	}
	far := secondAt(k.Config.OtherSite(first.Location), frame.Primary)
	if far == nil {
		return nil
	}
	k.Log.Warn("a file is at one site only, until repair has copied it", "file", key.String(), "error", far)
	if near := secondAt(first.Location, frame.Extra); near != nil {
		return errors.Join(far, near)
	}
	return nil
}

// copyAs has a store of this site keep a copy's bytes under another key, and names that store.
func (k *keeper) copyAs(ctx context.Context, source found, key frame.Key, mark frame.Mark, patience time.Duration, put putter) (*cluster.Node, error) {
	return protocol.Hedge(ctx, k.homes(key, k.Self.Location), patience, func(ctx context.Context, home *cluster.Node) (*cluster.Node, error) {
		described, body, err := protocol.Get(ctx, k.Client, source.store, source.Key, source.Sum, 0)
		if err != nil {
			return nil, err
		}
		defer body.Close()
		described.Key, described.Mark = key, mark
		return home, put(ctx, k.Client, home, described, body)
	})
}
