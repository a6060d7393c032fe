package main

import (
	"encoding/json"
	"fmt"
	"io"
	"os"
	"strings"
	"text/tabwriter"

	"github.com/dustin/go-humanize"
	"github.com/vbauerster/mpb/v8"
	"github.com/vbauerster/mpb/v8/decor"
	"golang.org/x/term"
)

// print writes a value as one line of JSON if that was asked for, and otherwise as forPeople does.
func (s *session) print(value any, forPeople func(w io.Writer)) error {
	return printAs(s.out, s.json, value, forPeople)
}

func printAs(out io.Writer, asJSON bool, value any, forPeople func(w io.Writer)) error {
	if asJSON {
		return json.NewEncoder(out).Encode(value)
	}
	table := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)
	forPeople(table)
	return table.Flush()
}

// row writes one row of a table.
func row(w io.Writer, cells ...any) {
	texts := make([]string, len(cells))
	for i, cell := range cells {
		texts[i] = fmt.Sprint(cell)
	}
	fmt.Fprintln(w, strings.TrimRight(strings.Join(texts, "\t"), "\t"))
}

func size(bytes int64) string { return humanize.Bytes(uint64(bytes)) }

// firstLine keeps a program's error, which may be a whole stack trace, inside its cell.
func firstLine(text string) string {
	line, _, _ := strings.Cut(text, "\n")
	return strings.ReplaceAll(line, "\t", " ")
}

// A bar shows the progress of long work on a terminal, and nothing anywhere else.
type bar struct {
	*mpb.Bar
	progress *mpb.Progress
}

// newBar counts up to a total, which is 0 if unknown. `counter` is decor.CountersNoUnit or the like.
func newBar(w io.Writer, label string, total int64, counter decor.Decorator) bar {
	progress := mpb.New(mpb.WithOutput(w), mpb.WithWidth(40))
	b := progress.AddBar(0,
		mpb.PrependDecorators(decor.Name(label)),
		mpb.AppendDecorators(counter, decor.Name("  "), decor.Elapsed(decor.ET_STYLE_GO)))
	b.SetTotal(total, false)
	return bar{b, progress}
}

func counting() decor.Decorator { return decor.CountersNoUnit("%d of %d") }

// close takes the bar off the screen.
func (b bar) close() {
	b.Abort(true)
	b.progress.Wait()
}

// Write counts bytes.
func (b bar) Write(p []byte) (int, error) {
	b.IncrBy(len(p))
	return len(p), nil
}

func isTerminal(w io.Writer) bool {
	file, ok := w.(*os.File)
	return ok && term.IsTerminal(int(file.Fd()))
}
