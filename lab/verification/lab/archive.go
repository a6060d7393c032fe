package lab

import (
	"bytes"
	"crypto/ed25519"
	crand "crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"encoding/pem"
	"errors"
	"fmt"
	"hash/adler32"
	"maps"
	"net"
	"net/http"
	"os"
	"path"
	"path/filepath"
	"slices"
	"sync/atomic"
	"time"

	"github.com/halcyon-daq/butterfly/lab/verification/load"
)

// An archived file has the checksum that its archive remembers, which need not be that of its bytes.
type archived struct {
	data     []byte
	adler32  uint32
	locality string
}

// An archive stands in for a WebDAV server with WLCG's Tape REST API. It finds a file by its last name.
type archive struct {
	files atomic.Pointer[map[string]archived]
}

func (a *archive) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	files := *a.files.Load()
	switch name := path.Base(r.URL.Path); name {
	case "wlcg-tape-rest-api":
		fmt.Fprintf(w, `{"sitename":"tape","endpoints":[{"uri":"https://%s/api/v1","version":"v1"}]}`, r.Host)
	case "archiveinfo":
		var asked struct{ Paths []string }
		_ = json.NewDecoder(r.Body).Decode(&asked) // a question that cannot be read gets an empty answer
		var answers []map[string]string
		for _, p := range asked.Paths {
			answers = append(answers, map[string]string{"path": p, "locality": files[path.Base(p)].locality})
		}
		_ = json.NewEncoder(w).Encode(answers) // the keeper may have gone
	default:
		file, ok := files[name]
		if !ok {
			http.NotFound(w, r)
			return
		}
		w.Header().Set("Digest", fmt.Sprintf("adler32=%08x", file.adler32))
		http.ServeContent(w, r, name, time.Time{}, bytes.NewReader(file.data))
	}
}

// serveArchive listens at the router, on a location's side of any cut, for as long as the process lasts.
// It returns the archive's keys in a cluster file.
func serveArchive(a http.Handler, location string) (keys string, err error) {
	host, ca := subnet(location)+".1", filepath.Join(scratch, location+"-archive.pem")
	public, private, err := ed25519.GenerateKey(crand.Reader)
	if err != nil {
		return "", err
	}
	template := &x509.Certificate{NotAfter: time.Now().Add(time.Hour), IPAddresses: []net.IP{net.ParseIP(host)}}
	certificate, err := x509.CreateCertificate(crand.Reader, template, template, public, private)
	if err != nil {
		return "", err
	}
	listener, err := tls.Listen("tcp", host+":0", &tls.Config{Certificates: []tls.Certificate{{Certificate: [][]byte{certificate}, PrivateKey: private}}})
	if err := errors.Join(err, os.WriteFile(ca, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate}), 0o644)); err != nil {
		return "", err
	}
	go func() { _ = http.Serve(listener, a) }() // if it stops, its act waits in vain
	return fmt.Sprintf(`url: "https://%s/raw", ca: %s`, listener.Addr(), ca), nil
}

// deleteArchived spoils one bundle in each way that the archive's check must notice, and then lets the run go.
func deleteArchived(s *stage, a, b string) {
	const check = "archive"
	s.newRun()
	frames := s.takeRun(check)
	var list []load.ListedBundle
	if !s.eventually(check, "the run has bundles", func() bool { return s.getJSON(s.keeper(a), "/bundles", &list) && len(list) > 0 }) {
		return
	}
	sound, victim := map[string]archived{}, path.Base(list[s.rng.IntN(len(list))].Path)
	for _, listed := range list {
		answer := s.Client.Get(s.ctx, s.keeper(a)+"/v1/"+listed.Path)
		if !s.require(check, answer.OK(), "%s is fetched: %v", listed.Path, answer) {
			return
		}
		sound[path.Base(listed.Path)] = archived{answer.Body, adler32.Checksum(answer.Body), "TAPE"}
	}
	var tape archive
	tape.files.Store(&map[string]archived{})
	keys, err := serveArchive(&tape, readout)
	s.try(err)
	told := slices.DeleteFunc(s.all("keeper"), func(n *node) bool { return n.URL() == s.keeper(b) })
	for _, n := range told {
		s.configure(n, "\nnodes:\n", "\narchive: {"+keys+"}\nnodes:\n")
	}
	s.hold(0, s.kill(told))
	s.awaitReady()
	s.awaitState(check, "pairs", "complete")

	good := sound[victim]
	rotten := slices.Clone(good.data)
	rotten[len(rotten)/3] ^= 1
	remove := []string{"run", "delete", fmt.Sprint(s.quiet.number), "--site", a}
	requireKept := func(why string) {
		s.throughout(check, 1, "the run is kept although "+why, s.answers(frames[0].path(), http.StatusOK))
	}
	for _, flaw := range []struct {
		why  string
		file archived
	}{
		{"a bundle is absent", archived{}},
		{"a bundle is short", archived{good.data[1:], good.adler32, "TAPE"}},
		{"a bundle has another checksum", archived{good.data, good.adler32 + 1, "TAPE"}},
		{"a bundle is not on tape", archived{good.data, good.adler32, "DISK"}},
		{"a bundle has rotted under its checksum", archived{rotten, good.adler32, "DISK_AND_TAPE"}},
	} {
		files := maps.Clone(sound)
		if files[victim] = flaw.file; flaw.file.data == nil {
			delete(files, victim)
		}
		tape.files.Store(&files)
		s.requireExit(check, remove, exitRefused)
		s.requireExit(check, append(remove, "--force"), exitRefused)
		requireKept(flaw.why)
	}
	answer := s.Client.Do(s.ctx, http.MethodDelete, s.quietURL(s.keeper(b), ""), nil)
	s.require(check, answer.Status >= http.StatusBadRequest, "a keeper whose file names no archive refuses: %v", answer)
	requireKept("a keeper with the old file was asked")

	sound[victim] = archived{good.data, good.adler32, "DISK_AND_TAPE"}
	tape.files.Store(&sound)
	s.requireExit(check, remove, 0)
	s.everywhere(check, "the run is hidden", s.answers(frames[0].path(), http.StatusGone))
}
