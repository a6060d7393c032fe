package program

import (
	"bytes"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"runtime"
	"testing"
)

func TestAFunctionMayKeepItsFramesAndSeesNothingBeyondThem(t *testing.T) {
	var tasks bytes.Buffer
	var sent, kept [][]byte
	for i, size := range []int{5 << 20, 0, 1, 5<<20 - 3, 70_001, 5 << 20} {
		sent = append(sent, bytes.Repeat([]byte{byte(i + 1)}, size))
		fmt.Fprintf(&tasks, "{\"size\":%d}\n%s", size, sent[i])
	}
	tasks.WriteString("{\"size\":9}\nshort")
	err := serveResident(&tasks, io.Discard, func(f Frame) ([]byte, error) {
		kept = append(kept, f.Data[:cap(f.Data)])
		runtime.GC()
		return nil, nil
	}, false)
	if err == nil || len(kept) != len(sent) {
		t.Fatalf("%d frames were given, and the one that broke off gave %v", len(kept), err)
	}
	for i := range sent {
		if !bytes.Equal(kept[i], sent[i]) {
			t.Errorf("frame %d has other bytes", i)
		}
	}
}

func TestAFileIsReadFromWhereAWrapperLeftIt(t *testing.T) {
	path := filepath.Join(t.TempDir(), "frame")
	os.WriteFile(path, []byte("headbody"), 0o600)
	file, _ := os.Open(path)
	defer file.Close()
	file.Read(make([]byte, 4))
	for _, want := range []string{"body", ""} {
		if got, err := readToEnd(file); string(got) != want || err != nil {
			t.Errorf("got %q and %v, and not %q", got, err, want)
		}
	}
}
