package cli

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

// Print writes a value as one line of JSON if that was asked for, and otherwise as forPeople does.
func Print(out io.Writer, asJSON bool, value any, forPeople func(w io.Writer)) error {
	if asJSON {
		return json.NewEncoder(out).Encode(value)
	}
	table := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)
	forPeople(ForPeople(table))
	return table.Flush()
}

// Row writes one row of a table.
func Row(w io.Writer, cells ...any) {
	texts := make([]string, len(cells))
	for i, cell := range cells {
		texts[i] = fmt.Sprint(cell)
	}
	fmt.Fprintln(w, strings.TrimRight(strings.Join(texts, "\t"), "\t"))
}

// Size writes a number of bytes as people do.
func Size(bytes int64) string { return humanize.Bytes(uint64(bytes)) }

// A Bar shows the progress of long work on a terminal, and nothing anywhere else.
type Bar struct {
	*mpb.Bar
	progress *mpb.Progress
}

// NewBar counts up to a total, which is 0 if unknown. `counter` is decor.CountersNoUnit or the like.
func NewBar(w io.Writer, label string, total int64, counter decor.Decorator) Bar {
	progress := mpb.New(mpb.WithOutput(unescaped(w)), mpb.WithWidth(40))
	b := progress.AddBar(0,
		mpb.PrependDecorators(decor.Name(label)),
		mpb.AppendDecorators(counter, decor.Name("  "), decor.Elapsed(decor.ET_STYLE_GO)))
	b.SetTotal(total, false)
	return Bar{b, progress}
}

// Counting shows a Bar's progress as "3 of 8".
func Counting() decor.Decorator { return decor.CountersNoUnit("%d of %d") }

// Close takes the bar off the screen.
func (b Bar) Close() {
	b.Abort(true)
	b.progress.Wait()
}

// IsTerminal reports whether a person is reading w.
func IsTerminal(w io.Writer) bool {
	file, ok := unescaped(w).(*os.File)
	return ok && term.IsTerminal(int(file.Fd()))
}
