package passes

import (
	"context"
	"errors"
	"maps"
	"math/rand/v2"
	"net/http"
	"slices"

	"github.com/halcyon-daq/butterfly/internal/base/assert"
	"github.com/halcyon-daq/butterfly/internal/base/clock"
	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/keeper/lineage"
	"github.com/halcyon-daq/butterfly/internal/keeper/locate"
	"github.com/halcyon-daq/butterfly/internal/keeper/request"
	"github.com/halcyon-daq/butterfly/internal/keeper/results"
	"github.com/halcyon-daq/butterfly/internal/keeper/watch"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/internal/transport/auth"
	"github.com/halcyon-daq/butterfly/internal/transport/digest"
	"github.com/halcyon-daq/butterfly/internal/transport/protocol"
	"github.com/halcyon-daq/butterfly/internal/transport/wire"
)

// A file is what all of a pass's tasks read, such as a calibration. It is named by its checksum, so it needs
// no ledger, and it belongs to no run. An output becomes a file by being copied, when a pass first names it.
// This is only about a file's first two copies. From then on repair looks after it, as it does after a frame.

const (
	// maxFiles bounds a pass's files, which are listed in each of its leases.
	maxFiles = 64
)

// putterFor holds a file to the share for files, unless an admin or a prompt pass brings it.
// So nobody who may only process can keep the next run from its calibration.
func putterFor(r *http.Request, pass string) locate.Putter {
	if pass == frame.Prompt || wire.Bearer(r) == auth.TokenPrefix+auth.AdminToken {
		return protocol.Put
	}
	return protocol.PutWithinShare
}

// PutFile stores an upload, under a name that only those bytes can have.
func (m *Manager) PutFile(w http.ResponseWriter, r *http.Request, key request.Target) error {
	switch {
	case r.ContentLength < 0:
		return wire.Errorf(http.StatusLengthRequired, "a file needs a Content-Length")
	case r.ContentLength > int64(m.Config.Now().MaxFrame):
		return wire.Errorf(http.StatusRequestEntityTooLarge, "a file may have at most max_frame, %d bytes",
			m.Config.Now().MaxFrame)
	}
	body, err := digest.Check(r, r.Body, key.Hasher)
	if err != nil {
		return wire.Errorf(http.StatusBadRequest, "%w", err)
	}
	sum := assert.Must(frame.ParseSum(key.Stream))
	file := locate.Copy{Copy: frame.Copy{Key: key, Sum: sum, Size: r.ContentLength, Mark: frame.Primary}}
	// The body can be read only once. So the client tries again if the store fails, and is then likely to get another.
	stores := m.watch.Holders(key, m.Self.Location)
	if len(stores) == 0 {
		stores = m.watch.Homes(key, m.Self.Location)
	}
	if len(stores) == 0 {
		return wire.Errorf(http.StatusServiceUnavailable, "%v", protocol.ErrNoStore)
	}
	file.Store = stores[rand.N(len(stores))]
	put := putterFor(r, "")
	switch err := put(r.Context(), m.Client, file.Store, file.Copy, body); {
	case errors.As(body.Finish(), new(digest.Error)): // a store that has the file already need not have read it
		return wire.Errorf(http.StatusBadRequest, "%w", body.Finish())
	case wire.Status(err) == http.StatusBadRequest:
		return wire.Errorf(http.StatusBadRequest, "a file's name is the first 32 digits of its SHA-256: %v", err)
	case wire.Status(err) == http.StatusConflict: // the store has no room for files
		return err
	case err != nil:
		return wire.Errorf(http.StatusServiceUnavailable, "%s did not take the file: %v", file.Store.Name, err)
	}
	if err := m.locator.Secure(r.Context(), file, put); err != nil {
		return err
	}
	return wire.WriteJSON(w, http.StatusCreated, map[string]string{"path": key.String()})
}

// fixFiles makes sure of each file that a new pass names, and notes its checksum in the spec.
// A file is kept for ever, so callers first check all else that could refuse the pass.
func (m *Manager) fixFiles(r *http.Request, spec *results.Pass) error {
	first, begun := m.db.Pass(spec.Run, spec.Name)
	if begun && !maps.Equal(first.AsAsked().Files, spec.AsAsked().Files) {
		return nil // it will be refused for naming others
	}
	if err := m.mayRead(r, spec.PassSpec); err != nil {
		return err
	}
	if err := cluster.CheckFileNames(spec.AsAsked()); err != nil {
		return wire.Errorf(http.StatusBadRequest, "%w", err)
	}
	if spec.Name == frame.Prompt && !begun && len(spec.Files) > 0 {
		ctx, cancel := context.WithCancel(r.Context())
		defer cancel()
		go m.announceOpening(ctx, spec.Run)
	}
	spec.FileChecksums = nil
	sums := map[string]string{}
	for _, name := range slices.Sorted(maps.Keys(spec.Files)) {
		sum, err := m.secureFile(r, spec.Name, spec.Files[name])
		if err != nil {
			return wire.Errorf(wire.Status(err), "file %s: %v", name, err)
		}
		sums[name], spec.FileChecksums = sum, sums
	}
	return nil
}

// announceOpening keeps all keepers from beginning a run's prompt pass with the defaults, until ctx ends.
func (m *Manager) announceOpening(ctx context.Context, run uint64) {
	for clock.Sleep(ctx, watch.ChoreEvery) {
		_ = m.db.ChangeControl(ctx, run, frame.Prompt, func(c *results.Control) { c.Opening++ }) // it is repeated
	}
}

// secureFile makes a file of the bytes at a path, for a pass, and returns its checksum.
func (m *Manager) secureFile(r *http.Request, pass, path string) (string, error) {
	source, err := m.findFile(r, path)
	secure := m.locator.Secure
	if pass == frame.Prompt {
		secure = m.locator.SecureSoon
	}
	if err == nil {
		err = secure(r.Context(), source, putterFor(r, pass))
	}
	return source.Served().Sum.String(), err
}

// FixFilesFrom is fixFiles for a prompt pass that is being restored. Its files are given by checksum, since their old
// paths may have gone with a run, or name other bytes by now. Each gets its old path back if that is still its own, or
// it could never be found incomplete.
func (m *Manager) FixFilesFrom(r *http.Request, prompt *results.Pass, sources map[string]string) error {
	if len(sources) == 0 {
		return m.fixFiles(r, prompt)
	}
	if err := m.db.CatchUp(r.Context()); err != nil {
		return wire.Errorf(http.StatusServiceUnavailable, "cannot tell whether the pass's files are incomplete: %v",
			err)
	}
	first, begun := m.db.Pass(prompt.Run, prompt.Name)
	if !begun {
		first = m.tasks.PromptOf(prompt.Run, m.watch.RunRecord(prompt.Run))
	}
	// The request is being repeated.
	if maps.EqualFunc(first.FileChecksums, prompt.Files, func(sum, path string) bool { return path == "files/"+sum }) {
		prompt.Files, prompt.FileChecksums = first.Files, first.FileChecksums
		return nil
	}
	if err := m.fixFiles(r, prompt); err != nil {
		return err
	}
	q := m.lineage.Inquire(prompt.Run)
	for name, sum := range prompt.FileChecksums {
		key, err := frame.ParsePath(sources[name])
		if err != nil || key.Series().File() || key.Series().Raw() {
			continue
		}
		if v, err := q.VerdictOn(r.Context(), lineage.FileSource{Path: sources[name], Checksum: sum}); err != nil {
			return wire.Errorf(http.StatusServiceUnavailable, "cannot tell whether %s is incomplete: %v", key, err)
		} else if !v.Gone {
			prompt.Files[name] = sources[name]
		}
	}
	return nil
}

// findFile finds the bytes at a path: a copy of the file if there is one, and otherwise of the output.
func (m *Manager) findFile(r *http.Request, path string) (locate.Copy, error) {
	key, err := frame.ParsePath(path)
	switch {
	case err != nil:
		return locate.Copy{}, wire.Errorf(http.StatusBadRequest, "%w", err)
	case key.Series().Raw():
		return locate.Copy{}, wire.Errorf(http.StatusBadRequest,
			"%s is a raw frame, and not an output or an uploaded file", key)
	case key.Series().File():
		// It may have been uploaded only a moment ago. It would be copied again if the view did not show where it is.
		_ = watch.Await(r.Context(), func() error { return m.locator.Reachable(key) })
		file, err := m.locator.LocateFile(r, key)
		if wire.Status(err) == http.StatusNotFound {
			return locate.Copy{}, wire.Errorf(http.StatusBadRequest, "%v", err)
		}
		return file, err
	}
	if file, named := m.db.FileMadeOf(path); named && m.locator.Reachable(file) == nil {
		return m.locator.LocateFile(r, file)
	}
	if m.watch.RunRecord(key.Run).Deleted() {
		return locate.Copy{}, wire.Errorf(http.StatusBadRequest, "run %d was deleted, and no pass has used %s",
			key.Run, key)
	}
	output, err := m.locator.Locate(r, key)
	if wire.Status(err) == http.StatusNotFound {
		if pass, missing := m.progress.Pass(r.Context(), key); missing != nil {
			err = missing
		} else if !pass.Over() {
			return locate.Copy{}, wire.Errorf(http.StatusConflict, "%s is not ready: %v", key, pass.Check())
		}
		return locate.Copy{}, wire.Errorf(http.StatusBadRequest, "%v", err)
	}
	if file := frame.FileKey(output.Served().Sum); err == nil && m.locator.Reachable(file) == nil {
		return m.locator.LocateFile(r, file)
	}
	return output, err
}
