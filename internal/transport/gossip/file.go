package gossip

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/halcyon-daq/butterfly/internal/base/assert"
	"github.com/halcyon-daq/butterfly/internal/base/statefile"
	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/config/clustermap"
	"github.com/halcyon-daq/butterfly/internal/transport/auth"
)

const (
	fileName    = "revocations"
	fileVersion = 2
	// mapName is the file with the cluster's map, in the same form as the revocations.
	mapName = "cluster-map"
)

// OnDisk wraps a function that claims a data directory. The node then learns the revocations and the map
// that are saved there, and saves them there from then on, until the claim is closed.
func (s *Service) OnDisk(claim func(*os.Root) (io.Closer, error)) func(*os.Root) (io.Closer, error) {
	return func(dir *os.Root) (io.Closer, error) {
		lock, err := claim(dir)
		if err != nil {
			return nil, err
		}
		f := &file{dir: dir, authority: s.identity.Authority(), isMember: s.isMember}
		saved, err := f.load(s.log)
		if err != nil {
			lock.Close()
			return nil, err
		}
		s.heed(s.genuine(saved.Orders))
		s.identity.Revocations.Add(saved.Revoked)
		s.restoreMap(f)
		ctx, stop := context.WithCancel(context.Background())
		go s.keepSaved(ctx, f) // never waited for, since its disk may hang
		s.mu.Lock()
		defer s.mu.Unlock()
		s.files = append(s.files, f)
		return closerFunc(func() error {
			stop()
			s.mu.Lock()
			s.files = slices.DeleteFunc(slices.Clone(s.files), func(other *file) bool { return other == f })
			s.mu.Unlock()
			return lock.Close()
		}), nil
	}
}

// JudgeDisksBy is for a node whose disks may be of another incarnation. isMember says that they are known not to be.
func (s *Service) JudgeDisksBy(isMember func() bool) { s.membership.Store(&isMember) }

func (s *Service) isMember() bool {
	if judge := s.membership.Load(); judge != nil {
		return (*judge)()
	}
	return s.self.Role != cluster.Buffer && s.self.Role != cluster.Store
}

type closerFunc func() error

func (f closerFunc) Close() error { return f() }

func (s *Service) keepSaved(ctx context.Context, f *file) {
	for ctx.Err() == nil {
		known, changed := s.toSave()
		_, replaced := s.maps.Current()
		if err := f.save(known, s.maps); err != nil {
			s.log.Warn("cannot save the revocations or the map; after a restart this node must learn them from others",
				"error", err)
		}
		awaitNews(ctx, changed, replaced, time.After(hold))
	}
}

// toSave returns what the node's files should have, and a channel that is closed once more is revoked.
func (s *Service) toSave() (content, <-chan struct{}) {
	revoked, changed := s.identity.Revocations.List()
	signed, _ := s.orders()
	return content{fileVersion, revoked, signed, s.identity.Authority()}, changed
}

// save returns once one of the node's disks has the node's map, and all the revocations that it knows.
func (s *Service) save(ctx context.Context) error {
	known, _ := s.toSave()
	s.mu.Lock()
	files := s.files
	s.mu.Unlock()
	outcomes := make(chan error, len(files))
	for _, f := range files {
		go func() { outcomes <- f.save(known, s.maps) }()
	}
	err := errors.New("this node has no disk on which to save revocations")
	for range files {
		select {
		case err = <-outcomes:
			if err == nil {
				return nil
			}
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return err
}

// A file is the revocations in a node's data directory: a line of JSON, and a line with
// its CRC-32. One flipped digit could otherwise shut a name out for good, at every node.
type file struct {
	dir *os.Root
	// authority is saved with all else. What was saved under another is from a cluster that only had the same names.
	authority string
	// isMember lets another founding's map replace the saved one. A disk that is kept out must keep its own.
	isMember func() bool

	mu       sync.Mutex
	saved    content
	savedMap int64 // its serial
	// founded is that of the map in the file, even if the node does not go by it. It is nil if there is none.
	founded *int64
}

type content struct {
	Version int          `json:"version"`
	Revoked auth.Serials `json:"revoked"`
	// Orders lacks those that an earlier release revoked, until a keeper has endorsed them.
	Orders orders `json:"orders,omitempty"`
	// Authority is empty in the files of an earlier release.
	Authority string `json:"authority,omitempty"`
}

type savedMap struct {
	clustermap.Map
	Memory    *clustermap.Memory `json:"memory"`
	Authority string             `json:"authority"`
}

func (f *file) isForeign(name, authority string, log *slog.Logger) bool {
	if authority == "" || authority == f.authority {
		return false
	}
	log.Warn("passing over a file that was saved under another authority", "path", filepath.Join(f.dir.Name(), name))
	return true
}

func withChecksum(line string) string { return statefile.WithChecksum(line + "\n") }

// load passes over a file that is damaged, since other nodes have the same list.
func (f *file) load(log *slog.Logger) (content, error) {
	path := filepath.Join(f.dir.Name(), fileName)
	text, err := f.dir.ReadFile(fileName)
	if errors.Is(err, fs.ErrNotExist) {
		return content{}, nil
	}
	line, _, _ := strings.Cut(string(text), "\n")
	if withChecksum(line) != string(text) {
		log.Warn("the file of revocations is damaged; learning them from other nodes", "path", path, "error", err)
		return content{}, nil
	}
	var c content
	if json.Unmarshal([]byte(line), &c) != nil || c.Version != fileVersion {
		return content{}, fmt.Errorf("%s has version %d, and this build reads version %d",
			path, c.Version, fileVersion)
	}
	if f.isForeign(fileName, c.Authority, log) {
		return content{}, nil
	}
	if c.Authority != "" { // or else it is to be saved again
		f.saved = c
	}
	return c, nil
}

// restoreMap passes over a file that is missing or damaged, since other nodes have the same map.
func (s *Service) restoreMap(f *file) {
	text, err := f.dir.ReadFile(mapName)
	if errors.Is(err, fs.ErrNotExist) {
		return
	}
	var saved savedMap
	line, _, _ := strings.Cut(string(text), "\n")
	if withChecksum(line) != string(text) || json.Unmarshal([]byte(line), &saved) != nil {
		s.log.Warn("the file of the cluster's map is damaged; learning the map from other nodes",
			"path", filepath.Join(f.dir.Name(), mapName), "error", err)
		return
	}
	if f.isForeign(mapName, saved.Authority, s.log) {
		return
	}
	f.founded = &saved.Founded
	if err := s.maps.Restore(&saved.Map, saved.Memory); err != nil {
		s.log.Error("learning the map from other nodes", "error", err)
	} else if saved.Authority != "" { // or else it is to be saved again
		f.savedMap = saved.Serial
	}
}

// save makes a list and a map durable, unless they or newer ones already are.
func (f *file) save(c content, maps *clustermap.Holder) error {
	f.mu.Lock()
	defer f.mu.Unlock()
	if !f.saved.Revoked.Covers(c.Revoked) || !f.saved.Orders.serials().Covers(c.Orders.serials()) {
		if err := f.write(fileName, c); err != nil {
			return err
		}
		f.saved = c
	}
	m, memory := maps.Memory()
	if m.Serial > f.savedMap && (f.founded == nil || *f.founded == m.Founded || f.isMember()) {
		if err := f.write(mapName, savedMap{*m, &memory, f.authority}); err != nil {
			return err
		}
		f.savedMap, f.founded = m.Serial, &m.Founded
	}
	return nil
}

func (f *file) write(name string, value any) error {
	return statefile.Write(f.dir, name, withChecksum(string(assert.Must(json.Marshal(value)))))
}
