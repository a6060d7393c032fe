package load

import (
	"archive/tar"
	"bytes"
	"context"
	crand "crypto/rand"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"hash/adler32"
	"io"
	"net/http"
	"path"
	"slices"
	"strings"
	"time"

	"github.com/halcyon-daq/butterfly/lab/verification/api"
	"github.com/halcyon-daq/butterfly/lab/verification/record"
)

// passes names every pass of the run.
func (l *Load) passes() []string {
	names := slices.Clone(passes)
	for _, g := range l.gathers {
		names = append(names, g.Name)
	}
	return names
}

// NewFile makes up a pass's file, and gives its path below /v1/.
func NewFile(size int) (data []byte, path string) {
	data = make([]byte, size)
	_, _ = crand.Read(data) // never fails
	sum := sha256.Sum256(data)
	return data, fmt.Sprintf("files/%x", sum[:16])
}

// beginGathers begins a chain of three passes over the raw frames, and a pass over the prompt outputs.
// Each group of the first has streams of both buffers, and the last stream is in neither.
func (l *Load) beginGathers(ctx context.Context) error {
	gains, file := NewFile(1_500_000)
	if a := l.Client.Do(ctx, http.MethodPut, l.Client.Keepers()[0]+"/v1/"+file, gains); !a.OK() {
		return fmt.Errorf("PUT %s: %v", file, a)
	}
	all, files := map[string][]string{"all": {"*"}}, map[string]string{"gains": record.Sum(gains)}
	l.gathers = []record.Gather{
		{Name: "slices", Groups: map[string][]string{"left": {"s000", "s001"}, "right": {"*2", "s*3", "s004"}}, Span: 3, Files: files},
		{Name: "minutes", Input: "slices", Span: 21},
		{Name: "whole", Input: "minutes", Groups: all, Span: 0, Files: files},
		{Name: "sums", Input: "prompt", Groups: all, Span: 10},
	}
	for _, g := range l.gathers {
		spec := map[string]any{"program": "gather", "span": g.Span}
		if g.Groups != nil {
			spec["groups"] = g.Groups
		}
		if g.Input != "" {
			spec["input"] = g.Input
		}
		if g.Files != nil {
			spec["files"] = map[string]string{"gains": file}
		}
		body, _ := json.Marshal(spec) // all of it can be written
		if err := l.control(ctx, http.MethodPut, "/passes/"+g.Name, string(body)); err != nil {
			return err
		}
	}
	return nil
}

// A ListedBundle is a line of a run's list of bundles.
type ListedBundle struct {
	Path, Stream, Adler32 string
	Size                  int
}

// fetchBundles reads every bundle that each site lists.
func (l *Load) fetchBundles(ctx context.Context) {
	for _, keepers := range l.Client.Sites {
		from := time.Now()
		var list []ListedBundle
		if a := l.Client.Get(ctx, l.url(keepers[0], "/bundles")); !a.OK() || json.Unmarshal(a.Body, &list) != nil {
			l.Record.Add(record.Event{Span: record.Since(from), Bundle: &record.Bundle{Keeper: keepers[0], Flaw: "the list is " + a.String()}})
		}
		for i, listed := range list {
			from, b := time.Now(), record.Bundle{Keeper: keepers[i%len(keepers)], Path: listed.Path, Stream: listed.Stream}
			if err := unpack(&b, listed, l.Client.Get(ctx, b.Keeper+"/v1/"+listed.Path)); err != nil {
				b.Flaw = err.Error()
			}
			l.Record.Add(record.Event{Span: record.Since(from), Bundle: &b})
		}
	}
}

// unpack reads a bundle as docs/archive.md describes it.
func unpack(b *record.Bundle, listed ListedBundle, a api.Answer) error {
	if !a.OK() || len(a.Body) != listed.Size || adler(a.Body) != listed.Adler32 {
		return fmt.Errorf("it is listed as %+v, and is %d bytes with adler32 %s: %v", listed, len(a.Body), adler(a.Body), a)
	}
	files := map[string][]byte{}
	var index struct {
		Lost    record.Ranges
		Members []struct {
			File, Adler32       string
			Frame, Offset, Size int
		}
	}
	for archive := tar.NewReader(bytes.NewReader(a.Body)); ; {
		header, err := archive.Next()
		if errors.Is(err, io.EOF) {
			break
		} else if err != nil {
			return err
		}
		name := path.Base(header.Name)
		if strings.HasPrefix(name, "index.") {
			err = json.NewDecoder(archive).Decode(&index)
		} else {
			files[name], err = io.ReadAll(archive)
		}
		if err != nil {
			return err
		}
	}
	b.Sum, b.Lost, b.Members = record.Sum(a.Body), index.Lost, map[int]string{}
	for _, m := range index.Members {
		data := files[path.Base(m.File)]
		if len(data) != m.Size || adler(data) != m.Adler32 || !bytes.HasPrefix(a.Body[min(m.Offset, len(a.Body)):], data) {
			return fmt.Errorf("its index is wrong about %+v", m)
		}
		if path.Base(m.File) == fmt.Sprintf("%06d", m.Frame) { // the other bytes of a conflict have longer names
			b.Members[m.Frame] = record.Sum(data)
		}
	}
	if len(files) != len(index.Members) {
		return fmt.Errorf("it has %d files, and its index has %d", len(files), len(index.Members))
	}
	return nil
}

func adler(data []byte) string { return fmt.Sprintf("%08x", adler32.Checksum(data)) }
