package audit

import (
	"context"
	"encoding/csv"
	"encoding/json"
	"fmt"
	"io"
	"reflect"
	"strings"
	"time"

	"github.com/parquet-go/parquet-go"

	"github.com/halcyon-daq/butterfly/client"
	"github.com/halcyon-daq/butterfly/internal/base/assert"
)

// The states of a result that is not to be used as it is, whatever its status.
const (
	OutputLost = "output_lost"  // its output was destroyed
	Incomplete = "incomplete"   // see client.Result
	OutOfReach = "out_of_reach" // its replacement is provisional
)

// Conflict is the Reason of a frame under whose name different bytes were sent, and of a result that is made of one.
const Conflict = "conflict"

// Doubt is the Reason of a result that is in doubt for any other cause.
const Doubt = "doubt"

func (r *Row) noteConflict(conflict bool) {
	if conflict && r.Reason == "" {
		r.Reason = Conflict
	}
}

// A Row of a manifest is one frame or, if Pass is set, one result.
type Row struct {
	// Name is the path below /v1/ at which either site serves the bytes.
	Name   string `parquet:"name"`
	Run    int64  `parquet:"run"`
	Pass   string `parquet:"pass,dict,optional"`
	Stream string `parquet:"stream,dict"`
	Frame  int64  `parquet:"frame"`
	// State is a frame's saved, held, buffered, lost or unknown, or a result's ok, failed, output_lost, incomplete or out_of_reach.
	State string `parquet:"state,dict"`
	// Reason is why a frame was lost, why its processing failed, Conflict or Doubt.
	Reason string `parquet:"reason,dict,optional"`

	// Size, Checksum and Adler32 are null if no store has bytes to describe.
	Size     *int64 `parquet:"size,optional"`
	Checksum string `parquet:"checksum,optional"`
	Adler32  string `parquet:"adler32,optional"`

	Closed    time.Time `parquet:"closed,optional,timestamp(millisecond)"`
	Committed time.Time `parquet:"committed,optional,timestamp(millisecond)"`
	Attempt   string    `parquet:"attempt,optional"`
	ProgramID string    `parquet:"program_id,optional"`

	// Program, Parameters and Files are those of a result's pass. The last two are JSON objects, with a path and a checksum for each file.
	Program    string `parquet:"program,dict,optional"`
	Parameters string `parquet:"parameters,dict,optional"`
	Files      string `parquet:"files,dict,optional"`
	// Inputs are the names of the rows that a result was made from, and MissingInputs of those that it had to do without.
	Inputs        []string `parquet:"inputs,list"`
	MissingInputs []string `parquet:"missing_inputs,list"`
	// PossibleInputs name replacements of Inputs, which the task may have read in their place.
	PossibleInputs []string `parquet:"possible_inputs,list"`
	// ReplacedIn and Redo are the result's: the pass whose row to use instead, and the command that the result awaits.
	ReplacedIn string `parquet:"replaced_in,dict,optional"`
	Redo       string `parquet:"redo,optional"`
	// Attributes are a frame's, as a JSON object.
	Attributes string `parquet:"attributes,optional"`
}

// Manifest calls each with a Row for every frame that the run should have, then
// for every result, as the site that c asks knows them.
func Manifest(ctx context.Context, c *client.Client, run client.Run, each func(Row) error) error {
	list := func(stream string) ([]client.Frame, error) { return c.Frames(ctx, run.Run, stream) }
	return allRows(ctx, c, run, list, func(row Row) error {
		if row.State == client.Saved && row.Size == nil { // the keeper that listed them is behind the one that gave the catalog
			return fmt.Errorf("the listing is %w: %s is saved, but was not listed; try again", client.ErrIncomplete, row.Name)
		}
		return each(row)
	})
}

// Outline is Manifest without the frames' sizes, checksums and times. So a frame that is out of reach does not make it fail.
func Outline(ctx context.Context, c *client.Client, run client.Run, each func(Row) error) error {
	return allRows(ctx, c, run, func(string) ([]client.Frame, error) { return nil, nil }, each)
}

func allRows(ctx context.Context, c *client.Client, run client.Run, list func(stream string) ([]client.Frame, error), each func(Row) error) error {
	catalog, err := c.Catalog(ctx, run.Run)
	if err != nil {
		return err
	}
	for _, stream := range catalog.Streams {
		frames, err := list(stream.Stream)
		if err != nil {
			return err
		}
		if err := frameRows(run.Run, abridged(stream, catalog.Ended), frames, each); err != nil {
			return err
		}
	}
	for _, pass := range run.Passes {
		if pass.Abridged {
			whole, err := c.Pass(ctx, run.Run, pass.Name)
			if err != nil {
				return err
			}
			pass.PassSpec = whole.PassSpec
		}
		parametersText := object(pass.Parameters)
		listed := 0
		for result, err := range c.ResultsWithInputs(ctx, run.Run, pass.Name, "") {
			if listed++; err == nil {
				row := resultRow(run.Run, pass.Name, result)
				row.Program, row.Parameters, row.Files = pass.Program, parametersText, object(pass.FilesOf(result))
				err = each(row)
			}
			if err != nil {
				return err
			}
		}
		if listed < pass.Done { // the keeper that listed them is behind the one that counted them
			return fmt.Errorf("the listing is %w: pass %s has %d results, but only %d came; try again", client.ErrIncomplete, pass.Name, pass.Done, listed)
		}
	}
	return nil
}

// object is a map as JSON, or empty if the map is.
func object[V any](m map[string]V) string {
	if len(m) == 0 {
		return ""
	}
	return string(assert.Must(json.Marshal(m)))
}

// attributesCell escapes semicolons. Some spreadsheets begin a new cell at one, and that cell could be a formula.
func attributesCell(attributes map[string]string) string {
	return strings.ReplaceAll(object(attributes), ";", `\u003b`)
}

func newRow(name client.Name, state string) Row {
	return Row{
		Name: name.String(), Run: int64(name.Run), Pass: name.Pass, Stream: name.Stream, Frame: int64(name.Frame), State: state,
		Inputs: []string{}, MissingInputs: []string{}, PossibleInputs: []string{},
	}
}

// longestGap is for how many absent frames in a row an open run has rows. A longer gap comes of a stray frame number.
const longestGap = 1 << 20

// abridged leaves of each longer gap only its first frame, until the run has ended.
func abridged(stream client.StreamCatalog, ended bool) client.StreamCatalog {
	var gaps []client.Gap
	for _, gap := range stream.Unsaved {
		if !ended && gap.To-gap.From > longestGap && (gap.State == client.Lost || gap.State == client.Unknown) {
			first := gap
			first.To, gap.From, gap.State = gap.From+1, gap.From+1, client.NotInRun
			gaps = append(gaps, first)
		}
		gaps = append(gaps, gap)
	}
	stream.Unsaved = gaps
	return stream
}

// frameRows merges two lists that are both in order of frame: the gaps, and the frames at the site.
func frameRows(run uint64, stream client.StreamCatalog, frames []client.Frame, each func(Row) error) error {
	gaps := stream.Unsaved
	for n := range stream.Expected().All() {
		row := newRow(client.Name{Run: run, Stream: stream.Stream, Frame: n}, client.Saved)
		for len(gaps) > 0 && gaps[0].To <= n {
			gaps = gaps[1:]
		}
		if len(gaps) > 0 && gaps[0].From <= n {
			row.State, row.Reason = gaps[0].State, gaps[0].Reason
		}
		for len(frames) > 0 && frames[0].Frame < n {
			frames = frames[1:]
		}
		if len(frames) > 0 && frames[0].Frame == n {
			f := frames[0]
			row.Size, row.Checksum, row.Adler32, row.Closed = &f.Size, f.Checksum, f.Adler32, f.Closed
			row.Attributes = attributesCell(f.Attributes)
			row.noteConflict(f.Conflict)
		}
		if err := each(row); err != nil {
			return err
		}
	}
	return nil
}

func resultRow(run uint64, pass string, r client.Result) Row {
	row := newRow(client.Name{Run: run, Pass: pass, Stream: r.Stream, Frame: r.Frame}, r.Status)
	row.ProgramID, row.ReplacedIn, row.Redo = r.ProgramID, r.ReplacedIn, r.Redo
	row.Reason, row.Attempt, row.Closed, row.Committed = r.Error, r.Attempt, r.Closed, r.Committed
	if row.noteConflict(r.Conflict); row.Reason == "" && r.Doubt != "" {
		row.Reason = Doubt
	}
	for _, in := range r.Inputs {
		row.PossibleInputs = append(row.PossibleInputs, in.Replacements...)
		if in.Missing {
			row.MissingInputs = append(row.MissingInputs, in.Path)
		} else {
			row.Inputs = append(row.Inputs, in.Path)
		}
	}
	if r.OutputLost {
		row.State = OutputLost
	} else if r.Status == client.OK {
		row.Size, row.Checksum, row.Adler32 = &r.Size, r.Checksum, r.Adler32
	}
	if r.Incomplete {
		row.State = Incomplete
	}
	if r.Provisional {
		row.State = OutOfReach
	}
	return row
}

// rowsPerGroup bounds the memory of whoever writes or reads a manifest.
const rowsPerGroup = 1 << 18

// Parquet writes rows as a manifest, which is not whole until Close.
func Parquet(w io.Writer) *parquet.GenericWriter[Row] {
	return parquet.NewGenericWriter[Row](w, parquet.Compression(&parquet.Zstd), parquet.MaxRowsPerRowGroup(rowsPerGroup))
}

// A Writer writes a manifest in one format.
type Writer interface {
	Write([]Row) (int, error)
	Close() error
}

// CSV writes rows under the names of Parquet's columns. A null is empty, a time is in RFC 3339, and a list has spaces between its items.
func CSV(w io.Writer) Writer {
	var names []string
	for _, column := range parquet.SchemaOf(Row{}).Fields() {
		names = append(names, column.Name())
	}
	c := csvWriter{csv.NewWriter(w)}
	_ = c.csv.Write(names) // Close reports it
	return c
}

type csvWriter struct{ csv *csv.Writer }

func (c csvWriter) Write(rows []Row) (int, error) {
	for i, row := range rows {
		var cells []string
		for _, field := range reflect.ValueOf(row).Fields() {
			cells = append(cells, cell(field))
		}
		if err := c.csv.Write(cells); err != nil {
			return i, err
		}
	}
	return len(rows), nil
}

func cell(v reflect.Value) string {
	t, isTime := v.Interface().(time.Time)
	switch {
	case isTime && t.IsZero(), v.Kind() == reflect.Pointer && v.IsNil():
		return ""
	case v.Kind() == reflect.Slice:
		return strings.Join(v.Interface().([]string), " ")
	case isTime:
		return t.UTC().Format("2006-01-02T15:04:05.000Z")
	}
	return fmt.Sprint(reflect.Indirect(v))
}

func (c csvWriter) Close() error {
	c.csv.Flush()
	return c.csv.Error()
}

// IsManifest reports whether a file is a manifest, in either format. It goes by the first columns, which every version has had.
func IsManifest(file io.ReaderAt, size int64) bool {
	const first = "name,run,pass,stream,frame,state,"
	head := make([]byte, len(first))
	if _, err := file.ReadAt(head, 0); err == nil && string(head) == first {
		return true
	}
	table, err := parquet.OpenFile(file, size, parquet.SkipPageIndex(true), parquet.SkipBloomFilters(true))
	if err != nil {
		return false
	}
	var columns strings.Builder
	for _, column := range table.Schema().Fields() {
		columns.WriteString(column.Name() + ",")
	}
	return strings.HasPrefix(columns.String(), first)
}
