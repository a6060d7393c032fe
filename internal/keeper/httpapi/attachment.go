package httpapi

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strconv"

	"github.com/halcyon-daq/butterfly/client"
	"github.com/halcyon-daq/butterfly/internal/keeper/request"
	"github.com/halcyon-daq/butterfly/internal/keeper/resultdb"
	"github.com/halcyon-daq/butterfly/internal/keeper/results"
	"github.com/halcyon-daq/butterfly/internal/keeper/watch"
	"github.com/halcyon-daq/butterfly/internal/model/attachment"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/internal/model/work"
	"github.com/halcyon-daq/butterfly/internal/transport/auth"
	"github.com/halcyon-daq/butterfly/internal/transport/protocol"
	"github.com/halcyon-daq/butterfly/internal/transport/wire"
)

// indexesKept bounds API.indexes. The largest index takes under 400 kB.
const indexesKept = 128

// routeAnnexes serves results' logs and files.
func (a *API) routeAnnexes() {
	const (
		stream = "/v1/runs/{run}/passes/{pass}/streams/{stream}"
		files  = stream + "/files/{frame}"
		on     = watch.OnResults
	)
	a.handle("GET "+stream+"/logs/{frame}", auth.Read, on, a.getLog)
	a.handle("GET "+files, auth.Read, on, a.listFiles)
	a.handle("GET "+files+"/{name}", auth.Read, on, a.redirectToFile)
	a.collection(stream+"/files", on, a.filedEntries)
	a.collection(files, on, a.fileEntries)
	a.handle("OPTIONS "+files+"/{name}", auth.Read, on, writeOptions)
	a.handle("PROPFIND "+files+"/{name}", auth.Read, on, a.statNamedFile)
}

func (a *API) committed(ctx context.Context, key request.Target) (results.Result, error) {
	result, found, err := a.db.ResultAt(ctx, key)
	if err == nil && !found {
		return result, wire.Errorf(http.StatusNotFound, "%s has no committed result", key)
	}
	return result, unreadable(key, err)
}

// unreadable gives a status to the error of looking a result up, if there is one.
func unreadable(key frame.Key, err error) error {
	if err == nil {
		return nil
	}
	return resultdb.Unreadable(key, err)
}

// getLog serves a log itself, since it is small and a web page cannot follow a redirect to a store.
func (a *API) getLog(w http.ResponseWriter, r *http.Request, key request.Target) error {
	if err := a.refuseAlone(r); err != nil {
		return err
	}
	result, err := a.committed(r.Context(), key)
	var log []byte
	switch l := result.Layout(); {
	case l.LogSize > 0 && result.Size == 0:
		err = wire.Errorf(http.StatusGone, "the log of %s could not be stored; it failed with: %s", key, result.Error)
	case l.LogSize > 0:
		log, err = a.readEnd(r.Context(), result, l.LogOffset(result.Size), l.LogSize)
	case !result.Failed:
		log = []byte(work.ShortLog(result.Error))
	}
	if err != nil {
		return err
	}
	w.Header().Set("Content-Type", "text/plain; charset=utf-8")
	w.Header().Set("X-Content-Type-Options", "nosniff")
	w.Header().Set("Content-Length", strconv.Itoa(len(log)))
	w.Header().Set("Butterfly-Checksum", key.SumOf(log).String())
	_, err = w.Write(log)
	return err
}

// readEnd reads a range that lies near the end of a result's object. The store verifies what it sends.
func (a *API) readEnd(ctx context.Context, result results.Result, offset, size int64) ([]byte, error) {
	if err := wire.Reserve(ctx, 2*size); err != nil {
		return nil, err
	}
	anywhere, _ := http.NewRequestWithContext(ctx, http.MethodGet, "/", nil) // it is well formed
	c, err := a.Locator.LocateObject(anywhere, result)
	if err != nil {
		return nil, err
	}
	data := make([]byte, size)
	_, body, err := protocol.Get(ctx, a.Client, c.Store, c.Key, c.Sum, offset)
	if err == nil {
		defer body.Close()
		_, err = io.ReadFull(body, data)
		_, _ = io.Copy(io.Discard, body) // which keeps the connection
	}
	if err != nil {
		return nil, wire.Errorf(http.StatusServiceUnavailable, "cannot read %s at %s: %v", c.Key, c.Store.Name, err)
	}
	return data, nil
}

// filesOf lists a task's files, and gives the result whose object has them.
func (a *API) filesOf(ctx context.Context, key request.Target) (results.Result, []attachment.Part, error) {
	result, err := a.committed(ctx, key)
	if err == nil && result.Failed {
		err = wire.Errorf(http.StatusNotFound, "%s has no files: its result is a failure: %s", key, result.Error)
	}
	if err != nil || result.Layout().Files == 0 {
		return result, nil, err
	}
	result = a.Lineage.Serving(ctx, result)
	if files, known := a.indexes.Get(result.Sum); known && !a.watch.OutputLost(result.Key) {
		return result, files, nil
	}
	index, err := a.readEnd(ctx, result, result.Annex.IndexOffset(result.Size), result.Annex.IndexSize)
	if err != nil {
		return result, nil, err
	}
	files, err := attachment.ParseIndex(index, result.Size)
	if err != nil || key.SumOf(index) != result.Annex.IndexSum {
		return result, nil, wire.Errorf(http.StatusConflict, "%s, by %s: %w", key, result.Worker,
			attachment.ErrMalformed)
	}
	a.indexes.Add(result.Sum, files)
	return result, files, nil
}

func (a *API) namedFile(r *http.Request, key request.Target) (results.Result, attachment.Part, error) {
	result, files, err := a.filesOf(r.Context(), key)
	if err != nil {
		return result, attachment.Part{}, err
	}
	name := r.PathValue("name")
	i := slices.IndexFunc(files, func(f attachment.Part) bool { return f.Name == name })
	if i < 0 {
		return result, attachment.Part{}, wire.Errorf(http.StatusNotFound, "%s has %d files, and none is named %.80q",
			key, len(files), name)
	}
	return result, files[i], nil
}

func (a *API) listFiles(w http.ResponseWriter, r *http.Request, key request.Target) error {
	_, files, err := a.filesOf(r.Context(), key)
	if err == nil {
		err = a.refuseIncomplete(r, key)
	}
	if err != nil {
		return err
	}
	listed := make([]client.OutputFile, len(files))
	for i, f := range files {
		listed[i] = client.OutputFile{
			Name: f.Name, Size: f.Size, Checksum: f.Checksum, Adler32: frame.FormatAdler(f.Adler),
		}
	}
	return wire.WriteJSON(w, http.StatusOK, listed)
}

func (a *API) redirectToFile(w http.ResponseWriter, r *http.Request, key request.Target) error {
	if err := a.refuseAlone(r); err != nil {
		return err
	}
	result, file, err := a.namedFile(r, key)
	if err != nil {
		return err
	}
	c, err := a.Locator.LocateObject(r, result)
	if err == nil {
		err = a.refuseIncomplete(r, key)
	}
	if err == nil {
		a.sendToStore(w, r, c, &file)
	}
	return err
}

func (a *API) statNamedFile(w http.ResponseWriter, r *http.Request, key request.Target) error {
	result, file, err := a.namedFile(r, key)
	if err != nil {
		return err
	}
	return writeProperties(w, r, partEntry(result, file), nil)
}

func partEntry(result results.Result, f attachment.Part) entry {
	return entry{name: f.Name, checksum: f.Checksum, size: f.Size, modified: watch.MilliTime(result.Committed)}
}

// kindEntries lists a stream's collections.
func (a *API) kindEntries(_ context.Context, t request.Target) ([]entry, error) {
	for _, pass := range append(a.kinOf(t.Series()), t.Pass) {
		if _, filed := a.db.Annexed(t.Series().InPass(pass)); !filed.Empty() {
			return collections([]string{"files", "frames"}), nil
		}
	}
	return collections([]string{"frames"}), nil
}

// filedEntries lists the tasks that have files.
func (a *API) filedEntries(ctx context.Context, t request.Target) (entries []entry, _ error) {
	_, filed := a.db.Annexed(t.Series())
	done, failed := a.db.Done(t.Series())
	standIns, replaced, err := a.standIns(ctx, t.Series())
	if err != nil {
		return nil, err
	}
	for _, s := range standIns {
		if s.Layout().Files > 0 {
			entries = append(entries, entry{name: s.name})
		}
	}
	filed = filed.Intersect(done).Minus(failed).Minus(replaced).Minus(a.beyondEnd(t.Series()))
	if err := wire.Reserve(ctx, int64(filed.Len()+len(entries))*entryMemory); err != nil {
		return nil, err
	}
	for n := range filed.All() {
		result, _, err := a.db.Lookup(ctx, t.Series().At(n))
		if err != nil {
			return nil, unreadable(t.Series().At(n), err)
		}
		if result.Layout().Files > 0 {
			entries = append(entries, entry{name: fmt.Sprint(a.db.PublicKey(result.Key).N)})
		}
	}
	return entries, nil
}

func (a *API) fileEntries(ctx context.Context, key request.Target) (entries []entry, _ error) {
	result, files, err := a.filesOf(ctx, key)
	for _, f := range files {
		entries = append(entries, partEntry(result, f))
	}
	return entries, err
}
