package audit

import (
	"bytes"
	"errors"
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/parquet-go/parquet-go"

	"github.com/halcyon-daq/butterfly/client"
)

// writeSample writes a saved frame, a lost one, one that is only at the other site, and two results.
func writeSample(t *testing.T, w *parquet.GenericWriter[Row]) (rows []Row) {
	t.Helper()
	closed := time.UnixMilli(1_800_000_000_123).UTC()
	stream := client.StreamCatalog{Stream: "s000", Known: 3, Unsaved: []client.Gap{
		{From: 1, To: 2, State: client.Lost, Reason: "throttled"}, {From: 2, To: 3, State: client.Held},
	}}
	frames := []client.Frame{{Frame: 0, Size: 5, Checksum: "ab", Adler32: "000000cd", Closed: closed}}
	if err := frameRows(12, stream, frames, func(row Row) error { rows = append(rows, row); return nil }); err != nil {
		t.Fatal(err)
	}
	rows = append(rows,
		resultRow(12, "prompt", client.Result{Stream: "s000", Status: client.OK, Adler32: "00000001", Committed: closed}),
		resultRow(12, "prompt", client.Result{Stream: "s000", Frame: 2, Status: client.OK, Size: 9, OutputLost: true}))
	if _, err := w.Write(rows); err != nil {
		t.Fatal(err)
	}
	if err := w.Close(); err != nil {
		t.Fatal(err)
	}
	return rows
}

func TestParquetAccountsForEveryFrame(t *testing.T) {
	var file bytes.Buffer
	written := writeSample(t, Parquet(&file))
	read, err := parquet.Read[Row](bytes.NewReader(file.Bytes()), int64(file.Len()))
	if err != nil || !reflect.DeepEqual(read, written) {
		t.Fatalf("wrote %+v\nread %+v, %v", written, read, err)
	}
	var states []string
	for _, row := range read {
		states = append(states, row.State+row.Reason)
	}
	if got := strings.Join(states, " "); got != "saved lostthrottled held ok output_lost" {
		t.Errorf("the states are %s", got)
	}
}

func TestAManifestDescribesEverySavedFrame(t *testing.T) {
	east := healthySite()
	delete(east.bytes, theFrame)
	err := Manifest(t.Context(), clientOf(t, map[string]*site{"east": east}), client.Run{Run: 1}, func(Row) error { return nil })
	if !errors.Is(err, client.ErrIncomplete) {
		t.Errorf("with a saved frame that is not listed: %v", err)
	}
}

// `get` goes by the outline, and must fetch the other frames.
func TestAnOutlineHasAFrameThatCannotBeListed(t *testing.T) {
	east, rows := healthySite(), 0
	delete(east.bytes, theFrame)
	err := Outline(t.Context(), clientOf(t, map[string]*site{"east": east}), client.Run{Run: 1}, func(Row) error { rows++; return nil })
	if err != nil || rows != 1 {
		t.Errorf("got %d rows and %v", rows, err)
	}
}

func TestAManifestHasEveryResultThatWasCounted(t *testing.T) {
	c := clientOf(t, map[string]*site{"east": healthySite()})
	for counted, want := range []error{nil, nil, client.ErrIncomplete} {
		run := client.Run{Run: 1, Passes: []client.Pass{{Name: client.Prompt, Done: counted}}}
		if err := Manifest(t.Context(), c, run, func(Row) error { return nil }); !errors.Is(err, want) {
			t.Errorf("with one result listed of %d: %v", counted, err)
		}
	}
}
