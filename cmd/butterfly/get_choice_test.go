package main

import (
	"errors"
	"io"
	"maps"
	"net/http"
	"os"
	"path/filepath"
	"testing"

	"github.com/halcyon-daq/butterfly/client"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
)

// Bug 6781. The names are chosen before the first frame is fetched, which may be hours before the last.
func TestAFileThatAppearsDuringAGetByNamesIsKept(t *testing.T) {
	const data = "frame"
	checksum := frame.SumOf([]byte(data)).String()
	s, _ := sessionWith(t, func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Butterfly-Checksum", checksum)
		_, _ = io.WriteString(w, data)
	})
	g := &getter{session: s, dir: t.TempDir(), choice: choice{
		byName: true, listed: map[string]frame.Set{}, chosen: map[string]frame.Set{},
		named: map[client.Name]client.Frame{},
	}}
	name, frames := client.Name{Run: 1, Stream: "s000"}, []client.Frame{}
	for n, own := range []string{"taken", "same", "wide\u3000and\u202fnarrow"} {
		frames = append(frames, client.Frame{
			Frame: uint32(n), Size: int64(len(data)), Checksum: checksum, Attributes: map[string]string{"name": own},
		})
	}
	g.add(name, frames, nil)
	g.dropUnfitNames(g.dir)

	err := errors.Join(os.WriteFile(g.dir+"/taken", []byte("other"), 0o600),
		os.WriteFile(g.dir+"/same", []byte(data), 0o600))
	for name.Frame = range uint32(len(frames)) {
		err = errors.Join(err, g.getFrom(t.Context(), name, ""))
	}
	got := map[string]string{}
	paths, _ := filepath.Glob(g.dir + "/*")
	for _, path := range paths {
		text, _ := os.ReadFile(path)
		got[filepath.Base(path)] = string(text)
	}
	want := map[string]string{"taken": "other", "1.s000.000000": data, "same": data, "wide\u3000and\u202fnarrow": data}
	if err != nil || !maps.Equal(got, want) {
		t.Errorf("the directory has %q, and the error is %v", got, err)
	}
}
