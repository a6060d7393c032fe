package attachment

import (
	"archive/tar"
	"bytes"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/halcyon-daq/butterfly/internal/model/frame"
)

var key = frame.Key{Run: 1, Pass: "p", Stream: "s"}

func TestAPlainOutputIsStoredAsItIs(t *testing.T) {
	output := bytes.Repeat([]byte("plain"), 99)
	object, layout := Pack(key, output, nil, nil)
	size, _, err := Unpack(bytes.NewReader(object), int64(len(object)))
	if layout != nil || !bytes.Equal(object, output) || size != int64(len(output)) || err != nil {
		t.Errorf("got %+v, %d, %v", layout, size, err)
	}
}

func TestAnOutputThatLooksLikeAnObjectStaysWhole(t *testing.T) {
	output, _ := Pack(key, []byte("inner"), []File{{"a", nil}}, nil)
	object, _ := Pack(key, output, nil, nil)
	size, files, err := Unpack(bytes.NewReader(object), int64(len(object)))
	if err != nil || len(files) > 0 || !bytes.Equal(object[:size], output) {
		t.Errorf("got %d, %v, %v", size, files, err)
	}
}

func TestTheLargestAnnexKeepsToItsBoundsAndIsATarFile(t *testing.T) {
	var files []File
	for i := range MaxFiles {
		files = append(files, File{fmt.Sprintf("%03d%s", i, strings.Repeat("<", maxName-3)), []byte{byte(i)}})
	}
	log := bytes.Repeat([]byte("l"), MaxLog-1)
	object, l := Pack(key, []byte("out"), files, log)
	size := int64(len(object))
	_, parts, err := Unpack(bytes.NewReader(object), size)
	if err != nil || l.Check() != nil || !l.Fits(size) || size > MaxLog+maxIndex+(MaxFiles+2)*4*block {
		t.Fatalf("%d bytes have the layout %+v: %v", size, l, err)
	}
	same := func(p Part, f File) bool { return p.Name == f.Name && bytes.Equal(object[p.Offset:][:p.Size], f.Data) }
	if !slices.EqualFunc(parts, files, same) || !bytes.Equal(object[l.LogOffset(size):][:l.LogSize], log) {
		t.Error("the files or the log are not where they are said to be")
	}
	members := tar.NewReader(bytes.NewReader(object[l.Size:]))
	for range MaxFiles + 2 {
		if _, err := members.Next(); err != nil {
			t.Fatal(err)
		}
	}
}

func TestADamagedEndNeverLeadsOutsideTheObject(t *testing.T) {
	object, _ := Pack(key, []byte("out"), []File{{"a.root", []byte("data")}}, nil)
	size := int64(len(object))
	for bit := range 8 * len(object) {
		damaged := bytes.Clone(object)
		damaged[bit/8] ^= 1 << (bit % 8)
		output, files, _ := Unpack(bytes.NewReader(damaged), size)
		outside := func(p Part) bool { return !p.within(size) || strings.Contains(p.Name, "/") }
		if output < 0 || output > size || slices.ContainsFunc(files, outside) {
			t.Fatalf("bit %d gives %d and %v", bit, output, files)
		}
	}
}
