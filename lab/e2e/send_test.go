package e2e

import (
	"bytes"
	"encoding/binary"
	"encoding/csv"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/halcyon-daq/butterfly/internal/config/cluster"
)

// inputOf is an open file with the data. Unlike a pipe, it may end with a short frame.
func inputOf(t testing.TB, data []byte) *os.File {
	path := filepath.Join(t.TempDir(), "input")
	must(0, os.WriteFile(path, data, 0o600))
	file := must(os.Open(path))
	t.Cleanup(func() { file.Close() })
	return file
}

// redirect runs a command with a file as its standard input.
func (u user) redirect(in []byte, line string) outcome {
	u.t.Helper()
	cmd := u.command(line)
	cmd.Stdin = inputOf(u.t, in)
	return finish(u.t, cmd)
}

func TestARunIsSentAsItComesAndFetchedWhole(t *testing.T) {
	u := newUser(t, leanShape())
	u.expect(0, "run start 1")
	piped, following := u.command(
		"send 1 s000 --records",
	), u.command(
		"send 1 s001 --follow . --pattern run1-{frame}.raw",
	)
	following.Dir = t.TempDir()
	pipe := must(piped.StdinPipe())
	must(0, piped.Start())
	must(0, following.Start())

	// Each frame must arrive before the next exists. The followed stream skips frame 1.
	sent := map[string][]byte{}
	arrives := func(stream string, n int, data []byte) {
		if sent[fmt.Sprintf("1.%s.%06d", stream, n)] = data; u.eventually(0, fmt.Sprint("get 1 ", stream, " ", n)) != string(data) {
			t.Fatalf("frame %d of %s has other bytes", n, stream)
		}
	}
	for n := range 3 {
		data := noise(n * frameSize)
		must(pipe.Write(append(binary.BigEndian.AppendUint32(nil, uint32(len(data))), data...)))
		arrives("s000", n, data)
	}
	for _, n := range []int{2, 0} {
		data, name := noise(frameSize), filepath.Join(following.Dir, fmt.Sprintf("run1-%04d.raw", n))
		must(0, os.WriteFile(name+".tmp", data, 0o600))
		must(0, os.Rename(name+".tmp", name))
		arrives("s001", n, data)
	}
	pipe.Close()
	must(0, piped.Wait())
	must(0, following.Process.Signal(os.Interrupt))
	_ = following.Wait()

	u.expect(exitUsage, "send 1 s001 --follow .", "--pattern")
	u.expect(exitUsage, "get 1", "needs --dir")
	u.expect(exitUnfinished, "get 1 --dir early", "it is open")
	u.expect(0, "run end 1 --frames 3")
	u.expect(0, "wait 1")
	u.eventually(0, "get 1 --dir all", "1 have no file, since their state is lost")
	u.expect(0, "get 1 --dir all --pass prompt")
	for name, data := range sent {
		for _, suffix := range []string{"", ".prompt"} {
			if !bytes.Equal(must(os.ReadFile(filepath.Join(u.dir, "all", name+suffix))), data) {
				t.Errorf("%s has other bytes", name+suffix)
			}
		}
	}
	u.expect(0, "get 1 s001 --dir one")
	if all, one := must(os.ReadDir(u.dir+"/all")), must(os.ReadDir(u.dir+"/one")); len(all) != 10 || len(one) != 2 {
		t.Errorf("the run is %v, and one stream %v", all, one)
	}
	u.expect(exitNotFound, "get 1 s999 --dir one")
	u.expect(exitNotFound, "get 1 --pass absent --dir one")

	u.expect(0, "run start 2")
	u.send(2, "s000", 0, 1)
	u.expect(0, "run end 2 --frames 0 --force")
	u.eventually(0, "get 2 --dir none", "1 frames that were sent beyond its end")

	u.expect(exitUsage, "export 1 run.json", ".parquet or .csv")
	u.expect(0, "export 1 run.csv")
	u.expect(0, "export 1 run.csv") // it replaces a manifest
	rows := must(csv.NewReader(bytes.NewReader(must(os.ReadFile(u.dir + "/run.csv")))).ReadAll())
	lost := map[string]string{}
	for i, name := range rows[0] {
		lost[name] = rows[5][i]
	}
	if len(rows) != 12 || lost["name"] != "runs/1/streams/s001/frames/1" || lost["reason"] != "never_received" || lost["size"]+lost["closed"] != "" {
		t.Errorf("the manifest is %q", rows)
	}

	u.each("", cluster.Ledger, u.Kill)
	whole := must(os.ReadFile(filepath.Join(u.dir, "run.csv")))
	u.expect(exitUnfinished, "export 1 run.csv --patience 0s", "may be short or out of date")
	if !bytes.Equal(must(os.ReadFile(filepath.Join(u.dir, "run.csv"))), whole) {
		t.Error("a keeper without the ledger had the manifest replaced")
	}
}
